#pragma once

#include <poll.h>
#include <unistd.h>

namespace furrow {

// Returns false if a write to standard error would still block after 1 s. A process that must end then omits its
// message.
[[nodiscard]] inline bool wait_for_standard_error() {
  constexpr int kTimeoutMs = 1'000;
  pollfd descriptor{.fd = STDERR_FILENO, .events = POLLOUT};
  return poll(&descriptor, 1, kTimeoutMs) == 1 && descriptor.revents == POLLOUT;
}

}  // namespace furrow
