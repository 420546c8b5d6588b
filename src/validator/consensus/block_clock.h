#pragma once

#include "consensus/options.h"
#include "protocol/genesis.h"

namespace furrow::consensus {

// The clock that blocks are dated and checked with. Block time never goes back, so a forward step of a quorum's system
// clocks would make every request expire for as long as the step, even once it is undone. Such a step is therefore
// ignored until a quorum certifies a block that agrees with it, or it has lasted for
// Options::clock_step_timeout_s. A suspension of the machine is no step.
class BlockClock {
 public:
  // In units of max_clock_skew_ms. A smaller step can be the correction of a clock that a QC has confirmed.
  static constexpr UnixTimeMs kMinStepSkewCount = 4;

  BlockClock(const Chain& chain, const Options& options)
      : max_skew_ms_{chain.get_genesis().max_clock_skew_ms}, step_timeout_{options.clock_step_timeout_s} {}

  // Returns `now` without the step that is being ignored, if any.
  [[nodiscard]] Instant filter_reading(Instant now);
  // A quorum has just certified a block with `time_ms`.
  void record_certified_time(UnixTimeMs time_ms);

 private:
  UnixTimeMs max_skew_ms_;
  std::chrono::seconds step_timeout_;
  Instant latest_reading_;
  std::optional<Instant> confirmed_reading_;  // The latest that agreed with a certified block.
  std::optional<MonotonicTime> step_time_;
};

}  // namespace furrow::consensus
