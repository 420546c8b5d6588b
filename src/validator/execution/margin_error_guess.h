#pragma once

#include <cstdint>
#include <deque>
#include <map>

#include "execution/margin_verdict_search.h"
#include "protocol/genesis.h"

namespace furrow::execution {

// Releases 0.3.0 to 0.5.0 could pass a check of initial margin that should have failed, depending on a cache that no
// snapshot holds. If a quorum has certified such a block, the executor tries these guesses of which checks passed, and
// the certified header identifies the right one. See journal/bugs/stale-margin-cache.md.
//
// A failed check corrected the cache, so a prefix of each account's checks passed. The first two guesses are that none
// passed and that all did. Later ones differ from those for one account, then for two, and so on.
//
// Those guesses are a product over the accounts, so a MarginVerdictSearch interrupts them once the certified results
// are known. They remain for results that are lost, and for the checks of a funding sample, which cause no event.
class MarginErrorGuess {
 public:
  static constexpr std::size_t kMaxGuessCount = 4'096;

  [[nodiscard]] static bool applies_to(RulesVersion version) { return version >= 3 && version <= 5; }

  // Call it before each execution of the block.
  void rewind();
  // Returns whether the next check that the error could have affected passes. `portfolio` identifies its account.
  [[nodiscard]] bool accept_next_check(std::uint32_t portfolio);
  // Selects the next guess. Returns false after the last one, and then starts over.
  [[nodiscard]] bool advance();
  [[nodiscard]] bool has_accepted_check() const { return has_accepted_check_; }
  // In any execution.
  [[nodiscard]] bool has_check() const { return has_check_; }

  void set_certified_results(const ResultPages& pages);
  // Call it before advance(), with the results of the last execution. Returns whether a search needs another.
  [[nodiscard]] bool advance_search(const ResultPages& pages);

 private:
  using Counts = std::map<std::uint32_t, std::uint32_t>;  // By portfolio.
  struct Guess {
    bool accepts_by_default = false;
    Counts accepted_counts;  // The exceptions.
  };

  [[nodiscard]] bool guess_next_check(std::uint32_t portfolio);

  Guess guess_;
  std::deque<Guess> later_guesses_;
  Counts check_counts_;  // In this execution.
  bool has_accepted_check_ = false;
  bool has_check_ = false;
  std::deque<MarginVerdictSearch> searches_;
  bool is_searching_ = false;  // The first of them decides this execution's checks.
};

}  // namespace furrow::execution
