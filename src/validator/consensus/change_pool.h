#pragma once

#include <deque>
#include <map>

#include "consensus/peer_limits.h"
#include "messages/component.h"
#include "messages/link_table.h"

namespace furrow::consensus {

// The verified changes that wait for a closing block. The quorum and each sole operator have their own capacity, and no
// change displaces another, so a replay has no effect. The validator to which a change was submitted sends it to all
// others, and each of those sends it to the validators that it replaces, which send it to all others too. An activation
// of a rules version also waits for the validators' signals.
class ChangePool {
 public:
  // Peers can repeat links and reports at will, so these prolong a waiting drain by at most this much at once, and then
  // for this fraction of the time.
  static constexpr Duration kMaxRepeatedDrainTime = std::chrono::seconds{16};
  static constexpr int kRepeatedDrainDivisor = 20;
  // A change that replaces a validator's key waits this long, so that the requests which it has accepted can commit.
  static constexpr Duration kDrainTime = std::chrono::seconds{1};
  // While this validator's replacement waits for the history, it drains only for this long after each event that may
  // let a leader propose it. That exceeds the time for which a peer on a new link is no holder.
  static constexpr Duration kWaitingDrainTime = std::chrono::seconds{8};
  // A voter also accepts a replacement by the archive views of this long ago, which the leader may have acted on.
  static constexpr Duration kArchiveViewLifetime = std::chrono::seconds{5};
  // For the quorum's activations, which can wait for days, and again for its other changes. A sole operator has one.
  static constexpr std::size_t kQuorumCapacity = 8;
  // An expired change uses its capacity until this long after its arrival, which limits each signer's rate.
  static constexpr Duration kMinRetentionTime = std::chrono::seconds{5};

  ChangePool(const ComponentContext& context, const LinkTable& links) : context_{context}, links_{links} {}

  // `signed_change` is untrusted. `sender` is this validator for a submission.
  void add_change(PeerIndex sender, SignedChange signed_change, Instant now);
  // `block` is a valid closing block of the current height.
  void record_closing_block(const BlockContent& block, Instant now);
  void handle_new_link(PeerIndex peer) const;
  // Drops the changes that are invalid in the epoch that has just started.
  void start_epoch(UnixTimeMs now_ms);
  // The content of a closing block on `parent` with `time_ms`, if there is a valid change. The quorum's come first.
  [[nodiscard]] std::optional<EpochEnd> make_epoch_end(const VoteData& parent, UnixTimeMs time_ms,
                                                       MonotonicTime now) const;
  // Whether an unexpired change that a leader may propose replaces this validator's key. It then accepts no requests.
  [[nodiscard]] bool is_draining(MonotonicTime now) const;
  // The leaders' view of the holders can differ from this validator's, most of all after a partition.
  void restart_drain(MonotonicTime now);

  // A replacement waits while the old node may hold one of the last copies of the history.
  void set_sync_status(const SyncStatus& status, MonotonicTime now);
  // The voters' rule against a leader that does not wait: whether `change` replaces a holder of the history and leaves
  // at most f others. It is weaker than the leaders' rule, so that faulty validators alone cannot cause a refusal.
  [[nodiscard]] bool retires_last_holders(const Change& change) const;
  // The voters' rule for archives: whether neither this validator's view nor those of f + 1 validators permit `change`.
  // A leader waits for a quorum's views, so f + 1 honest validators have sent theirs to every voter.
  [[nodiscard]] bool retires_last_archive(const Change& change, MonotonicTime now) const;

  void record_signal(PeerIndex peer, RulesSignal signal);
  void remove_signal(PeerIndex peer) { signals_.erase(peer); }
  // The validators, this one included, that signal a later rules version than the epoch's. Only a leader may act on
  // it, because a faulty validator can signal to some peers and not to others.
  [[nodiscard]] std::uint16_t get_signal_count() const;

 private:
  struct Entry {
    SignedChange signed_change;
    MonotonicTime arrival_time;
    MonotonicTime hold_start_time;  // Its arrival, or the end of its wait for the history.
    MonotonicTime drain_end_time;   // Set if the change replaces this validator's key.
    bool is_broadcast = false;
  };

  [[nodiscard]] bool is_later_version(RulesVersion version) const {
    return version > context_.chain.get_epoch().rules_version;
  }
  void remove_expired_changes(Instant now);
  [[nodiscard]] bool has_capacity(const Change& change) const;
  // Returns null if the change is dropped.
  [[nodiscard]] Entry* find_or_add_entry(PeerIndex sender, SignedChange signed_change, Instant now);
  [[nodiscard]] bool is_ready(const Entry& entry, MonotonicTime now) const;
  [[nodiscard]] bool is_permitted(const ArchiveView& view, const std::vector<PeerIndex>& replaced_indexes) const;
  [[nodiscard]] std::size_t count_permits(const std::vector<ArchiveView>& views,
                                          const std::vector<PeerIndex>& replaced_indexes) const;
  // The leaders' rule for the history.
  [[nodiscard]] bool can_propose_replacement(const std::vector<PeerIndex>& replaced_indexes) const;

  const ComponentContext& context_;
  const LinkTable& links_;
  PeerBuckets invalid_buckets_ = make_verification_buckets(context_.chain);
  std::multimap<std::optional<PeerIndex>, Entry> entries_;  // By Change::sole_operator, and then the newest first.
  std::map<PeerIndex, RulesVersion> signals_;               // Only those of later versions.
  MonotonicTime activation_retry_time_;
  MonotonicTime drain_budget_full_time_;  // When the time that restart_drain() has used is available again.
  MonotonicTime waiting_drain_end_time_;
  SyncStatus sync_status_;
  // With their expiry times. Sync's update interval bounds their number.
  std::deque<std::pair<MonotonicTime, SharedArchiveViews>> earlier_archive_views_;
};

}  // namespace furrow::consensus
