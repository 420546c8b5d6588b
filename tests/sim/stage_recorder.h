#pragma once

#include "sim/host.h"

namespace furrow::sim {

// Records when each height and each batch passes the stages between an order's submission and its report.
class StageRecorder final : public HostObserver {
 public:
  // An order waits until: its batch is sealed; a leader selects it; the committing QC exists; its entry validator has
  // that QC; that validator has executed and stored the commit.
  static constexpr std::array kStageNames{"seal", "proposal", "certificate", "delivery", "report"};
  using StageDurations = std::array<Duration, kStageNames.size()>;

  StageRecorder(const Simulator& simulator, std::size_t host_count) : simulator_{simulator}, hosts_(host_count) {}

  void observe_envelope(Host& host, const Envelope& envelope) override;
  void observe_peer_message(Host& host, const PeerMessage& message) override;

  // For an order that `host` accepted and `height` executed. Empty if `host` has not reported that height.
  [[nodiscard]] std::optional<StageDurations> find_durations(HostIndex host, MonotonicTime submit_time,
                                                             Height height) const;
  [[nodiscard]] std::size_t get_proposal_count() const { return proposal_times_.size(); }

 private:
  // The first time at which a height, or a greater one, was reached.
  using HeightTimes = std::map<Height, MonotonicTime>;
  struct HostTimes {
    std::vector<MonotonicTime> seal_times;
    HeightTimes certified_times;
    HeightTimes reported_times;
  };

  void record_height(HeightTimes& times, Height height) const;

  const Simulator& simulator_;
  std::vector<HostTimes> hosts_;
  std::map<Height, MonotonicTime> proposal_times_;
  HeightTimes certified_times_;
};

}  // namespace furrow::sim
