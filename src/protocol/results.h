#pragma once

#include <memory>

#include "common/codec.h"
#include "crypto/merkle.h"
#include "exchange_api/events.h"
#include "protocol/request.h"

namespace furrow {

// The events of one executed request, or of the exchange's own work in a block (no request_id).
// `encoded_events` is a concatenation of encoded exchange::Event values, so a reader can skip it. It does not own its
// bytes: a decoded receipt points into its page.
struct Receipt {
  std::optional<RequestId> request_id;
  ByteView encoded_events;
  BOOST_DESCRIBE_CLASS(Receipt, (), (request_id, encoded_events), (), ())
};

struct DecodedReceipt {
  std::optional<RequestId> request_id;
  std::vector<exchange::Event> events;
  FURROW_RECORD(DecodedReceipt, request_id, events)
};

void append_receipts(ByteView encoded_receipts, std::vector<DecodedReceipt>& output);

// A page ends with the receipt that brings it to this size. Pages, not receipts, are the Merkle leaves, which saves
// about nine tenths of the hashes.
inline constexpr std::size_t kResultPageTargetBytes = 512;

// A block's receipts in execution order. A page is a concatenation of encoded receipts.
struct ResultPages {
  Bytes bytes;
  std::vector<std::uint32_t> page_end_offsets;
  FURROW_RECORD(ResultPages, bytes, page_end_offsets)

  [[nodiscard]] std::size_t get_page_count() const { return page_end_offsets.size(); }
  [[nodiscard]] ByteView get_page(std::size_t index) const {
    const std::size_t begin = index == 0 ? 0 : page_end_offsets[index - 1];
    return ByteView{bytes}.subspan(begin, page_end_offsets[index] - begin);
  }
};

// Result pages and the Merkle tree whose root is ExecutionHeader::results_root.
struct BlockResults {
  // `result_pages.page_end_offsets` must ascend and lie within `result_pages.bytes`.
  explicit BlockResults(ResultPages result_pages);

  ResultPages pages;
  crypto::MerkleTree tree;
};
using SharedResults = std::shared_ptr<const BlockResults>;

}  // namespace furrow
