#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <list>

#include "client/submission.h"
#include "protocol/genesis.h"

// The client's half of the session rule: which version of a request may be sent, and what a receipt proves. It has no
// I/O and reads no clock. journal/cpp-client-sessions.md gives the reasons.
namespace furrow::client {

// Whether any of `actions` places or replaces an order.
[[nodiscard]] bool contains_order(std::span<const exchange::Action> actions);
// Later requests wait for such an action. In this file, "cancel" includes the revocation of a trade key.
[[nodiscard]] bool is_cancel_or_revocation(const exchange::Action& action);

struct ClientTime {
  UnixTimeMs now_ms = 0;                // This machine's clock. No proof depends on it.
  UnixTimeMs verified_ms = 0;           // The latest proven block time, or 0.
  std::uint32_t result_timeout_ms = 0;  // The time within which nearly all requests commit.
};

struct Session;

using CancelHook = boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>,
                                                   boost::intrusive::optimize_size<true>>;

// A submission and its signed versions, of which at most one executes.
struct VersionedRequest : boost::intrusive::list_base_hook<boost::intrusive::tag<Session>>, CancelHook {
  std::vector<RequestVersion> versions;  // Never empty. Only the last is sent again.
  std::uint64_t send_index = 0;          // Orders the latest sends of an account's requests. 0 while unsent.
  bool is_abandoned = false;             // Only its cancels are still sent.

  // The other members are set only in a session.
  Session* session = nullptr;
  const crypto::Signer* signer = nullptr;
  exchange::RequestBody body;  // Of the first version, without its `sequence`.
  std::uint64_t number = 0;
  std::uint64_t submission_index = 0;
  UnixTimeMs deadline_ms = 0;        // No version expires later, and no later receipt disproves it.
  UnixTimeMs earlier_expiry_ms = 0;  // The latest expiry of the account's earlier submissions.
  UnixTimeMs half_lifetime_ms = 0;
  std::uint64_t max_predecessor_number = UINT64_MAX;  // It repeats the pending cancels between that number and its own.

  [[nodiscard]] bool is_sent() const { return send_index != 0; }
};

struct RequestNumber {
  using type = std::uint64_t;  // NOLINT(readability-identifier-naming): Boost requires the name.
  [[nodiscard]] type operator()(const VersionedRequest& request) const { return request.number; }
};

struct Session {
  PublicKey signer;
  std::uint64_t nonce = 0;
  // The requests without an outcome, by number.
  boost::intrusive::list<VersionedRequest, boost::intrusive::base_hook<VersionedRequest::list_base_hook>> requests;
  // Those with a cancel. find_predecessor removes the ones that no request can wait for.
  boost::intrusive::set<VersionedRequest, boost::intrusive::key_of_value<RequestNumber>,
                        boost::intrusive::constant_time_size<false>>
      cancels;
  std::uint64_t proven_number = 0;  // The highest that has a verified receipt.
  const VersionedRequest* no_op_request = nullptr;
  std::size_t schedule_count = 0;  // Of `requests` with a schedule.
  // Submission indexes: of its latest cancel, and of the latest executed revocation of `signer`.
  std::uint64_t cancel_index = 0;
  std::uint64_t revocation_index = 0;
  // Up to this block time, a request that was removed with an unknown outcome can execute.
  UnixTimeMs unknown_expiry_ms = 0;
};

enum class SendStep : std::uint8_t {
  send,  // Send the last version now.
  keep,  // The last version is in flight.
  wait,  // Ask again after a receipt, a removal or a later verified time.
  stop,  // No version is sent any more.
};

// The sessions of one account. Its requests take effect at most once and in the order of add_request, and none
// executes before each earlier cancel has taken effect or missed its deadline. The caller owns the requests.
class AccountSessions {
 public:
  // Beyond this many versions, a request is signed again only if its content must change.
  static constexpr std::size_t kMaxVersionCount = 32;

  // Without `signs_substitutes`, an abandoned request is dropped with its cancels.
  AccountSessions(const Chain& chain, bool signs_substitutes) : chain_{chain}, signs_substitutes_{signs_substitutes} {}

  // `request` has one version, with `body`. That ends with a `sequence` whose number exceeds the session's earlier
  // ones. If its `after` is not the required one, that version is replaced and never sent. So is that of a
  // cancel-all to which the latest schedule is appended, so that it need not wait for a pending one.
  void add_request(VersionedRequest& request, exchange::RequestBody body, const crypto::Signer& signer,
                   ClientTime time);
  // Call it for a session's requests in order. `is_lost` means that the last send was refused or has timed out. It can
  // abandon the request and append a version.
  [[nodiscard]] SendStep prepare_send(VersionedRequest& request, ClientTime time, bool is_lost);
  // Takes the verified receipt of a version of `request`. Returns the other requests that it proves never to execute.
  [[nodiscard]] std::vector<VersionedRequest*> apply_receipt(VersionedRequest& request, VersionKind kind,
                                                             std::uint64_t previous_number, UnixTimeMs block_time_ms);
  // Whether the cancels of `request` will be signed again when its versions expire.
  [[nodiscard]] bool is_renewable(const VersionedRequest& request, ClientTime time) const;
  // Unless `is_decided`, the other sessions wait for its versions to expire.
  static void remove_request(VersionedRequest& request, bool is_decided);
  [[nodiscard]] bool has_requests() const;

 private:
  [[nodiscard]] const VersionedRequest* find_predecessor(VersionedRequest& request, ClientTime time) const;
  [[nodiscard]] bool awaits_other_session(const VersionedRequest& request, ClientTime time) const;
  [[nodiscard]] bool must_abandon(const VersionedRequest& request, ClientTime time, bool is_lost) const;
  [[nodiscard]] bool can_expire_by(const VersionedRequest& request, UnixTimeMs expiry_ms, ClientTime time) const;
  [[nodiscard]] UnixTimeMs choose_expiry(const VersionedRequest& request, ClientTime time) const;
  [[nodiscard]] bool is_expiry_safe(const VersionedRequest& request, UnixTimeMs expiry_ms, ClientTime time) const;
  [[nodiscard]] SendStep prepare_version(VersionedRequest& request, VersionKind kind, ClientTime time, bool is_lost);
  void keep_cancel_deadline(VersionedRequest& request, ClientTime time) const;
  void repeat_schedule(VersionedRequest& request) const;
  void pass_waiting_cancels(VersionedRequest& request, ClientTime time);
  void sign_version(VersionedRequest& request, VersionKind kind, std::uint64_t after, UnixTimeMs expiry_ms) const;

  const Chain& chain_;
  bool signs_substitutes_;
  std::list<Session> sessions_;
  std::uint64_t submission_count_ = 0;
  std::uint64_t send_count_ = 0;
  UnixTimeMs latest_expiry_ms_ = 0;
  exchange::Action latest_schedule_;
};

}  // namespace furrow::client
