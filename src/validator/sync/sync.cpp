#include "sync/sync.h"

#include "common/log.h"
#include "sync/archive_holders.h"
#include "sync/backfill.h"
#include "sync/catch_up.h"
#include "sync/results_download.h"
#include "sync/sync_server.h"

namespace furrow::sync {
namespace {

// A change of progress alone is reported at most this often, and logged at most every kProgressLogInterval.
constexpr Duration kProgressInterval = std::chrono::milliseconds{250};
constexpr Duration kProgressLogInterval = std::chrono::seconds{2};

// Request ids start at a random value, so that a response to an earlier process's request matches nothing.
SyncRequestId make_first_request_id(const ComponentContext& context, const std::string& pool_name) {
  return 1 + derive_secret(context.random_seed, pool_name) / 2;
}

class Sync final : public Component<SyncInput> {
 public:
  Sync(const ComponentContext& context, const Options& options) : context_{context}, options_{options} {}

  void start(Instant /*now*/) override {
    send_status({.progress = "opening storage", .is_backfilling = true, .is_history_scarce = true});
  }

  void handle_message(SyncInput message, Instant now) override {
    now_ = now.monotonic;
    std::visit([this](auto& input) { handle_input(std::move(input)); }, message);
  }

  std::optional<MonotonicTime> advance(Instant now) override {
    if (!stored_header_) return std::nullopt;
    NextDeadline deadline{now.monotonic};
    epochs_.advance(deadline);
    lag_.update_state(*stored_header_, catch_up_pool_.estimate_round_trip(), deadline);
    catch_up_pool_.expire_requests(deadline);
    backfill_pool_.expire_requests(deadline);
    results_pool_.expire_requests(deadline);
    catch_up_.advance(deadline);
    results_download_.advance(deadline);
    advance_backfill(deadline);
    server_.advance(deadline);
    report_status(deadline);
    return deadline.get_earliest();
  }

 private:
  // While the node is syncing, only the results that delay a snapshot download are backfilled.
  void advance_backfill(NextDeadline& deadline) {
    if (!lag_.is_syncing()) {
      backfill_.advance(*stored_header_, {}, deadline);
    } else if (const std::vector<HeightRange> awaited = catch_up_.list_awaited_results(); !awaited.empty()) {
      backfill_.advance(opened_header_, awaited, deadline);
      if (backfill_.has_stored(awaited)) catch_up_.note_results_stored();
    } else {
      backfill_.pause_download();
    }
    server_.set_backfilling(!backfill_.is_complete(restored_height_));
    server_.set_pruned_height(backfill_.get_reported_pruned_height());
  }

  void handle_input(FromPeer<SyncPeerMessage> input) {
    const PeerIndex peer = input.peer;
    if (auto report = decode_history_report(input.message)) return archives_.handle_report(peer, *std::move(report));
    observe_shared_gap(peer, input.message);
    observe_startup(peer, input.message);
    const auto handle = [&]<typename Message>(Message& message) {
      if constexpr (std::is_constructible_v<ServingQueue::Message, Message>) {
        server_.handle_message(peer, std::move(message));
      } else if constexpr (std::is_same_v<Message, SnapshotRenewal>) {
        server_.handle_renewal(peer, message, now_);
      } else if constexpr (std::is_same_v<Message, EpochQuery> || std::is_same_v<Message, EpochReport>) {
        epochs_.handle_message(peer, std::move(message), now_);
      } else if (context_.chain.is_validator(peer)) {  // Followers are never asked for anything.
        this->handle_answer(peer, std::move(message));
      }
    };
    std::visit(handle, input.message);
  }

  // A node that has not checked its history yet, as after each start, counts as having it.
  [[nodiscard]] static bool lacks_history(const SyncStatus& status) {
    return status.is_backfilling && status.missing_height_count > 0;
  }

  // The server records only the gaps that this node can fill.
  void observe_shared_gap(PeerIndex peer, const SyncPeerMessage& message) {
    const auto* const request = std::get_if<SyncRequest>(&message);
    const auto* const history = request != nullptr ? std::get_if<HistoryRequest>(&request->body) : nullptr;
    if (history != nullptr && !history->gaps.empty() && lacks_history(status_) && context_.chain.is_validator(peer))
      server_.get_history_holders().record_gap(peer, now_);
  }

