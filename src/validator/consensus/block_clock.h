#pragma once

#include <map>

#include "common/deadline.h"
#include "consensus/options.h"
#include "messages/link_table.h"

namespace furrow::consensus {

// The clock that blocks are dated and checked with. Block time never goes back, so a forward step of a quorum's system
// clocks would make every request expire for as long as the step, even once it is undone. Such a step is therefore
// ignored until a quorum certifies a block that agrees with it, or it has lasted for
// Options::clock_step_timeout_s. A suspension of the machine is no step.
//
// A validator that starts after the step cannot see it. It ignores the step too once more than f peers report it, and
// for as long as they do.
//
// Steps differ in size and start time. A validator that would have seen a step, and ignores none, answers reports with
// an acceptance report, whose remaining_ms is 0. More than f of them that agree with a step end its timeout.
//
// Disconnected validators count among the f, so fewer reports of either kind suffice while the quorum needs a reporter.
class BlockClock {
 public:
  // In units of max_clock_skew_ms. A smaller step can be the correction of a clock that a QC has confirmed.
  static constexpr UnixTimeMs kMinStepSkewCount = 4;
  static constexpr Duration kReportPeriod = std::chrono::milliseconds{500};
  static constexpr Duration kReportLifetime = 3 * kReportPeriod;

  BlockClock(const Chain& chain, const Options& options, const LinkTable& links)
      : chain_{chain}, links_{links}, step_timeout_{options.clock_step_timeout_s} {}

  // Returns `now` without the step that is being ignored, if any.
  [[nodiscard]] Instant filter_reading(Instant now);
  // A quorum has just certified a block with `time_ms`.
  void record_certified_time(UnixTimeMs time_ms);

  void record_report(PeerIndex peer, BlockClockReport report, MonotonicTime now);
  // Returns the report that is due for a broadcast.
  [[nodiscard]] std::optional<BlockClockReport> poll_report(NextDeadline& deadline);

 private:
  struct Report {
    MonotonicTime arrival_time;
    UnixTimeMs time_ms = 0;
    MonotonicTime step_end_time;

    [[nodiscard]] UnixTimeMs get_time_ms(MonotonicTime now) const {
      return time_ms + (now - arrival_time) / std::chrono::milliseconds{1};
    }
  };

  // The time without the step of the system clock, while that is ignored.
  [[nodiscard]] std::optional<UnixTimeMs> find_time_without_step(Instant now);
  // Without a confirmed reading: the latest time that a quorum of the connected validators has reached, if every such
  // quorum includes a reporter.
  [[nodiscard]] std::optional<UnixTimeMs> find_quorum_time(Instant now);
  [[nodiscard]] bool is_accepted_by_peers(Instant now, UnixTimeMs step_ms) const;
  // f less the disconnected validators: every quorum includes one of more peers than that. Without a quorum it is f.
  [[nodiscard]] std::size_t count_surplus_validators() const;
  void adopt_reported_step(Instant now);

  const Chain& chain_;
  const LinkTable& links_;
  UnixTimeMs max_skew_ms_ = chain_.get_genesis().max_clock_skew_ms;
  std::chrono::seconds step_timeout_;
  Instant latest_reading_;
  std::optional<Instant> confirmed_reading_;  // The latest that agreed with a certified block.
  std::optional<Instant> reported_reading_;   // From the peers' reports, until there is a confirmed one.
  std::optional<MonotonicTime> step_end_time_;
  std::optional<UnixTimeMs> time_without_step_ms_;  // At latest_reading_.
  // Limits how long faulty reporters can hold back a clock that no QC has confirmed.
  std::optional<MonotonicTime> quorum_time_deadline_;
  MonotonicTime next_report_time_;
  std::map<PeerIndex, Report> reports_;  // From peers that ignore a step.
  std::map<PeerIndex, Report> acceptance_reports_;
};

}  // namespace furrow::consensus
