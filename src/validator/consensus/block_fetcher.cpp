#include "consensus/block_fetcher.h"

namespace furrow::consensus {
namespace {

constexpr Duration kBlockRetryDelay = std::chrono::milliseconds{50};
constexpr std::size_t kBlockResponseTargetBytes = 16 * kKibibyte;
// A faulty leader can give a certified block to only f + 1 honest validators. A retry asks every peer.
constexpr std::size_t kPeersPerFirstBlockRequest = 8;
constexpr std::size_t kRequestedBlockCapacity = 64;

}  // namespace

void BlockFetcher::request_block(const BlockTree::BlockKey& key, bool is_prefetch, NextDeadline& deadline) {
  // Responses would only take bandwidth from sync. View changes skip heights, so a smaller gap may hold few blocks.
  constexpr std::uint64_t kMaxSkippedHeightCount = 256;
  if (tree_.is_below_recent_commits(key.height)) return;
  Height after_height = tree_.get_root().height;
  if (pipeline_.is_far_behind() && tree_.is_below_recent_commits(after_height + kMaxSkippedHeightCount)) {
    after_height = tree_.get_certified_commit_height();
    if (!is_prefetch || key.height <= after_height) return;
  }
  const bool is_first = requested_block_ids_.empty() || requested_block_ids_.back() != key.id;
  if (is_first) {
    next_request_time_ = deadline.get_now();
    if (requested_block_ids_.size() == kRequestedBlockCapacity) requested_block_ids_.pop_front();
    requested_block_ids_.push_back(key.id);
  }
  if (!deadline.consume_period(next_request_time_, kBlockRetryDelay + links_.get_quorum_round_trip())) return;
  context_.outbox.send_to_peers(
      is_first ? links_.sample_peers(kPeersPerFirstBlockRequest, generator_) : links_.get_connected_peers(),
      BlockRequest{key.id, after_height});
}

void BlockFetcher::handle_request(PeerIndex peer, const BlockRequest& request, MonotonicTime now) {
  if (!answer_buckets_[peer].take_tokens(1, now)) return;
  BlockResponse response{tree_.list_ancestry(request.block_id, request.committed_height, kBlockResponseTargetBytes)};
  if (!response.blocks.empty()) context_.outbox.send_to_peer(peer, std::move(response));
}

void BlockFetcher::handle_response(const BlockResponse& response) {
  if (response.blocks.empty()) return;
  Hash expected_id = response.blocks.front().get_digest();
  if (std::ranges::count(requested_block_ids_, expected_id) == 0) return;
  for (const Block& block : response.blocks) {
    if (block.get_digest() != expected_id) return;
    tree_.add_block(block);
    expected_id = block->parent_id;
  }
}

}  // namespace furrow::consensus
