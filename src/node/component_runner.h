#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "common/clock.h"
#include "common/follow_up_queue.h"
#include "common/thread.h"
#include "common/thread_watch.h"
#include "messages/component.h"
#include "network/event_loop.h"
#include "network/receive_lease.h"
#include "node/inbox_limit.h"

namespace furrow::node {

using Leases = std::vector<network::ReceiveLease>;

// When and by which thread a message is handled, if the component is idle. The last two need an available FollowUpQueue
// on the sender's thread, and are otherwise `immediate`.
enum class Delivery : std::uint8_t {
  with_next,     // Nothing is woken, because another message follows.
  immediate,     // The component's thread is woken.
  after_sender,  // It is woken after the sender's current work, unless a later message has done so.
  on_sender,     // The sender's thread runs the component after its current work. The component must not block.
};

// The inbox of one kind of component, and the instances that read it: with one thread for each, or one on an event
// loop. One thread at a time runs an instance. Only a component with a single instance may have deadlines.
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

  // Also waits for the senders that are running an instance.
  void join_threads() {
    request_stop();
    const std::size_t started_count = threads_.size();
    threads_.clear();
    std::unique_lock lock{mutex_};
    condition_.wait(lock, [&] { return idle_instances_.size() >= started_count; });
  }

  // Thread-safe.
  void push_message(Input message, Delivery delivery = Delivery::immediate) {
    const FollowUpQueue* const follow_ups =
        delivery <= Delivery::immediate || deadline_timer_ ? nullptr : FollowUpQueue::find_available_queue();
    std::unique_lock lock{mutex_};
    if (!limit_.admit_message(message)) return;
    const bool was_empty = messages_.empty();
    if (was_empty) oldest_push_time_ = read_monotonic_time();
    messages_.push_back(std::move(message));
    queue_length_.set(std::ssize(messages_));
    if (is_due_ || delivery == Delivery::with_next) return;
    if (follow_ups != nullptr) {
      // Each sender posts its own task, because another sender's current work may take long.
      if (std::exchange(last_follow_ups_, follow_ups) == follow_ups) return;
      lock.unlock();
      if (delivery == Delivery::on_sender) return follow_ups->post_task([this] { run_on_sender(); });
      return follow_ups->post_task([this] { wake_thread(std::unique_lock{mutex_}); });
    }
    wake_thread(std::move(lock));
  }

  // Thread-safe. Holds the leases until the queued messages have been handled, or releases them if there are none.
  void hold_leases(std::span<network::ReceiveLease> leases) {
    const std::lock_guard lock{mutex_};
    if (!messages_.empty()) std::ranges::move(leases, std::back_inserter(leases_));
  }

 private:
  [[nodiscard]] std::string get_label() const { return fmt::format("component=\"{}\"", name_); }

  void wake_thread(std::unique_lock<std::mutex> lock) {
    if (messages_.empty() || std::exchange(is_due_, true)) return;
    if (!deadline_timer_ && idle_instances_.empty()) return;  // release_instance() sees is_due_.
    lock.unlock();
    if (!deadline_timer_) return condition_.notify_one();
    boost::asio::post(deadline_timer_->get_executor(), [this] { run_on_loop(); });
  }

  void run_component(Component<Input>& first_instance) {
    configure_current_thread(name_, priority_);
    first_instance.start(read_clocks());
    release_instance(first_instance, first_instance.advance(read_clocks()));
    ThreadWatch watch{name_};
    const auto read_time = [&] {
      const Instant now = read_clocks();
      watch.record_progress(now.monotonic);
      return now;
    };
    std::deque<FollowUpQueue::Task> tasks;
    std::optional<FollowUpQueue> follow_ups;
    // A thread of a lower priority would delay the component that it runs.
    if (priority_ == ThreadPriority::latency)
      follow_ups.emplace([&](FollowUpQueue::Task task) { tasks.push_back(std::move(task)); });
    while (Component<Input>* const instance = wait_for_work()) {
      release_instance(*instance, handle_messages(*instance, read_time));
      for (; !tasks.empty(); tasks.pop_front()) tasks.front()();
      watch.record_idle();
    }
  }

  void run_on_sender() {
    std::unique_lock lock{mutex_};
    if (messages_.empty() || is_due_ || is_stopping_) return;
    if (idle_instances_.empty()) return wake_thread(std::move(lock));
    Component<Input>& instance = take_instance();
    lock.unlock();
    release_instance(instance, handle_messages(instance, read_clocks));
  }

  // Requires the lock.
  Component<Input>& take_instance() {
    Component<Input>& instance = *idle_instances_.back();
    idle_instances_.pop_back();
    return instance;
  }

  void release_instance(Component<Input>& instance, std::optional<MonotonicTime> deadline) {
    const std::lock_guard lock{mutex_};
    idle_instances_.push_back(&instance);
    deadline_ = deadline.value_or(MonotonicTime::max());
    if (is_stopping_) return condition_.notify_all();
    if (is_due_ || deadline_ < wait_end_time_) condition_.notify_one();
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

  // Waits for an idle instance, and for messages or the deadline. Returns null after request_stop().
  Component<Input>* wait_for_work() {
    std::unique_lock lock{mutex_};
    while (!is_stopping_) {
      wait_end_time_ = idle_instances_.empty() ? MonotonicTime::max() : deadline_;
      const Duration wait_time = compute_wait_time(wait_end_time_);
      if (!idle_instances_.empty() && (is_due_ || wait_time == Duration{})) {
        wait_end_time_ = MonotonicTime::min();
        return &take_instance();
      }
      condition_.wait_for(lock, wait_time);
    }
    return nullptr;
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
      is_due_ = false;
    } else {
      std::move(messages_.begin(), share_end, std::back_inserter(messages));
      messages_.erase(messages_.begin(), share_end);
      is_due_ = true;
      condition_.notify_one();
    }
    last_follow_ups_ = nullptr;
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
  bool is_due_ = false;                             // The component's own threads or its loop must handle the messages.
  const FollowUpQueue* last_follow_ups_ = nullptr;  // It holds a task for the messages.
  std::vector<Component<Input>*> idle_instances_;
  MonotonicTime deadline_ = MonotonicTime::max();
  MonotonicTime wait_end_time_ = MonotonicTime::min();  // The deadline for which the component's thread sleeps.
  InboxLimit<Input> limit_;
  Leases leases_;
  MonotonicTime oldest_push_time_;
  std::vector<std::jthread> threads_;
  std::optional<boost::asio::steady_timer> deadline_timer_;  // Only on an event loop.
  MonotonicTime timer_deadline_ = MonotonicTime::max();
};

}  // namespace furrow::node
