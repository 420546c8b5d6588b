#pragma once

#include <deque>
#include <functional>
#include <limits>
#include <map>

#include "simulated_disk/random.h"
#include "storage/file_system.h"

namespace furrow::sim {

// An in-memory data directory that can lose power. Not thread-safe. It must outlive the handles that it returns.
//
// A modifying operation is visible to readers at once, but reaches the device only at its completion time. Operations
// complete in order. A power loss drops those that have not completed, and any part of what has not been synced.
class SimulatedDisk {
 public:
  // File contents by name.
  using Image = std::map<std::string, Bytes>;

  explicit SimulatedDisk(std::uint64_t seed = 0) : random_{seed} {}
  SimulatedDisk(const SimulatedDisk&) = delete;
  SimulatedDisk& operator=(const SimulatedDisk&) = delete;

  // One process's handle. It and its files fail every modifying operation after the next crash or power loss.
  [[nodiscard]] std::shared_ptr<storage::FileSystem> open_file_system();

  // Completes the operations that are due and starts a new caller's timeline at `now`.
  void set_time(MonotonicTime now);
  // When the caller's last operation completes, or the argument of set_time() if it has issued none since.
  [[nodiscard]] MonotonicTime get_caller_time() const { return caller_time_; }
  // A sync takes from half of `latency` to all of it. Every other operation takes 1 µs.
  void set_sync_latency(Duration latency) { sync_latency_ = latency; }
  // The number of modifying operations so far.
  [[nodiscard]] std::uint64_t get_operation_count() const { return operation_count_; }

  // Modifying operations fail once get_operation_count() has reached `count`, until the next crash or power loss.
  // As on Linux, the bytes of a failed File::sync_data() never reach the device, which holds zeros there, but they stay
  // readable until they are evicted from the page cache.
  void fail_operations_from(std::uint64_t count) { first_failing_operation_ = count; }
  // Reads that touch the bytes from `begin_offset` up to `end_offset` of the file fail, until restore_reads().
  void fail_reads(const std::string& name, std::uint64_t begin_offset, std::uint64_t end_offset) {
    visible_directory_.at(name)->unreadable_range = {begin_offset, end_offset};
  }
  void restore_reads();
  // A write that would exceed the capacity writes a prefix and fails.
  void set_capacity(std::uint64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }
  [[nodiscard]] std::uint64_t get_used_bytes() const;
  void add_subdirectory_file(const std::string& name, std::uint64_t size_bytes) {
    subdirectory_files_[name] = size_bytes;
  }

  // Ends the process. Unsynced data stays readable, and a later power loss can still drop it.
  void crash_process();
  // Without `time`, every issued operation completes first.
  void lose_power(MonotonicTime time = MonotonicTime::max());

  [[nodiscard]] Image copy_image() const;
  // Ends the process and replaces the whole directory, durably.
  void restore_image(const Image& image);

  // Whether `bytes` are in a file and would survive a power loss at the time given to set_time().
  [[nodiscard]] bool contains_durably(ByteView bytes) const;
  // The whole KiB of zeros at the ends of all files.
  [[nodiscard]] std::uint64_t count_trailing_zeros() const;

 private:
  class Handle;
  class OpenFile;

  struct Inode {
    Bytes visible;
    Bytes written;  // After the completed operations.
    std::size_t synced_size = 0;
    // The synced size of the file, if its end is being overwritten.
    std::size_t allocated_size = 0;
    // The offset and the previous content of each overwrite since the last sync.
    std::vector<std::pair<std::size_t, Bytes>> overwritten_ranges;
    // The synced content, if a truncation that cut into it has not been synced.
    std::optional<Bytes> content_before_truncation;
    // The bytes of `visible` from this offset on are dirty in the page cache.
    std::size_t clean_size = visible.size();
    // The begin and end offsets of clean bytes that only the page cache holds.
    std::vector<std::pair<std::size_t, std::size_t>> unwritten_ranges;
    std::pair<std::size_t, std::size_t> unreadable_range;
    mutable std::optional<std::size_t> data_size;  // A cache.

    // The size of `written` without the whole KiB of zeros at its end.
    [[nodiscard]] std::size_t get_data_size() const;
  };
  using Directory = std::map<std::string, std::shared_ptr<Inode>>;
  using DirectoryChange = std::function<void(Directory&)>;

  struct Operation {
    MonotonicTime completion_time;
    std::function<void()> complete;
  };

  [[nodiscard]] Result<void> issue_operation(std::uint64_t generation, bool is_sync, std::function<void()> complete);
  [[nodiscard]] Result<void> change_directory(std::uint64_t generation, const DirectoryChange& change);
  void queue_operation(bool is_sync, std::function<void()> complete);
  void complete_operations(MonotonicTime time);
  void drop_unsynced_data(Inode& inode);

  Random random_;
  Directory visible_directory_;
  Directory synced_directory_;
  std::vector<DirectoryChange> unsynced_changes_;
  std::deque<Operation> operations_;
  MonotonicTime caller_time_;
  Duration sync_latency_{1};
  std::uint64_t generation_ = 0;
  std::uint64_t operation_count_ = 0;
  std::uint64_t first_failing_operation_ = std::numeric_limits<std::uint64_t>::max();
  std::uint64_t capacity_bytes_ = std::uint64_t{1} << 40U;
  storage::FileSizes subdirectory_files_;
  const Handle* lock_holder_ = nullptr;
};

}  // namespace furrow::sim
