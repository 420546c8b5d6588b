#include "gateway/streams/subscriber.h"

#include "common/assert.h"
#include "common/clock.h"

namespace furrow::gateway {
namespace {

// The backlog retains the results of its blocks.
constexpr std::size_t kMaxDeliveriesPerSubscription = 64;
constexpr Duration kMaxBacklogAge = std::chrono::seconds{2};
// Finality frames follow a stream that is further behind the committed block than this.
constexpr UnixTimeMs kMaxUnreportedLagMs = 1'000;
constexpr std::chrono::milliseconds kMaxBookInterval{1'000};
// Beyond this size, conflated changes are summed by level, and sent at once unless that halves them.
constexpr std::size_t kMaxConflatedBytes = kMebibyte;

}  // namespace

Subscriber::Subscriber(SharedClient client, Environment& environment, PendingBlocks& pending_blocks,
                       std::function<void(const SharedSubscription&)> restart_subscription)
    : client_{std::move(client)},
      environment_{environment},
      pending_blocks_{pending_blocks},
      restart_subscription_{std::move(restart_subscription)},
      conflated_bytes_{client_->get_share(), Resource::output_bytes},
      conflation_timer_{environment.scheduler.get_context()} {}

void Subscriber::queue_block(std::shared_ptr<StreamBlock> block, SharedSubscription subscription) {
  if (subscription && subscription->deferred) {
    if (!block->is_committed()) return;
    auto& [first_height, blocks, scan_finality] = *subscription->deferred;
    blocks.emplace_back(block->get_header().height, block);
    if (blocks.size() <= kMaxDeliveriesPerSubscription / 2) return;
    first_height = std::max(first_height, blocks.front().first + 1);
    blocks.erase(blocks.begin());
    return;
  }
  backlog_.push_back({std::move(block), std::move(subscription), environment_.last_message_time});
}

bool Subscriber::try_make_live(const SharedSubscription& subscription) {
  const Height cursor = subscription->position.cursor;
  const DeferredBlocks& deferred = subscription->deferred.value();
  if (cursor < deferred.first_height) return false;
  const MonotonicTime queue_time = backlog_.empty() ? environment_.last_message_time : backlog_.front().queue_time;
  std::vector<Delivery> deliveries;
  for (const auto& [height, block] : deferred.blocks) {
    if (height < cursor) continue;
    deliveries.push_back({block.lock(), subscription, queue_time});
    if (!deliveries.back().block) return false;
  }
  subscription->deferred.reset();
  // They must precede the queued heartbeats, which would move the cursor past them.
  backlog_.insert(backlog_.begin(), deliveries.begin(), deliveries.end());
  if (!backlog_.empty() && !std::exchange(is_sending_, true)) schedule_deliveries();
  return true;
}

void Subscriber::send_backlog() {
  if (backlog_.empty()) return;
  if (backlog_.size() > kMaxDeliveriesPerSubscription * (subscriptions_.size() + 1) ||
      backlog_.back().queue_time - backlog_.front().queue_time > kMaxBacklogAge) {
    backlog_.clear();
    for (const SharedSubscription& subscription : subscriptions_) {
      if (subscription->is_live()) restart_subscription_(subscription);
    }
  }
  if (!std::exchange(is_sending_, true)) schedule_deliveries();
}

void Subscriber::schedule_deliveries() {
  environment_.scheduler.run_steps(client_->get_share(), [self = shared_from_this()] {
    if (!self->client_->is_open()) self->backlog_.clear();
    if (self->must_wait_for_output()) {
      self->burst_block_id_ = {};
      self->client_->wait_until_drained([self] { self->schedule_deliveries(); });
      return true;
    }
    if (!self->backlog_.empty()) self->send_next_delivery();
    self->is_sending_ = !self->backlog_.empty();
    return !self->is_sending_;
  });
}

bool Subscriber::must_wait_for_output() const {
  if (backlog_.empty() || !backlog_.front().subscription) return false;
  if (backlog_.front().block->get_header().block_id != burst_block_id_) return false;
  const std::size_t unsent_bytes = client_->get_share()->get_usage(Resource::unsent_bytes);
  if (environment_.is_output_scarce(*client_->get_share())) return unsent_bytes > 0;
  return unsent_bytes > burst_start_bytes_ + get_max_burst_bytes(environment_.options.max_connection_output_bytes);
}

void Subscriber::send_next_delivery() {
  const auto [block, subscription, queue_time] = std::move(backlog_.front());
  backlog_.pop_front();
  if (std::exchange(burst_block_id_, block->get_header().block_id) != block->get_header().block_id) {
    burst_start_bytes_ = client_->get_share()->get_usage(Resource::unsent_bytes);
  }
  if (!subscription) return send_heartbeats(*block);
  const ExecutionHeader& header = block->get_header();
  if (!subscription->is_live() || subscription->position.cursor > header.height) return;
  if (!block->is_committed()) {
    if (!pending_blocks_.add_recipient(header.height, header.block_id, client_)) return;
    return client_->send_shared_frame(*block->get_pending_frame(subscription->position));
  }
  if (should_conflate(*subscription)) return conflate_changes(*block, subscription);
  send_stream_frame(*subscription, *block->get_committed_frame(subscription->position));
}

void Subscriber::send_heartbeats(StreamBlock& block) {
  const ExecutionHeader& header = block.get_header();
  const bool has_old_stream = std::ranges::any_of(subscriptions_, [&](const SharedSubscription& subscription) {
    return subscription->deferred && subscription->last_frame_time_ms + kMaxUnreportedLagMs < header.time_ms;
  });
  if (client_->get_settings().finality_interval_ms != 0 && header.height > proven_height_ && !has_old_stream) {
    send_finality(header.height, header.time_ms, *block.get_finality_frame());
  }
  for (const SharedSubscription& subscription : subscriptions_) {
    const StreamPosition& position = subscription->position;
    const bool is_due = header.time_ms >= subscription->last_frame_time_ms + kHeartbeatIntervalMs;
    if (!is_due || !subscription->is_live() || subscription->conflated_frame || position.cursor > header.height)
      continue;
    if (position.key.kind == StreamKey::Kind::missing_account &&
        resolve_stream(position.stream, environment_.state->get_exchange()) != position.key) {
      restart_subscription_(subscription);
    } else {
      send_stream_frame(*subscription, *block.get_committed_frame(position));
    }
  }
  restore_oldest_finality();
}

void Subscriber::send_catch_up(Subscription& subscription, const CatchUp& catch_up) {
  const bool needs_finality = client_->get_settings().finality_interval_ms != 0;
  const UnixTimeMs committed_time_ms = environment_.state->get_header().time_ms;
  for (const SharedFrame& frame : catch_up.frames) {
    const auto& content = std::get<StreamFrame>(frame->get_frame());
    const bool is_first = frame == catch_up.frames.front();
    const bool is_misleading =
        content.height > proven_height_ || content.time_ms + kMaxUnreportedLagMs < proven_time_ms_;
    if (needs_finality && (is_first || frame == catch_up.frames.back()) && is_misleading &&
        content.time_ms + kMaxUnreportedLagMs < committed_time_ms) {
      send_finality(content.height, content.time_ms, is_first ? *catch_up.first_finality : *catch_up.last_finality);
    }
    send_stream_frame(subscription, *frame);
  }
  if (!needs_finality || catch_up.frames.empty()) return;
  subscription.deferred.value().scan_finality = catch_up.last_finality;
  restore_oldest_finality();
}

void Subscriber::restore_oldest_finality() {
  if (client_->get_settings().finality_interval_ms == 0) return;
  const Subscription* oldest = nullptr;
  OutgoingFrame* finality = nullptr;
  for (const SharedSubscription& subscription : subscriptions_) {
    const std::optional<DeferredBlocks>& deferred = subscription->deferred;
    if (!deferred || !deferred->scan_finality) continue;
    if (oldest != nullptr && oldest->last_frame_time_ms <= subscription->last_frame_time_ms) continue;
    oldest = subscription.get();
    finality = deferred->scan_finality.get();
  }
  if (oldest == nullptr || oldest->last_frame_time_ms + kMaxUnreportedLagMs >= proven_time_ms_) return;
  send_finality(oldest->position.cursor - 1, oldest->last_frame_time_ms, *finality);
}

void Subscriber::send_finality(Height height, UnixTimeMs time_ms, OutgoingFrame& frame) {
  proven_height_ = height;
  proven_time_ms_ = time_ms;
  client_->send_shared_frame(frame);
}

void Subscriber::prove_height(Height height) {
  if (client_->get_settings().finality_interval_ms == 0 || height <= proven_height_ || !environment_.certificate)
    return;
  OutgoingFrame frame{FinalityFrame{{{}, *environment_.certificate}}};
  send_finality(environment_.get_committed_height(), environment_.state->get_header().time_ms, frame);
}

void Subscriber::send_stream_frame(Subscription& subscription, OutgoingFrame& frame) {
  const auto& content = std::get<StreamFrame>(frame.get_frame());
  FURROW_ASSERT(content.from_height == subscription.position.cursor, "from_height {} is not the cursor {}",
                content.from_height, subscription.position.cursor);
  if (content.events.empty() && content.book_changes.empty()) prove_height(content.height);
  client_->send_shared_frame(frame);
  subscription.position.cursor = content.height + 1;
  subscription.last_frame_time_ms = content.time_ms;
}

bool Subscriber::should_conflate(const Subscription& subscription) const {
  const StreamPosition& position = subscription.position;
  if (position.key.kind != StreamKey::Kind::book || position.send_proofs || subscription.send_pending_results)
    return false;
  return subscription.conflated_frame || client_->get_settings().book_interval_ms != 0 || !client_->is_drained();
}

void Subscriber::conflate_changes(const StreamBlock& block, const SharedSubscription& subscription) {
  const StreamPosition& position = subscription->position;
  std::unique_ptr<StreamFrame>& frame = subscription->conflated_frame;
  if (!frame) frame = std::make_unique<StreamFrame>(StreamFrame{position.stream, position.cursor});
  frame->height = block.get_header().height;
  frame->time_ms = block.get_header().time_ms;
  const std::span changes{block.get_contents().at(position.key).book_changes};
  frame->book_changes.insert(frame->book_changes.end(), changes.begin(), changes.end());
  const bool has_capacity = client_->get_share()->can_acquire(Resource::output_bytes, changes.size_bytes(),
                                                              environment_.options.max_total_output_bytes);
  conflated_bytes_.set_amount(conflated_bytes_.get_amount() + changes.size_bytes());
  if (!has_capacity) return send_conflated_frames();
  if (conflated_bytes_.get_amount() > kMaxConflatedBytes) {
    sum_conflated_changes();
    if (conflated_bytes_.get_amount() > kMaxConflatedBytes / 2) return send_conflated_frames();
  }

  if (is_conflation_timer_set_) return;
  is_conflation_timer_set_ = true;
  const std::chrono::milliseconds interval{client_->get_settings().book_interval_ms};
  conflation_timer_.expires_at(conflated_send_time_ + std::min(interval, kMaxBookInterval));
  const auto send_frames = [subscriber = weak_from_this()] {
    const auto self = subscriber.lock();
    if (!self) return;
    self->is_conflation_timer_set_ = false;
    self->environment_.scheduler.run_function(self->client_->get_share(), [self] { self->send_conflated_frames(); });
  };
  conflation_timer_.async_wait(
      [client = client_, send_frames](boost::system::error_code) { client->wait_until_drained(send_frames); });
}

void Subscriber::sum_conflated_changes() {
  std::size_t size_bytes = 0;
  for (const SharedSubscription& subscription : subscriptions_) {
    if (!subscription->conflated_frame) continue;
    std::vector<BookChange>& changes = subscription->conflated_frame->book_changes;
    changes = sum_by_level(std::move(changes));
    size_bytes += std::span{changes}.size_bytes();
  }
  conflated_bytes_.set_amount(size_bytes);
}

void Subscriber::send_conflated_frames() {
  sum_conflated_changes();
  conflated_bytes_.set_amount(0);
  conflated_send_time_ = read_monotonic_time();
  for (const SharedSubscription& subscription : subscriptions_) {
    const std::unique_ptr<StreamFrame> conflated = std::move(subscription->conflated_frame);
    if (!conflated) continue;
    OutgoingFrame frame{std::move(*conflated)};
    send_stream_frame(*subscription, frame);
  }
  restore_oldest_finality();
}

}  // namespace furrow::gateway