  // A peer answers the CommitQuery of a new link once its storage is open, and polls the gap while it catches up.
  void observe_startup(PeerIndex peer, const SyncPeerMessage& message) {
    HistoryHolders& holders = server_.get_history_holders();
    if (std::holds_alternative<CommitAnnouncement>(message)) holders.record_open_storage(peer, now_);
    const auto* const request = std::get_if<SyncRequest>(&message);
    if (request != nullptr && std::holds_alternative<GapRequest>(request->body)) holders.record_catch_up(peer, now_);
  }

  void handle_answer(PeerIndex peer, const CommitAnnouncement& announcement) {
    if (catch_up_pool_.is_banned(peer, now_) || epochs_.is_peer_ahead(peer)) return;
    const std::optional<QuorumCertificate>& certificate = announcement.certificate;
    if (certificate && certificate->get_committed_height() > lag_.get_target_height()) {
      if (!certificates_.verify_certificate(*certificate)) {
        return catch_up_pool_.ban_peer(peer, now_);
      }
      lag_.add_target(*certificate->data.committed_header, now_);
      // If its holders hid it from consensus, every honest validator could skip the block by their snapshot.
      if (certificate->get_committed_height() > epochs_.get_epochs()->get_latest_chain().get_epoch().root_height)
        context_.outbox.send<AuthenticatorInput>(FromPeer<ConsensusPeerMessage>{peer, Certificates{*certificate}});
    }
    lag_.add_startup_report(peer);
  }

  void handle_answer(PeerIndex peer, SnapshotWithdrawal withdrawal) { catch_up_.handle_withdrawal(peer, withdrawal); }
  void handle_answer(PeerIndex peer, SnapshotOffer offer) {
    if (!epochs_.is_peer_ahead(peer)) catch_up_.handle_offer(peer, std::move(offer), now_);
  }

  void handle_answer(PeerIndex peer, SyncResponse response) {
    if (response.request_id == GapPoll::kRequestId) {
      if (const auto* const gap = std::get_if<GapResponse>(&response.body)) catch_up_.handle_gap(peer, *gap);
      if (const auto* const history = std::get_if<HistoryResponse>(&response.body))
        archives_.handle_limits(peer, history->retention);
      return;
    }
    if (epochs_.is_peer_ahead(peer) && std::holds_alternative<HeadersResponse>(response.body))
      response.body = UnavailableResponse{};
    if (deliver_response(catch_up_pool_, catch_up_, peer, response)) return;
    if (deliver_response(backfill_pool_, backfill_, peer, response)) return;
    if (deliver_response(results_pool_, results_download_, peer, response)) return;
    if (const auto* const history = std::get_if<HistoryResponse>(&response.body)) {
      for (HistorySources* sources : backfill_.list_sources()) sources->add_answer(peer, response.request_id, *history);
    }
  }

  // Returns whether the response answers a request of `pool`.
  template <typename Downloader>
  bool deliver_response(RequestPool& pool, Downloader& downloader, PeerIndex peer, SyncResponse& response) {
    return pool.finish_request(peer, response.request_id, now_, [&](const SyncRequestBody& request) {
      return downloader.handle_response({peer, request, std::move(response.body)}, now_);
    });
  }

  void handle_input(LinkChanged change) {
    links_.apply_change(change);
    epochs_.handle_link_change(change);
    archives_.handle_link_change(change, now_);
    if (context_.chain.is_validator(change.peer))
      server_.get_history_holders().handle_link_change(change, may_have_history_);
    if (!change.is_up) {
      server_.remove_peer(change.peer);
      catch_up_.remove_peer(change.peer);
      for (HistorySources* sources : backfill_.list_sources()) sources->remove_peer(change.peer);
      catch_up_pool_.cancel_requests(change.peer);
      backfill_pool_.cancel_requests(change.peer);
      results_pool_.cancel_requests(change.peer);
    } else if (context_.chain.is_validator(change.peer)) {
      const CommitQuery query{.is_subscription = !context_.chain.is_validator(context_.self)};
      context_.outbox.send_to_peer(change.peer, SyncPeerMessage{query});
    }
  }

