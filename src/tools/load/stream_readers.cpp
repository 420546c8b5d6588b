#include "load/stream_readers.h"

#include "common/thread.h"

namespace furrow::load {

Result<void> StreamReaders::open_connections() {
  constexpr std::size_t kMaxHandshakeCount = 200;
  const std::size_t connection_count = context_.options.stream_connection_count;
  while (open_count_ < connection_count && !first_error_) {
    while (connections_.size() < std::min(connection_count, open_count_ + kMaxHandshakeCount)) open_connection();
    io_context_.run_one();
  }
  if (first_error_) return make_error("stream connection {} failed: {}", open_count_ + 1, first_error_->message);
  thread_ = std::jthread{[this] {
    configure_current_thread("bench-streams", ThreadPriority::throughput);
    io_context_.run();
  }};
  return {};
}

// The connections follow the shard's busiest accounts.
void StreamReaders::open_connection() {
  const std::size_t index = connections_.size();
  const workload::WorkloadOptions& workload = context_.population.get_options();
  const workload::AccountIndex account = (index * workload.shard_count + workload.shard_index) % workload.account_count;
  client::ConnectionHandlers handlers{.on_message_sent = [](ByteView) {}, .on_pong = [] {}};
  handlers.on_open = [this, index, account] {
    ++open_count_;
    connections_[index]->subscribe_to_stream(AccountStream{context_.keys.get_signer(account).get_public_key()});
  };
  handlers.on_message_received = [this](ByteView) { ++frame_count_; };
  handlers.on_close = [this](const Error& cause) {
    ++disconnect_count_;
    if (!first_error_) first_error_ = cause;
  };
  const std::vector<client::Endpoint>& endpoints = context_.cluster.endpoints;
  constexpr std::chrono::seconds kResponseTimeout{30};
  connections_.push_back(
      client::open_connection(io_context_, endpoints[index % endpoints.size()], kResponseTimeout, std::move(handlers)));
}

void StreamReaders::add_counters(Measurement& measurement) const {
  measurement.counters["stream_frame_count"] = frame_count_;
  measurement.counters["stream_disconnect_count"] = disconnect_count_;
}

}  // namespace furrow::load
