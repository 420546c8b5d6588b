#pragma once

#include <map>

#include "consensus/peer_limits.h"
#include "messages/component.h"
#include "messages/link_table.h"

namespace furrow::consensus {

// The verified changes that wait for a closing block: the latest of the quorum, and of each sole operator. The
// validator to which a change was submitted sends it to all others. An activation of a rules version also waits for
// the validators' signals.
class ChangePool {
 public:
  // A change that replaces a validator's key waits this long, so that the requests which it has accepted can commit.
  static constexpr Duration kDrainTime = std::chrono::seconds{1};

  ChangePool(const ComponentContext& context, const LinkTable& links) : context_{context}, links_{links} {}

  // `signed_change` is untrusted. `sender` is this validator for a submission.
  void add_change(PeerIndex sender, SignedChange signed_change, Instant now);
  void handle_new_link(PeerIndex peer) const;
  // Replaces the previous signal of `peer`. The caller passes an empty one when the link changes.
  void record_signal(PeerIndex peer, RulesSignal signal);
  // The validators, this one included, that support a later rules version than the epoch's.
  [[nodiscard]] std::uint16_t get_signal_count() const;
  // Drops the changes that are invalid in the epoch that has just started.
  void start_epoch(UnixTimeMs now_ms);
  // The content of a closing block on `parent` with `time_ms`, if there is a valid change. The quorum's comes first.
  [[nodiscard]] std::optional<EpochEnd> make_epoch_end(const VoteData& parent, UnixTimeMs time_ms, MonotonicTime now);
  // Whether an unexpired change replaces this validator's key. It then accepts no requests.
  [[nodiscard]] bool is_draining(MonotonicTime now) const;

 private:
  struct Entry {
    SignedChange signed_change;
    MonotonicTime proposal_time;   // The earliest.
    MonotonicTime drain_end_time;  // Set if the change replaces this validator's key.
    bool is_submitted_here = false;
  };

  [[nodiscard]] bool is_later_version(RulesVersion version) const {
    return version > context_.chain.get_epoch().rules_version;
  }
  [[nodiscard]] bool awaits_signals(const Change& change) const;

  const ComponentContext& context_;
  const LinkTable& links_;
  PeerBuckets verification_buckets_ = make_verification_buckets(context_.chain);
  std::map<std::optional<PeerIndex>, Entry> entries_;  // By Change::sole_operator.
  std::map<PeerIndex, RulesVersion> signals_;          // Only those of later versions.
};

}  // namespace furrow::consensus