  void handle_input(StorageOpened opened) {
    if (opened.certificate) opened_header_ = *opened.certificate->data.committed_header;
    may_have_history_ = opened.certificate != nullptr;
    if (!may_have_history_) server_.get_history_holders().clear_unchecked_peers();
    lag_.add_target(opened_header_, now_);
    // Whatever peers report, a node below the trusted epoch has not caught up.
    if (const SharedEpochs& trusted = options_.trusted_epochs; trusted && trusted->get_latest_number() > 0)
      lag_.add_target(*trusted->get_proof(trusted->get_latest_number() - 1).certificate.data.committed_header, now_);
    for (HistorySources* sources : backfill_.list_sources()) sources->set_retention(opened.retention);
    archives_.set_retention(opened.retention);
    lag_.add_startup_report(context_.self);
    server_.open_storage(opened.certificate);
    catch_up_.open_storage(std::move(opened), now_);
  }

  void handle_input(const CommitStored& commit) {
    stored_header_ = commit.header;
    may_have_history_ |= commit.header.height != Height{};
    restored_height_ = commit.restored_height;
    is_commit_withheld_ = commit.is_withheld;
    catch_up_.note_stored_commit(commit, now_);
    server_.handle_commit(commit);
  }

  void handle_input(const BlockCommitted& input) {
    catch_up_.note_executed_height(input.header.height, now_);
    results_download_.note_executed_height(input.header.height);
    if (input.certificate) server_.get_snapshot_server().note_commit(input.header, now_);
  }

  void handle_input(const CommitCertified& input) { lag_.add_target(*input.certificate->data.committed_header, now_); }
  void handle_input(EpochStarted started) {
    archives_.set_epoch(started.epochs->get_latest_number());
    epochs_.adopt_epochs(std::move(started.epochs));
  }
  void handle_input(CommitSubmitted input) { lag_.note_submitted_height(input.height); }
  void handle_input(SnapshotPinned pinned) { server_.get_snapshot_server().add_pin(std::move(pinned), now_); }
  void handle_input(SnapshotChunkRead read) { server_.handle_chunk(std::move(read), now_); }
  void handle_input(const SnapshotManifestChecked& check) { catch_up_.handle_check(check, now_); }
  void handle_input(const SnapshotChunkChecked& check) { catch_up_.handle_check(check, now_); }
  void handle_input(StoredBlocksRead read) { catch_up_.handle_stored_blocks(std::move(read)); }
  void handle_input(StoredSnapshotChunkRead read) { catch_up_.handle_stored_chunk(std::move(read)); }
  void handle_input(HistoryServed served) { server_.handle_served(std::move(served), now_); }
  void handle_input(const MissingHistoryFound& found) {
    archives_.set_disk_short(found.is_disk_short);
    backfill_.handle_missing_history(found, now_);
  }
  void handle_input(const DownloadCertifiedResults& input) { results_download_.start_download(input.header); }
  void handle_input(BackfillStored /*input*/) {
    archives_.record_download(now_);
    backfill_.handle_stored_commit();
  }

  [[nodiscard]] SyncStatus compute_status() const {
    SyncStatus status{.is_syncing = lag_.is_syncing() || is_commit_withheld_,
                      .is_saving_state = !lag_.is_syncing() && is_commit_withheld_,
                      .is_backfilling = !backfill_.is_complete(restored_height_),
                      .missing_height_count = backfill_.count_missing_heights()};
    if (!status.is_syncing) {
      status.target_height = status_.is_syncing ? stored_header_->height : status_.target_height;
    } else if (status.is_saving_state) {
      status.target_height = restored_height_;
      status.progress = "writing the downloaded state";
    } else {
      status.target_height = lag_.get_target_height();
      status.progress = catch_up_.describe_progress();
    }
    return status;
  }

  void check_history_holders(SyncStatus& status, NextDeadline& deadline) {
    HistoryHolders& holders = server_.get_history_holders();
    const std::size_t holder_count = 1 + holders.count_peers(links_, deadline);
    status.is_history_scarce = status.is_backfilling || holder_count < context_.chain.get_quorum_size();
    archives_.advance(status, deadline);
    status.archive_views = archives_.get_views();
    for (PeerIndex index = 0; status.is_history_scarce && context_.chain.is_validator(index); ++index) {
      if (index == context_.self ? !lacks_history(status) : holders.is_holder(links_, index))
        status.scarce_history_holders.push_back(index);
    }
    // With f holders or fewer, a disconnected validator may have the last honest copy.
    if (!status.is_history_scarce || status.is_backfilling || holder_count <= context_.chain.get_max_faulty_count())
      return;
    for (PeerIndex peer = 0; context_.chain.is_validator(peer); ++peer) {
      if (peer != context_.self && !holders.is_holder(links_, peer)) status.replaceable_validators.push_back(peer);
    }
  }

