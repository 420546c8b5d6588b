#pragma once

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <thread>

#include "common/clock.h"
#include "common/thread.h"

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
      const auto work_guard = asio::make_work_guard(context_);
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
  asio::io_context context_{1};
  std::thread thread_;
};

}  // namespace furrow::network
