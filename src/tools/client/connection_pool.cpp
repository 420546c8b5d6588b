#include "client/connection_pool.h"

#include "common/clock.h"

namespace furrow::client {

ConnectionPool::ConnectionPool(boost::asio::io_context& io_context, const std::vector<Endpoint>& endpoints,
                               Duration response_timeout, HistoryWriter* history, PoolHandlers handlers)
    : io_context_{io_context}, response_timeout_{response_timeout}, history_{history}, handlers_{std::move(handlers)} {
  for (const Endpoint& endpoint : endpoints) links_.push_back({.endpoint = endpoint});
}

void ConnectionPool::connect_endpoints(MonotonicTime now) {
  for (std::size_t index = 0; index < links_.size(); ++index) {
    Link& link = links_[index];
    if (link.connection || now < link.reconnect_time) continue;
    link.connection = open_connection(io_context_, link.endpoint, response_timeout_, make_handlers(index));
  }
}

ConnectionHandlers ConnectionPool::make_handlers(EndpointIndex index) {
  ConnectionHandlers handlers;
  handlers.on_open = [this, index] {
    links_[index].is_open = true;
    record_history(HistoryRecordKind::connected, index, as_byte_view(links_[index].endpoint.get_url()));
  };
  handlers.on_message_sent = [this, index](ByteView message) {
    record_history(HistoryRecordKind::sent, index, message);
  };
  handlers.on_message_received = [this, index](ByteView message) {
    record_history(HistoryRecordKind::received, index, message);
    handlers_.on_message(index, message);
  };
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
                                                             std::optional<EndpointIndex> excluded) const {
  const auto get_preference = [&](EndpointIndex index) {
    if (!links_[index].is_open) return 0;
    return index == excluded ? 1 : links_[index].is_usable(now) ? 3 : 2;
  };
  constexpr int kMaxPreference = 3;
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

bool ConnectionPool::has_usable_endpoint(MonotonicTime now) const {
  return std::ranges::any_of(links_, [&](const Link& link) { return link.is_usable(now); });
}

void ConnectionPool::avoid_endpoint(EndpointIndex index, MonotonicTime end_time) {
  links_[index].avoidance_end_time = std::max(links_[index].avoidance_end_time, end_time);
}

}  // namespace furrow::client
