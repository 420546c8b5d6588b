#pragma once

#include <csignal>

#include "common/types.h"

namespace furrow::node {

// Blocks SIGTERM and SIGINT in the calling thread and in the threads that it starts later, so that they can be awaited.
class StopSignals {
 public:
  StopSignals() {
    sigemptyset(&signals_);
    sigaddset(&signals_, SIGTERM);
    sigaddset(&signals_, SIGINT);
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  // Returns true if either signal has arrived, during this call or an earlier one.
  bool wait_for_signal(std::chrono::milliseconds timeout) {
    const timespec interval{.tv_sec = timeout.count() / 1'000, .tv_nsec = timeout.count() % 1'000 * 1'000'000};
    has_arrived_ = has_arrived_ || sigtimedwait(&signals_, nullptr, &interval) > 0;
    return has_arrived_;
  }

 private:
  sigset_t signals_{};
  bool has_arrived_ = false;
};

// The same for SIGHUP.
class ReloadSignal {
 public:
  ReloadSignal() {
    sigemptyset(&signals_);
    sigaddset(&signals_, SIGHUP);
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  // Returns true if it has arrived since the last call.
  [[nodiscard]] bool take_signal() const {
    const timespec timeout{};
    return sigtimedwait(&signals_, nullptr, &timeout) > 0;
  }

 private:
  sigset_t signals_{};
};

}  // namespace furrow::node
