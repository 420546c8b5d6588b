#include "client/session.h"

#include <ranges>

#include "common/assert.h"
#include "exchange_api/subaccounts.h"

namespace furrow::client {
namespace {

using exchange::Action;

bool contains_action(const VersionedRequest& request, const Action& action) {
  return std::ranges::count(request.body.actions, action) > 0;
}

bool contains_cancel(const VersionedRequest& request) {
  return std::ranges::any_of(request.body.actions, is_cancel_or_revocation);
}

bool has_only_cancels(const VersionedRequest& request) {
  return std::ranges::all_of(request.body.actions, is_cancel_or_revocation);
}

bool is_cancel_all(const VersionedRequest& request) {
  return contains_action(request, exchange::CancelAll{}) && has_only_cancels(request);
}

bool revokes_signer(const VersionedRequest& request, const Session& session) {
  return exchange::is_signed_by_owner(request.body) &&
         contains_action(request, exchange::RevokeTradeKey{session.signer});
}

bool is_schedule(const Action& action) { return std::holds_alternative<exchange::ScheduleCancelAll>(action); }

bool contains_schedule(const VersionedRequest& request) {
  return std::ranges::any_of(request.body.actions, is_schedule);
}

// Any action that is neither an order nor a cancel counts as a payment.
bool contains_payment(const VersionedRequest& request) {
  return std::ranges::any_of(request.body.actions, [](const Action& action) {
    return !is_cancel_or_revocation(action) && !contains_order({&action, 1});
  });
}

// Whether `later` leaves the same state with or without the cancel `earlier` before it.
bool repeats_cancel(const Action& later, const Action& earlier) {
  if (is_schedule(earlier)) return is_schedule(later);
  return later == earlier || (std::holds_alternative<exchange::CancelAll>(later) && exchange::is_cancel(earlier) &&
                              !std::holds_alternative<exchange::CancelTriggerOrder>(earlier));
}

bool repeats_all_cancels(const VersionedRequest& later, const VersionedRequest& earlier) {
  const auto cancels_end = std::ranges::find_if_not(later.body.actions, is_cancel_or_revocation);
  return std::ranges::all_of(earlier.body.actions, [&](const Action& action) {
    return !is_cancel_or_revocation(action) ||
           std::any_of(later.body.actions.begin(), cancels_end,
                       [&](const Action& cancel) { return repeats_cancel(cancel, action); });
  });
}

// Whether no version can execute in a later block. One may have executed.
bool is_obsolete(const VersionedRequest& request, ClientTime time) {
  return request.number <= request.session->proven_number || time.verified_ms > request.deadline_ms;
}

bool is_revoked(const VersionedRequest& request) {
  return request.submission_index < request.session->revocation_index;
}

// Whether `request` is unsent, and its cancels leave the same state after a cancel-all as before it.
bool can_follow_cancel_all(const VersionedRequest& request) {
  return !request.is_sent() && std::ranges::none_of(request.body.actions, [](const Action& action) {
    return is_schedule(action) || std::holds_alternative<exchange::RevokeTradeKey>(action);
  });
}

// Whether an action of `request` that is not a cancel can still execute.
bool can_execute_other_actions(const VersionedRequest& request, ClientTime time) {
  if (has_only_cancels(request) || time.verified_ms > request.body.expiry_ms) return false;
  return request.is_sent() ? request.versions.front().kind == VersionKind::full : !request.is_abandoned;
}

// False if at most cancels remain of `earlier`, and those find no order after `cancel_all` or can follow it.
bool can_change_state_after(const VersionedRequest& cancel_all, const VersionedRequest& earlier, ClientTime time) {
  return can_execute_other_actions(earlier, time) || contains_schedule(earlier) ||
         !(repeats_all_cancels(cancel_all, earlier) || can_follow_cancel_all(earlier));
}

bool has_sent_successor(const VersionedRequest& request) {
  const auto& requests = request.session->requests;
  const auto successor = std::next(requests.iterator_to(request));
  return successor != requests.end() && successor->is_sent();
}

VersionKind choose_version_kind(const VersionedRequest& request) {
  if (!request.is_abandoned) return VersionKind::full;
  if (!contains_cancel(request)) return VersionKind::no_op;
  return has_only_cancels(request) ? VersionKind::full : VersionKind::cancels;
}

}  // namespace

bool contains_order(std::span<const Action> actions) {
  return std::ranges::any_of(actions, [](const Action& action) {
    return std::holds_alternative<exchange::PlaceOrder>(action) ||
           std::holds_alternative<exchange::PlaceBracketOrder>(action) ||
           std::holds_alternative<exchange::ReplaceOrder>(action);
  });
}

bool is_cancel_or_revocation(const Action& action) {
  return exchange::is_cancel(action) || std::holds_alternative<exchange::RevokeTradeKey>(action);
}

void AccountSessions::add_request(VersionedRequest& request, exchange::RequestBody body, const crypto::Signer& signer,
                                  ClientTime time) {
  const auto sequence = std::get<exchange::Sequence>(body.actions.back());
  body.actions.pop_back();
  const auto entry = std::ranges::find_if(
      sessions_, [&](const Session& session) { return session.signer == body.signer && session.nonce == body.nonce; });
  Session& session = entry != sessions_.end() ? *entry : sessions_.emplace_back(Session{body.signer, body.nonce});
  FURROW_ASSERT(session.requests.empty() || session.requests.back().number < sequence.number,
                "number {} is not above the session's earlier numbers", sequence.number);
  request.session = &session;
  request.signer = &signer;
  request.number = sequence.number;
  request.versions.back().after = sequence.after;
  request.submission_index = ++submission_count_;
  request.body = std::move(body);
  keep_cancel_deadline(request, time);
  const UnixTimeMs expiry_ms = request.body.expiry_ms;
  // A version executes after verified_ms, and at most one lifetime before its expiry. The session's record then lasts
  // for a lifetime, so every receipt up to the deadline shows that execution.
  request.deadline_ms = std::max(expiry_ms, time.verified_ms + chain_.get_genesis().max_request_lifetime_ms);
  request.earlier_expiry_ms = std::exchange(latest_expiry_ms_, std::max(latest_expiry_ms_, expiry_ms));
  request.half_lifetime_ms = (expiry_ms - std::min(expiry_ms, time.now_ms)) / 2;
  session.requests.push_back(request);
  if (!contains_cancel(request)) return;
  repeat_schedule(request);
  pass_waiting_cancels(request, time);
  request.session->cancels.push_back(request);
  request.session->cancel_index = request.submission_index;
  if (!contains_schedule(request)) return;
  ++request.session->schedule_count;
  latest_schedule_ = *std::ranges::find_if(request.body.actions | std::views::reverse, is_schedule);
}

void AccountSessions::repeat_schedule(VersionedRequest& request) const {
  if (!signs_substitutes_ || std::ranges::none_of(sessions_, &Session::schedule_count) || !is_cancel_all(request) ||
      contains_schedule(request) || request.body.actions.size() >= exchange::kMaxActionsPerRequest)
    return;
  request.body.actions.push_back(latest_schedule_);
  sign_version(request, VersionKind::full, 0, request.body.expiry_ms);
}

// Without a recent block, a request's expiry is its deadline. Its cancels are then sent alone, with a later expiry.
void AccountSessions::keep_cancel_deadline(VersionedRequest& request, ClientTime time) const {
  const UnixTimeMs max_lifetime_ms = chain_.get_genesis().max_request_lifetime_ms;
  const UnixTimeMs expiry_ms = time.now_ms + (max_lifetime_ms / 2);
  const bool is_block_old = time.verified_ms != 0 && time.verified_ms + max_lifetime_ms < expiry_ms;
  if (!signs_substitutes_ || !is_block_old || request.body.expiry_ms >= expiry_ms || !contains_cancel(request) ||
      has_only_cancels(request))
    return;
  request.is_abandoned = true;
  request.body.expiry_ms = expiry_ms;
}

// A cancel-all would end the earlier cancels of its session that it does not repeat. If those wait for another session,
// it therefore moves to a new one. The orders and payments that wait with them fail.
void AccountSessions::pass_waiting_cancels(VersionedRequest& request, ClientTime time) {
  if (!signs_substitutes_ || !is_cancel_all(request)) return;
  const VersionedRequest* const predecessor = find_predecessor(request, time);
  if (predecessor == nullptr || predecessor->is_sent() || !awaits_other_session(*predecessor, time)) return;
  Session& session = *request.session;
  auto unsent = session.requests | std::views::filter([&](const VersionedRequest& earlier) {
                  return &earlier != &request && !earlier.is_sent();
                });
  if (!std::ranges::all_of(unsent, can_follow_cancel_all)) return;
  for (VersionedRequest& earlier : unsent) earlier.is_abandoned |= !has_only_cancels(earlier);
  session.requests.pop_back();
  request.body.nonce = request.versions.back().request.id.get_prefix();
  request.session = &sessions_.emplace_back(Session{request.body.signer, request.body.nonce});
  request.session->requests.push_back(request);
  sign_version(request, VersionKind::full, 0, request.body.expiry_ms);
}

SendStep AccountSessions::prepare_send(VersionedRequest& request, ClientTime time, bool is_lost) {
  if (is_obsolete(request, time) || is_revoked(request)) return SendStep::stop;
  request.is_abandoned = request.is_abandoned || must_abandon(request, time, is_lost);
  if (request.is_abandoned && !(signs_substitutes_ && can_expire_by(request, request.deadline_ms, time)))
    return SendStep::stop;
  const VersionKind kind = choose_version_kind(request);
  if (kind == VersionKind::no_op && request.session->no_op_request != &request) {
    // The receipt of any later request proves as much as a no-op's.
    if (!request.is_sent() || has_sent_successor(request)) return SendStep::stop;
    if (request.session->no_op_request != nullptr) return SendStep::wait;
  }
  if (!request.is_sent() && awaits_other_session(request, time)) return SendStep::wait;
  return prepare_version(request, kind, time, is_lost);
}

SendStep AccountSessions::prepare_version(VersionedRequest& request, VersionKind kind, ClientTime time, bool is_lost) {
  const VersionedRequest* predecessor = find_predecessor(request, time);
  if (predecessor != nullptr && !predecessor->is_sent()) return SendStep::wait;
  const RequestVersion& last = request.versions.back();
  const UnixTimeMs last_expiry_ms = get_expiry_ms(last.request.id);
  // A payment has one request id, under which its sender and a bridge can look it up.
  const bool has_fixed_bytes = request.is_sent() && kind == VersionKind::full && contains_payment(request);
  const bool has_required_after =
      predecessor != nullptr ? last.after == predecessor->number : last.after <= request.session->proven_number;
  const bool is_outdated = last.kind != kind || !(has_required_after || has_fixed_bytes) ||
                           (request.is_abandoned && !can_expire_by(request, last_expiry_ms, time));
  // A validator ignores a copy of what it still holds, so an open-loop client waits for the report of the skip.
  const bool is_predecessor_resent =
      signs_substitutes_ && predecessor != nullptr && predecessor->send_index > request.send_index;
  if (request.is_sent() && !is_lost && !is_outdated && !is_predecessor_resent) return SendStep::keep;
  // Without substitutes, a cancel that expires gets all its successors skipped. If the oldest request of a
  // backlog had no time to commit, that would repeat for each request, and none would ever execute.
  const UnixTimeMs margin_ms = std::min<UnixTimeMs>(time.result_timeout_ms, request.half_lifetime_ms);
  if (!signs_substitutes_ && !can_expire_by(request, request.body.expiry_ms - margin_ms, time)) {
    request.is_abandoned = true;
    return SendStep::stop;
  }

  // Leaders drop the bytes that an uncommitted block holds, even if that block has skipped them. An open-loop
  // client accepts that delay, because it cannot sign its whole backlog again as fast as that grows.
  const bool may_be_skipped = signs_substitutes_ && predecessor != nullptr && last.may_execute() && !has_fixed_bytes &&
                              request.versions.size() < kMaxVersionCount;
  const bool needs_new_version = is_outdated || may_be_skipped;
  const UnixTimeMs expiry_ms = needs_new_version ? choose_expiry(request, time) : last_expiry_ms;
  if (!is_expiry_safe(request, expiry_ms, time)) {
    if (is_outdated || !request.is_sent()) return SendStep::wait;
  } else if (needs_new_version) {
    sign_version(request, kind, predecessor != nullptr ? predecessor->number : 0, expiry_ms);
  }
  if (kind == VersionKind::no_op) request.session->no_op_request = &request;
  request.send_index = ++send_count_;
  return SendStep::send;
}

// Returns the latest earlier request with a cancel that can still execute and that `request` does not repeat.
const VersionedRequest* AccountSessions::find_predecessor(VersionedRequest& request, ClientTime time) const {
  auto& cancels = request.session->cancels;
  std::uint64_t& max_number = request.max_predecessor_number;
  for (max_number = std::min(max_number, request.number - 1); max_number > 0;) {
    const auto end = cancels.upper_bound(max_number);
    if (end == cancels.begin()) break;
    VersionedRequest& earlier = *std::prev(end);
    const bool is_dropped = earlier.is_abandoned && !signs_substitutes_;
    if (is_dropped || is_obsolete(earlier, time) || is_revoked(earlier)) {
      earlier.CancelHook::unlink();
    } else if (repeats_all_cancels(request, earlier)) {
      max_number = std::min(earlier.max_predecessor_number, earlier.number - 1);
    } else {
      max_number = earlier.number;
      return &earlier;
    }
  }
  max_number = 0;
  return nullptr;
}

bool AccountSessions::awaits_other_session(const VersionedRequest& request, ClientTime time) const {
  return std::ranges::any_of(sessions_, [&](const Session& session) {
    if (&session == request.session) return false;
    // A key that is added again could execute its requests from before the revocation.
    const bool adds_key = contains_action(request, exchange::AddTradeKey{session.signer});
    // A thief can keep the requests of a stolen key undecided.
    const bool ends_key = revokes_signer(request, session) && contains_action(request, exchange::CancelAll{});
    if (ends_key && !adds_key) return false;
    const bool passes_cancels = is_cancel_all(request);
    return time.verified_ms < session.unknown_expiry_ms ||
           std::ranges::any_of(
               session.requests,
               [&](const VersionedRequest& other) {
                 return other.submission_index < request.submission_index && !is_obsolete(other, time) &&
                        (adds_key || !is_revoked(other)) &&
                        (!passes_cancels || can_change_state_after(request, other, time));
               });
  });
}

bool AccountSessions::must_abandon(const VersionedRequest& request, ClientTime time, bool is_lost) const {
  if (!request.is_sent()) return request.body.expiry_ms < time.now_ms;
  if (!can_expire_by(request, request.body.expiry_ms, time)) return true;
  // A cancel of another session waits for no retry of an order or payment. One in flight is as fast as its no-op.
  return is_lost && std::ranges::any_of(sessions_, [&](const Session& session) {
           return &session != request.session && session.cancel_index > request.submission_index;
         });
}

// Validators refuse a request that has less than one block interval left. Each version needs an expiry of its own.
bool AccountSessions::can_expire_by(const VersionedRequest& request, UnixTimeMs expiry_ms, ClientTime time) const {
  return time.now_ms + chain_.get_genesis().block_interval_ms + request.versions.size() <= expiry_ms;
}

UnixTimeMs AccountSessions::choose_expiry(const VersionedRequest& request, ClientTime time) const {
  // Half of the chain's limit allows for the difference between the clocks.
  const UnixTimeMs renewed_expiry_ms = time.now_ms + (chain_.get_genesis().max_request_lifetime_ms / 2);
  UnixTimeMs expiry_ms =
      request.is_abandoned ? std::min(request.deadline_ms, renewed_expiry_ms) : request.body.expiry_ms;
  const auto has_expiry = [&](const RequestVersion& version) { return get_expiry_ms(version.request.id) == expiry_ms; };
  while (request.is_sent() && std::ranges::any_of(request.versions, has_expiry)) --expiry_ms;
  return expiry_ms;
}

// Whether the session record that a version with `expiry_ms` would leave outlasts everything that was signed before it.
// Otherwise an earlier request with a distant expiry, as from a fast clock, could execute after the record's removal.
bool AccountSessions::is_expiry_safe(const VersionedRequest& request, UnixTimeMs expiry_ms, ClientTime time) const {
  return std::max(request.earlier_expiry_ms, request.body.expiry_ms) <=
         std::max(expiry_ms, time.verified_ms + chain_.get_genesis().max_request_lifetime_ms);
}

void AccountSessions::sign_version(VersionedRequest& request, VersionKind kind, std::uint64_t after,
                                   UnixTimeMs expiry_ms) const {
  exchange::RequestBody body = request.body;
  body.expiry_ms = expiry_ms;
  if (kind != VersionKind::full) std::erase_if(body.actions, std::not_fn(is_cancel_or_revocation));
  body.actions.emplace_back(exchange::Sequence{request.number, after});
  if (!request.is_sent()) request.versions.clear();
  request.versions.push_back({sign_request(chain_.get_id(), body, *request.signer), kind, after});
}

std::vector<VersionedRequest*> AccountSessions::apply_receipt(VersionedRequest& request, VersionKind kind,
                                                              std::uint64_t previous_number, UnixTimeMs block_time_ms) {
  Session& session = *request.session;
  session.proven_number = std::max(session.proven_number, request.number);
  if (kind != VersionKind::no_op && exchange::is_signed_by_owner(request.body)) {
    for (Session& other : sessions_) {
      if (other.signer != session.signer && contains_action(request, exchange::RevokeTradeKey{other.signer}))
        other.revocation_index = std::max(other.revocation_index, request.submission_index);
    }
  }
  std::vector<VersionedRequest*> disproved;
  for (auto entry = std::reverse_iterator{session.requests.iterator_to(request)};
       entry.base() != session.requests.begin() && entry->number > previous_number; ++entry) {
    if (block_time_ms <= entry->deadline_ms) disproved.push_back(&*entry);
  }
  std::ranges::reverse(disproved);
  return disproved;
}

bool AccountSessions::is_renewable(const VersionedRequest& request, ClientTime time) const {
  return signs_substitutes_ && contains_cancel(request) && !is_obsolete(request, time) && !is_revoked(request) &&
         can_expire_by(request, request.deadline_ms, time);
}

void AccountSessions::remove_request(VersionedRequest& request, bool is_decided) {
  Session& session = *request.session;
  if (session.no_op_request == &request) session.no_op_request = nullptr;
  if (contains_schedule(request)) --session.schedule_count;
  if (!is_decided)
    session.unknown_expiry_ms = std::max(session.unknown_expiry_ms, get_last_effect_time_ms(request.versions));
  request.CancelHook::unlink();
  session.requests.erase(session.requests.iterator_to(request));
}

bool AccountSessions::has_requests() const {
  return std::ranges::any_of(sessions_, [](const Session& session) { return !session.requests.empty(); });
}

}  // namespace furrow::client
