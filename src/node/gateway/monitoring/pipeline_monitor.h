#pragma once

#include <boost/circular_buffer.hpp>
#include <deque>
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
  std::optional<bool> is_link_up;  // Absent on a follower, except for its upstreams.
  std::int64_t round_trip_us = 0;
  Height last_committed_proposal;
  std::optional<std::int64_t> link_state_age_ms;  // Absent if the link has never been up.
  bool is_demoted = false;                        // Left out of the leader schedule.
  // Its own unverified word. A follower knows neither.
  std::optional<std::string> version;
  bool is_voting = false;
  // Since this node's start or the replacement of its key, without the blocks that this node caught up on.
  std::uint64_t signed_certificate_count = 0;
  std::uint64_t committed_block_count = 0;
  std::uint64_t demotion_count = 0;
  bool has_equivocated = false;
  FURROW_RECORD(PeerHealth, name, is_link_up, round_trip_us, last_committed_proposal, link_state_age_ms, is_demoted,
                version, is_voting, signed_certificate_count, committed_block_count, demotion_count, has_equivocated)
};

// Heights that the committed chain skipped.
struct ViewChange {
  Height first_height;
  Height last_height;
  UnixTimeMs time_ms = 0;           // Of the block that followed.
  UnixTimeMs duration_ms = 0;       // Between the blocks before and after.
  std::optional<PeerIndex> leader;  // Of last_height, if this node knew it.
  PeerIndex next_leader = 0;
  FURROW_RECORD(ViewChange, first_height, last_height, time_ms, duration_ms, leader, next_leader)
};

// What was committed in the last window_ms.
struct ChainRates {
  std::int64_t window_ms = 0;
  std::uint64_t block_count = 0;
  std::uint64_t order_count = 0;
  std::uint64_t trade_count = 0;
  FURROW_RECORD(ChainRates, window_ms, block_count, order_count, trade_count)
};

// This validator's view of the latest blocks and of its peers, for display. For the I/O thread only.
class PipelineMonitor {
 public:
  static constexpr std::size_t kMaxBlockCount = 32;
  static constexpr std::size_t kMaxIncidentCount = 16;
  static constexpr std::chrono::milliseconds kRateWindow{5'000};
  static constexpr std::size_t kMaxVersionBytes = 32;

  // `upstreams` is empty on a validator.
  PipelineMonitor(const Chain& chain, std::span<const PeerIndex> upstreams,
                  const std::map<PeerIndex, std::string>& upstream_names = {});

  void record_proposal(const Block& block, MonotonicTime now);
  void record_shadow_state(Height height, const Hash& block_id, bool exists);
  void record_commit(const Block& block, MonotonicTime now);
  // A commit that is not `is_live` belongs to a catch-up, and does not count towards the rates.
  void record_totals(const StoreCommit& commit, const exchange::ExchangeTotals& totals, bool is_live,
                     MonotonicTime now);
  void record_leader(const ConsensusStatus& status);
  void record_epoch(const Chain& earlier, const Chain& later);
  // `version` is untrusted.
  void record_version(PeerIndex validator, std::string_view version);
  void record_link(const LinkChanged& change, MonotonicTime now);
  void record_round_trips(const RoundTripsMeasured& measurement);

  // In ascending height.
  [[nodiscard]] std::vector<PipelineBlock> list_blocks(const ConsensusStatus& status) const;
  [[nodiscard]] std::vector<PipelineBlock> list_discarded_blocks() const {
    return {discarded_blocks_.begin(), discarded_blocks_.end()};
  }
  [[nodiscard]] std::vector<ViewChange> list_view_changes() const {
    return {view_changes_.begin(), view_changes_.end()};
  }
  [[nodiscard]] ChainRates sum_rates(MonotonicTime now) const;
  [[nodiscard]] std::vector<PeerHealth> list_peers(const Environment& environment, MonotonicTime now) const;
  [[nodiscard]] std::uint32_t count_connected_peers() const {
    return std::ranges::count(peers_, std::optional{true}, &PeerHealth::is_link_up);
  }

 private:
  struct Entry {
    PipelineBlock block;
    std::optional<MonotonicTime> proposal_time;
  };

  struct RecentCommit {
    MonotonicTime commit_time;
    UnixTimeMs block_time_ms = 0;
    ChainRates counts;
  };

  Entry& add_block(const Block& block);
  // Records the heights and the blocks that the commit of `block` passes over.
  void record_incidents(const Block& block);
  void count_participation(const StoreCommit& commit);

  const Chain& chain_;
  std::map<std::pair<Height, Hash>, Entry> entries_;
  std::map<Term, PeerIndex> leaders_;
  boost::circular_buffer<PipelineBlock> discarded_blocks_{kMaxIncidentCount};
  boost::circular_buffer<ViewChange> view_changes_{kMaxIncidentCount};
  std::deque<RecentCommit> recent_commits_;
  std::optional<exchange::ExchangeTotals> totals_;
  MonotonicTime rate_start_time_;  // Of the latest commit that was not counted.
  std::shared_ptr<const QuorumCertificate> certificate_;
  std::map<PeerIndex, MonotonicTime> link_change_times_;
  UnixTimeMs committed_time_ms_ = 0;
  Height committed_height_;
  std::vector<PeerHealth> peers_;
};

}  // namespace furrow::gateway
