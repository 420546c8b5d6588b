#pragma once

#include "mempool/budget_reporter.h"
#include "mempool/entry/open_requests.h"

namespace furrow::mempool {

// While this validator is warned, passes the cost of requests that do not execute on to their senders.
//
// A request has two *payers*: its account, and the address that submitted it. Neither alone is to blame, because anyone
// can submit an account's requests, and clients can share an address. A payer's *usage* is its uncommitted bytes plus
// its debt. Its limits fall with the validator's balance, so the largest debtors are refused first.
//
// Accounts and addresses are cheap, so two parts of the balance are out of their reach. One is for accounts with
// capital. The other is each client's *credit*: half of what its executed requests have added to the balance.
class SignerLimiter {
 public:
  // The large limit is a share of the balance above this.
  static constexpr std::size_t kReserveBytes = AuthorBudgets::kWarnedBalanceBytes / 2;
  static constexpr Duration kDebtHalfLife = std::chrono::hours{1};
  // Beyond this many payers, a new one has no usage. Beyond half as many, a client gets no first credit.
  static constexpr std::size_t kPayerCapacity = 100'000;

  SignerLimiter(const NetworkView& view, const BudgetReporter& reporter, const OpenRequests& requests)
      : view_{view}, reporter_{reporter}, requests_{requests} {}

  [[nodiscard]] bool is_within_limit(const SubmitRequests::Entry& entry, std::optional<PeerIndex> follower,
                                     MonotonicTime now);
  void record_admission(const SubmitRequests::Entry& entry, std::optional<PeerIndex> follower);
  // Requests of this validator have committed.
  void mark_outdated() { are_uncommitted_bytes_current_ = false; }
  // For a request in a committed batch of this validator. One that was admitted before the warning has no payers.
  void charge_payers(ByteView request, std::size_t size_bytes);
  // The same for a duplicate that is free here, if the peers soon report that they charge for its signer's duplicates.
  void defer_charge(ByteView request, std::size_t size_bytes, MonotonicTime now);
  void credit_payers(ByteView request, std::size_t size_bytes);
  // Whether a request was refused recently. Only broadcast requests add to the balance and earn credit.
  [[nodiscard]] bool needs_broadcast(MonotonicTime now) const { return now < broadcast_end_time_; }
  [[nodiscard]] bool has_payers() const { return !usages_.empty(); }
  // Call it a few times a second.
  void expire_usage(MonotonicTime now);

 private:
  // Secret hashes. The first two differ for cancels and orders, which thus have their own usage.
  struct Payers {
    std::size_t account = 0;  // Its owner key, or all its trade keys.
    std::size_t address = 0;
    std::size_t client = 0;  // The signer at the address.
  };

  struct Usage {
    [[nodiscard]] std::size_t get_used_bytes() const { return debt_bytes + uncommitted_bytes; }
    [[nodiscard]] std::size_t get_unused_credit_bytes() const {
      return credit_bytes - std::min(credit_bytes, uncommitted_bytes);
    }

    std::size_t debt_bytes = 0;    // Of an account or an address.
    std::size_t credit_bytes = 0;  // Of a client.
    std::size_t uncommitted_bytes = 0;
  };

  struct DeferredCharge {
    PublicKey signer;
    Payers payers{};
    std::size_t size_bytes = 0;
    MonotonicTime commit_time;
  };

  [[nodiscard]] Payers identify_payers(const SubmitRequests::Entry& entry, std::optional<PeerIndex> follower) const;
  [[nodiscard]] std::size_t hash_request(ByteView request) const;
  [[nodiscard]] std::optional<Payers> find_payers(ByteView request) const;
  [[nodiscard]] Usage get_usage(std::size_t payer) const;
  // Calls change(Usage&).
  template <typename Change>
  void update_usage(std::size_t payer, Change change);
  void apply_charge(const Payers& payers, std::size_t size_bytes);
  template <typename Visitor>
  void for_each_uncommitted_request(Visitor visit) const;
  void add_uncommitted_request(ByteView request);
  void recount_uncommitted_bytes();
  // Reduces the largest credits until their sum leaves kReserveBytes of `balance_bytes`, or is at most kReserveBytes.
  void limit_credits(std::size_t balance_bytes);
  void start_generation();

  const NetworkView& view_;
  const BudgetReporter& reporter_;
  const OpenRequests& requests_;
  DigestHasher hasher_{view_.context};
  boost::unordered_flat_map<std::size_t, Usage> usages_;
  std::vector<std::size_t> uncommitted_payers_;
  std::size_t unused_credit_bytes_ = 0;  // The sum over usages_.
  // By hash_request(), for the present generation and the previous one. A request stays from its admission until one
  // generation after its commit, which lets the local execution catch up.
  std::array<boost::unordered_flat_map<std::size_t, Payers>, 2> request_payers_;
  std::deque<DeferredCharge> deferred_charges_;
  bool are_uncommitted_bytes_current_ = false;
  MonotonicTime next_generation_time_;
  MonotonicTime next_halving_time_;
  MonotonicTime broadcast_end_time_ = MonotonicTime::min();
};

}  // namespace furrow::mempool
