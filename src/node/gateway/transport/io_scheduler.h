#pragma once

#include <boost/asio/io_context.hpp>

#include "gateway/transport/fair_queue.h"

namespace furrow::gateway {

// Shares the I/O thread's time among connections. Work runs at once while there is little of it. Otherwise it waits in
// a fair queue, and the thread serves its sockets and the validator's messages after each time slice.
class IoScheduler {
 public:
  // Does a bounded amount of work, and returns whether the task is finished.
  using Step = std::function<bool()>;

  IoScheduler(boost::asio::io_context& context, SharePointer listener_share)
      : context_{context}, queue_{std::move(listener_share), QueueId::io_thread} {}

  // Calls `step` until it returns true, possibly before this returns, but never from within another step.
  void run_steps(const SharePointer& share, Step step);

  template <typename Function>
  void run_function(const SharePointer& share, Function function) {
    run_steps(share, [function = std::move(function)]() mutable {
      function();
      return true;
    });
  }

  [[nodiscard]] boost::asio::io_context& get_context() const { return context_; }
  // Whether so many connections wait that the cost of each matters more than the latency of one.
  [[nodiscard]] bool is_congested() const { return queue_.get_connection_count() >= kCongestedConnectionCount; }
  // Charges the running step at least a time slice. For work that gets no dearer by waiting: its connections then take
  // equal turns, although one of them builds what the others reuse, and all other work overtakes them.
  void mark_step_deferrable() { is_step_deferrable_ = true; }

 private:
  static constexpr std::size_t kCongestedConnectionCount = 256;

  bool run_step(Share& share, const Step& step);
  void post_time_slice();

  boost::asio::io_context& context_;
  FairQueue<Step> queue_;
  std::chrono::nanoseconds used_time_{};  // Of the current time slice.
  std::chrono::nanoseconds slice_start_cpu_time_{};
  bool is_running_step_ = false;
  bool is_step_deferrable_ = false;
  bool is_slice_posted_ = false;
};

}  // namespace furrow::gateway
