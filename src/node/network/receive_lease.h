#pragma once

#include <atomic>
#include <functional>
#include <memory>

namespace furrow::network {

// Counts the bytes of one peer's messages on one lane that are delivered but not yet handled. Thread-safe.
class ReceiveWindow {
 public:
  struct Release {
    std::size_t size_bytes;
    void operator()(ReceiveWindow* window) const { window->release_bytes(size_bytes); }
  };
  using Lease = std::unique_ptr<ReceiveWindow, Release>;

  // `on_reopened` runs on the thread that releases a lease, whenever the window stops being full.
  ReceiveWindow(std::size_t capacity_bytes, std::function<void()> on_reopened)
      : capacity_bytes_{capacity_bytes}, on_reopened_{std::move(on_reopened)} {}

  [[nodiscard]] bool is_full() const { return used_bytes_ >= capacity_bytes_; }

  // The window must outlive the lease.
  [[nodiscard]] Lease acquire_lease(std::size_t size_bytes) {
    used_bytes_ += size_bytes;
    return Lease{this, Release{size_bytes}};
  }

 private:
  void release_bytes(std::size_t size_bytes) {
    const std::size_t previous_bytes = used_bytes_.fetch_sub(size_bytes);
    if (previous_bytes >= capacity_bytes_ && previous_bytes - size_bytes < capacity_bytes_) on_reopened_();
  }

  std::size_t capacity_bytes_;
  std::function<void()> on_reopened_;
  std::atomic<std::size_t> used_bytes_{0};
};

// Held until a received message has been handled. The network stops reading from a peer whose leases fill its window.
using ReceiveLease = ReceiveWindow::Lease;

}  // namespace furrow::network
