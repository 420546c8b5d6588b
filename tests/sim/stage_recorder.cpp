#include "sim/stage_recorder.h"

namespace furrow::sim {

void StageRecorder::record_height(HeightTimes& times, Height height) const {
  if (times.lower_bound(height) == times.end()) times[height] = simulator_.get_time();
}

void StageRecorder::observe_envelope(Host& host, const Envelope& envelope) {
  HostTimes& times = hosts_[host.get_index()];
  if (const auto* commit = find_message<GatewayInput, StoreCommit>(envelope)) {
    record_height(times.reported_times, commit->get_header().height);
  } else if (const auto* certified = find_message<SyncInput, CommitCertified>(envelope)) {
    record_height(times.certified_times, certified->certificate->get_committed_height());
    record_height(certified_times_, certified->certificate->get_committed_height());
  } else if (const auto* selected = find_message<ConsensusInput, PayloadSelected>(envelope)) {
    proposal_times_[selected->height] = simulator_.get_time();
  }
}

void StageRecorder::observe_peer_message(Host& host, const PeerMessage& message) {
  if (find_message<MempoolPeerMessage, BatchMessage>(message) != nullptr)
    hosts_[host.get_index()].seal_times.push_back(simulator_.get_time());
}

std::optional<StageRecorder::StageDurations> StageRecorder::find_durations(HostIndex host, MonotonicTime submit_time,
                                                                           Height height) const {
  const HostTimes& times = hosts_[host];
  const auto report = times.reported_times.lower_bound(height);
  if (report == times.reported_times.end()) return std::nullopt;
  // A validator that downloads a block has not seen its commit in consensus.
  const auto get_time = [&](const HeightTimes& height_times) {
    const auto entry = height_times.lower_bound(height);
    return entry == height_times.end() ? report->second : std::min(entry->second, report->second);
  };
  const MonotonicTime proposal_time = get_time(proposal_times_);
  const auto seal_time = std::ranges::lower_bound(times.seal_times, submit_time);
  const bool is_broadcast = seal_time != times.seal_times.end() && *seal_time < proposal_time;
  const std::array end_times{is_broadcast ? *seal_time : submit_time, proposal_time, get_time(certified_times_),
                             get_time(times.certified_times), report->second};
  StageDurations durations;
  for (std::size_t stage = 0; stage < durations.size(); ++stage)
    durations[stage] = end_times[stage] - (stage == 0 ? submit_time : end_times[stage - 1]);
  return durations;
}

}  // namespace furrow::sim
