#include "simulated_disk/simulated_disk.h"

#include <array>
#include <cerrno>
#include <cstring>
#include <ranges>

#include "common/assert.h"

namespace furrow::sim {
namespace {

constexpr std::size_t kSectorSize = 512;

Error make_missing_file_error(const std::string& name) { return {fmt::format("file {} does not exist", name), ENOENT}; }

// Searches from the end in growing windows, because callers ask about recent writes.
bool contains_bytes(ByteView content, ByteView bytes) {
  for (std::size_t window_size = 8 * kKibibyte;; window_size *= 16) {
    const ByteView window = content.last(std::min(window_size, content.size()));
    if (!window.empty() && memmem(window.data(), window.size(), bytes.data(), bytes.size()) != nullptr) return true;
    if (window.size() == content.size()) return false;
  }
}

void overwrite_bytes(Bytes& content, std::size_t offset, const Bytes& bytes) {
  content.resize(std::max(content.size(), offset + bytes.size()));
  std::ranges::copy(bytes, content.begin() + offset);
}

void fill_with_zeros(Bytes& content, std::size_t begin, std::size_t end) {
  end = std::min(end, content.size());
  if (begin < end) std::fill(content.begin() + begin, content.begin() + end, 0);
}

}  // namespace

std::size_t SimulatedDisk::Inode::get_data_size() const {
  if (data_size) return *data_size;
  static constexpr std::array<char, kKibibyte> kZeros{};
  std::size_t size = written.size();
  while (size >= kZeros.size() && std::memcmp(&written[size - kZeros.size()], kZeros.data(), kZeros.size()) == 0) {
    size -= kZeros.size();
  }
  return data_size.emplace(size);
}

class SimulatedDisk::OpenFile final : public storage::File {
 public:
  OpenFile(SimulatedDisk& disk, std::uint64_t generation, std::shared_ptr<Inode> inode)
      : disk_{disk}, generation_{generation}, inode_{std::move(inode)} {}

  Result<std::uint64_t> get_size() const override { return inode_->visible.size(); }

  Result<void> read_at(std::uint64_t offset, std::span<std::uint8_t> destination) const override {
    const Bytes& content = inode_->visible;
    if (offset > content.size() || destination.size() > content.size() - offset) {
      return make_error("cannot read {} bytes at offset {} of {}", destination.size(), offset, content.size());
    }
    if (offset < inode_->unreadable_range.second && offset + destination.size() > inode_->unreadable_range.first) {
      return make_error("read error on the simulated disk at offset {}", offset);
    }
    std::copy_n(content.begin() + offset, destination.size(), destination.begin());
    return {};
  }

  Result<void> write_at(std::uint64_t offset, std::span<const ByteView> buffers) override {
    Bytes bytes;
    for (const ByteView buffer : buffers) bytes.insert(bytes.end(), buffer.begin(), buffer.end());
    const std::uint64_t free_bytes = disk_.capacity_bytes_ - std::min(disk_.capacity_bytes_, disk_.get_used_bytes());
    const std::size_t size = inode_->visible.size();
    FURROW_ASSERT(offset <= size, "offset={} size={}", offset, size);
    const bool is_full = offset + bytes.size() > size + free_bytes;
    if (is_full) bytes.resize(size + free_bytes - offset);
    auto issued = disk_.issue_operation(generation_, false, [inode = inode_, offset, bytes] {
      if (offset < inode->synced_size) inode->allocated_size = std::max(inode->allocated_size, inode->synced_size);
      inode->synced_size = std::min(inode->synced_size, offset);
      const ByteView overwritten =
          ByteView{inode->written}.subspan(offset, std::min(bytes.size(), inode->written.size() - offset));
      if (!overwritten.empty())
        inode->overwritten_ranges.emplace_back(offset, Bytes{overwritten.begin(), overwritten.end()});
      overwrite_bytes(inode->written, offset, bytes);
      inode->data_size.reset();
    });
    if (!issued) return issued;
    overwrite_bytes(inode_->visible, offset, bytes);
    inode_->clean_size = std::min(inode_->clean_size, offset);
    if (is_full) return make_error("no space left on the simulated disk");
    return {};
  }

  Result<void> truncate(std::uint64_t size) override {
    auto issued = disk_.issue_operation(generation_, false, [inode = inode_, size] {
      if (size < inode->synced_size) {
        if (!inode->content_before_truncation) {
          inode->content_before_truncation.emplace(inode->written.begin(), inode->written.begin() + inode->synced_size);
        }
        inode->synced_size = size;
      }
      inode->allocated_size = std::min(inode->allocated_size, size);
      inode->written.resize(size);
      inode->data_size.reset();
    });
    if (!issued) return issued;
    inode_->visible.resize(size);
    inode_->clean_size = std::min(inode_->clean_size, size);
    for (auto& [begin, end] : inode_->unwritten_ranges) end = std::min(end, size);
    return {};
  }

