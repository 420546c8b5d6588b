#pragma once

#include <cstddef>

namespace furrow::state {

// A zero-filled address range, aligned to a huge page. Only the parts that are written consume memory.
class VirtualMemory {
 public:
  explicit VirtualMemory(std::size_t size_bytes);
  ~VirtualMemory();
  VirtualMemory(const VirtualMemory&) = delete;
  VirtualMemory& operator=(const VirtualMemory&) = delete;

  template <typename T>
  [[nodiscard]] T* get_array() const {
    return reinterpret_cast<T*>(data_);
  }

  // Requests transparent huge pages from `offset_bytes` to the end. The first part keeps small pages, so that a small
  // state stays small.
  void enable_huge_pages(std::size_t offset_bytes) const;
  // Moves the huge page that contains `offset_bytes` out of small pages now, and requests a huge page for the next one.
  void convert_to_huge_pages(std::size_t offset_bytes) const;

  static constexpr std::size_t kHugePageSize = std::size_t{2} << 20U;

 private:
  std::size_t size_bytes_;
  void* mapping_;
  std::byte* data_;
};

}  // namespace furrow::state
