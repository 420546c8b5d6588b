#include "gateway/stream_hub.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "gateway/refusal.h"

namespace furrow::gateway {
namespace {

constexpr std::size_t kMinHeartbeatsPerBlock = 64;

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

}  // namespace

StreamHub::StreamHub(Environment& environment, PendingBlocks& pending_blocks)
    : environment_{environment},
      pending_blocks_{pending_blocks},
      subscription_count_metric_{
          environment.context.metrics.get_gauge("gateway_subscriptions", "Open subscriptions.")} {}

void StreamHub::add_subscription(const SharedClient& client, const SubscribeFrame& frame) {
  if (const SharedSubscription replaced = find_subscription(client, frame.stream)) end_subscription(replaced, {});
  if (const auto refusal = check_subscription(client, frame)) {
    return client->send_frame(UnsubscribedFrame{frame.stream, frame.from_height, refusal->code, refusal->message});
  }
  const bool send_proofs = frame.send_proofs || std::holds_alternative<AccountStream>(frame.stream);
  const auto subscription =
      std::make_shared<Subscription>(Subscription{client,
                                                  {.stream = frame.stream, .send_proofs = send_proofs},
                                                  frame.send_pending_results,
                                                  environment_.state->get_header().time_ms});
  clients_[client].push_back(subscription);
  subscription_count_metric_.set(static_cast<std::int64_t>(++subscription_count_));
  if (needs_snapshot(frame)) return send_book_snapshot(subscription);
  subscription->position.cursor =
      std::max(Height{1}, frame.from_height.value_or(environment_.get_committed_height() + 1));
  client->send_frame(SubscribedFrame{frame.stream, subscription->position.cursor});
  catch_up(subscription);
}

std::optional<RefusedFrame> StreamHub::check_subscription(const SharedClient& client,
                                                          const SubscribeFrame& frame) const {
  const std::size_t market_count = environment_.get_genesis().exchange.markets.size();
  if (const auto market = get_market(frame.stream); market && market->value >= market_count) {
    return make_refusal(ErrorCode::not_found,
                        fmt::format("market is {}; expected less than {}", *market, market_count));
  }
  // A stream from a cursor is the same on every validator, however far behind it is.
  if (const auto code = environment_.get_state_refusal(); code && (!frame.from_height || !environment_.is_open())) {
    return make_refusal(*code);
  }
  const auto existing = clients_.find(client);
  if (subscription_count_ >= environment_.options.max_subscriptions ||
      (existing != clients_.end() &&
       existing->second.size() >= environment_.options.max_subscriptions_per_connection)) {
    return make_refusal(ErrorCode::too_many_subscriptions);
  }
  if (needs_snapshot(frame) && environment_.is_queue_full(environment_.queries)) {
    return make_refusal(ErrorCode::overloaded);
  }
  return std::nullopt;
}

void StreamHub::send_book_snapshot(const SharedSubscription& subscription) {
  environment_.queries.run_job(
      [state = environment_.state, stream = subscription->position.stream,
       format = subscription->client->get_format()] {
        const auto book = state->get_exchange().find_book(*get_market(stream), std::numeric_limits<std::size_t>::max());
        return encode_frame(SubscribedFrame{stream, state->get_header().height + 1, book}, format);
      },
      [this, subscription](OutgoingFrame frame) {
        if (subscription->has_ended) return;
        subscription->position.cursor = std::get<SubscribedFrame>(frame.get_frame()).from_height;
        subscription->client->send_shared_frame(frame);
        catch_up(subscription);
      });
}

void StreamHub::resolve_key(Subscription& subscription) const {
  StreamPosition& position = subscription.position;
  if (!position.key) position.key = resolve_stream(position.stream, environment_.state->get_exchange());
}

void StreamHub::catch_up(const SharedSubscription& subscription) {
  if (subscription->has_ended) return;
  resolve_key(*subscription);
  // An account that does not exist has had no event.
  subscription->is_live =
      subscription->position.cursor > environment_.get_committed_height() || !subscription->position.key;
  if (subscription->is_live) return;
  lagging_subscriptions_.push_back(subscription);
  // Deferred, so that the subscriptions that resume together join one scan.
  if (!std::exchange(is_scanning_, true)) environment_.scans.defer_function([this] { start_scan(); });
}

void StreamHub::start_scan() {
  std::erase_if(lagging_subscriptions_, [](const SharedSubscription& subscription) { return subscription->has_ended; });
  is_scanning_ = !lagging_subscriptions_.empty();
  if (!is_scanning_) return;
  // A scan from the lowest cursor merges subscriptions into one group. A scan from the longest-waiting one keeps a
  // distant cursor from delaying the others.
  const auto get_cursor = [](const SharedSubscription& subscription) { return subscription->position.cursor; };
  scans_lowest_cursor_ = !scans_lowest_cursor_;
  const Height first_height = get_cursor(scans_lowest_cursor_ ? std::ranges::min(lagging_subscriptions_, {}, get_cursor)
                                                              : lagging_subscriptions_.front());
  std::vector<SharedSubscription> candidates;
  std::vector<CatchUp> catch_ups;
  for (const SharedSubscription& subscription : lagging_subscriptions_) {
    if (get_cursor(subscription) < first_height) continue;
    candidates.push_back(subscription);
    catch_ups.push_back({subscription->position, subscription->client->get_format()});
  }
  environment_.scans.run_job(
      [reader = environment_.results, first_height, last_height = environment_.get_committed_height(),
       catch_ups = std::move(catch_ups)]() mutable {
        read_history_slice(*reader, first_height, last_height, catch_ups);
        return std::move(catch_ups);
      },
      [this, candidates = std::move(candidates)](const std::vector<CatchUp>& results) {
        boost::unordered_flat_set<Subscription*> served;
        for (std::size_t index = 0; index < results.size(); ++index) {
          if (results[index].frames.empty() && !results[index].error) continue;
          served.insert(candidates[index].get());
          finish_catch_up(candidates[index], results[index]);
        }
        std::erase_if(lagging_subscriptions_,
                      [&](const auto& subscription) { return served.contains(subscription.get()); });
        environment_.scans.defer_function([this] { start_scan(); });
      });
}

void StreamHub::finish_catch_up(const SharedSubscription& subscription, const CatchUp& result) {
  if (subscription->has_ended) return;
  subscription->position = result.position;
  for (const SharedFrame& frame : result.frames) subscription->client->send_shared_frame(*frame);
  if (result.error) {
    return end_subscription(subscription, make_refusal(ErrorCode::history_unavailable, result.error->message));
  }
  subscription->client->wait_until_drained([this, subscription] { catch_up(subscription); });
}

void StreamHub::remove_subscription(const SharedClient& client, const Stream& stream) {
  if (const SharedSubscription subscription = find_subscription(client, stream)) {
    return end_subscription(subscription, {});
  }
  client->send_frame(UnsubscribedFrame{stream, {}, ErrorCode::not_found, "the connection has no such subscription"});
}

void StreamHub::remove_client(const SharedClient& client, std::optional<ErrorCode> code) {
  for (auto entry = clients_.find(client); entry != clients_.end(); entry = clients_.find(client)) {
    end_subscription(SharedSubscription{entry->second.back()},
                     code ? std::optional{make_refusal(*code)} : std::nullopt);
  }
}

void StreamHub::end_subscription(const SharedSubscription& subscription, std::optional<RefusedFrame> refusal) {
  subscription->has_ended = true;
  UnsubscribedFrame frame{subscription->position.stream};
  if (subscription->position.cursor != Height{}) frame.from_height = subscription->position.cursor;
  if (refusal) frame = {frame.stream, frame.from_height, refusal->code, refusal->message};
  subscription->client->send_frame(std::move(frame));
  const auto entry = clients_.find(subscription->client);
  std::erase(entry->second, subscription);
  if (entry->second.empty()) clients_.erase(entry);
  subscription_count_metric_.set(static_cast<std::int64_t>(--subscription_count_));
}

StreamHub::SharedSubscription StreamHub::find_subscription(const SharedClient& client, const Stream& stream) const {
  const auto entry = clients_.find(client);
  if (entry == clients_.end()) return nullptr;
  const auto found =
      std::ranges::find(entry->second, stream, [](const auto& candidate) { return candidate->position.stream; });
  return found == entry->second.end() ? nullptr : *found;
}

std::vector<StreamHub::Subscription*> StreamHub::select_live_subscriptions(Height height, bool is_pending,
                                                                           StreamFrameFactory& factory) {
  std::vector<Subscription*> selected;
  for (const auto& [client, subscriptions] : clients_) {
    for (const SharedSubscription& subscription : subscriptions) {
      if (!subscription->is_live || subscription->position.cursor > height) continue;
      if (is_pending && !subscription->send_pending_results) continue;
      resolve_key(*subscription);
      factory.add_position(subscription->position);
      selected.push_back(subscription.get());
    }
  }
  return selected;
}

void StreamHub::handle_shadow_block(const ShadowExecuted& block) {
  StreamFrameFactory factory;
  const std::vector<Subscription*> subscriptions = select_live_subscriptions(block.height, true, factory);
  factory.decode_events(*block.pages);
  for (const Subscription* subscription : subscriptions) {
    if (!factory.has_content(subscription->position)) continue;
    pending_blocks_.add_recipient(block.height, block.block_id, subscription->client);
    subscription->client->send_shared_frame(
        *factory.get_pending_frame(subscription->position, block.height, block.block_id));
  }
}

void StreamHub::handle_committed_block(const ProvenResults& block) {
  StreamFrameFactory factory;
  const std::vector<Subscription*> subscriptions = select_live_subscriptions(block.header.height, false, factory);
  factory.decode_events(block.results->pages);
  // Twice the average need, so that clients that connected together do not get their heartbeats in one block.
  std::size_t heartbeat_budget = kMinHeartbeatsPerBlock + 2 * subscription_count_ *
                                                              environment_.get_genesis().block_interval_ms /
                                                              kHeartbeatIntervalMs;
  for (Subscription* subscription : subscriptions) {
    if (!factory.has_content(subscription->position)) {
      if (block.header.time_ms < subscription->last_frame_time_ms + kHeartbeatIntervalMs || heartbeat_budget == 0) {
        continue;
      }
      --heartbeat_budget;
    }
    subscription->client->send_shared_frame(*factory.get_committed_frame(subscription->position, block));
    subscription->position.cursor = block.header.height + 1;
    subscription->last_frame_time_ms = block.header.time_ms;
  }
}

void StreamHub::handle_restored_state() {
  for (const auto& [client, subscriptions] : clients_) {
    for (const SharedSubscription& subscription : subscriptions) {
      if (subscription->is_live) catch_up(subscription);
    }
  }
}

}  // namespace furrow::gateway
