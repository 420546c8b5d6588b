#pragma once

#include <map>

#include "gateway/environment.h"

namespace furrow::gateway {

// A block is shown as locked once it has a certified child: a validator locks on it with its next vote.
BOOST_DEFINE_ENUM_CLASS(BlockStage, proposed, certified, locked, committed, discarded)

struct PipelineBlock {
  Height height;
  Hash block_id;
  Hash parent_id;
  PeerIndex proposer = 0;
  UnixTimeMs time_ms = 0;
  std::uint64_t batch_count = 0;
  std::uint64_t payload_bytes = 0;
  BlockStage stage{};
  bool has_shadow_state = false;
  // From the proposal's arrival to the durable commit.
  std::optional<std::int64_t> commit_latency_us;
  FURROW_RECORD(PipelineBlock, height, block_id, parent_id, proposer, time_ms, batch_count, payload_bytes, stage,
                has_shadow_state, commit_latency_us)
};

struct PeerHealth {
  std::string name;
  bool is_link_up = false;
  std::int64_t round_trip_us = 0;
  Height last_committed_proposal;
  FURROW_RECORD(PeerHealth, name, is_link_up, round_trip_us, last_committed_proposal)
};

// This validator's view of the latest blocks and of its peers, for display. For the I/O thread only.
class PipelineMonitor {
 public:
  static constexpr std::size_t kMaxBlockCount = 32;
  static constexpr std::size_t kMaxEquivocationsPerValidator = 4;

  explicit PipelineMonitor(const Chain& chain);

  void record_proposal(const Block& block, MonotonicTime now);
  void record_shadow_state(Height height, const Hash& block_id, bool exists);
  void record_commit(const Block& block, MonotonicTime now);
  void record_link(const LinkChanged& change);
  void record_round_trips(const RoundTripsMeasured& measurement);
  void record_equivocation(const Equivocation& equivocation);

  // In ascending height.
  [[nodiscard]] std::vector<PipelineBlock> list_blocks(const ConsensusStatus& status) const;
  [[nodiscard]] const std::vector<PeerHealth>& get_peers() const { return peers_; }
  [[nodiscard]] const std::vector<Equivocation>& get_equivocations() const { return equivocations_; }

 private:
  struct Entry {
    PipelineBlock block;
    std::optional<MonotonicTime> proposal_time;
  };

  Entry& add_block(const Block& block);

  std::map<std::pair<Height, Hash>, Entry> entries_;
  Height committed_height_;
  std::vector<PeerHealth> peers_;
  std::vector<Equivocation> equivocations_;
};

}  // namespace furrow::gateway
