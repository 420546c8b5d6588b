#include "gateway/requests/admission_policy.h"

namespace furrow::gateway {
namespace {

// Every bucket of a sender refills within this time.
constexpr Duration kCleanupInterval = std::chrono::seconds{1};

bool names_one_order(const exchange::Action& action) {
  return std::holds_alternative<exchange::CancelOrder>(action) ||
         std::holds_alternative<exchange::CancelOrderById>(action) ||
         std::holds_alternative<exchange::CancelTriggerOrder>(action);
}

// Whether the connection and its address each have only a few of the tracked requests, or a small share of them.
bool is_small_client(const Share& share, std::size_t tracked_count) {
  constexpr std::size_t kMinUnitCount = 4;
  constexpr std::size_t kUnitDivisor = 512;
  // With this much free, can_acquire() allows a connection 2 units, and an address 14.
  const std::size_t unit_count = std::max(kMinUnitCount, tracked_count / kUnitDivisor);
  return share.can_acquire(Resource::tracked_requests, 1, tracked_count + unit_count);
}

// Under rules version 4, these high bytes of a nonce ordered an account's requests. A program that still relies on that
// must not trade without it.
bool has_obsolete_nonce_tag(const exchange::RequestBody& body) {
  const std::uint64_t tag = body.nonce >> 56U;
  return (tag == 0xC5 || tag == 0xC6) && exchange::find_sequence(body) == nullptr &&
         !std::ranges::all_of(body.actions, exchange::is_system_action);
}

// The bridge and the oracles share an id that no account has. An account's trade keys have their own, so that a thief
// behind the owner's address cannot use up the share that the revocation needs. A connection that has both kinds of
// key counts as the owner's.
void assign_share(Share& share, const exchange::RequestBody& body, const exchange::RequestAdmission& verdict) {
  constexpr std::uint64_t kTradeKeyFlag = std::uint64_t{1} << 32U;
  if (!verdict.account) return share.set_account(std::numeric_limits<std::uint64_t>::max());
  const std::uint64_t trade_key_id = verdict.account->value | kTradeKeyFlag;
  if (!exchange::is_signed_by_owner(body)) return share.set_account(trade_key_id);
  share.set_account(verdict.account->value, trade_key_id);
}

RefusedFrame describe_refusal(const exchange::RequestAdmission& verdict) {
  if (verdict.refusal == exchange::RejectReason::unauthorized) {
    return make_refusal(ErrorCode::unknown_account,
                        "the signer is not a trade key of the owner in this validator's committed state");
  }
  if (verdict.refusal != exchange::RejectReason::rate_limited) return make_refusal(ErrorCode::unknown_account);
  RefusedFrame refusal = make_refusal(ErrorCode::rate_limited,
                                      "the account has used up its request allowance, which grows with its equity");
  refusal.retry_after_ms = std::max(verdict.retry_after_ms, std::uint32_t{1});
  return refusal;
}

}  // namespace

RequestPriority get_max_priority(const exchange::ExchangeConfig& config, const exchange::RequestBody& request) {
  if (only_reduces_risk(request)) return RequestPriority::cancel;
  const bool has_only_prices = std::ranges::all_of(request.actions, [](const exchange::Action& action) {
    return std::holds_alternative<exchange::UpdateOraclePrices>(action);
  });
  const bool is_oracle = has_only_prices && std::ranges::count(config.oracle_keys, request.signer) != 0;
  return is_oracle ? RequestPriority::oracle : RequestPriority::normal;
}

RefusalOr<std::optional<AdmissionPolicy::Admission>> AdmissionPolicy::admit_request(const Submission& submission,
                                                                                    Instant now) {
  const bool is_stale = environment_.is_state_stale(now);
  std::optional<RefusedFrame> refusal = find_request_refusal(submission.body, now.unix_ms);
  // A client takes that refusal for "did not execute", which neither a stale state nor an isolated node can tell.
  if (refusal && (is_stale || environment_.admission_refusal == ErrorCode::no_quorum))
    return make_refusal(find_node_refusal(submission, now).value_or(ErrorCode::syncing));
  exchange::RequestAdmission verdict;
  if (!refusal) {
    if (const auto code = find_node_refusal(submission, now)) return make_refusal(*code);
    remove_expired_entries(now.monotonic);
    verdict = check_account(submission.body, now.unix_ms);
    if (!is_stale) refusal = find_state_refusal(submission.body, verdict);
  }
  if (refusal) {
    if (environment_.get_committed_height() < submission.chain_height) return std::optional<Admission>{};
    return *std::move(refusal);
  }

  Share& share = *submission.client->get_share();
  if (!verdict.refusal) assign_share(share, submission.body, verdict);
  // A stale state also approves requests that have already executed, so the limit applies to every request.
  if (is_stale && !share.can_acquire(Resource::optimistic_bytes,
                                     scale_optimistic_bytes(submission.request.bytes.size()), kMinOptimisticBytes)) {
    return make_refusal(ErrorCode::syncing,
                        "this validator is behind the chain, and too many of this client's requests have not executed");
  }
  if (!share.can_acquire(Resource::tracked_requests, 1, environment_.options.max_tracked_requests)) {
    return make_refusal(ErrorCode::overloaded);
  }
  return charge_sender(submission, verdict, now.monotonic);
}

std::optional<RefusedFrame> AdmissionPolicy::find_request_refusal(const exchange::RequestBody& body,
                                                                  UnixTimeMs now_ms) const {
  if (has_obsolete_nonce_tag(body)) {
    return make_refusal(ErrorCode::malformed,
                        fmt::format("the nonce tag 0x{:X} no longer orders requests; upgrade the client, end the "
                                    "request with a sequence action, or use another high byte",
                                    body.nonce >> 56U));
  }
  if (exchange::has_oversized_destination(body)) {
    return make_refusal(ErrorCode::too_large,
                        fmt::format("a destination has over {} bytes; expected 1 to {}",
                                    exchange::kMaxEncodedDestinationBytes, exchange::kMaxDestinationBytes));
  }
  const Genesis& genesis = environment_.get_genesis();
  if (body.expiry_ms - now_ms < genesis.block_interval_ms) return make_refusal(ErrorCode::expiry_too_soon);
  if (is_expiry_too_late(genesis, body.expiry_ms, now_ms)) return make_refusal(ErrorCode::expiry_too_late);
  return std::nullopt;
}

std::optional<ErrorCode> AdmissionPolicy::find_node_refusal(const Submission& submission, Instant now) const {
  // A nearly full disk still admits the higher priorities.
  if (const auto refusal = environment_.get_order_refusal(now); refusal && refusal != ErrorCode::disk_full)
    return refusal;
  return submission.is_signature_valid ? std::nullopt : std::optional{ErrorCode::overloaded};
}

std::optional<RefusedFrame> AdmissionPolicy::find_state_refusal(const exchange::RequestBody& body,
                                                                const exchange::RequestAdmission& verdict) const {
  // The leader chooses the next block's time, so only an earlier block's is a lower bound of that.
  const ExecutionHeader& header = environment_.state->get_header();
  const UnixTimeMs max_expiry_ms = header.time_ms + environment_.get_genesis().max_request_lifetime_ms;
  if (header.height != Height{} && body.expiry_ms > max_expiry_ms) {
    RefusedFrame refusal = make_refusal(
        ErrorCode::expiry_too_late,
        fmt::format("expiry_ms is {}; expected at most {}, the latest block's time plus max_request_lifetime_ms",
                    body.expiry_ms, max_expiry_ms));
    refusal.retry_after_ms = static_cast<std::uint32_t>(body.expiry_ms - max_expiry_ms);
    return refusal;
  }
  if (verdict.is_superseded) return make_refusal(ErrorCode::superseded);
  if (verdict.is_session_table_full) {
    return make_refusal(ErrorCode::overloaded,
                        "the chain has max_sessions sessions; use an existing session or a request without one");
  }
  return verdict.refusal ? std::optional{describe_refusal(verdict)} : std::nullopt;
}

exchange::RequestAdmission AdmissionPolicy::check_account(const exchange::RequestBody& body, UnixTimeMs now_ms) const {
  const auto check_request = [&](std::size_t pending_cost) {
    return environment_.state->get_exchange().check_request(
        body, now_ms, std::min<std::size_t>(pending_cost, std::numeric_limits<std::uint32_t>::max()));
  };
  const auto load = loads_.find(exchange::get_account_key(body));
  if (load == loads_.end()) return check_request(0);
  // Most cancels are free, and few other requests.
  const auto get_pending_cost = [&](bool is_free) {
    return is_free ? load->second.get_key_load(body).pending_free_cost : load->second.pending_cost;
  };
  const bool is_probably_free = only_reduces_risk(body);
  const exchange::RequestAdmission verdict = check_request(get_pending_cost(is_probably_free));
  return verdict.is_free == is_probably_free ? verdict : check_request(get_pending_cost(verdict.is_free));
}

bool AdmissionPolicy::has_committed_predecessor(exchange::RequestBody body, UnixTimeMs now_ms) const {
  if (environment_.is_state_released()) return false;
  auto& sequence = std::get<exchange::Sequence>(body.actions.back());
  sequence = {sequence.after, 0};
  return environment_.state->get_exchange().check_request(body, now_ms, 0).is_superseded;
}

std::size_t AdmissionPolicy::scale_optimistic_bytes(std::size_t size_bytes) const {
  const std::size_t budget_bytes = kMinOptimisticBytes + 2 * std::max(executed_bytes_, previous_executed_bytes_);
  return (size_bytes * kMinOptimisticBytes + budget_bytes - 1) / budget_bytes;
}

RefusalOr<std::optional<AdmissionPolicy::Admission>> AdmissionPolicy::charge_sender(
    const Submission& submission, const exchange::RequestAdmission& verdict, MonotonicTime now) {
  const exchange::RequestBody& body = submission.body;
  const double rate = environment_.options.max_account_requests_per_second;
  const PublicKey& key = verdict.account ? exchange::get_account_key(body) : body.signer;
  SenderLoad& load = loads_.try_emplace(key, rate).first->second;
  KeyLoad& key_load = load.get_key_load(body);
  load.last_request_time = now;
  const RequestPriority max_priority = get_max_priority(environment_.get_exchange_config(), body);
  const bool is_cancel = max_priority == RequestPriority::cancel;
  if (!load.requests.take_tokens(1, now) && !(is_cancel && key_load.extra_cancel_requests.take_tokens(1, now))) {
    return make_refusal(ErrorCode::rate_limited);
  }
  const std::size_t size_bytes = submission.request.bytes.size();
  const bool has_priority =
      is_cancel ? verdict.account && key_load.take_cancel_bytes(submission, now)
                : max_priority == RequestPriority::oracle && load.oracle_bytes.take_tokens(size_bytes, now);
  const bool is_disk_full = environment_.admission_refusal == ErrorCode::disk_full;
  if (!has_priority && is_disk_full) {
    RefusedFrame refusal = make_refusal(ErrorCode::disk_full);
    if (max_priority != RequestPriority::normal) refusal.retry_after_ms = kDiskReserveRetryMs;
    return refusal;
  }

  const bool is_from_small_client = is_small_client(*submission.client->get_share(),
                                                    environment_.listener_share->get_usage(Resource::tracked_requests));
  // The target can be an order that the state does not include yet.
  const bool may_have_target = verdict.is_free || load.pending_order_request_count > 0 ||
                               load.last_order_height > environment_.get_committed_height();
  RequestPriority priority = has_priority ? max_priority : RequestPriority::normal;
  // Few undecided requests bound a client's share of the window, but not what it writes to the disk.
  if (priority == RequestPriority::cancel && !may_have_target && (is_disk_full || !is_from_small_client))
    priority = RequestPriority::unmatched_cancel;
  std::vector<std::size_t> cancel_hashes;
  if (priority == RequestPriority::cancel && is_disk_full) {
    if (auto hashes = key_load.try_record_cancels(body)) {
      cancel_hashes = *std::move(hashes);
    } else {
      priority = RequestPriority::unmatched_cancel;
    }
  }

  const auto cost = static_cast<std::uint32_t>(exchange::get_request_cost(body));
  std::size_t& pending_cost = verdict.is_free ? key_load.pending_free_cost : load.pending_cost;
  pending_cost += cost;
  if (!is_cancel) ++load.pending_order_request_count;
  const std::size_t scaled_bytes = scale_optimistic_bytes(size_bytes);
  // If the client has sent it elsewhere because this node was paused, it has not replayed a committed request.
  const Height chain_height =
      submission.arrival_time < environment_.backlog_end_time ? Height{} : submission.chain_height;
  Charge charge{{&load, {&pending_cost, cost, !is_cancel, &key_load, std::move(cancel_hashes)}},
                {submission.client->get_share(), Resource::optimistic_bytes, verdict.refusal ? scaled_bytes : 0},
                size_bytes,
                scaled_bytes,
                chain_height};
  return std::optional{Admission{priority, std::move(charge), verdict.refusal.has_value(), is_from_small_client,
                                 verdict.funded_action_count}};
}

bool AdmissionPolicy::KeyLoad::take_cancel_bytes(const Submission& submission, MonotonicTime now) {
  const std::size_t size_bytes = submission.request.bytes.size();
  return cancel_bytes.take_tokens(size_bytes, now) || (std::ranges::none_of(submission.body.actions, names_one_order) &&
                                                       extra_cancel_all_bytes.take_tokens(size_bytes, now));
}

std::optional<std::vector<std::size_t>> AdmissionPolicy::KeyLoad::try_record_cancels(
    const exchange::RequestBody& body) {
  std::vector<std::size_t> hashes;
  for (const exchange::Action& action : exchange::get_payload_actions(body)) {
    hashes.push_back(boost::hash_value(encode(action)));
    if (disk_cancel_hashes.contains(hashes.back())) return std::nullopt;
  }
  // A no-op would otherwise never count as a repetition.
  if (hashes.empty()) return std::nullopt;
  disk_cancel_hashes.insert(hashes.begin(), hashes.end());
  return hashes;
}

void AdmissionPolicy::settle_charge(Charge charge, std::optional<Height> height, MonotonicTime now) {
  charge.load.get_deleter().unsettled_cancel_hashes.clear();
  if (height && charge.load.get_deleter().is_order_request) {
    charge.load->last_order_height = std::max(charge.load->last_order_height, *height);
  }
  const bool was_useless = height ? *height <= charge.chain_height : charge.optimistic_bytes.get_amount() != 0;
  if (height && !was_useless) executed_bytes_ += charge.size_bytes;
  if (!was_useless) return;
  // A penalty beyond the client's share would take that of the others.
  const bool is_within_share =
      charge.optimistic_bytes.get_share().can_acquire(Resource::optimistic_bytes, 1, kMinOptimisticBytes);
  if (is_within_share) charge.optimistic_bytes.set_amount(charge.scaled_bytes);
  if (charge.optimistic_bytes.get_amount() != 0)
    penalties_.emplace_back(now + kWastePenalty, std::move(charge.optimistic_bytes));
}

void AdmissionPolicy::remove_expired_entries(MonotonicTime now) {
  if (now < next_cleanup_time_) return;
  next_cleanup_time_ = now + kCleanupInterval;
  previous_executed_bytes_ = std::exchange(executed_bytes_, 0);
  if (environment_.admission_refusal != ErrorCode::disk_full) {
    for (auto& [key, load] : loads_) load.owner_key.disk_cancel_hashes = load.trade_keys.disk_cancel_hashes = {};
  }
  std::erase_if(loads_, [&](const auto& entry) {
    const SenderLoad& load = entry.second;
    return load.owner_key.disk_cancel_hashes.empty() && load.trade_keys.disk_cancel_hashes.empty() &&
           load.pending_cost + load.owner_key.pending_free_cost + load.trade_keys.pending_free_cost == 0 &&
           load.last_request_time + kCleanupInterval <= now &&
           load.last_order_height <= environment_.get_committed_height();
  });
  while (!penalties_.empty() && penalties_.front().first <= now) penalties_.pop_front();
}

}  // namespace furrow::gateway
