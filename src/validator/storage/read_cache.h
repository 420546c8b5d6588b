#pragma once

#include <boost/circular_buffer.hpp>
#include <mutex>
#include <optional>

namespace furrow::storage {

// The last values that one component has read from immutable files. Thread-safe, because the gateway reads on several
// threads.
template <typename Key, typename Value>
class ReadCache {
 public:
  explicit ReadCache(std::size_t capacity) : entries_{capacity} {}

  [[nodiscard]] std::optional<Value> find_value(const Key& key) {
    const std::lock_guard lock{mutex_};
    for (const auto& [cached_key, value] : entries_) {
      if (cached_key == key) return value;
    }
    return std::nullopt;
  }

  void add_value(const Key& key, const Value& value) {
    const std::lock_guard lock{mutex_};
    entries_.push_back({key, value});
  }

 private:
  std::mutex mutex_;
  boost::circular_buffer<std::pair<Key, Value>> entries_;
};

}  // namespace furrow::storage
