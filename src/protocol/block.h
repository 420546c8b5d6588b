#pragma once

#include "protocol/genesis.h"
#include "protocol/hashed.h"

namespace furrow {

inline constexpr std::size_t kMaxBatchBytes = 256 * kKibibyte;
inline constexpr std::size_t kMaxBatchesPerBlock = 4096;

// Requests that one validator accepted from its clients, in arrival order. Nothing in it is trustworthy until each
// request's signature has been checked.
struct BatchContent {
  static constexpr Domain kDomain = Domain::batch;
  PeerIndex author = 0;
  // The author's previous batch, or zero. Honest leaders include that one first.
  Hash previous_digest;
  // The latest expiry of the requests. Mempools drop the batch afterwards; execution ignores the field.
  UnixTimeMs expiry_ms = 0;
  // A concatenation of length-prefixed signed requests.
  Bytes requests;
  FURROW_RECORD(BatchContent, author, previous_digest, expiry_ms, requests)
};
using Batch = Hashed<BatchContent>;

// Calls visit(ByteView) for each length-prefixed entry of `batch.requests`. A malformed prefix ends the list.
template <typename Visitor>
void for_each_request(const BatchContent& batch, Visitor&& visit) {
  for_each_encoded<ByteView>(batch.requests, std::forward<Visitor>(visit));
}

struct BatchReference {
  Hash digest;
  std::uint32_t size_bytes = 0;  // Batch::get_encoded_size().
  FURROW_RECORD(BatchReference, digest, size_bytes)
};

// A block's id is its digest. The parent's certificate travels beside the block, because any quorum of votes serves.
struct BlockContent {
  static constexpr Domain kDomain = Domain::block;
  Height height;
  UnixTimeMs time_ms = 0;
  PeerIndex proposer = 0;
  Height parent_height;
  Hash parent_id;
  std::vector<BatchReference> batches;
  FURROW_RECORD(BlockContent, height, time_ms, proposer, parent_height, parent_id, batches)

  [[nodiscard]] std::size_t get_payload_bytes() const {
    std::size_t total = 0;
    for (const BatchReference& reference : batches) total += reference.size_bytes;
    return total;
  }
};
using Block = Hashed<BlockContent>;

// A block with its batches, in the order of BlockContent::batches.
struct FullBlock {
  Block block;
  std::vector<Batch> batches;
  FURROW_RECORD(FullBlock, block, batches)
};

}  // namespace furrow
