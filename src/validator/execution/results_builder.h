#pragma once

#include <span>

#include "protocol/results.h"

namespace furrow::execution {

// Encodes a block's receipts into result pages.
class ResultsBuilder {
 public:
  void add_receipt(const std::optional<RequestId>& request_id, std::span<const exchange::Event> events);
  void add_encoded_receipt(const std::optional<RequestId>& request_id, ByteView encoded_events);
  // Returns the pages of the receipts added since the last call.
  [[nodiscard]] ResultPages take_pages();
  void clear_pages();

 private:
  [[nodiscard]] std::size_t get_open_page_size() const;

  Writer events_;
  Writer pages_;
  std::vector<std::uint32_t> page_end_offsets_;
};

}  // namespace furrow::execution
