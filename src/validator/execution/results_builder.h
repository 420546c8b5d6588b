#pragma once

#include <span>

#include "protocol/results.h"

namespace furrow::execution {

// Consecutive encoded receipts.
class ReceiptBuffer {
 public:
  void add_receipt(const std::optional<RequestId>& request_id, std::span<const exchange::Event> events);

 private:
  friend class ResultsBuilder;

  Writer events_;
  Writer receipts_;
  std::vector<std::uint32_t> end_offsets_;
};

// Encodes a block's receipts into result pages.
class ResultsBuilder {
 public:
  void add_receipt(const std::optional<RequestId>& request_id, std::span<const exchange::Event> events) {
    pending_.add_receipt(request_id, events);
  }
  // Leaves `buffer` empty.
  void add_receipts(ReceiptBuffer& buffer);
  // Returns the pages of the receipts added since the last call.
  [[nodiscard]] ResultPages take_pages();
  void clear_pages();

 private:
  [[nodiscard]] std::size_t get_open_page_offset() const;

  void move_receipts(ReceiptBuffer& buffer);

  ReceiptBuffer pending_;
  Writer pages_;
  std::vector<std::uint32_t> page_end_offsets_;
};

}  // namespace furrow::execution