  Result<void> sync_data() override {
    auto issued = disk_.issue_operation(generation_, true, [inode = inode_] {
      inode->synced_size = inode->written.size();
      inode->content_before_truncation.reset();
      inode->overwritten_ranges.clear();
    });
    if (generation_ != disk_.generation_) return issued;
    const std::pair dirty_range{inode_->clean_size, inode_->visible.size()};
    inode_->clean_size = inode_->visible.size();
    if (issued) return issued;
    inode_->unwritten_ranges.push_back(dirty_range);
    disk_.queue_operation(false, [inode = inode_, dirty_range] {
      fill_with_zeros(inode->written, dirty_range.first, dirty_range.second);
    });
    return issued;
  }

  void evict_from_page_cache(std::uint64_t offset, std::uint64_t size) override {
    for (const auto& [begin, end] : inode_->unwritten_ranges) {
      fill_with_zeros(inode_->visible, std::max(begin, offset), size == 0 ? end : std::min(end, offset + size));
    }
  }

 private:
  SimulatedDisk& disk_;
  std::uint64_t generation_;
  std::shared_ptr<Inode> inode_;
};

class SimulatedDisk::Handle final : public storage::FileSystem {
 public:
  explicit Handle(SimulatedDisk& disk) : disk_{disk}, generation_{disk.generation_} {}
  ~Handle() override {
    if (disk_.lock_holder_ == this) disk_.lock_holder_ = nullptr;
  }

  Result<void> lock_directory() override {
    if (disk_.lock_holder_ != nullptr) return make_error("the data directory is locked by another process");
    disk_.lock_holder_ = this;
    return {};
  }

  Result<std::vector<std::string>> list_files() const override {
    // Descending, so that a caller that relies on an order fails.
    const auto names = disk_.visible_directory_ | std::views::reverse | std::views::keys;
    return std::vector<std::string>{names.begin(), names.end()};
  }

  Result<std::shared_ptr<storage::File>> create_file(const std::string& name) override {
    const auto changed = disk_.change_directory(
        generation_, [name, inode = std::make_shared<Inode>()](Directory& directory) { directory[name] = inode; });
    if (!changed) return changed.error();
    return open_file(name);
  }

  Result<std::shared_ptr<storage::File>> open_file(const std::string& name) override {
    const auto entry = disk_.visible_directory_.find(name);
    if (entry == disk_.visible_directory_.end()) return make_missing_file_error(name);
    return std::shared_ptr<storage::File>{std::make_shared<OpenFile>(disk_, generation_, entry->second)};
  }

  Result<void> rename_file(const std::string& old_name, const std::string& new_name) override {
    const auto entry = disk_.visible_directory_.find(old_name);
    if (entry == disk_.visible_directory_.end()) return make_missing_file_error(old_name);
    return disk_.change_directory(generation_, [old_name, new_name, inode = entry->second](Directory& directory) {
      directory.erase(old_name);
      directory[new_name] = inode;
    });
  }

  Result<void> remove_file(const std::string& name) override {
    if (!disk_.visible_directory_.contains(name)) return make_missing_file_error(name);
    return disk_.change_directory(generation_, [name](Directory& directory) { directory.erase(name); });
  }

  Result<void> sync_directory() override {
    return disk_.issue_operation(generation_, true, [&disk = disk_] {
      for (const DirectoryChange& change : std::exchange(disk.unsynced_changes_, {})) change(disk.synced_directory_);
    });
  }

  Result<std::uint64_t> get_free_bytes() const override {
    return disk_.capacity_bytes_ - std::min(disk_.capacity_bytes_, disk_.get_used_bytes());
  }

  storage::FileSizes measure_subdirectory(const std::string& /*name*/) const override {
    return disk_.subdirectory_files_;
  }

