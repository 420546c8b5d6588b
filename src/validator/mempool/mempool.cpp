#include "mempool/mempool.h"

#include "mempool/admission.h"
#include "mempool/batch_sealer.h"
#include "mempool/batch_sender.h"
#include "mempool/batch_server.h"
#include "mempool/check_sharer.h"
#include "mempool/commit_accountant.h"
#include "mempool/early_writer.h"
#include "mempool/hint_sender.h"
#include "mempool/inline_sender.h"
#include "mempool/payload_builder.h"
#include "mempool/payload_fetcher.h"
#include "mempool/submission_queue.h"
#include "mempool/transit_monitor.h"

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;

constexpr Duration kExpiryCheckPeriod = 1s;
// Beyond two round trips, how long a leader may leave requests unlisted before consensus stops treating it as idle.
constexpr Duration kMaxListingDelay = 50ms;
// An honest relay forwards only what it has verified. A peer that sends a wrong signature gets no check for this long.
constexpr Duration kInvalidRelayPenalty = 10s;

class Mempool final : public Component<MempoolInput> {
 public:
  Mempool(const ComponentContext& context, const Options& options) : context_{context}, options_{options} {}

  void handle_message(MempoolInput message, Instant now) override {
    std::visit([&](auto& input) { handle_input(std::move(input), now); }, message);
  }

  std::optional<MonotonicTime> advance(Instant now) override {
    NextDeadline deadline{now.monotonic};
    answer_waiting_submissions(now);
    route_.update_route(check_sharer_.needs_shared_checks(now.monotonic), now.monotonic);
    if (sealer_.is_due(listed_digests_, deadline)) seal_batch(now.monotonic);
    if (route_.is_inline()) send_inline_requests(deadline);
    builder_.advance(now, deadline);
    report_overdue_requests(now.unix_ms, deadline);
    if (deadline.consume_period(next_expiry_check_time_, kExpiryCheckPeriod)) pool_.drop_expired_batches(now);
    check_sharer_.advance(deadline);
    if (links_.has_quorum()) sender_.offer_overdue_batches(listed_digests_, now.unix_ms, deadline);
    fetcher_.advance(deadline);
    hint_sender_.advance(sealer_.get_margin(), listed_digests_, now.unix_ms, deadline);
    admission_.report_change(open_requests_.get_size_bytes(), deadline);
    return deadline.get_earliest();
  }

 private:
  void handle_input(FromPeer<MempoolPeerMessage> input, Instant now) {
    if (!context_.chain.is_validator(input.peer)) return;
    std::visit([&](auto& message) { handle_peer_message(input.peer, std::move(message), now); }, input.message);
  }

  void handle_input(LinkChanged change, Instant now) {
    if (!context_.chain.is_validator(change.peer)) return admission_.update_follower_link(change);
    links_.apply_change(change);
    if (!links_.is_up(change.peer)) return;
    transit_.reset_peer(change.peer);
    inline_sender_.handle_new_link(change.peer);
    sender_.offer_to_peer(change.peer, listed_digests_, now);
    hint_sender_.mark_outdated();
  }

  void handle_input(RoundTripsMeasured measurement, Instant /*now*/) {
    links_.apply_measurement(std::move(measurement));
  }

  void handle_input(SubmitRequests submission, Instant now) {
    answer_waiting_submissions(now);
    if (admission_.is_quorum_uncertain(now.monotonic)) {
      if (waiting_submissions_.try_push(submission)) return;
      for (SubmitRequests::Entry& entry : submission.entries)
        entry.refusal = entry.refusal.value_or(ErrorCode::consensus_stalled);
    }
    answer_submission(submission, now);
  }

  void handle_input(const ConsensusStatus& status, Instant now) {
    admission_.update_status(status, now.monotonic);
    answer_waiting_submissions(now);
  }

  void handle_input(const FetchPayload& request, Instant now) {
    early_writer_.discard_group();
    check_sharer_.limit_waits(*request.block, now.monotonic);
    fetcher_.fetch_payload(request, now.monotonic);
    for (const Batch& batch : request.inline_batches) {
      if (fetcher_.accept_batch(request.block->proposer, batch))
        route_.count_network_bytes(batch.get_encoded_size(), now.monotonic);
    }
  }

  void handle_input(SelectPayload request, Instant /*now*/) { builder_.set_request(std::move(request)); }

