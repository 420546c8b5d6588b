#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/genesis.h"

namespace furrow::execution {

// Releases 0.3.0 to 0.5.0 could pass a check of initial margin that should have failed, depending on a cache that no
// snapshot holds. If a quorum has certified such a block, the executor tries these guesses of which checks passed, and
// the certified header identifies the right one. See journal/bugs/stale-margin-cache.md.
class MarginErrorGuess {
 public:
  [[nodiscard]] static bool applies_to(RulesVersion version) { return version >= 3 && version <= 5; }

  // Call it before each execution of the block.
  void rewind() { next_index_ = 0; }
  // Returns whether the next check that the error could have affected passes.
  [[nodiscard]] bool accept_next_check() {
    if (next_index_ == kMaxCheckCount) return false;
    check_count_ = std::max(check_count_, next_index_ + 1);
    return ((accepted_checks_ >> next_index_++) & 1U) != 0;
  }
  // Selects the next subset of the checks. Returns false after the last one, and then starts over with none.
  [[nodiscard]] bool advance() {
    accepted_checks_ = (accepted_checks_ + 1) % (1U << check_count_);
    return has_accepted_check();
  }
  [[nodiscard]] bool has_accepted_check() const { return accepted_checks_ != 0; }

  static constexpr unsigned kMaxCheckCount = 12;

 private:
  std::uint32_t accepted_checks_ = 0;  // One bit for each.
  unsigned check_count_ = 0;           // The most of any execution.
  unsigned next_index_ = 0;
};

}  // namespace furrow::execution
