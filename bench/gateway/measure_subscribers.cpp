// Follows books 0 and 1 on many connections to one node, and prints how long after the commit their changes arrive.
// One connection to another node gives the time of each commit. With the first node's process id, it then pauses that
// node, and prints how long the streams take to become current. See docs/performance-api.md.
#include <algorithm>
#include <boost/asio/packaged_task.hpp>
#include <boost/asio/post.hpp>
#include <csignal>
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
constexpr std::chrono::seconds kPauseDuration = 4s;
constexpr std::chrono::seconds kRecoveryTimeout = 20s;
// A stream whose latest block is younger is current.
constexpr UnixTimeMs kMaxCurrentAgeMs = 500;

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
  UnixTimeMs time_ms = 0;
  FURROW_RECORD(FramePrefix, frame_index, stream, from_height, height, time_ms)
};

class SubscriberThread {
 public:
  SubscriberThread(client::Endpoint endpoint, std::size_t connection_count)
      : endpoint_{std::move(endpoint)}, connection_count_{connection_count}, thread_{[this] {
          while (connections_.size() < std::min(connection_count_, kMaxHandshakeCount)) open_connection();
          context_.run();
        }} {}

  [[nodiscard]] bool is_subscribed() const { return subscription_count_ == 2 * connection_count_; }
  SubscriberThread(const SubscriberThread&) = delete;
  SubscriberThread& operator=(const SubscriberThread&) = delete;
  ~SubscriberThread() { context_.stop(); }

  void start_recording() {
    call_on_thread([this] { arrivals_.emplace(); });
  }
  std::vector<Arrival> stop_recording() {
    return call_on_thread([this] { return *std::exchange(arrivals_, {}); });
  }
  [[nodiscard]] std::size_t count_late_streams(UnixTimeMs min_time_ms) {
    return call_on_thread([=, this] {
      return std::ranges::count_if(block_times_ms_, [=](UnixTimeMs time_ms) { return time_ms < min_time_ms; });
    });
  }

 private:
  template <typename Function>
  std::invoke_result_t<Function> call_on_thread(Function function) {
    return boost::asio::post(context_, std::packaged_task<std::invoke_result_t<Function>()>{function}).get();
  }

  void open_connection() {
    client::ConnectionHandlers handlers{.on_message_sent = [](ByteView) {}, .on_pong = [] {}};
    handlers.on_open = [this, index = connections_.size()] {
      connections_[index]->subscribe_to_stream(BookStream{{0}});
      connections_[index]->subscribe_to_stream(BookStream{{1}});
    };
    handlers.on_message_received = [this, index = connections_.size()](ByteView message) {
      handle_message(index, message);
    };
    handlers.on_close = [](const Error& cause) {
      fmt::print(stderr, "a connection closed: {}\n", cause.message);
      std::quick_exit(1);
    };
    connections_.push_back(client::open_connection(context_, endpoint_, 60s, std::move(handlers)));
  }

  void handle_message(std::size_t connection_index, ByteView message) {
    static const std::size_t subscribed_index = ServerFrame{SubscribedFrame{}}.index();
    static const std::size_t stream_index = ServerFrame{StreamFrame{}}.index();
    if (message[0] == subscribed_index && ++subscription_count_ % 2 == 0 && connections_.size() < connection_count_)
      open_connection();
    if (message[0] != stream_index) return;
    Reader reader{message};
    FramePrefix prefix;
    read_value(reader, prefix);
    block_times_ms_[(2 * connection_index) + std::get<BookStream>(prefix.stream).market.value] = prefix.time_ms;
    if (arrivals_) arrivals_->push_back({prefix.from_height, prefix.height, read_monotonic_time()});
  }

  client::Endpoint endpoint_;
  std::size_t connection_count_;
  boost::asio::io_context context_{1};
  std::vector<std::shared_ptr<client::Connection>> connections_;
  std::optional<std::vector<Arrival>> arrivals_;                                             // Present while recording.
  std::vector<UnixTimeMs> block_times_ms_ = std::vector<UnixTimeMs>(2 * connection_count_);  // Of each stream.
  std::atomic<std::size_t> subscription_count_ = 0;
  std::jthread thread_;
};

void measure_delays(std::deque<SubscriberThread>& threads, SubscriberThread& reference, std::size_t stream_count) {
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
  delays_ms.resize(stream_count * commit_times.size(), std::numeric_limits<float>::infinity());
  const auto select_percentile = [&](std::size_t percent) {
    const auto element = delays_ms.begin() + static_cast<std::ptrdiff_t>(delays_ms.size() * percent / 100);
    std::ranges::nth_element(delays_ms, element);
    return *element;
  };
  fmt::print("{} streams: {} frames/s, delay p50/p99 ms {:.0f}/{:.0f}\n", stream_count,
             frame_count / kMeasuredDuration.count(), select_percentile(50), select_percentile(99));
}

void measure_recovery(std::deque<SubscriberThread>& threads, pid_t node_pid) {
  if (kill(node_pid, SIGSTOP) != 0) throw std::system_error{errno, std::generic_category(), "cannot pause NODE_PID"};
  std::this_thread::sleep_for(kPauseDuration);
  kill(node_pid, SIGCONT);
  const MonotonicTime resume_time = read_monotonic_time();
  std::size_t late_count = 1;
  while (late_count != 0 && read_monotonic_time() < resume_time + kRecoveryTimeout) {
    std::this_thread::sleep_for(100ms);
    const UnixTimeMs min_time_ms = read_clocks().unix_ms - kMaxCurrentAgeMs;
    late_count = 0;
    for (SubscriberThread& thread : threads) late_count += thread.count_late_streams(min_time_ms);
  }
  fmt::print("{:.1f} s after a pause of {} s, {} streams are late\n",
             std::chrono::duration<double>{read_monotonic_time() - resume_time}.count(), kPauseDuration.count(),
             late_count);
}

client::Endpoint parse_url(const char* url) {
  const auto endpoint = client::parse_endpoint(url);
  if (!endpoint) throw std::invalid_argument{endpoint.error().message};
  return *endpoint;
}

void run_measurements(std::span<char*> arguments) {
  if (arguments.size() != 4 && arguments.size() != 5)
    throw std::invalid_argument{"expected NODE_URL REFERENCE_URL CONNECTION_COUNT THREAD_COUNT [NODE_PID]"};
  const std::size_t thread_count = std::max(1UL, std::stoul(arguments[3]));
  const std::size_t connections_per_thread = std::stoul(arguments[2]) / thread_count;
  SubscriberThread reference{parse_url(arguments[1]), 1};
  std::deque<SubscriberThread> threads;
  while (threads.size() < thread_count) threads.emplace_back(parse_url(arguments[0]), connections_per_thread);
  while (!std::ranges::all_of(threads, &SubscriberThread::is_subscribed)) std::this_thread::sleep_for(100ms);
  measure_delays(threads, reference, 2 * connections_per_thread * thread_count);
  std::fflush(stdout);
  if (arguments.size() == 5) measure_recovery(threads, std::stoi(arguments[4]));
}

}  // namespace
}  // namespace furrow

int main(int argument_count, char** arguments) try {
  furrow::run_measurements({arguments + 1, arguments + argument_count});
} catch (const std::exception& error) {
  std::fprintf(stderr, "measure_subscribers: %s\n", error.what());
  return 2;
}
