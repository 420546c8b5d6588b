#include "common/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <array>

namespace furrow {
namespace {

spdlog::logger& get_logger() {
  // Never destroyed, because other threads may log during process exit.
  static spdlog::logger* const logger = [] {
    auto* created = new spdlog::logger{"furrow", std::make_shared<spdlog::sinks::stderr_sink_mt>()};
    created->set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %v", spdlog::pattern_time_type::utc);
    return created;
  }();
  return *logger;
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
  get_logger().log(convert_level(level), "{}", fmt::vformat(format, arguments));
}

}  // namespace furrow
