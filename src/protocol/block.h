#pragma once

#include "protocol/change.h"
#include "protocol/hashed.h"

namespace furrow {

inline constexpr std::size_t kMaxBatchBytes = 256 * kKibibyte;
// The most actions that an honest validator puts in one batch. Genesis::max_block_actions is at least this.
inline constexpr std::size_t kMaxBatchActions = 32'768;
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

// Returns the number of actions that a batch's entry declares, without decoding them, or 1 if it declares no valid
// number.
[[nodiscard]] std::uint32_t count_request_actions(ByteView encoded_request);

struct BatchReference {
  Hash digest;
  std::uint32_t size_bytes = 0;    // Batch::get_encoded_size().
  std::uint32_t action_count = 0;  // The sum of count_request_actions(). It is 0 in a block of kFirstRulesVersion.
  FURROW_RECORD(BatchReference, digest, size_bytes, action_count)
};

// Takes time in proportion to the number of requests.
[[nodiscard]] BatchReference make_batch_reference(const Batch& batch);

// A block's id is its digest. The parent's certificate travels beside the block, because any quorum of votes serves.
struct BlockContent {
  static constexpr Domain kDomain = Domain::block;
  Height height;
  UnixTimeMs time_ms = 0;
  PeerIndex proposer = 0;
  Height parent_height;
  Hash parent_id;
  std::vector<BatchReference> batches;
  RulesVersion rules_version = kRulesVersion;
  // The validator that leads the rest of the term, or in a term's second-to-last block, the next term.
  std::optional<PeerIndex> successor;
  std::uint32_t self_demotion_term_count = 0;  // In blocks of rules version 2 only, in the place of `successor`.
  std::optional<EpochEnd> epoch_end;           // Present in a closing block.
  FURROW_RECORD(BlockContent, rules_version, height, time_ms, proposer, parent_height, parent_id, batches, successor,
                self_demotion_term_count, epoch_end)

  [[nodiscard]] std::size_t get_payload_bytes() const {
    std::size_t total = 0;
    for (const BatchReference& reference : batches) total += reference.size_bytes;
    return total;
  }
  [[nodiscard]] std::size_t get_action_count() const {
    std::size_t total = 0;
    for (const BatchReference& reference : batches) total += reference.action_count;
    return total;
  }
};

// A zero byte, then the members up to `successor`. A block of an earlier rules version keeps the encoding, and so the
// id, of that version. A closing block has a second zero byte and its EpochEnd before those members.
template <>
struct Codec<BlockContent> {
  static void write(Writer& writer, const BlockContent& block);
  static void read(Reader& reader, BlockContent& block);
};
using Block = Hashed<BlockContent>;

// Ends an epoch: its closing block, and a certificate of that epoch that commits it.
struct EpochProof {
  Block block;
  QuorumCertificate certificate;
  FURROW_RECORD(EpochProof, block, certificate)
};

// `declared` is an element of block.batches, and `actual` is make_batch_reference() of the batch.
[[nodiscard]] bool is_declared_correctly(const BlockContent& block, const BatchReference& declared,
                                         const BatchReference& actual);

// Checks the rules version and the declared sizes of a proposal's block. A certified block needs no such check, and
// may have an earlier version.
[[nodiscard]] Result<void> validate_proposed_block(const Chain& chain, const BlockContent& block);

// A block with its batches, in the order of BlockContent::batches.
struct FullBlock {
  Block block;
  std::vector<Batch> batches;
  FURROW_RECORD(FullBlock, block, batches)
};

}  // namespace furrow
