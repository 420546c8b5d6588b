#include "gateway/streams/stream_hub.h"

#include "gateway/market_check.h"

namespace furrow::gateway {
namespace {

// Subscriptions to accounts that do not exist take turns in this many lookups per commit. Each also has one with its
// heartbeat, at its own connection's cost.
constexpr std::size_t kMaxAccountLookupCount = 64;

bool needs_snapshot(const SubscribeFrame& frame) {
  return !frame.from_height && std::holds_alternative<BookStream>(frame.stream);
}

SharedSubscription find_subscription(Subscriber& subscriber, const Stream& stream) {
  const std::vector<SharedSubscription>& subscriptions = subscriber.get_subscriptions();
  const auto found =
      std::ranges::find_if(subscriptions, [&](const auto& candidate) { return candidate->position.stream == stream; });
  return found == subscriptions.end() ? nullptr : *found;
}

}  // namespace

StreamHub::StreamHub(Environment& environment, QueryBarrier& barrier, PendingBlocks& pending_blocks)
    : environment_{environment},
      barrier_{barrier},
      restart_count_{environment.context.metrics.get_counter(
          "gateway_stream_restarts_total", "Times that a live subscription had to continue from the history.")},
      context_{environment,
               pending_blocks,
               BlockLog{environment.context.metrics},
               {},
               [this](const SharedSubscription& subscription) {
                 restart_count_.add();
                 continue_subscription(subscription);
               }},
      scanner_{environment, [this](const SharedSubscription& subscription, const std::optional<Error>& error) {
                 if (!error) return finish_scan(subscription);
                 // Clients take `history_unavailable` as final, so it is not for a block that may still arrive.
                 const bool is_incomplete = environment_.sync.is_syncing || environment_.sync.is_backfilling;
                 const ErrorCode code = is_incomplete ? ErrorCode::syncing : ErrorCode::history_unavailable;
                 end_subscription(subscription, make_refusal(code, error->message));
               }} {
  environment.listener_share->publish_usage(
      Resource::subscriptions, environment.context.metrics.get_gauge("gateway_subscriptions", "Open subscriptions."));
}

StreamHub::~StreamHub() {
  for (const auto& [client, subscriber] : subscribers_) {
    for (const SharedSubscription& subscription : subscriber->get_subscriptions()) subscription->subscriber.reset();
  }
}

const std::shared_ptr<Subscriber>& StreamHub::get_subscriber(const SharedClient& client) {
  std::shared_ptr<Subscriber>& subscriber = subscribers_[client];
  if (subscriber) return subscriber;
  subscriber = std::make_shared<Subscriber>(client, context_);
  // Commits remove the entries of closed connections, but a halted chain has none.
  if (context_.heartbeat_schedule.size() > 2 * subscribers_.size()) {
    std::erase_if(context_.heartbeat_schedule, [](const auto& entry) { return entry.second.expired(); });
  }
  subscriber->wait_for_blocks();
  return subscriber;
}

void StreamHub::configure_client(const SharedClient& client, const ConfigureFrame& settings) {
  client->set_settings(settings);
  if (settings.finality_interval_ms == 0) return;
  Subscriber& subscriber = *get_subscriber(client);
  subscriber.prove_height(environment_.get_committed_height());
  subscriber.restore_oldest_finality();
}

void StreamHub::add_subscription(const SharedClient& client, const SubscribeFrame& frame) {
  take_waiting_frame(client, frame.stream);
  if (!check_market(environment_.get_exchange_config(), find_market(frame.stream)))
    return start_subscription(client, frame);
  // The market's listing may have committed on another node.
  const auto waiting = std::make_shared<const SubscribeFrame>(frame);
  waiting_frames_.emplace(client, waiting);
  barrier_.wait_for_state(
      client->get_share(), {.freshness = Freshness::latest},
      [this, client, weak_frame = std::weak_ptr{waiting}](std::optional<ErrorCode> code) {
        const auto current = weak_frame.lock();
        if (!current) return;
        take_waiting_frame(client, current->stream);
        if (!code) return start_subscription(client, *current);
        client->send_frame(UnsubscribedFrame{current->stream, current->from_height, code, make_refusal(*code).message});
      });
}

std::shared_ptr<const SubscribeFrame> StreamHub::take_waiting_frame(const SharedClient& client, const Stream& stream) {
  for (auto [entry, end] = waiting_frames_.equal_range(client); entry != end; ++entry) {
    if (entry->second->stream == stream) return waiting_frames_.extract(entry).mapped();
  }
  return nullptr;
}

void StreamHub::start_subscription(const SharedClient& client, const SubscribeFrame& frame) {
  const std::shared_ptr<Subscriber>& subscriber = get_subscriber(client);
  if (const SharedSubscription replaced = find_subscription(*subscriber, frame.stream)) end_subscription(replaced, {});
  if (const auto refusal = check_subscription(*subscriber, frame)) {
    return client->send_frame(UnsubscribedFrame{frame.stream, frame.from_height, refusal->code, refusal->message});
  }
  const bool send_proofs = frame.send_proofs || std::holds_alternative<AccountStream>(frame.stream);
  const auto subscription = std::make_shared<Subscription>(
      Subscription{subscriber,
                   {client->get_share(), Resource::subscriptions, 1},
                   {.stream = frame.stream, .send_proofs = send_proofs},
                   frame.send_pending_results && !std::holds_alternative<BlockStream>(frame.stream),
                   environment_.state->get_header().time_ms});
  subscription->self = subscription;
  subscriber->get_subscriptions().push_back(subscription);
  if (StateStreamer::is_periodic(frame.stream))
    return start_state_stream(*subscription, frame.from_height.value_or(Height{}));
  if (needs_snapshot(frame)) {
    return barrier_.wait_for_state(
        client->get_share(), {.freshness = Freshness::recent}, [this, subscription](std::optional<ErrorCode> code) {
          if (!subscription->subscriber) return;
          code ? end_subscription(subscription, make_refusal(*code)) : queue_book_snapshot(subscription);
        });
  }
  const Height committed_height = environment_.get_committed_height();
  if (!frame.from_height) subscriber->prove_height(committed_height);
  subscription->position.cursor = std::max(Height{1}, frame.from_height.value_or(committed_height + 1));
  client->send_frame(SubscribedFrame{frame.stream, subscription->position.cursor});
  subscriber->restore_oldest_finality();
  continue_subscription(subscription);
}

std::optional<RefusedFrame> StreamHub::check_subscription(Subscriber& subscriber, const SubscribeFrame& frame) const {
  if (auto refusal = check_market(environment_.get_exchange_config(), find_market(frame.stream))) return refusal;
  if (auto refusal = StateStreamer::check_stream(frame.stream)) return refusal;
  // A stream from a cursor is the same on every validator, however far behind it is, and a proof shows its age.
  const bool needs_current_state = !frame.from_height && !std::holds_alternative<StateStream>(frame.stream);
  const bool has_state = environment_.is_open() && !environment_.is_state_released();
  if (const auto code = environment_.get_state_refusal(); code && (needs_current_state || !has_state)) {
    return make_refusal(*code);
  }
  const Share& share = *subscriber.get_client()->get_share();
  if (!share.can_acquire(Resource::subscriptions, 1, environment_.options.max_subscriptions) ||
      subscriber.get_subscriptions().size() >= environment_.options.max_subscriptions_per_connection) {
    return make_refusal(ErrorCode::too_many_subscriptions);
  }
  if (needs_snapshot(frame) && !environment_.can_queue_job(share)) return make_refusal(ErrorCode::overloaded);
  return std::nullopt;
}

void StreamHub::start_state_stream(Subscription& subscription, Height min_height) {
  subscription.position.cursor = min_height;
  subscription.last_frame_time_ms = 0;
  subscription.subscriber->get_client()->send_frame(SubscribedFrame{subscription.position.stream, min_height});
  state_streamer_.add_subscriber(subscription.subscriber);
}

// Each subscription queues a job in its own share. The first of those jobs to start reads the book for all of them.
void StreamHub::queue_book_snapshot(const SharedSubscription& subscription) {
  const SharedClient& client = subscription->subscriber->get_client();
  const SnapshotKey key{*find_market(subscription->position.stream), client->get_format()};
  auto& group = snapshot_groups_[key];
  if (!group) group = std::make_shared<SnapshotGroup>();
  group->push_back(subscription);
  const auto receivers = std::make_shared<SnapshotGroup>();
  environment_.queries.queue_job(
      client->get_share(),
      [this, key, group, receivers] {
        if (!group->empty()) snapshot_groups_.erase(key);
        *receivers = std::exchange(*group, {});
        std::erase_if(*receivers, [](const SharedSubscription& receiver) { return !receiver->subscriber; });
        for (const SharedSubscription& receiver : *receivers)
          receiver->subscriber->prove_height(environment_.get_committed_height());
        return [state = receivers->empty() ? nullptr : environment_.state, key]() -> SharedFrame {
          if (!state) return nullptr;
          const auto book = state->get_exchange().find_book(key.first, std::numeric_limits<std::size_t>::max());
          return std::make_shared<OutgoingFrame>(
              encode_frame(SubscribedFrame{BookStream{key.first}, state->get_header().height + 1, book}, key.second));
        };
      },
      [this, receivers](const SharedFrame& frame) {
        for (const SharedSubscription& receiver : *receivers) {
          if (!receiver->subscriber) continue;
          environment_.scheduler.run_function(receiver->subscriber->get_client()->get_share(),
                                              [this, receiver, frame] { send_book_snapshot(receiver, *frame); });
        }
      });
}

void StreamHub::send_book_snapshot(const SharedSubscription& subscription, OutgoingFrame& frame) {
  if (!subscription->subscriber) return;
  subscription->position.cursor = std::get<SubscribedFrame>(frame.get_frame()).from_height;
  subscription->subscriber->prove_height(subscription->position.cursor - 1);
  subscription->subscriber->get_client()->send_shared_frame(frame);
  subscription->subscriber->restore_oldest_finality();
  continue_subscription(subscription);
}

void StreamHub::resolve_key(Subscription& subscription) const {
  StreamPosition& position = subscription.position;
  if (position.key.kind != StreamKey::Kind::missing_account) return;
  position.key = resolve_stream(position.stream, environment_.state->get_exchange());
  subscription.resolved_height = environment_.get_committed_height();
}

void StreamHub::continue_subscription(const SharedSubscription& subscription) {
  remove_route(*subscription);
  resolve_key(*subscription);
  add_route(*subscription);
  const StreamPosition& position = subscription->position;
  const Height committed_height = environment_.get_committed_height();
  // An account that does not exist has had no event.
  if (position.cursor > committed_height || position.key.kind == StreamKey::Kind::missing_account)
    return subscription->subscriber->make_live(*subscription, context_.log.get_end_sequence());
  subscription->scan.emplace();
  finish_scan(subscription);
}

void StreamHub::finish_scan(const SharedSubscription& subscription) {
  const Height cursor = subscription->position.cursor;
  const std::optional<std::uint64_t> sequence = context_.log.find_sequence(cursor);
  if (!sequence || cursor < subscription->route->first_routed_height) return scanner_.add_subscription(subscription);
  subscription->subscriber->make_live(*subscription, *sequence);
}

void StreamHub::add_route(Subscription& subscription) {
  subscription.route = &routes_[subscription.position.key];
  if (++subscription.route->subscription_count == 1)
    subscription.route->first_routed_height = environment_.get_committed_height() + 1;
  routed_keys_.insert(subscription.position.key);
  if (subscription.send_pending_results) ++pending_route_count_;
}

void StreamHub::remove_route(Subscription& subscription) {
  if (subscription.route == nullptr) return;
  subscription.waiting_hook.unlink();
  if (--std::exchange(subscription.route, nullptr)->subscription_count == 0) {
    routed_keys_.erase(subscription.position.key);
    routes_.erase(subscription.position.key);
  }
  subscription.scan.reset();
  subscription.conflated_frame.reset();
  if (subscription.send_pending_results) --pending_route_count_;
}

void StreamHub::remove_subscription(const SharedClient& client, const Stream& stream) {
  if (const auto waiting = take_waiting_frame(client, stream))
    return client->send_frame(UnsubscribedFrame{stream, waiting->from_height});
  if (const SharedSubscription subscription = find_subscription(*get_subscriber(client), stream)) {
    return end_subscription(subscription, {});
  }
  client->send_frame(UnsubscribedFrame{stream, {}, ErrorCode::not_found, "the connection has no such subscription"});
}

void StreamHub::remove_client(const SharedClient& client, std::optional<ErrorCode> code) {
  waiting_frames_.erase(client);
  const auto entry = subscribers_.extract(client);
  if (!entry) return;
  state_streamer_.remove_subscriber(entry.mapped());
  for (const SharedSubscription& subscription : std::exchange(entry.mapped()->get_subscriptions(), {})) {
    end_subscription(subscription, code ? std::optional{make_refusal(*code)} : std::nullopt);
  }
}

void StreamHub::end_subscription(const SharedSubscription& subscription, const std::optional<RefusedFrame>& refusal) {
  remove_route(*subscription);
  scanner_.remove_subscription(subscription);
  const std::shared_ptr<Subscriber> subscriber = std::move(subscription->subscriber);
  std::erase(subscriber->get_subscriptions(), subscription);
  UnsubscribedFrame frame{subscription->position.stream};
  if (subscription->position.cursor != Height{}) frame.from_height = subscription->position.cursor;
  if (refusal) frame = {frame.stream, frame.from_height, refusal->code, refusal->message};
  subscriber->get_client()->send_frame(std::move(frame));
}

void StreamHub::route_block(const ProvenResults& results, const ResultPages& pages, Subscribers& woken) {
  StreamBlock block{results, routes_.empty() ? StreamContents{} : filter_events(pages, routed_keys_)};
  for (const auto& [key, content] : block.get_contents()) {
    routes_.at(key).waiting.clear_and_dispose([&](const Subscription* subscription) {
      if (subscription->subscriber->wake_at(context_.log.get_end_sequence()))
        woken.push_back(subscription->subscriber.get());
    });
  }
  context_.log.add_block(std::move(block), pages.bytes.size());
}

void StreamHub::handle_shadow_block(const ShadowExecuted& block) {
  if (pending_route_count_ == 0) return;
  Subscribers woken;
  route_block({{block.height, block.block_id}}, *block.pages, woken);
  for (Subscriber* subscriber : woken) subscriber->send_blocks();
}

void StreamHub::resolve_missing_accounts(Height previous_height) {
  const auto missing = routes_.find({StreamKey::Kind::missing_account});
  if (missing == routes_.end()) return;
  // No block has content for these subscriptions, so all of them wait.
  std::vector<SharedSubscription> subscriptions;
  for (Subscription& subscription : missing->second.waiting) {
    subscriptions.push_back(subscription.self.lock());
    if (subscriptions.size() == kMaxAccountLookupCount) break;
  }
  for (const SharedSubscription& subscription : subscriptions) {
    if (subscription->resolved_height < previous_height) {
      continue_subscription(subscription);
      continue;
    }
    // The account's first event is in one of the new blocks at the earliest.
    remove_route(*subscription);
    resolve_key(*subscription);
    add_route(*subscription);
    subscription->subscriber->make_live(*subscription, context_.log.get_end_sequence());
  }
}

void StreamHub::wake_for_heartbeats(UnixTimeMs time_ms, Subscribers& woken) {
  HeartbeatSchedule& schedule = context_.heartbeat_schedule;
  while (!schedule.empty() && schedule.begin()->first <= time_ms) {
    const std::shared_ptr<Subscriber> subscriber = schedule.extract(schedule.begin()).mapped().lock();
    if (subscriber && subscriber->get_client()->is_open() &&
        subscriber->wake_for_heartbeat(context_.log.get_end_sequence() - 1))
      woken.push_back(subscriber.get());
  }
}

void StreamHub::handle_committed_blocks(std::span<const ProvenResults> blocks, Height previous_height) {
  if (blocks.empty()) return;
  if (subscribers_.empty()) return handle_skipped_blocks();
  resolve_missing_accounts(previous_height);
  Subscribers woken;
  for (const ProvenResults& block : blocks) route_block(block, block.results->pages, woken);
  wake_for_heartbeats(blocks.back().header.time_ms, woken);
  for (Subscriber* subscriber : woken) subscriber->send_blocks();
  state_streamer_.handle_commit();
}

void StreamHub::handle_released_state() {
  std::vector<SharedSubscription> subscriptions;
  for (const auto& [client, subscriber] : subscribers_)
    std::ranges::copy(subscriber->get_subscriptions(), std::back_inserter(subscriptions));
  for (const SharedSubscription& subscription : subscriptions) {
    if (subscription->subscriber) end_subscription(subscription, make_refusal(ErrorCode::syncing));
  }
  state_streamer_.drop_checkpoint();
}

void StreamHub::handle_skipped_blocks() {
  const std::uint64_t skipped_sequence = context_.log.get_end_sequence();
  context_.log.skip_blocks(environment_.get_committed_height());
  for (const auto& [client, subscriber] : subscribers_) {
    if (subscriber->wake_at(skipped_sequence)) subscriber->send_blocks();
  }
  state_streamer_.handle_commit();
}

}  // namespace furrow::gateway
