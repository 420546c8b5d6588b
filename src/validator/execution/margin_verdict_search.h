#pragma once

#include <map>

#include "protocol/results.h"

namespace furrow::execution {

// Derives the verdicts of a block's doubtful margin checks from its certified results, by repeated executions.
// See MarginErrorGuess.
//
// A binary search finds the last check that affects the events up to their first wrong byte: overriding all later
// verdicts leaves those bytes unchanged. That verdict is inverted, or the one before it if both have been tried. A
// check after it repeats its account's previous verdict. So a wrong run of verdicts takes O(log(check count))
// executions.
class MarginVerdictSearch {
 public:
  // `first_verdict` is tried first for each account.
  MarginVerdictSearch(const ResultPages& certified_pages, bool first_verdict);

  // Call it before each execution of the block.
  void rewind();
  // `portfolio` identifies the check's account.
  [[nodiscard]] bool accept_next_check(std::uint32_t portfolio);
  // Takes the results of the execution since rewind(). Returns false if no further execution can come closer.
  [[nodiscard]] bool advance(const ResultPages& pages);

 private:
  // One event depends on few checks, so this many inversions without progress show another cause.
  static constexpr std::size_t kMaxFailedInversionCount = 64;

  struct Verdict {
    bool is_accepted = false;
    bool is_inverted = false;
  };
  // The number of checks that affect `event_prefix` is in [min_count, max_count].
  struct Probe {
    Bytes event_prefix;
    std::size_t prefix_size = 0;  // It exceeds the size of `event_prefix` if the events ended early.
    std::size_t min_count = 0;
    std::size_t max_count = 0;
    bool verdict = false;  // Of the checks from get_index() on.

    [[nodiscard]] std::size_t get_index() const { return (min_count + max_count) / 2; }
  };

  [[nodiscard]] bool start_probe(Bytes events);
  void narrow_probe(Bytes events);
  [[nodiscard]] bool invert_last_verdict();

  Bytes certified_events_;
  bool first_verdict_;
  std::vector<Verdict> verdicts_;  // In the order of the checks.
  std::optional<Probe> probe_;
  std::size_t max_matched_size_ = 0;
  std::size_t failed_inversion_count_ = 0;  // Since max_matched_size_ rose.
  // In this execution.
  std::size_t check_count_ = 0;
  std::map<std::uint32_t, bool> last_verdicts_;  // By portfolio.
};

}  // namespace furrow::execution
