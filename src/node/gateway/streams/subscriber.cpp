#include "gateway/streams/subscriber.h"

#include <ranges>

#include "common/assert.h"
#include "common/clock.h"

namespace furrow::gateway {
namespace {

// The frames of one step share system calls, so a subscriber that is behind needs less time for each.
constexpr Duration kStepDuration = std::chrono::microseconds{50};
// The range of the block time between two checks for a subscriber's finality frame and heartbeats.
constexpr std::uint32_t kMinHeartbeatCheckIntervalMs = 50;
constexpr std::uint32_t kMaxHeartbeatCheckIntervalMs = Subscriber::kHeartbeatIntervalMs;
constexpr std::uint32_t kDefaultHeartbeatCheckIntervalMs = 500;
// Finality frames follow a stream that is further behind the committed block than this.
constexpr UnixTimeMs kMaxUnreportedLagMs = 1'000;
constexpr std::chrono::milliseconds kMaxBookInterval{1'000};
// Beyond this size, conflated changes are summed by level, and sent at once unless that halves them.
constexpr std::size_t kMaxConflatedBytes = kMebibyte;

}  // namespace

Subscriber::Subscriber(SharedClient client, Context& context)
    : client_{std::move(client)},
      environment_{context.environment},
      context_{context},
      conflated_bytes_{client_->get_share(), Resource::output_bytes},
      conflation_timer_{environment_.scheduler.get_context()} {}

bool Subscriber::wake_at(std::uint64_t sequence) {
  if (sequence_) return false;
  sequence_ = sequence;
  return true;
}

bool Subscriber::wake_for_heartbeat(std::uint64_t sequence) {
  is_heartbeat_scheduled_ = false;
  return wake_at(sequence);
}

void Subscriber::make_live(Subscription& subscription, std::uint64_t sequence) {
  subscription.scan.reset();
  subscription.next_sequence = sequence;
  subscription.route->waiting.push_back(subscription);
  if (sequence == context_.log.get_end_sequence()) return;
  if (wake_at(sequence)) return send_blocks();
  if (sequence > *sequence_) return;
  sequence_ = sequence;
  deliveries_.reset();
}

void Subscriber::send_blocks() {
  environment_.scheduler.run_steps(client_->get_share(), [self = shared_from_this()] {
    const MonotonicTime end_time = read_monotonic_time() + kStepDuration;
    while (self->send_next_frames()) {
      if (read_monotonic_time() >= end_time) return false;
    }
    return true;
  });
}

void Subscriber::wait_for_blocks() {
  sequence_.reset();
  for (const SharedSubscription& subscription : subscriptions_) {
    if (subscription->is_live() && !subscription->waiting_hook.is_linked())
      subscription->route->waiting.push_back(*subscription);
  }
  if (!std::exchange(is_heartbeat_scheduled_, true))
    context_.heartbeat_schedule.emplace(heartbeat_time_ms_, weak_from_this());
}

bool Subscriber::send_next_frames() {
  if (!client_->is_open()) return false;
  if (sequence_.value() < context_.log.get_first_sequence()) restart_overtaken_subscriptions();
  if (sequence_ == context_.log.get_end_sequence()) {
    wait_for_blocks();
    return false;
  }
  StreamBlock& block = context_.log.get_block(*sequence_);
  if (!deliveries_) {
    list_deliveries(block);
  } else if (must_wait_for_output()) {
    deliveries_.reset();
    client_->wait_until_drained([self = shared_from_this()] { self->send_blocks(); });
    return false;
  }
  if (!deliveries_->empty()) {
    send_content(block, deliveries_->back());
    deliveries_->pop_back();
  }
  if (!deliveries_->empty()) return true;
  finish_block();
  return true;
}

void Subscriber::finish_block() {
  deliveries_.reset();
  std::optional<std::uint64_t> needed_sequence;
  for (const SharedSubscription& subscription : subscriptions_) {
    if (!subscription->is_live()) continue;
    needed_sequence = std::min(needed_sequence.value_or(UINT64_MAX), subscription->next_sequence);
    if (needed_sequence <= sequence_.value() + 1) break;
  }
  sequence_ = std::max(sequence_.value() + 1, needed_sequence.value_or(0));
  StreamBlock& block = context_.log.get_block(*sequence_ - 1);
  if (block.is_committed() && block.get_header().time_ms >= heartbeat_time_ms_) send_heartbeats(block);
}

void Subscriber::restart_overtaken_subscriptions() {
  deliveries_.reset();
  sequence_ = context_.log.get_end_sequence();
  for (const SharedSubscription& subscription : subscriptions_) {
    if (!subscription->is_live()) continue;
    if (subscription->next_sequence < context_.log.get_first_sequence()) {
      context_.restart_subscription(subscription);
    } else {
      sequence_ = std::min(*sequence_, subscription->next_sequence);
    }
  }
}

void Subscriber::list_deliveries(const StreamBlock& block) {
  burst_start_bytes_ = client_->get_share()->get_usage(Resource::unsent_bytes);
  deliveries_.emplace();
  if (block.get_contents().empty()) return;
  for (const SharedSubscription& subscription : std::views::reverse(subscriptions_)) {
    if (subscription->is_live() && subscription->next_sequence <= sequence_ &&
        (block.is_committed() || subscription->send_pending_results) &&
        block.get_contents().contains(subscription->position.key)) {
      deliveries_->push_back(subscription);
    }
  }
}

bool Subscriber::must_wait_for_output() const {
  const std::size_t unsent_bytes = client_->get_share()->get_usage(Resource::unsent_bytes);
  if (environment_.is_output_scarce(*client_->get_share())) return unsent_bytes > 0;
  return unsent_bytes > burst_start_bytes_ + get_max_burst_bytes(environment_.options.max_connection_output_bytes);
}

void Subscriber::send_content(StreamBlock& block, const SharedSubscription& subscription) {
  const ExecutionHeader& header = block.get_header();
  if (!subscription->is_live() || subscription->position.cursor > header.height) return;
  subscription->next_sequence = sequence_.value() + 1;
  if (!block.is_committed()) {
    if (!context_.pending_blocks.add_recipient(header.height, header.block_id, client_)) return;
    return client_->send_shared_frame(*block.get_pending_frame(subscription->position));
  }
  StreamPosition position = subscription->position;
  if (subscription->conflated_frame) position.cursor = subscription->conflated_frame->height + 1;
  SharedFrame frame;
  if (subscription->allows_sums() && environment_.scheduler.is_congested()) {
    const BookSums::Sum sum = context_.book_sums.get_sum(context_.log, sequence_.value(), position);
    environment_.scheduler.mark_step_deferrable();
    frame = sum.frame;
    subscription->next_sequence = sum.end_sequence;
  } else {
    frame = block.get_committed_frame(position);
  }
  if (should_conflate(*subscription)) return conflate_changes(std::get<StreamFrame>(frame->get_frame()), subscription);
  send_stream_frame(*subscription, *frame);
}

void Subscriber::send_heartbeats(StreamBlock& block) {
  const ExecutionHeader& header = block.get_header();
  const std::uint32_t interval_ms = client_->get_settings().finality_interval_ms;
  heartbeat_time_ms_ = header.time_ms + (interval_ms == 0 ? kDefaultHeartbeatCheckIntervalMs
                                                          : std::clamp(interval_ms, kMinHeartbeatCheckIntervalMs,
                                                                       kMaxHeartbeatCheckIntervalMs));
  const bool has_old_stream = std::ranges::any_of(subscriptions_, [&](const SharedSubscription& subscription) {
    return subscription->scan && subscription->last_frame_time_ms + kMaxUnreportedLagMs < header.time_ms;
  });
  if (interval_ms != 0 && header.height > proven_height_ && !has_old_stream) {
    send_finality(header.height, header.time_ms, *block.get_finality_frame());
  }
  for (const SharedSubscription& subscription : subscriptions_) {
    const StreamPosition& position = subscription->position;
    const bool is_due = header.time_ms >= subscription->last_frame_time_ms + kHeartbeatIntervalMs;
    if (!is_due || !subscription->is_live() || subscription->conflated_frame || position.cursor > header.height)
      continue;
    if (position.key.kind == StreamKey::Kind::missing_account &&
        resolve_stream(position.stream, environment_.state->get_exchange()) != position.key) {
      context_.restart_subscription(subscription);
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
  subscription.scan.value().finality = catch_up.last_finality;
  restore_oldest_finality();
}

void Subscriber::restore_oldest_finality() {
  if (client_->get_settings().finality_interval_ms == 0) return;
  const Subscription* oldest = nullptr;
  OutgoingFrame* finality = nullptr;
  for (const SharedSubscription& subscription : subscriptions_) {
    const std::optional<HistoryScan>& scan = subscription->scan;
    if (!scan || !scan->finality) continue;
    if (oldest != nullptr && oldest->last_frame_time_ms <= subscription->last_frame_time_ms) continue;
    oldest = subscription.get();
    finality = scan->finality.get();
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
  if (!subscription.allows_sums()) return false;
  return subscription.conflated_frame || client_->get_settings().book_interval_ms != 0 || !client_->is_drained();
}

void Subscriber::conflate_changes(const StreamFrame& addition, const SharedSubscription& subscription) {
  const StreamPosition& position = subscription->position;
  std::unique_ptr<StreamFrame>& frame = subscription->conflated_frame;
  if (!frame) frame = std::make_unique<StreamFrame>(StreamFrame{position.stream, position.cursor});
  frame->height = addition.height;
  frame->time_ms = addition.time_ms;
  const std::span changes{addition.book_changes};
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
