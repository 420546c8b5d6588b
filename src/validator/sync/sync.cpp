#include "sync/sync.h"

#include "common/log.h"
#include "sync/backfill.h"
#include "sync/catch_up.h"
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

  void start(Instant /*now*/) override { send_status({.progress = "opening storage"}); }

  void handle_message(SyncInput message, Instant now) override {
    now_ = now.monotonic;
    std::visit([this](auto& input) { handle_input(std::move(input)); }, message);
  }

  std::optional<MonotonicTime> advance(Instant now) override {
    if (!stored_header_) return std::nullopt;
    NextDeadline deadline{now.monotonic};
    lag_.update_state(*stored_header_, deadline);
    catch_up_pool_.expire_requests(deadline);
    backfill_pool_.expire_requests(deadline);
    catch_up_.advance(deadline);
    if (!lag_.is_syncing()) backfill_.advance(*stored_header_, deadline);
    server_.advance(deadline);
    report_status(deadline);
    return deadline.get_earliest();
  }

 private:
  void handle_input(FromPeer<SyncPeerMessage> input) {
    const PeerIndex peer = input.peer;
    const auto handle = [&]<typename Message>(Message& message) {
      if constexpr (std::is_constructible_v<ServingQueue::Message, Message>) {
        server_.handle_message(peer, std::move(message));
      } else if constexpr (std::is_same_v<Message, SnapshotRenewal>) {
        server_.get_snapshot_server().renew_pin(peer, message.height, now_);
      } else if (context_.chain.is_validator(peer)) {  // Followers are never asked for anything.
        this->handle_answer(peer, std::move(message));
      }
    };
    std::visit(handle, input.message);
  }

  void handle_answer(PeerIndex peer, const CommitAnnouncement& announcement) {
    if (catch_up_pool_.is_banned(peer, now_)) return;
    const std::optional<QuorumCertificate>& certificate = announcement.certificate;
    if (certificate && certificate->get_committed_height() > lag_.get_target_height()) {
      if (!certificates_.verify_certificate(*certificate)) {
        return catch_up_pool_.ban_peer(peer, now_);
      }
      lag_.add_target(*certificate->data.committed_header, now_);
    }
    lag_.add_startup_report(peer);
  }

  void handle_answer(PeerIndex peer, SnapshotWithdrawal withdrawal) { catch_up_.handle_withdrawal(peer, withdrawal); }
  void handle_answer(PeerIndex peer, SnapshotOffer offer) { catch_up_.handle_offer(peer, std::move(offer), now_); }

  void handle_answer(PeerIndex peer, SyncResponse response) {
    if (response.request_id == GapPoll::kRequestId) {
      if (const auto* const gap = std::get_if<GapResponse>(&response.body)) catch_up_.handle_gap(peer, *gap);
      return;
    }
    if (!deliver_response(catch_up_pool_, catch_up_, peer, response)) {
      deliver_response(backfill_pool_, backfill_, peer, response);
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
    if (!change.is_up) {
      server_.remove_peer(change.peer);
      catch_up_.remove_peer(change.peer);
      catch_up_pool_.cancel_requests(change.peer);
      backfill_pool_.cancel_requests(change.peer);
    } else if (context_.chain.is_validator(change.peer)) {
      const CommitQuery query{.is_subscription = !context_.chain.is_validator(context_.self)};
      context_.outbox.send_to_peer(change.peer, SyncPeerMessage{query});
    }
  }

  void handle_input(StorageOpened opened) {
    if (opened.certificate) lag_.add_target(*opened.certificate->data.committed_header, now_);
    lag_.add_startup_report(context_.self);
    server_.open_storage(opened.certificate);
    catch_up_.open_storage(std::move(opened), now_);
  }

  void handle_input(const CommitStored& commit) {
    stored_header_ = commit.header;
    catch_up_.note_stored_height(stored_header_->height);
    server_.handle_commit(commit);
  }

  void handle_input(const BlockCommitted& input) {
    catch_up_.note_executed_height(input.header.height, now_);
    if (input.certificate) server_.get_snapshot_server().note_commit(input.header, now_);
  }

  void handle_input(const CommitCertified& input) { lag_.add_target(*input.certificate->data.committed_header, now_); }
  void handle_input(CommitSubmitted input) { lag_.note_submitted_height(input.height); }
  void handle_input(SnapshotPinned pinned) { server_.get_snapshot_server().add_pin(std::move(pinned), now_); }
  void handle_input(SnapshotChunkRead read) { server_.handle_chunk(std::move(read), now_); }
  void handle_input(const SnapshotManifestChecked& check) { catch_up_.handle_check(check, now_); }
  void handle_input(const SnapshotChunkChecked& check) { catch_up_.handle_check(check, now_); }
  void handle_input(StoredBlocksRead read) { catch_up_.handle_stored_blocks(std::move(read)); }
  void handle_input(StoredSnapshotChunkRead read) { catch_up_.handle_stored_chunk(std::move(read)); }
  void handle_input(HistoryServed served) { server_.handle_served(std::move(served), now_); }
  void handle_input(const MissingHistoryFound& found) { backfill_.handle_missing_history(found, now_); }
  void handle_input(BackfillStored /*input*/) { backfill_.handle_stored_commit(); }

  void report_status(NextDeadline& deadline) {
    if (!lag_.is_syncing()) {
      if (!status_.is_syncing) return;
      log_message(LogLevel::info, "sync: caught up at height {}", stored_header_->height);
      return send_status({false, stored_header_->height});
    }
    SyncStatus status{true, lag_.get_target_height(), catch_up_.describe_progress()};
    if (status == status_ || (status_.is_syncing && !deadline.poll_timer(next_progress_time_))) return;
    next_progress_time_ = deadline.get_now() + kProgressInterval;
    if (deadline.get_now() >= next_log_time_) {
      next_log_time_ = deadline.get_now() + kProgressLogInterval;
      log_message(LogLevel::info, "sync: {}", status.progress);
    }
    send_status(std::move(status));
  }

  void send_status(SyncStatus status) {
    status_ = std::move(status);
    context_.outbox.send<MempoolInput>(status_);
    context_.outbox.send<GatewayInput>(status_);
  }

  ComponentContext context_;
  Options options_;
  LinkTable links_{context_.chain};
  CertificateCache certificates_{context_};
  LagTracker lag_{context_.chain, context_.self};
  // Separate pools, so that peers that have pruned old history are still asked for recent blocks.
  RequestPool catch_up_pool_{context_, make_first_request_id(context_, "catch-up requests")};
  RequestPool backfill_pool_{context_, make_first_request_id(context_, "backfill requests")};
  CatchUp catch_up_{{context_, options_, links_, certificates_, catch_up_pool_}, lag_};
  Backfill backfill_{{context_, options_, links_, certificates_, backfill_pool_}};
  SyncServer server_{context_, options_};

  MonotonicTime now_;
  // Absent until storage has opened and stored execution's initial state.
  std::optional<ExecutionHeader> stored_header_;
  SyncStatus status_;
  MonotonicTime next_progress_time_ = MonotonicTime::min();
  MonotonicTime next_log_time_ = MonotonicTime::min();
};

}  // namespace

std::unique_ptr<Component<SyncInput>> make_sync(const ComponentContext& context, const Options& options) {
  return std::make_unique<Sync>(context, options);
}

}  // namespace furrow::sync
