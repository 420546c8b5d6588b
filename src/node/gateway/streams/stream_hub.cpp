#include "gateway/streams/stream_hub.h"

#include "gateway/refusal.h"

namespace furrow::gateway {
namespace {

// The range of the block time between two checks for a subscriber's finality frame and heartbeats.
constexpr std::uint32_t kMinHeartbeatCheckIntervalMs = 50;
constexpr std::uint32_t kMaxHeartbeatCheckIntervalMs = Subscriber::kHeartbeatIntervalMs;
constexpr std::uint32_t kDefaultHeartbeatCheckIntervalMs = 500;
// Subscriptions to accounts that do not exist take turns in this many lookups per commit. Each also has one with its
// heartbeat, at its own connection's cost.
constexpr std::size_t kMaxAccountLookupCount = 64;
// The blocks that are retained for subscriptions that read the history.
constexpr std::size_t kMaxRecentBlockCount = 512;
constexpr std::size_t kMaxRecentBytes = 4 * kMebibyte;

bool needs_snapshot(const SubscribeFrame& frame) {
  return !frame.from_height && std::holds_alternative<BookStream>(frame.stream);
}

std::optional<exchange::MarketId> get_market(const Stream& stream) {
  return std::visit(
      [](const auto& alternative) -> std::optional<exchange::MarketId> {
        if constexpr (requires { alternative.market; }) return alternative.market;
        return std::nullopt;
      },
      stream);
}

SharedSubscription find_subscription(Subscriber& subscriber, const Stream& stream) {
  const std::vector<SharedSubscription>& subscriptions = subscriber.get_subscriptions();
  const auto found =
      std::ranges::find_if(subscriptions, [&](const auto& candidate) { return candidate->position.stream == stream; });
  return found == subscriptions.end() ? nullptr : *found;
}

}  // namespace

StreamHub::StreamHub(Environment& environment, PendingBlocks& pending_blocks)
    : environment_{environment},
      pending_blocks_{pending_blocks},
      scanner_{environment, [this](const SharedSubscription& subscription, const std::optional<Error>& error) {
                 if (!error) return finish_scan(subscription);
                 end_subscription(subscription, make_refusal(ErrorCode::history_unavailable, error->message));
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
  subscriber = std::make_shared<Subscriber>(client, environment_, pending_blocks_,
                                            std::bind_front(&StreamHub::continue_subscription, this));
  // Commits remove the entries of closed connections, but a halted chain has none.
  if (heartbeat_schedule_.size() > 2 * subscribers_.size()) {
    std::erase_if(heartbeat_schedule_, [](const auto& entry) { return entry.second.expired(); });
  }
  heartbeat_schedule_.emplace(0, subscriber);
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
  const std::shared_ptr<Subscriber>& subscriber = get_subscriber(client);
  if (const SharedSubscription replaced = find_subscription(*subscriber, frame.stream)) end_subscription(replaced, {});
  if (const auto refusal = check_subscription(*subscriber, frame)) {
    return client->send_frame(UnsubscribedFrame{frame.stream, frame.from_height, refusal->code, refusal->message});
  }
  const bool send_proofs = frame.send_proofs || std::holds_alternative<AccountStream>(frame.stream);
  const auto subscription =
      std::make_shared<Subscription>(Subscription{subscriber,
                                                  {client->get_share(), Resource::subscriptions, 1},
                                                  {.stream = frame.stream, .send_proofs = send_proofs},
                                                  frame.send_pending_results,
                                                  environment_.state->get_header().time_ms});
  subscriber->get_subscriptions().push_back(subscription);
  if (needs_snapshot(frame)) return send_book_snapshot(subscription);
  const Height committed_height = environment_.get_committed_height();
  if (!frame.from_height) subscriber->prove_height(committed_height);
  subscription->position.cursor = std::max(Height{1}, frame.from_height.value_or(committed_height + 1));
  client->send_frame(SubscribedFrame{frame.stream, subscription->position.cursor});
  subscriber->restore_oldest_finality();
  continue_subscription(subscription);
}

std::optional<RefusedFrame> StreamHub::check_subscription(Subscriber& subscriber, const SubscribeFrame& frame) const {
  const std::size_t market_count = environment_.get_genesis().exchange.markets.size();
  if (const auto market = get_market(frame.stream); market && market->value >= market_count) {
    return make_refusal(ErrorCode::not_found,
                        fmt::format("market is {}; expected less than {}", *market, market_count));
  }
  // A stream from a cursor is the same on every validator, however far behind it is.
  if (const auto code = environment_.get_state_refusal(); code && (!frame.from_height || !environment_.is_open())) {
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

void StreamHub::send_book_snapshot(const SharedSubscription& subscription) {
  const SharedClient& client = subscription->subscriber->get_client();
  environment_.queries.queue_job(
      client->get_share(),
      [this, subscription, format = client->get_format()] {
        const std::size_t depth = subscription->subscriber ? std::numeric_limits<std::size_t>::max() : 1;
        if (subscription->subscriber) subscription->subscriber->prove_height(environment_.get_committed_height());
        return [state = environment_.state, stream = subscription->position.stream, format, depth] {
          const auto book = state->get_exchange().find_book(*get_market(stream), depth);
          return encode_frame(SubscribedFrame{stream, state->get_header().height + 1, book}, format);
        };
      },
      [this, subscription](OutgoingFrame frame) {
        if (!subscription->subscriber) return;
        subscription->position.cursor = std::get<SubscribedFrame>(frame.get_frame()).from_height;
        subscription->subscriber->prove_height(subscription->position.cursor - 1);
        subscription->subscriber->get_client()->send_shared_frame(frame);
        subscription->subscriber->restore_oldest_finality();
        continue_subscription(subscription);
      });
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
  add_route(subscription);
  const StreamPosition& position = subscription->position;
  const Height committed_height = environment_.get_committed_height();
  // An account that does not exist has had no event.
  if (position.cursor > committed_height || position.key.kind == StreamKey::Kind::missing_account) return;
  subscription->deferred = DeferredBlocks{committed_height + 1};
  scanner_.add_subscription(subscription);
}

void StreamHub::finish_scan(const SharedSubscription& subscription) {
  if (!subscription->subscriber->try_make_live(subscription)) scanner_.add_subscription(subscription);
}

void StreamHub::add_route(const SharedSubscription& subscription) {
  std::list<SharedSubscription>& subscriptions = routes_[subscription->position.key];
  routed_keys_.insert(subscription->position.key);
  subscription->route = subscriptions.insert(subscriptions.end(), subscription);
  if (subscription->send_pending_results) ++pending_route_count_;
}

void StreamHub::remove_route(Subscription& subscription) {
  if (!subscription.route) return;
  const auto entry = routes_.find(subscription.position.key);
  entry->second.erase(*subscription.route);
  if (entry->second.empty()) {
    routed_keys_.erase(entry->first);
    routes_.erase(entry);
  }
  subscription.route.reset();
  subscription.deferred.reset();
  subscription.conflated_frame.reset();
  if (subscription.send_pending_results) --pending_route_count_;
}

void StreamHub::remove_subscription(const SharedClient& client, const Stream& stream) {
  if (const SharedSubscription subscription = find_subscription(*get_subscriber(client), stream)) {
    return end_subscription(subscription, {});
  }
  client->send_frame(UnsubscribedFrame{stream, {}, ErrorCode::not_found, "the connection has no such subscription"});
}

void StreamHub::remove_client(const SharedClient& client, std::optional<ErrorCode> code) {
  const auto entry = subscribers_.extract(client);
  if (!entry) return;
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

std::shared_ptr<StreamBlock> StreamHub::route_block(const ProvenResults& results, const ResultPages& pages,
                                                    Subscribers& recipients) {
  auto block =
      std::make_shared<StreamBlock>(results, routes_.empty() ? StreamContents{} : filter_events(pages, routed_keys_));
  bool is_deferred = false;
  for (const auto& [key, content] : block->get_contents()) {
    for (const SharedSubscription& subscription : routes_.at(key)) {
      if (!block->is_committed() && !subscription->send_pending_results) continue;
      subscription->subscriber->queue_block(block, subscription);
      recipients.push_back(subscription->subscriber.get());
      is_deferred = is_deferred || subscription->deferred;
    }
  }
  if (is_deferred && block->is_committed()) retain_block(block, pages);
  return block;
}

void StreamHub::retain_block(const std::shared_ptr<StreamBlock>& block, const ResultPages& pages) {
  recent_bytes_ += recent_blocks_.emplace_back(block, pages.bytes.size()).second;
  for (; recent_bytes_ > kMaxRecentBytes || recent_blocks_.size() > kMaxRecentBlockCount; recent_blocks_.pop_front()) {
    recent_bytes_ -= recent_blocks_.front().second;
  }
}

void StreamHub::handle_shadow_block(const ShadowExecuted& block) {
  if (pending_route_count_ == 0) return;
  Subscribers recipients;
  route_block({{block.height, block.block_id}}, *block.pages, recipients);
  for (Subscriber* recipient : recipients) recipient->send_backlog();
}

void StreamHub::resolve_missing_accounts(Height previous_height) {
  const auto missing = routes_.find({StreamKey::Kind::missing_account});
  if (missing == routes_.end()) return;
  std::vector<SharedSubscription> subscriptions;
  std::copy_n(missing->second.begin(), std::min(missing->second.size(), kMaxAccountLookupCount),
              std::back_inserter(subscriptions));
  for (const SharedSubscription& subscription : subscriptions) {
    if (subscription->resolved_height < previous_height) {
      continue_subscription(subscription);
      continue;
    }
    // The account's first event is in one of the new blocks at the earliest.
    remove_route(*subscription);
    resolve_key(*subscription);
    add_route(subscription);
  }
}

void StreamHub::queue_heartbeats(const std::shared_ptr<StreamBlock>& block, Subscribers& recipients) {
  const UnixTimeMs time_ms = block->get_header().time_ms;
  while (!heartbeat_schedule_.empty() && heartbeat_schedule_.begin()->first <= time_ms) {
    auto entry = heartbeat_schedule_.extract(heartbeat_schedule_.begin());
    const std::shared_ptr<Subscriber> subscriber = entry.mapped().lock();
    if (!subscriber) continue;
    subscriber->queue_block(block, nullptr);
    recipients.push_back(subscriber.get());
    const std::uint32_t interval_ms = subscriber->get_client()->get_settings().finality_interval_ms;
    entry.key() = time_ms + (interval_ms == 0
                                 ? kDefaultHeartbeatCheckIntervalMs
                                 : std::clamp(interval_ms, kMinHeartbeatCheckIntervalMs, kMaxHeartbeatCheckIntervalMs));
    heartbeat_schedule_.insert(std::move(entry));
  }
}

void StreamHub::handle_committed_blocks(std::span<const ProvenResults> blocks, Height previous_height) {
  if (subscribers_.empty() || blocks.empty()) return;
  resolve_missing_accounts(previous_height);
  Subscribers recipients;
  std::shared_ptr<StreamBlock> last_block;
  for (const ProvenResults& block : blocks) last_block = route_block(block, block.results->pages, recipients);
  queue_heartbeats(last_block, recipients);
  for (Subscriber* recipient : recipients) recipient->send_backlog();
}

void StreamHub::handle_skipped_blocks() {
  for (const auto& [client, subscriber] : subscribers_) {
    for (const SharedSubscription& subscription : subscriber->get_subscriptions()) {
      if (std::optional<DeferredBlocks>& deferred = subscription->deferred) {
        deferred = DeferredBlocks{environment_.get_committed_height() + 1, {}, deferred->scan_finality};
      }
      if (subscription->is_live()) continue_subscription(subscription);
    }
  }
}

}  // namespace furrow::gateway
