#pragma once

#include <map>

#include "mempool/budget_reporter.h"
#include "mempool/entry/open_requests.h"

namespace furrow::mempool {

// Passes the cost of requests that do not execute on to their signers.
//
// A signer's *debt* is the bytes of its requests in this validator's batches that did not execute, less those that did.
// While this validator is warned, each signer's debt and uncommitted bytes must stay within one limit, which falls with
// the validator's balance. The largest debtors are thus refused first, and the balance is never used up.
//
// Keys without an account cost nothing. So all signers whose accounts this validator's gateway has not checked also
// share a part of the balance: one for each follower, and one for the gateway's optimistic admissions.
class SignerLimiter {
 public:
  // One signer gets 1 / kSurplusDivisor of the balance above the reserve, or else 1 / kReserveDivisor of the balance.
  // Its cancels get the latter in addition.
  static constexpr std::size_t kReserveBytes = AuthorBudgets::kWarnedBalanceBytes / 2;
  static constexpr std::size_t kSurplusDivisor = 8;
  static constexpr std::size_t kReserveDivisor = 2'048;
  // A group of unchecked signers sees the balance reduced by this multiple of its usage, and so takes at most a
  // quarter.
  static constexpr std::size_t kGroupUsageWeight = 3;
  // Half of the limit at the start of a warning, so that a signer can repay a debt from before it.
  static constexpr std::size_t kMaxDebtBytes = kReserveBytes / kSurplusDivisor / 2;
  static constexpr Duration kDebtHalfLife = std::chrono::hours{1};
  // Beyond this many signers, a new one has no usage.
  static constexpr std::size_t kSignerCapacity = 100'000;

  SignerLimiter(const NetworkView& view, const BudgetReporter& reporter, const OpenRequests& requests)
      : view_{view}, reporter_{reporter}, requests_{requests} {}

  [[nodiscard]] bool is_within_limit(const SubmitRequests::Entry& entry, std::optional<PeerIndex> follower,
                                     MonotonicTime now);
  void record_admission(const SubmitRequests::Entry& entry, std::optional<PeerIndex> follower, MonotonicTime now);
  // Requests of this validator have committed.
  void mark_outdated() { are_uncommitted_bytes_current_ = false; }
  // For a request in a committed batch of this validator.
  void charge_signer(const PublicKey& key, std::size_t size_bytes);
  void credit_signer(const PublicKey& key, std::size_t size_bytes);
  [[nodiscard]] bool has_debts() const { return total_debt_bytes_ > 0; }
  // Call it a few times a second.
  void expire_usage(MonotonicTime now);

 private:
  struct Signer {
    std::size_t debt_bytes = 0;
    std::size_t uncommitted_bytes = 0;
    std::optional<PeerIndex> group;  // A follower, or this validator for optimistic admissions.
    MonotonicTime admission_time;
  };

  [[nodiscard]] std::optional<PeerIndex> find_group(const SubmitRequests::Entry& entry,
                                                    std::optional<PeerIndex> follower) const {
    return entry.is_optimistic ? view_.context.self : follower;
  }
  // Null if the table is full.
  [[nodiscard]] Signer* find_or_add_signer(const PublicKey& key);
  // Applies `change` to `signer`, and keeps the totals exact.
  template <typename Change>
  void update_signer(Signer& signer, Change change);
  Signer* add_uncommitted_request(ByteView request);
  void recount_uncommitted_bytes();

  const NetworkView& view_;
  const BudgetReporter& reporter_;
  const OpenRequests& requests_;
  DigestMap<Signer> signers_{0, DigestHasher{view_.context}};
  std::vector<Hash> uncommitted_signers_;
  std::map<PeerIndex, std::size_t> group_usage_bytes_;
  std::size_t total_debt_bytes_ = 0;
  bool are_uncommitted_bytes_current_ = false;
  MonotonicTime next_cleanup_time_;
  MonotonicTime next_halving_time_;
};

}  // namespace furrow::mempool
