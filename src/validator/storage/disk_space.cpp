#include "storage/disk_space.h"

#include <numeric>

#include "common/log.h"

namespace furrow::storage {
namespace {

constexpr Duration kPruningTimeout = std::chrono::seconds{5};

std::string_view describe_status(DiskStatus status) {
  if (status.is_reserve_exhausted) return "all requests are refused";
  return status.is_nearly_full ? "only cancels and oracle prices are accepted" : "all requests are accepted";
}

}  // namespace

bool has_space_for(const FileSystem& file_system, const Options& options, std::uint64_t byte_count) {
  const auto free_bytes = file_system.get_free_bytes();
  return free_bytes && *free_bytes >= 2 * options.min_free_bytes + byte_count;
}

bool is_reserve_exhausted(const Options& options, std::uint64_t free_bytes) {
  return free_bytes < std::midpoint(options.min_free_bytes, options.nearly_full_free_bytes);
}

DiskSpaceMonitor::DiskSpaceMonitor(const ComponentContext& context, const Options& options,
                                   const FileSystem& file_system, std::optional<Height> pruning_snapshot_height)
    : outbox_{context.outbox},
      options_{options},
      file_system_{file_system},
      free_bytes_{context.metrics.get_gauge("storage_free_bytes", "Free space in the data directory's file system.")},
      pruning_snapshot_height_{pruning_snapshot_height} {}

void DiskSpaceMonitor::note_snapshot(const SnapshotFinished& finished, MonotonicTime now) {
  if (!pruning_snapshot_height_ || (finished.height && finished.height < pruning_snapshot_height_)) return;
  pruning_snapshot_height_.reset();
  pruning_end_time_ = now + kPruningTimeout;
}

Result<void> DiskSpaceMonitor::update_status(MonotonicTime now) {
  const auto free_bytes = file_system_.get_free_bytes();
  if (!free_bytes) return free_bytes.error();
  free_bytes_.set(static_cast<std::int64_t>(*free_bytes));
  if (*free_bytes < options_.min_free_bytes && !pruning_snapshot_height_ && now >= pruning_end_time_) {
    return make_error(
        "the disk is full: {} bytes are free, min_free_bytes is {}; enlarge it, or set or lower "
        "storage.retention_bytes, and restart",
        *free_bytes, options_.min_free_bytes);
  }
  const DiskStatus status{.is_nearly_full = *free_bytes < options_.nearly_full_free_bytes,
                          .is_reserve_exhausted = is_reserve_exhausted(options_, *free_bytes)};
  if (status.is_nearly_full == status_.is_nearly_full && status.is_reserve_exhausted == status_.is_reserve_exhausted) {
    return {};
  }
  status_ = status;
  log_message(LogLevel::warning, "{} bytes are free, nearly_full_free_bytes is {}: {}", *free_bytes,
              options_.nearly_full_free_bytes, describe_status(status));
  outbox_.send<MempoolInput>(status);
  return {};
}

}  // namespace furrow::storage
