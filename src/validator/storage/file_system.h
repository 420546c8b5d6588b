#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/result.h"

// All I/O of storage goes through these two interfaces, so that a simulator can replace the disk.
namespace furrow::storage {

// An open file. Thread-safe. It stays readable after its name is removed or replaced.
class File {
 public:
  virtual ~File() = default;

  [[nodiscard]] virtual Result<std::uint64_t> get_size() const = 0;
  // Fills `destination`. Reaching the end of the file first is an error.
  [[nodiscard]] virtual Result<void> read_at(std::uint64_t offset, std::span<std::uint8_t> destination) const = 0;
  // Writes the concatenation of `buffers`. `offset` must not exceed the size of the file.
  // After an error, any prefix may have been written.
  [[nodiscard]] virtual Result<void> write_at(std::uint64_t offset, std::span<const ByteView> buffers) = 0;
  // Requires that no other thread writes the file.
  [[nodiscard]] Result<void> append(std::span<const ByteView> buffers) {
    const auto size = get_size();
    return size ? write_at(*size, buffers) : size.error();
  }
  [[nodiscard]] virtual Result<void> truncate(std::uint64_t size) = 0;
  // Makes the content and size durable, but not the name. Until then, a power loss may keep any part of the written
  // bytes and leave the others as they were, or zero beyond the previous size. After an error those bytes may stay
  // readable from the page cache, although no later call writes them.
  [[nodiscard]] virtual Result<void> sync_data() = 0;

  // These have no effect on durable content. A `size` of 0 extends to the end of the file.
  virtual void start_write_back(std::uint64_t /*offset*/, std::uint64_t /*size*/) {}
  virtual void evict_from_page_cache(std::uint64_t /*offset*/, std::uint64_t /*size*/) {}
};

using FileSizes = std::map<std::string, std::uint64_t>;

// The data directory. Thread-safe. Created, renamed and removed names are durable only
// after sync_directory().
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // Takes the exclusive lock on the directory until this object is destroyed. Fails if another process holds it.
  [[nodiscard]] virtual Result<void> lock_directory() = 0;
  // Returns the file names in any order.
  [[nodiscard]] virtual Result<std::vector<std::string>> list_files() const = 0;
  // Creates an empty file, replacing any file of that name.
  [[nodiscard]] virtual Result<std::shared_ptr<File>> create_file(const std::string& name) = 0;
  [[nodiscard]] virtual Result<std::shared_ptr<File>> open_file(const std::string& name) = 0;
  // Atomically replaces any file named `new_name`.
  [[nodiscard]] virtual Result<void> rename_file(const std::string& old_name, const std::string& new_name) = 0;
  [[nodiscard]] virtual Result<void> remove_file(const std::string& name) = 0;
  [[nodiscard]] virtual Result<void> sync_directory() = 0;
  [[nodiscard]] virtual Result<std::uint64_t> get_free_bytes() const = 0;
  // The size of each file in a subdirectory that others write, by name. Empty if it cannot be read.
  [[nodiscard]] virtual FileSizes measure_subdirectory(const std::string& name) const = 0;
};

}  // namespace furrow::storage