  void handle_input(ProposalScheduled schedule, Instant now) {
    assign_batch_digests(schedule.uncommitted_blocks, listed_digests_);
    fetcher_.follow_branch(schedule.uncommitted_blocks, now.monotonic);
    rounds_.apply_schedule(std::move(schedule), now.monotonic);
    inline_sender_.follow_branch();
    hint_sender_.mark_outdated();
  }

  void handle_input(const BlockProcessed& processed, Instant now) {
    capacity_.observe_block(processed, check_sharer_.get_expected_wait(now.monotonic), now.monotonic);
    admission_.observe_block(processed, now.monotonic);
  }

  void handle_input(const BatchesChecked& checked, Instant now) {
    check_sharer_.record_checks(checked, now.monotonic);
    detect_check_bottleneck(now.monotonic);
  }

  void handle_input(RequestsSkipped skipped, Instant /*now*/) { accountant_.set_skipped_requests(std::move(skipped)); }

  // Only a follower receives this.
  static void handle_input(const RequestsCommitted& /*committed*/, Instant /*now*/) {}

  void handle_input(const BlockLoaded& loaded, Instant /*now*/) {
    if (loaded.full_block.block->height <= pool_.get_committed_height()) return;
    pool_.pin_block(loaded.full_block.block);
    for (const Batch& batch : loaded.full_block.batches) pool_.add_pinned(batch);
  }

  void handle_input(const BlockCommitted& commit, Instant now) {
    admission_.observe_commit(now.monotonic);
    if (commit.block) {
      accountant_.charge_block(*commit.block, admission_.is_syncing(), now.monotonic);
      inline_sender_.remove_committed_requests(commit.block);
    }
    inline_index_.commit_block(commit.header.height, commit.block, now.monotonic);
    collector_.forget_blocks_up_to(commit.header.height);
    pool_.commit_block(commit.header.height, commit.block, now.monotonic);
    fetcher_.forget_blocks_up_to(commit.header.height);
  }

  template <typename Status>
    requires requires(Admission& admission, const Status& status) { admission.update_status(status); }
  void handle_input(const Status& status, Instant /*now*/) {
    admission_.update_status(status);
  }

  void handle_peer_message(PeerIndex peer, const BatchMessage& message, Instant now) {
    transit_.record_batch(peer, message.send_time_us, message.batch.get_encoded_size(), now.monotonic);
    if (transit_.is_congested(now.monotonic))
      capacity_.record_bottleneck(transit_.get_received_bytes_per_s(now.monotonic), now.monotonic);
    // The batch holds every request that the peer has sent inline.
    collector_.drop_queue(peer);
    receive_batch(peer, message.batch, message.batch->author == peer, now);
    check_sharer_.record_claim(peer, message.claim, now.monotonic);
  }

  void handle_peer_message(PeerIndex peer, RelayedBatch message, Instant now) {
    const bool is_relayable = receive_batch(peer, message.batch, verify_author(peer, message, now), now);
    if (is_relayable && peer == message.batch->author) server_.forward_batch(std::move(message), now.monotonic);
  }

  void handle_peer_message(PeerIndex peer, const BatchResponse& response, Instant now) {
    for (const Batch& batch : response.batches) receive_batch(peer, batch, batch->author == peer, now);
  }

  void handle_peer_message(PeerIndex peer, const BatchOffer& offer, Instant now) {
    if (!budgets_.is_exhausted(peer, now.monotonic)) server_.answer_offer(peer, offer, now.monotonic);
  }

  void handle_peer_message(PeerIndex peer, AvailabilityHint hint, Instant /*now*/) {
    selector_.record_hint(peer, std::move(hint));
    builder_.mark_outdated();
  }

  void handle_peer_message(PeerIndex peer, const InlineRequests& message, Instant now) {
    collector_.add_requests(peer, message, now.monotonic);
    builder_.mark_outdated();
  }

  void handle_peer_message(PeerIndex peer, const BatchRequest& request, Instant now) {
    if (server_.answer_request(peer, request, now.monotonic)) selector_.record_request(peer, request, now.monotonic);
  }

  void handle_peer_message(PeerIndex peer, const ValidityClaim& claim, Instant now) {
    check_sharer_.record_claim(peer, claim, now.monotonic);
  }

