#pragma once

#include <set>

#include "mempool/leader/sender_allowances.h"
#include "mempool/network_view.h"
#include "mempool/report_counter.h"

namespace furrow::mempool {

// Exchanges BudgetReports. Each validator's balances depend on what it received and when it started, so a validator
// cannot compute those that its peers keep for it. While all requests execute, no report is sent.
class BudgetReporter {
 public:
  // Confirmations go to every peer, and so are sent at most this often unless they fill a report.
  static constexpr Duration kConfirmationPeriod = std::chrono::seconds{1};
  static constexpr std::size_t kMinIndirectBalanceBytes = AuthorBudgets::kWarnedBalanceBytes * 7 / 8;

  BudgetReporter(const NetworkView& view, AuthorBudgets& budgets, const SenderAllowances& allowances);

  void record_report(PeerIndex peer, const BudgetReport& report, MonotonicTime now);
  void handle_new_link(PeerIndex peer, MonotonicTime now);
  void forget_reports(PeerIndex peer, MonotonicTime now);
  // Sends each peer what has changed since its last report. Call it several times in each kConfirmationPeriod.
  void send_reports(MonotonicTime now);

  // A committed batch with a deficit came from its author.
  void confirm_author(const Hash& digest, MonotonicTime now);
  [[nodiscard]] bool is_author_confirmed(const Hash& digest) const { return has_honest_report(digest); }
  // `author` was charged for a duplicate that `signer` signed.
  void report_duplicate(PeerIndex author, const PublicKey& signer, MonotonicTime now);
  // Whether the peers charge this validator for the duplicates of `signer`.
  [[nodiscard]] bool is_charged_for_duplicates(const PublicKey& signer) const {
    return has_honest_report(Hash{signer.bytes});
  }

  // This validator's unexecuted balance, if it is warned here or at an honest peer.
  [[nodiscard]] std::optional<std::size_t> find_warned_balance(MonotonicTime now) const;
  // Whether this validator must send each request to all peers itself. A faulty leader or relay that gets a request
  // before the others can have its own copies arrive first.
  [[nodiscard]] bool needs_direct_broadcast(MonotonicTime now) const {
    return find_warned_balance(now).value_or(kMinIndirectBalanceBytes) < kMinIndirectBalanceBytes;
  }
  [[nodiscard]] bool needs_direct_batches(PeerIndex peer) const {
    return peers_[peer].received_status.needs_direct_batches;
  }
  // Whether the next leader has reported that it would list no inline request of this validator.
  [[nodiscard]] bool is_inline_refused(MonotonicTime now) const;

 private:
  struct Peer {
    BudgetReport::Status sent_status;
    BudgetReport::Status received_status;
    std::set<PublicKey> duplicate_signers;  // Further ones are dropped beyond BudgetReport::kMaxCount.
  };

  [[nodiscard]] bool has_honest_report(const Hash& value) const {
    return reported_values_.count_reports(value) > view_.context.chain.get_max_faulty_count();
  }
  void update_reported_balance();

  const NetworkView& view_;
  AuthorBudgets& budgets_;
  const SenderAllowances& allowances_;
  std::vector<Peer> peers_;
  std::vector<Hash> confirmed_digests_;
  MonotonicTime next_confirmation_time_;
  ReportCounter reported_values_{view_.context};  // Batch digests and signers.
  // The lowest balance such that more than f peers report at most that much.
  std::optional<std::size_t> reported_balance_bytes_;
};

}  // namespace furrow::mempool
