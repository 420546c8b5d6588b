#pragma once

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <thread>

#include "common/clock.h"
#include "common/follow_up_queue.h"
#include "common/thread.h"
#include "common/thread_watch.h"

namespace furrow::network {

namespace asio = boost::asio;
using Socket = asio::ip::tcp::socket;
using SystemError = boost::system::error_code;

// An io_context and the one thread that runs it.
class EventLoop {
 public:
  void start(std::string thread_name) {
    thread_ = std::thread{[this, thread_name = std::move(thread_name)] {
      configure_current_thread(thread_name, ThreadPriority::latency);
      ThreadWatch watch{thread_name};
      const FollowUpQueue follow_ups{[this](FollowUpQueue::Task task) { post_task(std::move(task)); }};
      asio::steady_timer timer{context_};
      record_progress(watch, timer);
      context_.run();
    }};
  }

  void stop() {
    context_.stop();
    if (thread_.joinable()) thread_.join();
  }

  template <typename Task>
  void post_task(Task&& task) {
    asio::post(context_, std::forward<Task>(task));
  }

  [[nodiscard]] asio::io_context& get_context() { return context_; }

 private:
  // The timer also keeps the loop running while it has no other work.
  static void record_progress(ThreadWatch& watch, asio::steady_timer& timer) {
    watch.record_progress(read_monotonic_time());
    timer.expires_after(std::chrono::seconds{1});
    timer.async_wait([&](const SystemError& error) {
      if (!error) record_progress(watch, timer);
    });
  }

  asio::io_context context_{1};
  std::thread thread_;
};

}  // namespace furrow::network