  void handle_peer_message(PeerIndex peer, ClaimRequest /*request*/, Instant now) {
    check_sharer_.record_claim_request(peer, now.monotonic);
  }

  void handle_peer_message(PeerIndex peer, CapacityReport report, Instant now) {
    capacity_.record_report(peer, report, now.monotonic);
  }

  // Validators do not send these to each other.
  static void handle_peer_message(PeerIndex /*peer*/, const ForwardedRequests& /*message*/, Instant /*now*/) {}
  static void handle_peer_message(PeerIndex /*peer*/, const ForwardingResult& /*message*/, Instant /*now*/) {}
  static void handle_peer_message(PeerIndex /*peer*/, AdmissionReport /*message*/, Instant /*now*/) {}

  void answer_waiting_submissions(Instant now) {
    if (admission_.is_quorum_uncertain(now.monotonic)) return;
    for (SubmitRequests& submission : waiting_submissions_.take_submissions()) answer_submission(submission, now);
  }

  void answer_submission(SubmitRequests& submission, Instant now) {
    std::vector<std::optional<ErrorCode>> refusals;
    refusals.reserve(submission.entries.size());
    for (SubmitRequests::Entry& entry : submission.entries) {
      refusals.push_back(entry.refusal
                             ? entry.refusal
                             : admission_.admit_request(entry, open_requests_.get_size_bytes(), now.monotonic));
      if (refusals.back()) continue;
      if (!open_requests_.has_room_for(entry.request)) seal_batch(now.monotonic);
      route_.count_own_bytes(entry.request.bytes.size(), now.monotonic);
      open_requests_.add_request(std::move(entry.request), now.monotonic);
    }
    if (submission.follower) {
      context_.outbox.send_to_peer(*submission.follower,
                                   ForwardingResult{submission.submission_id, std::move(refusals)});
    } else {
      context_.outbox.send<GatewayInput>(RequestsAdmitted{submission.submission_id, std::move(refusals)});
    }
  }

  // Whether a peer's batch may become a candidate, apart from the quotas.
  [[nodiscard]] bool is_acceptable(const Batch& batch, Instant now) const {
    return context_.chain.is_validator(batch->author) && batch->author != context_.self &&
           batch.get_encoded_size() <= kMaxBatchBytes && batch->expiry_ms >= now.unix_ms &&
           !budgets_.is_exhausted(batch->author, now.monotonic) && pool_.is_new(batch.get_digest());
  }

  // Checks the signature only of a batch that would be kept, so that the author's quotas bound the checks too.
  bool verify_author(PeerIndex relay, const RelayedBatch& message, Instant now) {
    const Batch& batch = message.batch;
    if (now.monotonic < relay_penalty_end_times_[relay] || !is_acceptable(batch, now) ||
        !pool_.has_room_for(batch->author, batch.get_encoded_size())) {
      return false;
    }
    const bool is_valid =
        context_.verifier.verify_signature(context_.chain.get_public_key(batch->author), message.signature,
                                           hash_batch_relay(context_.chain, batch.get_digest()).bytes);
    if (!is_valid) relay_penalty_end_times_[relay] = now.monotonic + kInvalidRelayPenalty;
    return is_valid;
  }

  // Returns whether the batch became a candidate within its author's budget for early work.
  bool receive_batch(PeerIndex sender, const Batch& batch, bool is_from_author, Instant now) {
    const bool was_held = pool_.find_batch(batch.get_digest()) != nullptr;
    const bool was_awaited = fetcher_.accept_batch(sender, batch);
    const bool is_candidate = is_from_author && is_acceptable(batch, now) && pool_.add_candidate(batch, now.monotonic);
    const bool is_within_budget =
        is_candidate && budgets_.take_early_work(batch->author, batch.get_encoded_size(), now.monotonic);
    if (!was_held && (was_awaited || is_within_budget)) announce_batch(batch, now.monotonic);
    if (was_awaited && is_inline_batch(batch)) inline_sender_.follow_branch();
    if (is_candidate) announce_candidate();
    return is_within_budget;
  }

  void seal_batch(MonotonicTime now) {
    const Batch batch = sealer_.seal_batch(now);
    inline_sender_.restart_stream();
    collector_.drop_queue(context_.self);
    // The same requests may be submitted again, and then make a batch that is committed already.
    if (!pool_.add_candidate(batch, now)) return;
    fetcher_.accept_batch(context_.self, batch);
    sender_.send_batch(batch, check_sharer_, now);
    announce_batch(batch, now);
    announce_candidate();
  }