 private:
  SimulatedDisk& disk_;
  std::uint64_t generation_;
};

std::shared_ptr<storage::FileSystem> SimulatedDisk::open_file_system() { return std::make_shared<Handle>(*this); }

void SimulatedDisk::set_time(MonotonicTime now) {
  complete_operations(now);
  caller_time_ = now;
}

std::uint64_t SimulatedDisk::get_used_bytes() const {
  std::uint64_t used_bytes = 0;
  for (const auto& [name, inode] : visible_directory_) used_bytes += inode->visible.size();
  return used_bytes;
}

void SimulatedDisk::restore_reads() {
  for (const auto& [name, inode] : visible_directory_) inode->unreadable_range = {};
}

void SimulatedDisk::crash_process() {
  complete_operations(MonotonicTime::max());
  ++generation_;
  lock_holder_ = nullptr;
  first_failing_operation_ = std::numeric_limits<std::uint64_t>::max();
}

void SimulatedDisk::lose_power(MonotonicTime time) {
  complete_operations(time);
  operations_.clear();
  crash_process();
  for (const DirectoryChange& change : std::exchange(unsynced_changes_, {})) {
    if (random_.draw_chance(50)) change(synced_directory_);
  }
  Image image;
  for (const auto& [name, inode] : synced_directory_) {
    drop_unsynced_data(*inode);
    image[name] = inode->written;
  }
  restore_image(image);
}

SimulatedDisk::Image SimulatedDisk::copy_image() const {
  Image image;
  for (const auto& [name, inode] : visible_directory_) image[name] = inode->visible;
  return image;
}

void SimulatedDisk::restore_image(const Image& image) {
  crash_process();
  unsynced_changes_.clear();
  visible_directory_.clear();
  for (const auto& [name, content] : image) {
    visible_directory_[name] = std::make_shared<Inode>(Inode{content, content, content.size()});
  }
  synced_directory_ = visible_directory_;
}

std::uint64_t SimulatedDisk::count_trailing_zeros() const {
  std::uint64_t count = 0;
  for (const auto& [name, inode] : visible_directory_) count += inode->written.size() - inode->get_data_size();
  return count;
}

bool SimulatedDisk::contains_durably(ByteView bytes) const {
  // The searched tails grow geometrically, so the cost depends on the age of the write and not on the file size.
  bool has_unsearched_bytes = true;
  for (std::size_t max_size = 4 * kKibibyte; has_unsearched_bytes; max_size *= 4) {
    has_unsearched_bytes = false;
    for (const auto& [name, inode] : synced_directory_ | std::views::reverse) {
      const ByteView synced =
          ByteView{inode->written}.first(std::min(inode->synced_size, inode->get_data_size() + bytes.size()));
      if (contains_bytes(synced.last(std::min(max_size, synced.size())), bytes)) return true;
      has_unsearched_bytes |= synced.size() > max_size;
    }
  }
  return false;
}

Result<void> SimulatedDisk::issue_operation(std::uint64_t generation, bool is_sync, std::function<void()> complete) {
  if (generation != generation_) return make_error("the process that opened the simulated disk has ended");
  if (operation_count_ >= first_failing_operation_) return make_error("I/O error on the simulated disk");
  ++operation_count_;
  queue_operation(is_sync, std::move(complete));
  return {};
}

void SimulatedDisk::queue_operation(bool is_sync, std::function<void()> complete) {
  if (!operations_.empty()) caller_time_ = std::max(caller_time_, operations_.back().completion_time);
  caller_time_ += is_sync ? random_.draw_duration((sync_latency_ + Duration{1}) / 2, sync_latency_) : Duration{1};
  operations_.push_back({caller_time_, std::move(complete)});
}

Result<void> SimulatedDisk::change_directory(std::uint64_t generation, const DirectoryChange& change) {
  auto issued = issue_operation(generation, false, [this, change] { unsynced_changes_.push_back(change); });
  if (issued) change(visible_directory_);
  return issued;
}

void SimulatedDisk::complete_operations(MonotonicTime time) {
  for (; !operations_.empty() && operations_.front().completion_time <= time; operations_.pop_front()) {
    operations_.front().complete();
  }
}

void SimulatedDisk::drop_unsynced_data(Inode& inode) {
  if (inode.content_before_truncation && random_.draw_chance(50)) {
    inode.written = *inode.content_before_truncation;
    inode.synced_size = inode.written.size();
  }
  inode.data_size.reset();
  Bytes& content = inode.written;
  Bytes previous = content;
  for (const auto& [offset, bytes] : inode.overwritten_ranges | std::views::reverse)
    overwrite_bytes(previous, offset, bytes);
  fill_with_zeros(previous, inode.allocated_size, previous.size());
  const auto undo_writes = [&](std::size_t begin, std::size_t end) {
    std::copy(previous.begin() + begin, previous.begin() + end, content.begin() + begin);
  };
  const std::size_t torn_size = random_.draw_between(inode.synced_size, content.size());
  const std::size_t kept_size = random_.draw_one_of({inode.synced_size, torn_size, content.size()});
  undo_writes(kept_size, content.size());
  content.resize(std::max(kept_size, inode.allocated_size));
  if (random_.draw_chance(50)) return;
  for (std::size_t begin = inode.synced_size; begin < kept_size;) {
    const std::size_t end = std::min(kept_size, (begin / kSectorSize + 1) * kSectorSize);
    if (random_.draw_chance(50)) undo_writes(begin, end);
    begin = end;
  }
}

}  // namespace furrow::sim
