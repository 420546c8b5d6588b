#include "client/connection_pool.h"

#include "common/clock.h"

namespace furrow::client {

ConnectionPool::ConnectionPool(boost::asio::io_context& io_context, const std::vector<Endpoint>& endpoints,
                               Duration response_timeout, std::size_t agreement_count, HistoryWriter* history,
                               PoolHandlers handlers)
    : io_context_{io_context},
      response_timeout_{response_timeout},
      agreement_count_{agreement_count},
      history_{history},
      handlers_{std::move(handlers)} {
  for (const Endpoint& endpoint : endpoints) links_.push_back({.endpoint = endpoint});
}

void ConnectionPool::connect_endpoints(MonotonicTime now) {
  for (std::size_t index = 0; index < links_.size(); ++index) {
    Link& link = links_[index];
    if (link.connection || now < link.reconnect_time) continue;
    link.connection = open_connection(io_context_, link.endpoint, response_timeout_, make_handlers(index));
    link.connection->set_message_limit(message_limit_bytes_);
  }
}

ConnectionHandlers ConnectionPool::make_handlers(EndpointIndex index) {
  ConnectionHandlers handlers;
  handlers.on_open = [this, index, start_time = read_monotonic_time()] {
    constexpr int kHandshakeRoundTripCount = 2;
    links_[index].round_trip.add_sample((read_monotonic_time() - start_time) / kHandshakeRoundTripCount);
    links_[index].is_open = true;
    links_[index].ping_time.reset();
    links_[index].end_silence();
    record_history(HistoryRecordKind::connected, index, as_byte_view(links_[index].endpoint.get_url()));
    handlers_.on_connect(index);
  };
  handlers.on_message_sent = [this, index](ByteView message) {
    record_history(HistoryRecordKind::sent, index, message);
  };
  handlers.on_message_received = [this, index](ByteView message) {
    record_history(HistoryRecordKind::received, index, message);
    links_[index].end_silence();
    handlers_.on_message(index, message);
  };
  handlers.on_pong = [this, index] {
    Link& link = links_[index];
    if (link.ping_time) link.round_trip.add_sample(read_monotonic_time() - *link.ping_time);
    link.ping_time.reset();
    link.end_silence();
  };
  handlers.on_oversized_message = [this, index] { record_oversized_message(index); };
  handlers.on_close = [this, index](const Error& cause) {
    Link& link = links_[index];
    link.connection.reset();
    link.last_error = cause;
    link.reconnect_time = read_monotonic_time() + kReconnectDelay;
    if (!std::exchange(link.is_open, false)) return;
    record_history(HistoryRecordKind::disconnected, index, as_byte_view(cause.message));
    handlers_.on_disconnect(index);
  };
  return handlers;
}

void ConnectionPool::record_oversized_message(EndpointIndex index) {
  links_[index].has_exceeded_message_limit = true;
  if (std::cmp_less(std::ranges::count_if(links_, &Link::has_exceeded_message_limit), agreement_count_)) return;
  message_limit_bytes_ = std::min(kMessageLimitGrowthFactor * message_limit_bytes_, kMaxMessageLimitBytes);
  for (Link& link : links_) {
    link.has_exceeded_message_limit = false;
    if (link.connection) link.connection->set_message_limit(message_limit_bytes_);
  }
}

void ConnectionPool::record_history(HistoryRecordKind kind, EndpointIndex index, ByteView payload) {
  if (history_ != nullptr) history_->write_record(kind, index, payload);
}

bool ConnectionPool::has_tried_all_endpoints() const {
  return std::ranges::all_of(links_, [](const Link& link) { return link.is_open || link.last_error; });
}

Result<void> ConnectionPool::check_connected() const {
  if (std::ranges::any_of(links_, &Link::is_open)) return {};
  const Link& link = links_.front();
  return make_error("cannot connect to any of {} endpoints; {}: {}", links_.size(), link.endpoint.get_url(),
                    link.last_error.value_or(Error{"no answer"}).message);
}

std::optional<EndpointIndex> ConnectionPool::choose_endpoint(std::uint32_t route_key, MonotonicTime now,
                                                             std::span<const EndpointIndex> excluded) const {
  const auto get_preference = [&](EndpointIndex index) {
    if (!links_[index].is_open) return 0;
    if (std::ranges::count(excluded, index) > 0) return 1;
    if (!links_[index].is_usable(now)) return 2;
    return now < links_[index].overload_end_time ? 3 : 4;
  };
  constexpr int kMaxPreference = 4;
  const EndpointIndex default_index = route_key % links_.size();
  if (get_preference(default_index) == kMaxPreference) return default_index;
  for (int preference = kMaxPreference; preference > 0; --preference) {
    if (get_preference(default_index) == preference) return default_index;
    std::vector<EndpointIndex> candidates;
    for (std::size_t index = 0; index < links_.size(); ++index) {
      if (get_preference(index) == preference) candidates.push_back(index);
    }
    if (!candidates.empty()) return candidates[route_key / links_.size() % candidates.size()];
  }
  return std::nullopt;
}

std::vector<EndpointIndex> ConnectionPool::choose_endpoints(std::uint32_t route_key, MonotonicTime now,
                                                            std::vector<EndpointIndex> excluded,
                                                            std::size_t count) const {
  std::vector<EndpointIndex> chosen;
  while (chosen.size() < count) {
    const auto index = choose_endpoint(route_key, now, excluded);
    if (!index || std::ranges::count(excluded, *index) > 0) break;
    chosen.push_back(*index);
    excluded.push_back(*index);
  }
  return chosen;
}

bool ConnectionPool::probe_endpoint(EndpointIndex index, MonotonicTime now, Duration min_timeout) {
  Link& link = links_[index];
  if (!link.silence_start_time) {
    link.silence_start_time = now;
  } else if (!link.ping_time) {
    link.ping_time = now;
    link.connection->send_ping();
  } else {
    link.is_silent = now >= std::max(*link.silence_start_time + min_timeout, *link.ping_time + min_timeout / 2) +
                                link.round_trip.get_upper_bound({});
  }
  return !link.is_silent;
}

bool ConnectionPool::demote_endpoint(EndpointIndex index, MonotonicTime now) {
  Link& link = links_[index];
  if (std::ranges::none_of(links_, [&](const Link& other) { return &other != &link && other.is_usable(now); })) {
    return false;
  }
  if (now < link.demotion_end_time) return true;
  const auto demoted_count =
      std::ranges::count_if(links_, [&](const Link& other) { return now < other.demotion_end_time; });
  if (3 * demoted_count >= std::ssize(links_)) return false;
  const bool is_recurrence = now < link.demotion_end_time + 2 * link.demotion_duration;
  link.demotion_duration =
      std::clamp(is_recurrence ? 2 * link.demotion_duration : Duration{}, kMinDemotionDuration, kMaxDemotionDuration);
  link.demotion_end_time = now + link.demotion_duration;
  avoid_endpoint(index, link.demotion_end_time);
  return true;
}

bool ConnectionPool::has_usable_endpoint(MonotonicTime now) const {
  return std::ranges::any_of(links_, [&](const Link& link) { return link.is_usable(now); });
}

void ConnectionPool::avoid_endpoint(EndpointIndex index, MonotonicTime end_time) {
  links_[index].avoidance_end_time = std::max(links_[index].avoidance_end_time, end_time);
}

}  // namespace furrow::client
