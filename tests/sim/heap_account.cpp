#include "sim/heap_account.h"

#include <atomic>
#include <cstdlib>
#include <new>
#include <utility>

namespace furrow::sim {

// A state's BackgroundWorker frees memory on its own thread.
struct HeapAccount::Counter {
  std::atomic<std::size_t> live_bytes = 0;
  std::atomic<std::size_t> reference_count = 1;
};

namespace {

thread_local HeapAccount::Counter* current_counter = nullptr;

void* allocate_bytes(std::size_t size_bytes) {
  void* const memory = std::malloc(size_bytes);
  if (memory == nullptr) throw std::bad_alloc{};
  return memory;
}

void release_counter(HeapAccount::Counter* counter) {
  if (--counter->reference_count == 0) std::free(counter);
}

}  // namespace

HeapAccount::Scope::Scope(HeapAccount* account)
    : previous_{std::exchange(current_counter, account != nullptr ? account->counter_ : nullptr)} {}

HeapAccount::Scope::~Scope() { current_counter = previous_; }

HeapAccount::HeapAccount() : counter_{new(allocate_bytes(sizeof(Counter))) Counter} {}

HeapAccount::~HeapAccount() { release_counter(counter_); }

std::size_t HeapAccount::get_live_bytes() const { return counter_->live_bytes; }

}  // namespace furrow::sim

#ifdef FURROW_COUNT_ALLOCATIONS
namespace {

struct alignas(__STDCPP_DEFAULT_NEW_ALIGNMENT__) AllocationHeader {
  furrow::sim::HeapAccount::Counter* counter;
  std::size_t size_bytes;
};

}  // namespace

// The array and nothrow forms call these. Over-aligned allocations are not counted.
void* operator new(std::size_t size_bytes) {
  using namespace furrow::sim;
  auto* const header =
      new (allocate_bytes(sizeof(AllocationHeader) + size_bytes)) AllocationHeader{current_counter, size_bytes};
  if (header->counter != nullptr) {
    header->counter->live_bytes += size_bytes;
    ++header->counter->reference_count;
  }
  return header + 1;
}

void operator delete(void* memory) noexcept {
  if (memory == nullptr) return;
  AllocationHeader* const header = static_cast<AllocationHeader*>(memory) - 1;
  if (header->counter != nullptr) {
    header->counter->live_bytes -= header->size_bytes;
    furrow::sim::release_counter(header->counter);
  }
  std::free(header);
}

void operator delete(void* memory, std::size_t /*size_bytes*/) noexcept { operator delete(memory); }
#endif
