#include "gateway/receipts/receipt_fetcher.h"

#include "common/log.h"
#include "protocol/epoch_history.h"

namespace furrow::gateway {
namespace {

using namespace std::chrono_literals;

// Requests share a message for this long. It is less than a commit takes, so it delays no result.
constexpr Duration kSendInterval = 8ms;
// About twice the time that a request takes to commit.
constexpr int kRetryCommitDelayCount = 4;
constexpr int kMinRetryRoundCount = 12;
constexpr Duration kMinRetryTimeout = 100ms;
constexpr Duration kRefusalSuspension = 250ms;
constexpr Duration kInvalidProofSuspension = 60s;
// The nearest of this many random peers is chosen.
constexpr std::size_t kCandidateCount = 4;
// A race needs this much time and this many responses of the primary since the last one.
constexpr Duration kRaceInterval = 1s;
constexpr std::size_t kResponsesPerRace = 8;
// A smaller lead is within the normal spread of the validators' commit times.
constexpr Duration kMinRaceLead = 20ms;

void append_ids(std::span<const RequestId> request_ids, ReceiptRequest& request) {
  const std::span part =
      request_ids.first(std::min(request_ids.size(), ReceiptRequest::kMaxCount - request.request_ids.size()));
  request.request_ids.insert(request.request_ids.end(), part.begin(), part.end());
}

}  // namespace

ReceiptFetcher::ReceiptFetcher(const ComponentContext& context, std::function<bool(const RequestId&)> is_awaited)
    : context_{context},
      is_awaited_{std::move(is_awaited)},
      epochs_{std::make_shared<const EpochHistory>(context.chain)},
      links_{context.chain},
      generator_{derive_secret(context.random_seed, "receipt peers")},
      peers_(context.chain.get_validator_count()),
      retry_count_{context.metrics.get_counter("gateway_receipt_retries_total",
                                               "Overdue receipts that another peer was asked for.")},
      invalid_response_count_{context.metrics.get_counter("gateway_invalid_receipt_responses_total",
                                                          "Peers' receipts whose proofs did not verify.")} {}

void ReceiptFetcher::add_requests(std::span<const RequestId> request_ids) {
  unsent_ids_.insert(unsent_ids_.end(), request_ids.begin(), request_ids.end());
}

std::optional<ExecutionHeader> ReceiptFetcher::verify_response(PeerIndex peer, const ReceiptResponse& response,
                                                               MonotonicTime now) {
  if (!context_.chain.is_validator(peer)) return std::nullopt;
  Peer& sender = peers_[peer];
  const bool is_challenger = race_ && race_->challenger == peer;
  if ((peer != primary_ && !sender.is_backup && !is_challenger) || sender.useless_bytes.is_in_debt(now))
    return std::nullopt;
  if (peer == primary_) check_race_response(response);
  const PageProof* const awaited_page = find_awaited_page(response);
  if (awaited_page == nullptr) {
    sender.useless_bytes.charge_tokens(response.estimate_size_bytes(), now);
    return std::nullopt;
  }
  const Result<ExecutionHeader> header = verify_proofs(response);
  if (!header) {
    log_message(LogLevel::warning, "{} sent an invalid receipt: {}",
                epochs_->get_latest_chain().get_genesis().validators[peer].name, header.error().message);
    invalid_response_count_.add();
    suspend_peer(peer, now + kInvalidProofSuspension);
    return std::nullopt;
  }
  // Retired keys can sign anything, so only this node's own block decides. An honest peer has such proofs too.
  if (epochs_->has_retired_signer(response.certificate)) return std::nullopt;
  if (peer == primary_) {
    ++primary_response_count_;
  } else if (sender.is_backup) {
    set_primary(peer);
  } else if (race_ && race_->height == Height{}) {
    race_ = {peer, header->height, awaited_page->page_index, now + kMinRaceLead};
  }
  return *header;
}

void ReceiptFetcher::check_race_response(const ReceiptResponse& response) {
  if (!race_ || race_->height == Height{}) return;
  if (std::ranges::count(response.pages, race_->page_index, &PageProof::page_index) == 0) return;
  const Result<ExecutionHeader> header = verify_proofs(response);
  if (header && header->height == race_->height) race_.reset();
}

void ReceiptFetcher::start_due_race(const ReceiptRequest& request, NextDeadline& deadline) {
  if (primary_response_count_ < kResponsesPerRace || deadline.get_now() < next_race_time_) return;
  primary_response_count_ = 0;
  next_race_time_ = deadline.get_now() + kRaceInterval;
  const std::optional<PeerIndex> challenger = choose_peer(deadline);
  if (!challenger) return;
  race_ = Race{*challenger};
  context_.outbox.send_to_peer(*challenger, request);
}

const PageProof* ReceiptFetcher::find_awaited_page(const ReceiptResponse& response) const {
  const auto page = std::ranges::find_if(response.pages, [this](const PageProof& proof) {
    bool is_found = false;
    for_each_encoded<Receipt>(proof.page, [&](const Receipt& receipt) {
      is_found = is_found || (receipt.request_id && is_awaited_(*receipt.request_id));
    });
    return is_found;
  });
  return page == response.pages.end() ? nullptr : &*page;
}

Result<ExecutionHeader> ReceiptFetcher::verify_proofs(const ReceiptResponse& response) {
  Result<ExecutionHeader> header = verify_header_chain({response.headers, response.certificate});
  if (!header) return header;
  if (std::ranges::adjacent_find(response.pages, std::greater_equal{}, &PageProof::page_index) !=
      response.pages.end()) {
    return make_error("the page indexes of height {} do not ascend", header->height);
  }
  for (const PageProof& page : response.pages) FURROW_RETURN_IF_ERROR(verify_page(*header, page));
  if (response.certificate != verified_certificate_) {
    FURROW_RETURN_IF_ERROR(epochs_->verify_commit_certificate(context_.verifier, response.certificate));
    verified_certificate_ = response.certificate;
  }
  return header;
}

void ReceiptFetcher::handle_refusal(PeerIndex peer, MonotonicTime now) {
  if (context_.chain.is_validator(peer)) suspend_peer(peer, now + kRefusalSuspension);
}

// A peer that was ahead may have been suspended for a valid certificate.
void ReceiptFetcher::start_epoch(SharedEpochs epochs) {
  epochs_ = std::move(epochs);
  for (Peer& peer : peers_) peer.suspension_end_time = MonotonicTime::min();
}

// A peer forgets what it was asked over an earlier link.
void ReceiptFetcher::handle_link_change(LinkChanged change) {
  links_.apply_change(change);
  if (context_.chain.is_validator(change.peer)) suspend_peer(change.peer, MonotonicTime::min());
}

void ReceiptFetcher::suspend_peer(PeerIndex peer, MonotonicTime end_time) {
  peers_[peer].suspension_end_time = std::max(peers_[peer].suspension_end_time, end_time);
  peers_[peer].is_backup = false;
  if (peer == backup_) backup_.reset();
  if (peer == primary_) set_primary(std::nullopt);
}

void ReceiptFetcher::set_primary(std::optional<PeerIndex> peer) {
  primary_ = peer;
  is_primary_new_ = true;
  race_.reset();
  backup_.reset();
  for (Peer& other : peers_) other.is_backup = false;
}

std::optional<PeerIndex> ReceiptFetcher::choose_peer(NextDeadline& deadline) {
  std::vector<PeerIndex> usable_peers = links_.get_connected_peers();
  std::erase_if(usable_peers, [&](PeerIndex peer) {
    return peer == primary_ || !deadline.poll_timer(peers_[peer].suspension_end_time);
  });
  if (usable_peers.empty()) return std::nullopt;
  std::ranges::shuffle(usable_peers, generator_);
  usable_peers.resize(std::min(usable_peers.size(), kCandidateCount));
  return std::ranges::min(usable_peers, {}, [this](PeerIndex peer) { return links_.get_round_trip(peer); });
}

void ReceiptFetcher::remove_resolved(std::vector<RequestId>& request_ids) const {
  std::erase_if(request_ids, [this](const RequestId& request_id) { return !is_awaited_(request_id); });
}

void ReceiptFetcher::advance(Duration commit_delay, UnixTimeMs now_ms, NextDeadline& deadline) {
  if (race_ && race_->height != Height{} && deadline.poll_timer(race_->deadline)) set_primary(race_->challenger);
  const bool has_due_group = !groups_.empty() && (is_primary_new_ || deadline.poll_timer(groups_.begin()->first));
  if ((unsent_ids_.empty() && !has_due_group) || !deadline.consume_period(next_send_time_, kSendInterval)) return;
  const Duration timeout = std::max({kMinRetryTimeout, kRetryCommitDelayCount * commit_delay,
                                     kMinRetryRoundCount * context_.chain.get_min_block_interval()});
  if (!primary_ && !primary_choices_.is_in_debt(deadline.get_now())) {
    set_primary(choose_peer(deadline));
    if (primary_) primary_choices_.charge_tokens(1, deadline.get_now());
  }
  if (primary_ && is_primary_new_) resend_groups();
  send_new_requests(timeout, deadline);
  retry_overdue_groups(timeout, now_ms, deadline);
}

// What does not fit one message waits for its retry.
void ReceiptFetcher::resend_groups() {
  is_primary_new_ = false;
  ReceiptRequest request;
  for (auto& [retry_time, group] : groups_) {
    if (request.request_ids.size() == ReceiptRequest::kMaxCount) break;
    remove_resolved(group.request_ids);
    append_ids(group.request_ids, request);
  }
  if (!request.request_ids.empty()) context_.outbox.send_to_peer(*primary_, std::move(request));
}

void ReceiptFetcher::send_new_requests(Duration timeout, NextDeadline& deadline) {
  ReceiptRequest request;
  append_ids(unsent_ids_, request);
  unsent_ids_.erase(unsent_ids_.begin(), unsent_ids_.begin() + std::ssize(request.request_ids));
  remove_resolved(request.request_ids);
  if (request.request_ids.empty()) return;
  groups_.emplace(deadline.get_now() + timeout, Group{request.request_ids, timeout});
  start_due_race(request, deadline);
  if (primary_) context_.outbox.send_to_peer(*primary_, std::move(request));
}

void ReceiptFetcher::retry_overdue_groups(Duration timeout, UnixTimeMs now_ms, NextDeadline& deadline) {
  const MonotonicTime now = deadline.get_now();
  ReceiptRequest request;
  while (!groups_.empty() && groups_.begin()->first <= now && request.request_ids.size() < ReceiptRequest::kMaxCount) {
    Group group = std::move(groups_.extract(groups_.begin()).mapped());
    remove_resolved(group.request_ids);
    append_ids(group.request_ids, request);
    // Peers do not search their history for expired requests.
    std::erase_if(group.request_ids, [&](const RequestId& request_id) { return get_expiry_ms(request_id) < now_ms; });
    group.timeout *= 2;
    const MonotonicTime retry_time = now + group.timeout;
    if (!group.request_ids.empty()) groups_.emplace(retry_time, std::move(group));
  }
  if (request.request_ids.empty()) return;
  if (!backup_ || now >= next_backup_time_) {
    backup_ = choose_peer(deadline);
    next_backup_time_ = now + timeout;
  }
  if (!backup_) return;
  peers_[*backup_].is_backup = true;
  retry_count_.add(std::ssize(request.request_ids));
  context_.outbox.send_to_peer(*backup_, std::move(request));
}

}  // namespace furrow::gateway
