#include "storage/posix_file_system.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <system_error>

#include "common/clock.h"
#include "common/directory.h"

namespace furrow::storage {
namespace {

// Owns a file descriptor and names its path in errors.
class Descriptor {
 public:
  Descriptor(int number, std::filesystem::path path) : number_{number}, path_{std::move(path)} {}
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;
  ~Descriptor() { ::close(number_); }

  [[nodiscard]] int get_number() const { return number_; }
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  int number_;
  std::filesystem::path path_;
};

Error make_system_error(std::string_view operation, const std::filesystem::path& path, int error_number = errno) {
  return {fmt::format("{} of {} failed: {}", operation, path.string(), std::generic_category().message(error_number)),
          error_number};
}

Result<void> check_status(int status, std::string_view operation, const std::filesystem::path& path) {
  if (status != 0) return make_system_error(operation, path);
  return {};
}

class PosixFile final : public File {
 public:
  PosixFile(int number, std::filesystem::path path, DurationHistogram* sync_durations)
      : file_{number, std::move(path)}, sync_durations_{sync_durations} {}

  [[nodiscard]] Result<std::uint64_t> get_size() const override {
    // Unlike fstat, this reads no timestamp, which would make the next write update the inode from Linux 6.13 on.
    const off_t size = ::lseek(file_.get_number(), 0, SEEK_END);
    if (size < 0) return make_system_error("lseek", file_.get_path());
    return static_cast<std::uint64_t>(size);
  }

  [[nodiscard]] Result<void> read_at(std::uint64_t offset, std::span<std::uint8_t> destination) const override {
    while (!destination.empty()) {
      const ssize_t count =
          ::pread(file_.get_number(), destination.data(), destination.size(), static_cast<off_t>(offset));
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) return make_system_error("read", file_.get_path());
      if (count == 0) return make_error("{} ends before offset {}", file_.get_path().string(), offset + 1);
      offset += static_cast<std::uint64_t>(count);
      destination = destination.subspan(static_cast<std::size_t>(count));
    }
    return {};
  }

  Result<void> write_at(std::uint64_t offset, std::span<const ByteView> buffers) override {
    std::vector<iovec> vectors;
    for (const ByteView buffer : buffers) {
      if (!buffer.empty()) vectors.push_back({const_cast<std::uint8_t*>(buffer.data()), buffer.size()});
    }
    for (std::span<iovec> remaining{vectors}; !remaining.empty();) {
      const int vector_count = static_cast<int>(std::min<std::size_t>(remaining.size(), IOV_MAX));
      const ssize_t count = ::pwritev(file_.get_number(), remaining.data(), vector_count, static_cast<off_t>(offset));
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) return make_system_error("write", file_.get_path());
      offset += static_cast<std::uint64_t>(count);
      remaining = skip_bytes(remaining, static_cast<std::size_t>(count));
    }
    return {};
  }

  Result<void> truncate(std::uint64_t size) override {
    return check_status(::ftruncate(file_.get_number(), static_cast<off_t>(size)), "truncate", file_.get_path());
  }

  Result<void> sync_data() override {
    const MonotonicTime start_time = read_monotonic_time();
    Result<void> result = check_status(::fdatasync(file_.get_number()), "fdatasync", file_.get_path());
    if (sync_durations_ != nullptr) sync_durations_->record_duration(read_monotonic_time() - start_time);
    return result;
  }

  // Without a SYNC_FILE_RANGE_WAIT flag, the call does not consume a write error, so fdatasync still reports it.
  void start_write_back(std::uint64_t offset, std::uint64_t size) override {
    ::sync_file_range(file_.get_number(), static_cast<off_t>(offset), static_cast<off_t>(size), SYNC_FILE_RANGE_WRITE);
  }

  void evict_from_page_cache(std::uint64_t offset, std::uint64_t size) override {
    ::posix_fadvise(file_.get_number(), static_cast<off_t>(offset), static_cast<off_t>(size), POSIX_FADV_DONTNEED);
  }

 private:
  static std::span<iovec> skip_bytes(std::span<iovec> vectors, std::size_t count) {
    for (; !vectors.empty() && count >= vectors.front().iov_len; vectors = vectors.subspan(1)) {
      count -= vectors.front().iov_len;
    }
    if (count > 0) {
      vectors.front() = {static_cast<std::uint8_t*>(vectors.front().iov_base) + count, vectors.front().iov_len - count};
    }
    return vectors;
  }

