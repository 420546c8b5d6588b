#include "gateway/requests/admission_policy.h"

namespace furrow::gateway {
namespace {

// What one sender may put into the mempool's reserves. Its further requests have normal priority.
constexpr std::size_t kOracleBytesPerSecond = 128 * kKibibyte;
constexpr std::size_t kCancelBytesPerSecond = 32 * kKibibyte;
// An account that has used that up on single cancels can still cancel all of its orders.
constexpr std::size_t kCancelAllBytesPerSecond = kCancelBytesPerSecond + 2 * kKibibyte;

bool names_one_order(const exchange::Action& action) {
  return std::holds_alternative<exchange::CancelOrder>(action) ||
         std::holds_alternative<exchange::CancelOrderById>(action);
}

bool has_open_target(const exchange::ExchangeReader& exchange, exchange::AccountId account,
                     const exchange::Action& cancel) {
  if (const auto* by_client_id = std::get_if<exchange::CancelOrder>(&cancel)) {
    return exchange.find_client_order(account, by_client_id->client_order_id).has_value();
  }
  if (const auto* by_order_id = std::get_if<exchange::CancelOrderById>(&cancel)) {
    const auto order = exchange.find_order(by_order_id->order_id);
    return order && order->account == account;
  }
  return !exchange.list_open_orders(account, {}, 1).orders.empty();
}

RefusedFrame describe_refusal(const exchange::RequestAdmission& verdict) {
  if (verdict.refusal == exchange::RejectReason::unauthorized) {
    return make_refusal(ErrorCode::unknown_account,
                        "the signer is not a trade key of the owner in this validator's committed state");
  }
  if (verdict.refusal != exchange::RejectReason::rate_limited) return make_refusal(ErrorCode::unknown_account);
  RefusedFrame refusal = make_refusal(ErrorCode::rate_limited,
                                      "the account has used up its request allowance, which grows with its collateral");
  refusal.retry_after_ms = std::max(verdict.retry_after_ms, std::uint32_t{1});
  return refusal;
}

}  // namespace

RequestPriority get_max_priority(const exchange::ExchangeConfig& config, const exchange::RequestBody& request) {
  if (exchange::is_cancel_only(request)) return RequestPriority::cancel;
  const bool has_only_prices = std::ranges::all_of(request.actions, [](const exchange::Action& action) {
    return std::holds_alternative<exchange::UpdateOraclePrices>(action);
  });
  const bool is_oracle = has_only_prices && std::ranges::count(config.oracle_keys, request.signer) != 0;
  return is_oracle ? RequestPriority::oracle : RequestPriority::normal;
}

RefusalOr<AdmissionPolicy::Admission> AdmissionPolicy::admit_request(const Submission& submission, Instant now) {
  if (const auto code = check_node_and_expiry(submission, now)) return make_refusal(*code);
  start_second(now.unix_ms);
  const exchange::RequestBody& body = submission.body;
  const auto known_load = loads_.find(exchange::get_account_key(body));
  const std::size_t pending_cost = known_load == loads_.end() ? 0 : known_load->second.pending_cost;
  const exchange::RequestAdmission verdict = environment_.state->get_exchange().check_request(
      body, now.unix_ms, std::min<std::size_t>(pending_cost, std::numeric_limits<std::uint32_t>::max()));
  if (verdict.refusal) return describe_refusal(verdict);

  const std::optional<exchange::AccountId> account = verdict.account;
  SenderLoad& load = loads_[account ? exchange::get_account_key(body) : body.signer];
  const bool is_cancel_only = exchange::is_cancel_only(body);
  const std::uint64_t limit = environment_.options.max_account_requests_per_second;
  if (load.request_count >= (is_cancel_only ? 2 * limit : limit)) return make_refusal(ErrorCode::rate_limited);
  const RequestPriority priority = choose_priority(submission, account, load);
  if (priority == RequestPriority::normal && environment_.admission_refusal == ErrorCode::disk_full) {
    return make_refusal(ErrorCode::disk_full);
  }

  const auto cost = static_cast<std::uint32_t>(exchange::get_request_cost(body));
  ++load.request_count;
  load.pending_cost += cost;
  if (!is_cancel_only) ++load.pending_order_request_count;
  if (priority != RequestPriority::normal) load.priority_bytes += submission.request.bytes.size();
  return Admission{priority, account, Charge{&load, {cost, !is_cancel_only}}};
}

std::optional<ErrorCode> AdmissionPolicy::check_node_and_expiry(const Submission& submission, Instant now) const {
  const Genesis& genesis = environment_.get_genesis();
  const UnixTimeMs expiry_ms = submission.body.expiry_ms;
  if (expiry_ms - now.unix_ms < genesis.block_interval_ms) return ErrorCode::expiry_too_soon;
  if (!is_within_lifetime(expiry_ms, now.unix_ms, genesis.max_request_lifetime_ms)) return ErrorCode::expiry_too_late;
  // A nearly full disk has a reserve for the higher priorities.
  if (const auto refusal = environment_.get_order_refusal(now); refusal && refusal != ErrorCode::disk_full)
    return refusal;
  return submission.is_signature_valid ? std::nullopt : std::optional{ErrorCode::overloaded};
}

void AdmissionPolicy::start_second(UnixTimeMs now_ms) {
  if (current_second_ == now_ms / 1000) return;
  current_second_ = now_ms / 1000;
  std::erase_if(loads_, [](const auto& entry) { return entry.second.pending_cost == 0; });
  for (auto& [key, load] : loads_) load = {load.pending_cost, load.pending_order_request_count};
}

RequestPriority AdmissionPolicy::choose_priority(const Submission& submission,
                                                 std::optional<exchange::AccountId> account,
                                                 const SenderLoad& load) const {
  const RequestPriority max_priority = get_max_priority(environment_.get_genesis().exchange, submission.body);
  const std::size_t size_bytes = load.priority_bytes + submission.request.bytes.size();
  if (max_priority == RequestPriority::oracle && size_bytes <= kOracleBytesPerSecond) return max_priority;
  if (max_priority != RequestPriority::cancel || !account) return RequestPriority::normal;
  const std::vector<exchange::Action>& cancels = submission.body.actions;
  if (size_bytes > (std::ranges::any_of(cancels, names_one_order) ? kCancelBytesPerSecond : kCancelAllBytesPerSecond)) {
    return RequestPriority::normal;
  }
  const auto is_effective = [&](const exchange::Action& cancel) {
    return has_open_target(environment_.state->get_exchange(), *account, cancel);
  };
  // The target can be an order that has not committed yet.
  const bool can_remove_order = load.pending_order_request_count > 0 || std::ranges::any_of(cancels, is_effective);
  return can_remove_order ? RequestPriority::cancel : RequestPriority::normal;
}

}  // namespace furrow::gateway
