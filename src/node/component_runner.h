#pragma once

#include <condition_variable>
#include <thread>

#include "common/clock.h"
#include "common/thread.h"
#include "common/thread_watch.h"
#include "messages/component.h"
#include "network/event_loop.h"
#include "network/receive_lease.h"
#include "node/inbox_limit.h"

namespace furrow::node {

using Leases = std::vector<network::ReceiveLease>;

// The inbox of one kind of component, and the instances that read it: each on its own thread, or one on an event loop.
//
// The inbox never blocks. Peers' messages are bounded by their leases, which are held until the messages are handled,
// and the others by InboxLimit.
template <typename Input>
class ComponentRunner {
 public:
  ComponentRunner(std::string name, ThreadPriority priority, MetricRegistry& metrics)
      : name_{std::move(name)},
        priority_{priority},
        queue_length_{metrics.get_gauge("component_queue_messages", "Messages in a component's inbox.", get_label())},
        queue_wait_{metrics.get_histogram("component_queue_wait_seconds",
                                          "The wait of the oldest message of each run in a component's inbox.",
                                          get_label())},
        limit_{get_label(), metrics} {}
  ~ComponentRunner() { join_threads(); }

  // These two are called before start_threads(). With several instances, each message goes to one of them.
  void add_instance(std::unique_ptr<Component<Input>> component) { instances_.push_back(std::move(component)); }
  // `successor` receives the leases of handled messages, which are otherwise released.
  void set_lease_successor(std::function<void(Leases)> successor) { lease_successor_ = std::move(successor); }

  // It has no effect after start_on_loop().
  void start_threads() {
    if (deadline_timer_) return;
    for (const auto& component : instances_) threads_.emplace_back([this, &component] { run_component(*component); });
  }

  // Call it before any thread calls push_message(). `loop` must stop before this object is
  // destroyed, and be destroyed after it.
  void start_on_loop(network::EventLoop& loop) {
    deadline_timer_.emplace(loop.get_context());
    loop.post_task([this] {
      instances_.front()->start(read_clocks());
      run_on_loop();
    });
  }

  // Thread-safe. No message is handled after the current one.
  void request_stop() {
    {
      const std::lock_guard lock{mutex_};
      is_stopping_ = true;
    }
    condition_.notify_all();
  }

  void join_threads() {
    request_stop();
    threads_.clear();
  }

  // Thread-safe.
  void push_message(Input message) {
    std::unique_lock lock{mutex_};
    if (!limit_.admit_message(message)) return;
    const bool was_empty = messages_.empty();
    if (was_empty) oldest_push_time_ = read_monotonic_time();
    messages_.push_back(std::move(message));
    queue_length_.set(std::ssize(messages_));
    lock.unlock();
    if (!was_empty) return;
    if (!deadline_timer_) return condition_.notify_one();
    boost::asio::post(deadline_timer_->get_executor(), [this] { run_on_loop(); });
  }

  // Thread-safe. Holds the leases until the queued messages have been handled, or releases them if there are none.
  void hold_leases(std::span<network::ReceiveLease> leases) {
    const std::lock_guard lock{mutex_};
    if (!messages_.empty()) std::ranges::move(leases, std::back_inserter(leases_));
  }

 private:
  [[nodiscard]] std::string get_label() const { return fmt::format("component=\"{}\"", name_); }

  void run_component(Component<Input>& component) {
    configure_current_thread(name_, priority_);
    component.start(read_clocks());
    std::optional<MonotonicTime> deadline = component.advance(read_clocks());
    ThreadWatch watch{name_};
    while (wait_for_work(deadline)) {
      deadline = handle_messages(component, [&] {
        const Instant now = read_clocks();
        watch.record_progress(now.monotonic);
        return now;
      });
      watch.record_idle();
    }
  }

  void run_on_loop() {
    const std::optional<MonotonicTime> deadline = handle_messages(*instances_.front(), read_clocks);
    // Most runs postpone the deadline, and one early expiry costs less than a system call for each of them.
    if (!deadline || *deadline >= timer_deadline_) return;
    timer_deadline_ = *deadline;
    deadline_timer_->expires_after(compute_wait_time(*deadline));
    deadline_timer_->async_wait([this](const network::SystemError& error) {
      if (error) return;
      timer_deadline_ = MonotonicTime::max();
      run_on_loop();
    });
  }

  // The cap keeps a distant deadline from overflowing the clock's nanoseconds.
  [[nodiscard]] static Duration compute_wait_time(MonotonicTime deadline) {
    const MonotonicTime now = read_monotonic_time();
    return std::clamp<MonotonicTime>(deadline, now, now + std::chrono::hours{1}) - now;
  }

  // Waits for messages or the deadline. Returns false after request_stop().
  bool wait_for_work(std::optional<MonotonicTime> deadline) {
    std::unique_lock lock{mutex_};
    if (const Duration wait_time = compute_wait_time(deadline.value_or(MonotonicTime::max())); wait_time > Duration{})
      condition_.wait_for(lock, wait_time, [this] { return !messages_.empty() || is_stopping_; });
    return !is_stopping_;
  }

  // Handles the instance's share of the inbox, and returns its next deadline.
  std::optional<MonotonicTime> handle_messages(Component<Input>& component, auto read_time) {
    std::vector<Input> messages;
    Leases leases;
    take_messages(messages, leases);
    for (Input& message : messages) {
      if (!is_stopping_) component.handle_message(std::move(message), read_time());
    }
    messages.clear();
    if (is_stopping_) return std::nullopt;
    const std::optional<MonotonicTime> deadline = component.advance(read_time());
    if (lease_successor_ && !leases.empty()) lease_successor_(std::move(leases));
    return deadline;
  }

  void take_messages(std::vector<Input>& messages, Leases& leases) {
    std::unique_lock lock{mutex_};
    if (messages_.empty()) return;
    const MonotonicTime oldest_push_time = oldest_push_time_;
    const auto share_end = messages_.begin() + (messages_.size() + instances_.size() - 1) / instances_.size();
    if (share_end == messages_.end()) {
      messages.swap(messages_);
      leases.swap(leases_);
    } else {
      std::move(messages_.begin(), share_end, std::back_inserter(messages));
      messages_.erase(messages_.begin(), share_end);
      condition_.notify_one();
    }
    limit_.release_messages(messages_.size());
    queue_length_.set(std::ssize(messages_));
    lock.unlock();
    queue_wait_.record_duration(read_monotonic_time() - oldest_push_time);
  }

  std::string name_;
  ThreadPriority priority_;
  Metric& queue_length_;
  DurationHistogram& queue_wait_;
  std::vector<std::unique_ptr<Component<Input>>> instances_;
  std::function<void(Leases)> lease_successor_;

  std::mutex mutex_;
  std::condition_variable condition_;
  std::atomic<bool> is_stopping_{false};
  std::vector<Input> messages_;
  InboxLimit<Input> limit_;
  Leases leases_;
  MonotonicTime oldest_push_time_;
  std::vector<std::jthread> threads_;
  std::optional<boost::asio::steady_timer> deadline_timer_;  // Only on an event loop.
  MonotonicTime timer_deadline_ = MonotonicTime::max();
};

}  // namespace furrow::node
