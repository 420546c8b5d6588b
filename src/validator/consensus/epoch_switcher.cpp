#include "common/log.h"
#include "consensus/consensus.h"
#include "consensus/early_proposal_buffer.h"
#include "consensus/roles.h"
#include "protocol/epoch_history.h"

namespace furrow::consensus {
namespace {

// Runs the roles of the latest durable epoch, and passes them only that epoch's certificates.
class EpochSwitcher final : public Component<ConsensusInput> {
 public:
  EpochSwitcher(const ComponentContext& context, const Options& options)
      : replica_{context, options},
        epoch_gauge_{context.metrics.get_gauge("consensus_epoch", "The number of the epoch that is open.")} {}

  void handle_message(ConsensusInput message, Instant now) override {
    if (const auto* const started = std::get_if<EpochStarted>(&message)) {
      if (started->epochs->get_latest_number() > get_epoch().number) epochs_ = started->epochs;
      start_epoch(*started->epochs, now);
    } else if (auto* const loaded = std::get_if<SafetyLoaded>(&message)) {
      unloaded_state_ = std::move(*loaded);
    } else if (std::visit([&](auto& input) { return this->prepare_input(input); }, message)) {
      roles_->handle_message(std::move(message), now);
    }
    if (unloaded_state_) load_state(now);
  }

  std::optional<MonotonicTime> advance(Instant now) override {
    // No proposal follows that could carry the closing certificate.
    if (replica_.safety.is_epoch_closed() && !std::exchange(has_seen_closing_certificate_, true) &&
        (replica_.previous_leader == replica_.context.self || replica_.get_current_leader() == replica_.context.self))
      replica_.broadcast_message(replica_.safety.get_certificates());
    return roles_->advance(now);
  }

 private:
  [[nodiscard]] const Epoch& get_epoch() const { return replica_.chain.get_epoch(); }

  // Each returns whether the roles get the input.
  static bool prepare_input(const auto& /*input*/) { return true; }

  bool prepare_input(const LinkChanged& change) const {
    if (change.is_up && get_epoch().number > 0 && replica_.chain.is_validator(change.peer))
      replica_.context.outbox.send_to_peer(change.peer, EpochAnnouncement{get_epoch().number});
    return true;
  }

  // A proposal bypasses the authenticator. One of another epoch would count against its sender as invalid.
  bool prepare_input(const FromPeer<ConsensusPeerMessage>& input) const {
    const auto* const proposal = std::get_if<Proposal>(&input.message);
    if (proposal == nullptr) return true;
    const VoteData& parent = proposal->certificates.highest_qc.data;
    // An early proposal has no certificates, and is verified only with this epoch's QC of its parent.
    const bool is_earlier = !is_early_proposal(*proposal) && (parent.height < get_epoch().root_height ||
                                                              parent.find_closing_height() == get_epoch().root_height);
    return !is_earlier && !replica_.safety.is_epoch_closed();
  }

  bool prepare_input(const RequestsOverdue& status) {
    overdue_status_ = status;
    return true;
  }

  bool prepare_input(const RequiredBatches& required) {
    required_batches_ = required;
    return true;
  }

  // Sync commits blocks of earlier epochs, and of later ones whose proofs are not durable yet.
  bool prepare_input(BlockCommitted& commit) {
    if (!commit.certificate) return true;
    latest_commit_certificate_ = commit.certificate;
    if (!is_of_current_epoch(*commit.certificate)) commit.certificate.reset();
    return true;
  }

  // `certificate` is valid in some epoch, and commits a block.
  [[nodiscard]] bool is_of_current_epoch(const QuorumCertificate& certificate) const {
    const Height height = certificate.get_committed_height();
    if (height <= get_epoch().root_height) return false;
    if (height <= replica_.get_committed_height()) return true;
    return is_signed_in_current_epoch(certificate);
  }

  [[nodiscard]] bool is_signed_in_current_epoch(const QuorumCertificate& certificate) const {
    return verify_certificate(replica_.chain, replica_.context.verifier, certificate).has_value();
  }

