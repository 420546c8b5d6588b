#pragma once

#include <cstdint>

namespace furrow::sync {

// Limits a size that only a peer can state: the length of a proof, or the bytes of a block's results. An honest size
// rarely exceeds the expected one, but may, so the limit doubles as further randomly chosen peers exceed it. With a
// third of the peers faulty, each needless doubling has a probability of 1 in 27.
class SizeLimit {
 public:
  static constexpr unsigned kRejectionsPerDoubling = 3;

  // Returns false, and counts a rejection, if `size` exceeds the limit. The caller then asks another peer.
  [[nodiscard]] bool admit_size(std::uint64_t size, std::uint64_t expected_size) {
    if (size <= expected_size << (rejection_count_ / kRejectionsPerDoubling)) return true;
    ++rejection_count_;
    return false;
  }

 private:
  unsigned rejection_count_ = 0;
};

}  // namespace furrow::sync