  void report_status(NextDeadline& deadline) {
    const auto get_flags = [](const SyncStatus& status) {
      return std::tie(status.is_syncing, status.is_saving_state, status.is_backfilling, status.is_history_scarce,
                      status.replaceable_validators, status.archive_views, status.scarce_history_holders);
    };
    SyncStatus status = compute_status();
    check_history_holders(status, deadline);
    if (status == status_) return;
    if (get_flags(status) == get_flags(status_) && !deadline.poll_timer(next_progress_time_)) return;
    next_progress_time_ = deadline.get_now() + kProgressInterval;
    if (status_.is_syncing && !status.is_syncing) {
      log_message(LogLevel::info, "sync: caught up at height {}", stored_header_->height);
    } else if (deadline.get_now() >= next_log_time_ && (status.is_syncing || status.missing_height_count > 0)) {
      next_log_time_ = deadline.get_now() + kProgressLogInterval;
      log_message(LogLevel::info, "sync: {}",
                  status.is_syncing ? status.progress
                                    : fmt::format("backfill: {} heights are missing", status.missing_height_count));
    }
    send_status(std::move(status));
  }

  void send_status(SyncStatus status) {
    if (status.is_history_scarce != status_.is_history_scarce ||
        status.replaceable_validators != status_.replaceable_validators ||
        status.archive_views != status_.archive_views ||
        status.scarce_history_holders != status_.scarce_history_holders)
      context_.outbox.send<ConsensusInput>(status);
    status_ = std::move(status);
    // The mempool needs only execution to have caught up.
    const SyncStatus mempool_status{status_.is_syncing && !status_.is_saving_state, status_.target_height,
                                    status_.progress};
    if (std::exchange(mempool_status_, mempool_status) != mempool_status)
      context_.outbox.send<MempoolInput>(mempool_status);
    context_.outbox.send<GatewayInput>(status_);
  }

  ComponentContext context_;
  Options options_;
  LinkTable links_{context_.chain};
  EpochExchange epochs_{context_};
  CertificateCache certificates_{context_, epochs_, options_.trusted_epochs};
  LagTracker lag_{context_.chain, context_.self};
  // Separate pools, so that peers that have pruned old history are still asked for recent blocks.
  RequestPool catch_up_pool_{context_, make_first_request_id(context_, "catch-up requests")};
  RequestPool backfill_pool_{context_, make_first_request_id(context_, "backfill requests")};
  CatchUp catch_up_{{context_, options_, links_, certificates_, catch_up_pool_}, lag_};
  Backfill backfill_{{context_, options_, links_, certificates_, backfill_pool_},
                     make_first_request_id(context_, "history requests"),
                     make_first_request_id(context_, "block history requests")};
  RequestPool results_pool_{context_, make_first_request_id(context_, "results requests")};
  ResultsDownload results_download_{{context_, options_, links_, certificates_, results_pool_}};
  SyncServer server_{context_, options_};
  ArchiveHolders archives_{context_, links_, server_.get_history_holders()};

  MonotonicTime now_;
  // Absent until storage has opened and stored execution's initial state.
  std::optional<ExecutionHeader> stored_header_;
  ExecutionHeader opened_header_;  // Of the highest commit that the disk held at the start.
  Height restored_height_;
  bool is_commit_withheld_ = false;
  bool may_have_history_ = true;  // False from the opening of an empty disk until the first stored block.
  SyncStatus status_;
  std::optional<SyncStatus> mempool_status_;
  MonotonicTime next_progress_time_ = MonotonicTime::min();
  MonotonicTime next_log_time_ = MonotonicTime::min();
};

}  // namespace

std::unique_ptr<Component<SyncInput>> make_sync(const ComponentContext& context, const Options& options) {
  return std::make_unique<Sync>(context, options);
}

}  // namespace furrow::sync