  // `certificate` is stored, and is not signed in the current epoch.
  [[nodiscard]] bool is_of_later_epoch(const QuorumCertificate& certificate) const {
    if (certificate.data.height <= get_epoch().root_height) return false;
    for (EpochNumber number = get_epoch().number; number-- > 0;) {
      if (verify_certificate(epochs_->get_chain(number), replica_.context.verifier, certificate)) return false;
    }
    return true;
  }

  void start_epoch(const EpochHistory& epochs, Instant now) {
    if (epochs.get_latest_number() <= get_epoch().number) return;
    const Instant filtered_now = replica_.clock.filter_reading(now);
    roles_.reset();
    replica_.start_epoch(epochs, filtered_now);
    if (latest_commit_certificate_ && is_of_current_epoch(*latest_commit_certificate_))
      replica_.adopt_certificates({.highest_qc = *latest_commit_certificate_}, filtered_now.monotonic);
    roles_ = make_roles(replica_);
    if (is_loaded_) roles_->handle_message(SafetyLoaded{}, now);
    roles_->handle_message(overdue_status_, now);
    roles_->handle_message(required_batches_, now);
    has_seen_closing_certificate_ = false;
    replica_.broadcast_message(EpochAnnouncement{get_epoch().number});
    for (const PeerIndex peer : replica_.links.get_connected_peers()) replica_.changes.handle_new_link(peer);
    epoch_gauge_.set(static_cast<std::int64_t>(get_epoch().number));
    log_message(LogLevel::info, "epoch {} starts after height {}, with id {}", get_epoch().number,
                get_epoch().root_height, get_epoch().id);
    if (replica_.safety.is_member()) return;
    log_message(LogLevel::warning, "this node does not vote: in epoch {}, validator {} has the key {}, not {}",
                get_epoch().number, replica_.context.self, replica_.chain.get_public_key(replica_.context.self),
                replica_.context.signer.get_public_key());
  }

  // The stored epoch comes through the authenticator, behind the messages that were verified for an earlier one.
  void load_state(Instant now) {
    if (unloaded_state_->epochs && unloaded_state_->epochs->get_latest_number() > get_epoch().number) return;
    if (outdated_epoch_ == get_epoch().number) return;
    std::optional<SafetyRecord>& record = unloaded_state_->record;
    if (record && !is_signed_in_current_epoch(record->certificates.highest_qc)) {
      // The epochs file has lost proofs. A reset would discard the lock, and allow signatures in a closed epoch.
      if (is_of_later_epoch(record->certificates.highest_qc)) {
        outdated_epoch_ = get_epoch().number;
        return log_message(LogLevel::warning,
                           "the stored certificate of height {} is of an epoch after {}; this validator signs nothing "
                           "until a peer or epochs_file supplies the proofs",
                           record->certificates.highest_qc.data.height, get_epoch().number);
      }
      reset_epoch_state(replica_.chain, *record);
    }
    is_loaded_ = true;
    roles_->handle_message(*std::exchange(unloaded_state_, std::nullopt), now);
  }

  Replica replica_;
  std::unique_ptr<Component<ConsensusInput>> roles_ = make_roles(replica_);
  Metric& epoch_gauge_;
  std::optional<SafetyLoaded> unloaded_state_;
  SharedEpochs epochs_;                        // Null in epoch 0.
  std::optional<EpochNumber> outdated_epoch_;  // The last one found to precede the epoch of unloaded_state_.
  bool is_loaded_ = false;
  bool has_seen_closing_certificate_ = false;
  // The latest inputs that the next epoch's roles need too.
  RequestsOverdue overdue_status_;
  RequiredBatches required_batches_;
  std::shared_ptr<const QuorumCertificate> latest_commit_certificate_;
};

}  // namespace

std::unique_ptr<Component<ConsensusInput>> make_consensus(const ComponentContext& context, const Options& options) {
  return std::make_unique<EpochSwitcher>(context, options);
}

}  // namespace furrow::consensus
