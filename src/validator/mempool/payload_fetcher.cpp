#include "mempool/payload_fetcher.h"

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;

// A missing batch is usually still on its way from the author.
constexpr Duration kFirstAttemptDelay = 25ms;
constexpr std::size_t kMaxDelayDoublings = 3;

}  // namespace

PayloadFetcher::PayloadFetcher(const ComponentContext& context, const LinkTable& links, BatchPool& pool)
    : context_{context},
      links_{links},
      pool_{pool},
      generator_{context.random_seed + 2},
      requested_batch_count_{context.metrics.get_counter("mempool_requested_batches_total",
                                                         "Requests to peers for a batch that a block lists.")} {}

void PayloadFetcher::fetch_payload(const FetchPayload& request, MonotonicTime now) {
  // Faulty leaders can pin data with blocks that are never certified. The next commit releases it.
  const std::size_t max_pinned_bytes = 2 * std::size_t{context_.chain.get_genesis().max_uncommitted_bytes};
  if (!request.is_certified && pool_.get_pinned_bytes() + request.block->get_payload_bytes() > max_pinned_bytes) return;
  pool_.pin_block(request.block);
  if (deliver_if_complete(request.block)) return;
  pending_blocks_.try_emplace(request.block.get_digest(), PendingBlock{request.block, 0, now + get_attempt_delay(0)});
}

void PayloadFetcher::forget_blocks_up_to(Height height) {
  std::erase_if(pending_blocks_, [&](const auto& entry) { return entry.second.block->height <= height; });
}

void PayloadFetcher::advance(NextDeadline& deadline) {
  if (std::exchange(has_new_batch_, false)) {
    std::erase_if(pending_blocks_, [&](const auto& entry) { return deliver_if_complete(entry.second.block); });
  }
  for (auto& [block_id, pending] : pending_blocks_) {
    if (!deadline.consume_period(pending.next_attempt_time, get_attempt_delay(pending.attempt_count + 1))) continue;
    request_missing_batches(pending);
    ++pending.attempt_count;
  }
}

Duration PayloadFetcher::get_attempt_delay(std::size_t attempt_count) const {
  return kFirstAttemptDelay * (1 << std::min(attempt_count, kMaxDelayDoublings)) +
         links_.get_quorum_round_trip() / (attempt_count == 0 ? 4 : 1);
}

bool PayloadFetcher::deliver_if_complete(const Block& block) {
  FullBlock full_block{block};
  full_block.batches.reserve(block->batches.size());
  for (const BatchReference& reference : block->batches) {
    const Batch* const batch = pool_.find_batch(reference.digest);
    if (batch == nullptr) return false;
    // The sizes are what block limits are checked against, so a block that misstates one never gets a vote.
    if (batch->get_encoded_size() != reference.size_bytes) return true;
    full_block.batches.push_back(*batch);
  }
  context_.outbox.send<ConsensusInput>(PayloadReady{std::move(full_block)});
  return true;
}

void PayloadFetcher::request_missing_batches(const PendingBlock& pending) {
  std::vector<Hash> missing;
  for (const BatchReference& reference : pending.block->batches) {
    if (pool_.find_batch(reference.digest) == nullptr) missing.push_back(reference.digest);
  }
  requested_batch_count_.add(static_cast<std::int64_t>(missing.size()));
  for (std::size_t begin = 0; begin < missing.size(); begin += kMaxDigestsPerRequest) {
    // An honest proposer holds every batch, but most peers do too, and asking them first spares its uplink.
    std::vector<PeerIndex> peers = links_.sample_peers(pending.attempt_count < 2 ? 1 : 2, generator_);
    if (pending.attempt_count % 2 == 1 && links_.is_up(pending.block->proposer)) peers = {pending.block->proposer};
    const std::span digests =
        std::span{missing}.subspan(begin, std::min(kMaxDigestsPerRequest, missing.size() - begin));
    context_.outbox.send_to_peers(peers, BatchRequest{{digests.begin(), digests.end()}});
  }
}

}  // namespace furrow::mempool
