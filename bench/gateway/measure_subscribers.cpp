// Follows books 0 and 1 on many connections to one node, and prints how long after the commit their changes arrive.
// One connection to another node gives the time of each commit. See docs/performance-api.md.
#include <algorithm>
#include <deque>
#include <map>
#include <thread>

#include "client/connection.h"
#include "common/clock.h"

namespace furrow {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxHandshakeCount = 32;  // Of each thread.
constexpr std::chrono::seconds kMeasuredDuration = 10s;

struct Arrival {
  Height from_height;
  Height height;
  MonotonicTime time;
};

// The first fields of an encoded ServerFrame that holds a StreamFrame.
struct FramePrefix {
  std::uint32_t frame_index = 0;
  Stream stream;
  Height from_height;
  Height height;
  FURROW_RECORD(FramePrefix, frame_index, stream, from_height, height)
};

class SubscriberThread {
 public:
  SubscriberThread(client::Endpoint endpoint, std::size_t connection_count)
      : endpoint_{std::move(endpoint)}, connection_count_{connection_count}, thread_{[this] {
          while (connections_.size() < std::min(connection_count_, kMaxHandshakeCount)) open_connection();
          context_.run();
        }} {}

  [[nodiscard]] bool is_subscribed() const { return subscription_count_ == 2 * connection_count_; }
  void start_recording() { is_recording_ = true; }
  const std::vector<Arrival>& stop_recording() {
    context_.stop();
    thread_.join();
    return arrivals_;
  }

 private:
  void open_connection() {
    client::ConnectionHandlers handlers{.on_message_sent = [](ByteView) {}, .on_pong = [] {}};
    handlers.on_open = [this, index = connections_.size()] {
      connections_[index]->subscribe_to_stream(BookStream{{0}});
      connections_[index]->subscribe_to_stream(BookStream{{1}});
    };
    handlers.on_message_received = [this](ByteView message) { handle_message(message); };
    handlers.on_close = [](const Error& cause) {
      fmt::print(stderr, "a connection closed: {}\n", cause.message);
      std::quick_exit(1);
    };
    connections_.push_back(client::open_connection(context_, endpoint_, 60s, std::move(handlers)));
  }

  void handle_message(ByteView message) {
    static const std::size_t subscribed_index = ServerFrame{SubscribedFrame{}}.index();
    static const std::size_t stream_index = ServerFrame{StreamFrame{}}.index();
    if (message[0] == subscribed_index && ++subscription_count_ % 2 == 0 && connections_.size() < connection_count_)
      open_connection();
    if (message[0] != stream_index || !is_recording_) return;
    Reader reader{message};
    FramePrefix prefix;
    read_value(reader, prefix);
    arrivals_.push_back({prefix.from_height, prefix.height, read_monotonic_time()});
  }

  client::Endpoint endpoint_;
  std::size_t connection_count_;
  boost::asio::io_context context_{1};
  std::vector<std::shared_ptr<client::Connection>> connections_;
  std::vector<Arrival> arrivals_;
  std::atomic<std::size_t> subscription_count_ = 0;
  std::atomic<bool> is_recording_ = false;
  std::jthread thread_;
};

void measure_delays(const client::Endpoint& node, const client::Endpoint& reference_node, std::size_t connection_count,
                    std::size_t thread_count) {
  SubscriberThread reference{reference_node, 1};
  std::deque<SubscriberThread> threads;
  while (threads.size() < thread_count) threads.emplace_back(node, connection_count / thread_count);
  while (!std::ranges::all_of(threads, &SubscriberThread::is_subscribed)) std::this_thread::sleep_for(100ms);
  std::ranges::for_each(threads, &SubscriberThread::start_recording);
  std::this_thread::sleep_for(2s);
  reference.start_recording();
  std::this_thread::sleep_for(kMeasuredDuration);
  std::map<Height, MonotonicTime> commit_times;
  for (const Arrival& arrival : reference.stop_recording()) commit_times.emplace(arrival.height, arrival.time);
  std::this_thread::sleep_for(2s);

  // There is one delay for each subscription and commit. Changes that have not arrived are infinitely late.
  std::vector<float> delays_ms;
  std::size_t frame_count = 0;
  for (SubscriberThread& thread : threads) {
    for (const Arrival& arrival : thread.stop_recording()) {
      frame_count += arrival.height >= commit_times.begin()->first && arrival.height <= commit_times.rbegin()->first;
      for (auto commit = commit_times.lower_bound(arrival.from_height);
           commit != commit_times.end() && commit->first <= arrival.height; ++commit) {
        delays_ms.push_back(std::chrono::duration<float, std::milli>{arrival.time - commit->second}.count());
      }
    }
  }
  fmt::print("{} frames/s, {} deliveries of ", frame_count / kMeasuredDuration.count(), delays_ms.size());
  delays_ms.resize(2 * (connection_count / thread_count) * thread_count * commit_times.size(),
                   std::numeric_limits<float>::infinity());
  std::ranges::sort(delays_ms);
  fmt::print("{} commits; delay p50 {:.1f} ms, p99 {:.1f} ms, maximum {:.1f} ms\n", commit_times.size(),
             delays_ms.at(delays_ms.size() / 2), delays_ms.at(delays_ms.size() * 99 / 100), delays_ms.back());
}

}  // namespace
}  // namespace furrow

int main(int argument_count, char** arguments) try {
  if (argument_count != 5) throw std::invalid_argument{"expected NODE_URL REFERENCE_URL CONNECTION_COUNT THREAD_COUNT"};
  const auto node = furrow::client::parse_endpoint(arguments[1]);
  const auto reference_node = furrow::client::parse_endpoint(arguments[2]);
  if (!node || !reference_node) throw std::invalid_argument{(node ? reference_node : node).error().message};
  furrow::measure_delays(*node, *reference_node, std::stoul(arguments[3]), std::max(1UL, std::stoul(arguments[4])));
} catch (const std::exception& error) {
  std::fprintf(stderr, "measure_subscribers: %s\n", error.what());
  return 2;
}