  void announce_candidate() {
    hint_sender_.mark_outdated();
    builder_.mark_outdated();
  }

  void send_inline_requests(NextDeadline& deadline) {
    auto due_message = inline_sender_.take_due_message(deadline);
    if (!due_message) return;
    auto& [leader, message] = *due_message;
    if (leader == context_.self) return handle_peer_message(leader, message, {deadline.get_now()});
    context_.outbox.send_to_peer(leader, std::move(message));
  }

  void report_overdue_requests(UnixTimeMs unix_ms, NextDeadline& deadline) {
    if (!rounds_.is_responsive()) return;
    std::optional<MonotonicTime> send_time = pool_.find_oldest_unlisted_time(context_.self, listed_digests_, unix_ms);
    const OpenRequests::Entry* const request = open_requests_.find_oldest_unlisted();
    if (!send_time && request != nullptr && route_.is_inline()) send_time = request->accept_time;
    const bool is_overdue =
        send_time && deadline.poll_timer(*send_time + kMaxListingDelay + 2 * links_.get_quorum_round_trip());
    if (is_overdue != has_overdue_requests_) context_.outbox.send<ConsensusInput>(RequestsOverdue{is_overdue});
    has_overdue_requests_ = is_overdue;
  }

  // Starts the batch's write and signature checks, so that neither delays the vote.
  void announce_batch(const Batch& batch, MonotonicTime now) {
    route_.count_network_bytes(batch.get_encoded_size(), now);
    if (admission_.is_syncing()) return;
    early_writer_.add_batch(batch);
    // Few peers may hold a fetched batch, so its block starts the checks without waiting for claims.
    if (!pool_.is_candidate(batch.get_digest())) return;
    check_sharer_.prepare_batch(batch, pool_.is_pinned(batch.get_digest()), now);
    detect_check_bottleneck(now);
  }

  void detect_check_bottleneck(MonotonicTime now) {
    const CheckLoadMonitor& load = check_sharer_.get_load();
    if (load.is_overloaded(now)) capacity_.record_bottleneck(load.get_checked_bytes_per_s(now), now);
  }

  const ComponentContext context_;
  const Options options_;
  LinkTable links_{context_.chain};
  BatchPool pool_{context_, options_};
  CapacityEstimator capacity_{context_, links_};
  TransitMonitor transit_{context_.chain};
  AuthorBudgets budgets_{context_};
  CheckSharer check_sharer_{context_, options_, links_};
  Admission admission_{context_, options_, links_, pool_, capacity_, budgets_};
  SubmissionQueue waiting_submissions_;
  EarlyWriter early_writer_{context_.outbox};
  RoundTracker rounds_{context_.chain, links_};
  RouteChooser route_{context_, options_, links_, rounds_, pool_};
  OpenRequests open_requests_;
  InlineIndex inline_index_{context_, pool_};
  InlineSender inline_sender_{context_, links_, rounds_, pool_, inline_index_, open_requests_};
  InlineCollector collector_{context_, pool_, inline_index_, budgets_};
  BatchSealer sealer_{context_, options_, links_, rounds_, route_, pool_, open_requests_};
  BatchSender sender_{context_, links_, route_, pool_};
  BatchServer server_{context_, links_, pool_};
  HintSender hint_sender_{context_, links_, rounds_, pool_};
  PayloadSelector selector_{context_, links_, pool_, budgets_};
  PayloadBuilder builder_{context_, admission_, selector_, collector_};
  CommitAccountant accountant_{context_, links_, pool_, budgets_, selector_, collector_};
  PayloadFetcher fetcher_{context_, links_, pool_, budgets_};
  // The batches in the uncommitted blocks that consensus follows.
  DigestSet listed_digests_{0, DigestHasher{context_}};
  bool has_overdue_requests_ = false;
  std::vector<MonotonicTime> relay_penalty_end_times_{context_.chain.get_validator_count()};
  MonotonicTime next_expiry_check_time_;
};

}  // namespace

std::unique_ptr<Component<MempoolInput>> make_mempool(const ComponentContext& context, const Options& options) {
  return std::make_unique<Mempool>(context, options);
}

}  // namespace furrow::mempool
