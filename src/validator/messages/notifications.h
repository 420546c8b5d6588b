#pragma once

#include <memory>

#include "messages/committed_state.h"
#include "protocol/peer_message.h"

// Messages that more than one component receives.
namespace furrow {

// A decoded message from an authenticated peer. Its content is untrusted.
template <typename Message>
struct FromPeer {
  PeerIndex peer = 0;
  Message message;
};

// From the network, ordered with that peer's control-lane messages: every message of a connection is delivered between
// its is_up = true and its is_up = false. A reconnection always produces both events. Messages sent while a link is
// down, or shortly before it fails, are lost; while it stays up, each lane delivers in order.
struct LinkChanged {
  PeerIndex peer = 0;
  bool is_up = false;  // Both lanes work in both directions.
};

class EpochHistory;
using SharedEpochs = std::shared_ptr<const EpochHistory>;

// From storage to the mempool, sync, the gateway and, through the authenticator, consensus: the proofs of one or more
// further epochs are durable. At start it precedes storage's other messages, unless the chain is in epoch 0.
// The links to replaced keys are down before it. ComponentContext::chain stays that of epoch 0.
struct EpochStarted {
  SharedEpochs epochs;
};

// From the network, about once a second: a smoothed round-trip time for each validator, indexed by PeerIndex.
// Entries for this validator and for links that are down are zero.
struct RoundTripsMeasured {
  std::vector<Duration> round_trips;
};

// From execution to consensus, mempool and sync, for each committed block in order, however it arrived. It is also sent
// without a block at start (height 0) and after a snapshot restore.
struct BlockCommitted {
  ExecutionHeader header;
  Block block;
  // The certificate whose committed_header is `header`; absent for a block that commits as an ancestor of that one.
  std::shared_ptr<const QuorumCertificate> certificate;
};

// What one validator knows of the archives, which are the validators without a retention limit.
struct ArchiveView {
  EpochNumber epoch = 0;
  // All validators, except those that have reported a limit or have been disconnected for long.
  BoundedVector<PeerIndex, kMaxValidatorCount> possible_archives;
  // The connected archives that report all the history that can be downloaded.
  BoundedVector<PeerIndex, kMaxValidatorCount> complete_archives;
  FURROW_RECORD(ArchiveView, epoch, possible_archives, complete_archives)

  // A possible archive is replaced only if a complete one remains.
  [[nodiscard]] bool permits_replacement(const std::vector<PeerIndex>& validators) const {
    const auto is_replaced = [&](PeerIndex archive) {
      return std::ranges::find(validators, archive) != validators.end();
    };
    return !std::ranges::all_of(complete_archives, is_replaced) || std::ranges::none_of(possible_archives, is_replaced);
  }
};
// This validator's view, and then those of its connected peers. Null while no validator is known to have a limit.
using SharedArchiveViews = std::shared_ptr<const std::vector<ArchiveView>>;

// From sync to mempool and gateway, at start and on each change. A validator counts as syncing until told otherwise.
struct SyncStatus {
  bool is_syncing = true;
  Height target_height;
  std::string progress;  // For operators, such as "snapshot: 120 of 310 chunks".
  // `is_syncing` is true only because a downloaded state is not durable yet. The validator votes meanwhile.
  bool is_saving_state = false;
  // The history lacks retained heights that a peer has or may have, or has not been checked yet.
  bool is_backfilling = false;
  std::uint64_t missing_height_count = 0;  // Includes the heights that no peer has.
  // This validator lacks history that its peers have, or knows no quorum that has it.
  bool is_history_scarce = false;
  // While the history is scarce, only these validators' keys are replaced. They hold no copy, and f + 1 others do.
  std::vector<PeerIndex> replaceable_validators;
  SharedArchiveViews archive_views;
  // While the history is scarce: the connected validators, this one included, that have shown no gap in it.
  std::vector<PeerIndex> scarce_history_holders;

  [[nodiscard]] bool includes_all_archives(const std::vector<PeerIndex>& validators) const {
    return archive_views && !archive_views->front().permits_replacement(validators);
  }

  [[nodiscard]] bool can_replace_keys(const std::vector<PeerIndex>& validators) const {
    if (includes_all_archives(validators)) return false;
    return !is_history_scarce || std::ranges::all_of(validators, [this](PeerIndex validator) {
      return std::ranges::find(replaceable_validators, validator) != replaceable_validators.end();
    });
  }
  bool operator==(const SyncStatus&) const = default;
};

// Whether the chain commits, as far as this validator can tell from its links and from certificates. It does not depend
// on how far this validator's own execution is. The first state that applies counts.
BOOST_DEFINE_ENUM_CLASS(ChainHealth,
                        no_quorum,   // This validator and its connected peers are fewer than a quorum.
                        recovering,  // The start-up query has not finished.
                        stalled,     // Certificates have stopped forming, or commit nothing.
                        draining,    // A pending change replaces this validator's key.
                        uncertain,   // A certificate is overdue. Within two view timeouts another state follows.
                        healthy)

// From consensus to mempool and gateway, on each change.
struct ConsensusStatus {
  Height current_height;
  Height certified_height;
  Height locked_height;
  PeerIndex leader = 0;
  bool is_recovering = true;  // The start-up query has not finished.
  bool is_voting = false;     // The terms in which the start-up rule abstains have passed.
  bool has_quorum_links = false;
  ChainHealth health = ChainHealth::no_quorum;
  Height committed_height;         // The highest that a certificate commits. Execution may be behind it.
  std::uint16_t signal_count = 0;  // The validators that support a later rules version than the epoch's.
  bool operator==(const ConsensusStatus&) const = default;
};

}  // namespace furrow
