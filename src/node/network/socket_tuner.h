#pragma once

#include "network/network.h"

namespace furrow::network {

// Applies Options::socket_buffer_bytes and Options::use_cubic, as far as the kernel permits.
class SocketTuner {
 public:
  // Logs each option that the kernel does not permit.
  explicit SocketTuner(const Options& options);

  // Call it before connect() or listen(), which fix the receive window's limit. Accepted sockets inherit the options.
  void tune_socket(int descriptor) const;

 private:
  std::optional<int> buffer_bytes_;
  bool use_cubic_ = false;
};

}  // namespace furrow::network
