#include "common/thread_watch.h"

#include <mutex>
#include <vector>

namespace furrow {
namespace {

struct WatchRegistry {
  std::mutex mutex;
  std::vector<const ThreadWatch*> watches;
};

WatchRegistry& get_registry() {
  static WatchRegistry registry;
  return registry;
}

}  // namespace

ThreadWatch::ThreadWatch(std::string thread_name) : thread_name_{std::move(thread_name)} {
  const std::lock_guard lock{get_registry().mutex};
  get_registry().watches.push_back(this);
}

ThreadWatch::~ThreadWatch() {
  const std::lock_guard lock{get_registry().mutex};
  std::erase(get_registry().watches, this);
}

std::optional<std::string> ThreadWatch::find_thread_stuck_since(MonotonicTime time) {
  const std::lock_guard lock{get_registry().mutex};
  for (const ThreadWatch* watch : get_registry().watches) {
    if (watch->progress_time_.load(std::memory_order_relaxed) <= time) return watch->thread_name_;
  }
  return std::nullopt;
}

}  // namespace furrow