  Descriptor file_;
  DurationHistogram* sync_durations_;
};

class PosixFileSystem final : public FileSystem {
 public:
  PosixFileSystem(int number, std::filesystem::path path, AccessMode mode, DurationHistogram* sync_durations)
      : directory_{number, std::move(path)}, mode_{mode}, sync_durations_{sync_durations} {}

  Result<void> lock_directory() override {
    if (::flock(directory_.get_number(), LOCK_EX | LOCK_NB) == 0) return {};
    if (errno != EWOULDBLOCK) return make_system_error("flock", directory_.get_path());
    return make_error("data directory {} is locked by another process", directory_.get_path().string());
  }

  [[nodiscard]] Result<std::vector<std::string>> list_files() const override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry{directory_.get_path(), error}; !error && entry != end(entry);
         entry.increment(error)) {
      names.push_back(entry->path().filename().string());
    }
    if (error) return make_system_error("listing", directory_.get_path(), error.value());
    return names;
  }

  Result<std::shared_ptr<File>> create_file(const std::string& name) override {
    // Unlinking instead of truncating leaves the old content to its readers.
    ::unlinkat(directory_.get_number(), name.c_str(), 0);
    return open_with_flags(name, O_CREAT | O_EXCL);
  }

  Result<std::shared_ptr<File>> open_file(const std::string& name) override { return open_with_flags(name, 0); }

  Result<void> rename_file(const std::string& old_name, const std::string& new_name) override {
    const int directory = directory_.get_number();
    const std::filesystem::path path = directory_.get_path() / old_name;
    return check_status(::renameat(directory, old_name.c_str(), directory, new_name.c_str()), "rename", path);
  }

  Result<void> remove_file(const std::string& name) override {
    const std::filesystem::path path = directory_.get_path() / name;
    return check_status(::unlinkat(directory_.get_number(), name.c_str(), 0), "removal", path);
  }

  Result<void> sync_directory() override {
    return check_status(::fsync(directory_.get_number()), "fsync", directory_.get_path());
  }

  [[nodiscard]] Result<std::uint64_t> get_free_bytes() const override {
    struct statvfs status{};
    if (::fstatvfs(directory_.get_number(), &status) != 0) return make_system_error("statvfs", directory_.get_path());
    return std::uint64_t{status.f_bavail} * status.f_frsize;
  }

  [[nodiscard]] FileSizes measure_subdirectory(const std::string& name) const override {
    FileSizes sizes;
    std::error_code error;
    for (std::filesystem::directory_iterator entry{directory_.get_path() / name, error}; !error && entry != end(entry);
         entry.increment(error)) {
      std::error_code size_error;
      const std::uintmax_t size_bytes = entry->file_size(size_error);
      if (!size_error) sizes[entry->path().filename().string()] = size_bytes;
    }
    return sizes;
  }

 private:
  Result<std::shared_ptr<File>> open_with_flags(const std::string& name, int flags) {
    constexpr mode_t kPermissions = 0644;
    std::filesystem::path path = directory_.get_path() / name;
    const int access = mode_ == AccessMode::read_write ? O_RDWR : O_RDONLY;
    const int number = ::openat(directory_.get_number(), name.c_str(), flags | access | O_CLOEXEC, kPermissions);
    if (number < 0) return make_system_error("open", path);
    return std::make_shared<PosixFile>(number, std::move(path), sync_durations_);
  }

  Descriptor directory_;
  AccessMode mode_;
  DurationHistogram* sync_durations_;
};

}  // namespace

Result<std::shared_ptr<FileSystem>> open_posix_file_system(const std::filesystem::path& data_directory, AccessMode mode,
                                                           DurationHistogram* sync_durations) {
  if (mode == AccessMode::read_write) {
    const std::error_code error = create_durable_directory(data_directory);
    if (error) return make_system_error("creation", data_directory, error.value());
  }
  const int number = ::open(data_directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (number < 0) return make_system_error("open", data_directory);
  return std::make_shared<PosixFileSystem>(number, data_directory, mode, sync_durations);
}

}  // namespace furrow::storage
