#include "node/component_runner.h"

#include <gtest/gtest.h>

#include <latch>
#include <numeric>

namespace furrow::node {
namespace {

struct Callbacks {
  std::function<void(int)> handle_message = [](int) {};
  std::function<std::optional<MonotonicTime>(Instant)> advance = [](Instant) { return std::nullopt; };
};

class ScriptedComponent final : public Component<int> {
 public:
  explicit ScriptedComponent(Callbacks callbacks) : callbacks_{std::move(callbacks)} {}
  void handle_message(int message, Instant /*now*/) override { callbacks_.handle_message(message); }
  std::optional<MonotonicTime> advance(Instant now) override { return callbacks_.advance(now); }

 private:
  Callbacks callbacks_;
};

class ComponentRunnerTest : public testing::Test {
 protected:
  void start_runner(const Callbacks& callbacks, int instance_count = 1) {
    for (int index = 0; index < instance_count; ++index)
      runner_.add_instance(std::make_unique<ScriptedComponent>(callbacks));
    runner_.start_threads();
  }

  MetricRegistry metrics_;
  ComponentRunner<int> runner_{"test", ThreadPriority::latency, metrics_};
};

TEST_F(ComponentRunnerTest, DeliversInOrderWhileTheComponentAlwaysAsksToAdvance) {
  std::vector<int> expected(10'000);
  std::iota(expected.begin(), expected.end(), 0);
  std::vector<int> actual;
  std::latch remaining{std::ssize(expected)};
  start_runner({.handle_message =
                    [&](int message) {
                      actual.push_back(message);
                      remaining.count_down();
                    },
                .advance = [](Instant now) { return now.monotonic; }});
  for (const int message : expected) runner_.push_message(message);
  remaining.wait();
  runner_.join_threads();
  EXPECT_EQ(actual, expected);
}

TEST_F(ComponentRunnerTest, AdvancesAgainOnceTheDeadlineHasPassed) {
  std::vector<MonotonicTime> times;
  std::latch remaining{2};
  constexpr std::chrono::milliseconds kDelay{20};
  start_runner({.advance = [&](Instant now) {
    times.push_back(now.monotonic);
    remaining.count_down();
    return times.size() == 1 ? now.monotonic + kDelay : MonotonicTime::max();
  }});
  remaining.wait();
  runner_.join_threads();
  ASSERT_EQ(times.size(), 2U);
  EXPECT_GE(times[1] - times[0], kDelay);
}

TEST_F(ComponentRunnerTest, BlockedThreadCountsAsStuckAndAnIdleOneDoesNot) {
  std::latch entered{1};
  std::latch released{1};
  start_runner({.handle_message = [&](int) {
    entered.count_down();
    released.wait();
  }});
  const MonotonicTime start_time = read_monotonic_time();
  runner_.push_message(0);
  entered.wait();
  EXPECT_EQ(ThreadWatch::find_thread_stuck_since(start_time - Duration{1}), std::nullopt);
  EXPECT_EQ(ThreadWatch::find_thread_stuck_since(read_monotonic_time()), "test");
  released.count_down();
  while (ThreadWatch::find_thread_stuck_since(read_monotonic_time())) std::this_thread::yield();
  runner_.join_threads();
}

TEST(EventLoopRunnerTest, HandlesMessagesAndDeadlinesOnTheLoopsThread) {
  network::EventLoop loop;
  MetricRegistry metrics;
  ComponentRunner<int> runner{"test", ThreadPriority::latency, metrics};
  // Each message sets the deadline, in ms from now.
  MonotonicTime deadline = MonotonicTime::max();
  std::atomic<bool> has_handled{false};
  std::atomic<bool> has_expired{false};
  const auto handle_message = [&](int delay_ms) {
    deadline = read_monotonic_time() + std::chrono::milliseconds{delay_ms};
    has_handled = true;
  };
  const auto advance = [&](Instant now) {
    EXPECT_TRUE(loop.get_context().get_executor().running_in_this_thread());
    if (now.monotonic < deadline) return deadline;
    has_expired = true;
    return deadline = MonotonicTime::max();
  };
  runner.add_instance(std::make_unique<ScriptedComponent>(Callbacks{handle_message, advance}));
  runner.start_on_loop(loop);
  loop.start("test");
  for (const int delay_ms : {100'000'000, 5, 100'000'000, 0, 10}) {
    runner.push_message(delay_ms);
    while (!has_handled.exchange(false)) std::this_thread::yield();
    while (delay_ms <= 10 && !has_expired.exchange(false)) std::this_thread::yield();
  }
  loop.stop();
}

TEST_F(ComponentRunnerTest, APoolHandlesMessagesConcurrently) {
  constexpr int kThreadCount = 4;
  std::latch all_running{kThreadCount + 1};
  std::atomic<int> sum{0};
  start_runner({.handle_message =
                    [&](int message) {
                      sum += message;
                      all_running.arrive_and_wait();
                    }},
               kThreadCount);
  for (int message = 1; message <= kThreadCount; ++message) runner_.push_message(message);
  all_running.arrive_and_wait();
  runner_.join_threads();
  EXPECT_EQ(sum, 10);
}

TEST_F(ComponentRunnerTest, HoldsALeaseUntilItsMessageIsHandled) {
  std::latch reopened{1};
  std::latch may_finish{1};
  network::ReceiveWindow window{1, [&] { reopened.count_down(); }};
  runner_.push_message(1);
  network::ReceiveLease lease = window.acquire_lease(1);
  runner_.hold_leases({&lease, 1});
  lease.reset();
  start_runner({.handle_message = [&](int) { may_finish.wait(); }});
  EXPECT_TRUE(window.is_full());
  may_finish.count_down();
  reopened.wait();
  runner_.join_threads();
  EXPECT_FALSE(window.is_full());
}

// The test's thread is the sender.
class DeliveryTest : public ComponentRunnerTest {
 protected:
  // Returns once an instance is idle, and the sender's queue is available.
  void start_idle_runner(Callbacks callbacks = {}) {
    const auto handle_message = callbacks.handle_message;
    callbacks.handle_message = [=, this](int message) {
      handle_message(message);
      handler_thread_ = std::this_thread::get_id();
      ++handled_count_;
    };
    start_runner(callbacks);
    do {
      wait_for_available_queue();
      const int count = handled_count_;
      runner_.push_message(0, Delivery::on_sender);
      run_follow_ups();
      wait_for_handled_count(count + 1);
    } while (handler_thread_ != std::this_thread::get_id());
    handled_count_ = 0;
    // The new queue has its whole burst.
    follow_ups_.emplace([this](FollowUpQueue::Task task) { tasks_.push_back(std::move(task)); });
  }

  static void wait_for_available_queue() {
    while (FollowUpQueue::find_available_queue() == nullptr) std::this_thread::sleep_for(std::chrono::milliseconds{1});
  }

  void wait_for_handled_count(int count) const {
    while (handled_count_ < count) std::this_thread::sleep_for(std::chrono::microseconds{100});
  }

  void run_follow_ups() {
    for (const FollowUpQueue::Task& task : std::exchange(tasks_, {})) task();
  }

  void TearDown() override { runner_.join_threads(); }

  std::vector<FollowUpQueue::Task> tasks_;
  std::optional<FollowUpQueue> follow_ups_{[this](FollowUpQueue::Task task) { tasks_.push_back(std::move(task)); }};
  std::atomic<std::thread::id> handler_thread_;
  std::atomic<int> handled_count_{0};
};

TEST_F(DeliveryTest, SenderHandlesItsMessagesInOneRunAfterItsWork) {
  start_idle_runner();
  for (const int message : {1, 2, 3}) runner_.push_message(message, Delivery::on_sender);
  EXPECT_EQ(handled_count_, 0);
  EXPECT_EQ(tasks_.size(), 1U);
  run_follow_ups();
  EXPECT_EQ(handled_count_, 3);
  EXPECT_EQ(handler_thread_.load(), std::this_thread::get_id());
}

TEST_F(DeliveryTest, DelayedWakeupRunsTheComponentOnItsOwnThread) {
  start_idle_runner();
  runner_.push_message(1, Delivery::after_sender);
  EXPECT_EQ(tasks_.size(), 1U);
  run_follow_ups();
  wait_for_handled_count(1);
  EXPECT_NE(handler_thread_.load(), std::this_thread::get_id());
}

TEST_F(DeliveryTest, ImmediateMessageDoesNotWaitForAnEarlierSender) {
  start_idle_runner();
  runner_.push_message(1, Delivery::on_sender);
  runner_.push_message(2);
  wait_for_handled_count(2);
  run_follow_ups();
  EXPECT_EQ(handled_count_, 2);
}

TEST_F(DeliveryTest, MessageThatWakesNothingIsHandledWithTheNext) {
  start_idle_runner();
  runner_.push_message(1, Delivery::with_next);
  EXPECT_TRUE(tasks_.empty());
  runner_.push_message(2, Delivery::on_sender);
  run_follow_ups();
  EXPECT_EQ(handled_count_, 2);
}

TEST_F(DeliveryTest, OwnThreadMeetsADeadlineThatASendersRunHasSet) {
  std::optional<MonotonicTime> deadline;
  std::latch has_expired{1};
  start_idle_runner({.handle_message =
                         [&](int message) {
                           if (message == 1) deadline = read_monotonic_time() + std::chrono::milliseconds{5};
                         },
                     .advance =
                         [&](Instant now) {
                           if (deadline && now.monotonic >= *deadline) {
                             deadline.reset();
                             has_expired.count_down();
                           }
                           return deadline;
                         }});
  runner_.push_message(1, Delivery::on_sender);
  run_follow_ups();
  has_expired.wait();
  runner_.join_threads();
  EXPECT_EQ(handled_count_, 1);
}

TEST_F(DeliveryTest, BusySenderWakesTheComponentsThread) {
  start_idle_runner();
  // Preemption can keep the utilization low, so the sender's clock is read until the queue is unavailable.
  const MonotonicTime end_time = read_monotonic_time() + std::chrono::seconds{5};
  bool has_woken_thread = false;
  for (int count = 1; !has_woken_thread && read_monotonic_time() < end_time; ++count) {
    runner_.push_message(1, Delivery::on_sender);
    has_woken_thread = tasks_.empty();
    run_follow_ups();
    wait_for_handled_count(count);
  }
  if (!has_woken_thread) GTEST_SKIP() << "the test's thread never got half of a core";
  EXPECT_NE(handler_thread_.load(), std::this_thread::get_id());
}

TEST_F(ComponentRunnerTest, ConcurrentSendersKeepTheirOrderAndNeverShareAnInstance) {
  constexpr int kSenderCount = 3;
  constexpr int kMessageCount = 3'000;
  std::array<int, kSenderCount> next_numbers{};
  std::atomic<int> running_count{0};
  std::latch remaining{std::ptrdiff_t{kSenderCount} * kMessageCount};
  start_runner({.handle_message = [&](int message) {
    EXPECT_EQ(++running_count, 1);
    EXPECT_EQ(message / kSenderCount, next_numbers.at(message % kSenderCount)++);
    --running_count;
    remaining.count_down();
  }});
  const auto send_messages = [&](int sender) {
    constexpr std::array kDeliveries{Delivery::on_sender, Delivery::on_sender, Delivery::after_sender,
                                     Delivery::on_sender, Delivery::immediate};
    for (int number = 0; number < kMessageCount; ++number) {
      std::vector<FollowUpQueue::Task> tasks;
      const FollowUpQueue follow_ups{[&](FollowUpQueue::Task task) { tasks.push_back(std::move(task)); }};
      runner_.push_message(number * kSenderCount + sender, kDeliveries.at(number % kDeliveries.size()));
      for (const FollowUpQueue::Task& task : tasks) task();
    }
  };
  std::vector<std::jthread> senders;
  senders.reserve(kSenderCount);
  for (int sender = 0; sender < kSenderCount; ++sender) senders.emplace_back(send_messages, sender);
  remaining.wait();
  runner_.join_threads();
}

TEST_F(ComponentRunnerTest, HandlesNothingAfterAStopRequest) {
  std::vector<int> actual;
  std::latch has_stopped{1};
  for (const int message : {1, 2}) runner_.push_message(message);
  start_runner({.handle_message = [&](int message) {
    actual.push_back(message);
    runner_.request_stop();
    has_stopped.count_down();
  }});
  has_stopped.wait();
  runner_.join_threads();
  EXPECT_EQ(actual, std::vector{1});
}

}  // namespace
}  // namespace furrow::node
