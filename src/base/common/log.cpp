#include "common/log.h"

#include <spdlog/async.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <unistd.h>

#include <array>

namespace furrow {
namespace {

constexpr std::size_t kMaxQueuedLineCount = 2048;
constexpr std::chrono::seconds kDrainTimeout{1};

// Loggers are never destroyed, because other threads may log during process exit. Nor is the thread pool, whose thread
// may be blocked.
const std::shared_ptr<spdlog::details::thread_pool>& get_thread_pool() {
  static const auto* const pool =
      new std::shared_ptr{std::make_shared<spdlog::details::thread_pool>(kMaxQueuedLineCount, 1)};
  return *pool;
}

// Writes without stdio, whose lock a blocked write would hold.
class BackgroundSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 protected:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const std::size_t dropped_count = get_thread_pool()->overrun_counter();
    if (dropped_count != reported_count_) {
      write_line({"", spdlog::level::warn,
                  fmt::format("{} log lines were dropped, because standard error was not read",
                              dropped_count - reported_count_)});
      reported_count_ = dropped_count;
    }
    write_line(message);
  }
  void flush_() override {}

 private:
  void write_line(const spdlog::details::log_msg& message) {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    for (std::string_view remaining{line.data(), line.size()}; !remaining.empty();) {
      const ssize_t count = ::write(STDERR_FILENO, remaining.data(), remaining.size());
      if (count <= 0) return;
      remaining.remove_prefix(static_cast<std::size_t>(count));
    }
  }

  std::size_t reported_count_ = 0;
};

spdlog::logger* configure_logger(spdlog::logger* logger) {
  logger->set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %v", spdlog::pattern_time_type::utc);
  return logger;
}

spdlog::logger& get_logger() {
  static spdlog::logger* const logger =
      configure_logger(new spdlog::logger{"furrow", std::make_shared<spdlog::sinks::stderr_sink_mt>()});
  return *logger;
}

// Null without a BackgroundLogging.
std::atomic<spdlog::logger*>& get_background_logger() {
  static std::atomic<spdlog::logger*> logger;
  return logger;
}

spdlog::level::level_enum convert_level(LogLevel level) {
  constexpr std::array kLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn, spdlog::level::err,
                               spdlog::level::off};
  return kLevels.at(static_cast<std::size_t>(level));
}

}  // namespace

void set_log_level(LogLevel level) { get_logger().set_level(convert_level(level)); }

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  if (!get_logger().should_log(convert_level(level))) return;
  spdlog::logger* const background_logger = get_background_logger();
  (background_logger != nullptr ? *background_logger : get_logger())
      .log(convert_level(level), "{}", fmt::vformat(format, arguments));
}

BackgroundLogging::BackgroundLogging() {
  static const auto* const logger = new std::shared_ptr{std::make_shared<spdlog::async_logger>(
      "furrow", std::make_shared<BackgroundSink>(), get_thread_pool(), spdlog::async_overflow_policy::overrun_oldest)};
  (*logger)->set_level(spdlog::level::trace);
  get_background_logger() = configure_logger(logger->get());
}

BackgroundLogging::~BackgroundLogging() {
  // The queue becomes empty when its thread takes this request, which is after it has written the last line.
  get_background_logger().exchange(nullptr)->flush();
  const auto deadline = std::chrono::steady_clock::now() + kDrainTimeout;
  while (get_thread_pool()->queue_size() > 0 && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(std::chrono::milliseconds{1});
}

}  // namespace furrow
