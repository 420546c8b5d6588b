#include "mempool/payload_builder.h"

#include "mempool/round_tracker.h"

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;

// Bounds the selections that peers' messages can cause.
constexpr Duration kMinRetryDelay = 1ms;
// Batches also become eligible by age.
constexpr Duration kMaxRetryDelay = 50ms;

}  // namespace

void PayloadBuilder::set_request(SelectPayload request) {
  request_ = std::move(request);
  attempt_time_ = MonotonicTime::min();
}

void PayloadBuilder::advance(Instant now, NextDeadline& deadline) {
  if (!request_) return;
  const MonotonicTime retry_time = attempt_time_ + (is_outdated_ ? kMinRetryDelay : kMaxRetryDelay);
  if (!deadline.poll_timer(std::min(request_->deadline, retry_time))) return;
  attempt_time_ = now.monotonic;
  is_outdated_ = false;
  PayloadSelected payload = build_payload(*request_, now);
  // Authors whose batches are not eligible yet expect a prompt block, and more than f of them can end the term.
  const auto is_block_expected = [&] {
    return has_responsive_rounds(context_.chain) && selector_.are_authors_waiting(listed_digests_, kMaxRetryDelay, now);
  };
  if (payload.batches.empty() && now.monotonic < request_->deadline && !is_block_expected()) {
    return deadline.schedule_wakeup(std::min(request_->deadline, now.monotonic + kMaxRetryDelay));
  }
  request_.reset();
  context_.outbox.send<ConsensusInput>(std::move(payload));
}

PayloadSelected PayloadBuilder::build_payload(const SelectPayload& request, Instant now) {
  // Each order of the authors has a seed of its own, so earlier blocks reveal nothing about it.
  std::mt19937_64 generator{derive_secret(context_.random_seed, fmt::format("author order {}", ++attempt_count_))};
  BlockSpace space{std::min(request.max_bytes, admission_.get_block_budget_bytes(now.monotonic)),
                   context_.chain.get_genesis().max_block_actions,
                   std::clamp(kListedBatchesPerValidator * context_.chain.get_validator_count(), kMinListedBatchLimit,
                              kMaxBatchesPerBlock - 1)};
  assign_batch_digests(request.uncommitted_ancestors, listed_digests_);
  PayloadSelected payload{request.height, request.parent_id,
                          selector_.select_batches(listed_digests_, space, generator, now)};
  for (const BatchReference& reference : payload.batches) {
    listed_digests_.insert(reference.digest);
    space.size_bytes -= reference.size_bytes;
    space.action_count -= reference.action_count;
  }
  if (Batch batch = collector_.merge_requests(request, listed_digests_, space, generator)) {
    payload.batches.push_back(make_batch_reference(batch));
    payload.inline_batches.push_back(std::move(batch));
  }
  return payload;
}

}  // namespace furrow::mempool
