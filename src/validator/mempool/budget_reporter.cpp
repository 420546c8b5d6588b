#include "mempool/budget_reporter.h"

namespace furrow::mempool {
namespace {

// Keeps the eight highest bits, so that small changes need no report.
std::uint64_t round_balance_down(std::uint64_t balance_bytes) {
  const int shift = std::max(static_cast<int>(std::bit_width(balance_bytes)) - 8, 0);
  return balance_bytes >> shift << shift;
}

}  // namespace

BudgetReporter::BudgetReporter(const NetworkView& view, AuthorBudgets& budgets, const SenderAllowances& allowances)
    : view_{view}, budgets_{budgets}, allowances_{allowances}, peers_(view.context.chain.get_validator_count()) {}

void BudgetReporter::record_report(PeerIndex peer, const BudgetReport& report, MonotonicTime now) {
  for (const Hash& digest : report.confirmed_digests) reported_values_.add_report(peer, digest, now);
  for (const PublicKey& signer : report.duplicate_signers) reported_values_.add_report(peer, Hash{signer.bytes}, now);
  if (report.status == peers_[peer].received_status) return;
  peers_[peer].received_status = report.status;
  budgets_.record_indebted_leaders(peer, report.status.indebted_leaders);
  update_reported_balance();
}

void BudgetReporter::update_reported_balance() {
  std::vector<std::size_t> balances;
  for (const Peer& peer : peers_) {
    if (const auto& balance_bytes = peer.received_status.warned_balance_bytes) balances.push_back(*balance_bytes);
  }
  std::ranges::sort(balances);
  const std::size_t faulty_count = view_.context.chain.get_max_faulty_count();
  reported_balance_bytes_ = balances.size() > faulty_count ? std::optional{balances[faulty_count]} : std::nullopt;
}

void BudgetReporter::handle_new_link(PeerIndex peer, MonotonicTime now) {
  peers_[peer].sent_status = {};
  record_report(peer, {}, now);
}

void BudgetReporter::forget_reports(PeerIndex peer, MonotonicTime now) {
  reported_values_.drop_reports(peer);
  if (peer != view_.context.self) record_report(peer, {}, now);
}

void BudgetReporter::send_reports(MonotonicTime now) {
  reported_values_.drop_expired_reports(now);
  BudgetReport report{.status = {.indebted_leaders = budgets_.list_indebted_leaders(now)}};
  budgets_.record_indebted_leaders(view_.context.self, report.status.indebted_leaders);
  if (confirmed_digests_.size() >= (now < next_confirmation_time_ ? BudgetReport::kMaxCount : 1)) {
    report.confirmed_digests = std::exchange(confirmed_digests_, {});
    next_confirmation_time_ = now + kConfirmationPeriod;
  }
  for (const PeerIndex index : view_.links.get_connected_peers()) {
    Peer& peer = peers_[index];
    report.status.warned_balance_bytes.reset();
    if (budgets_.is_warned(index, now))
      report.status.warned_balance_bytes = round_balance_down(budgets_.get_unexecuted_balance(index, now));
    report.status.is_inline_refused = allowances_.is_exhausted(index, now);
    report.status.needs_direct_batches = budgets_.needs_direct_batches(index, now);
    if (report.status == peer.sent_status && report.confirmed_digests.empty() && peer.duplicate_signers.empty())
      continue;
    report.duplicate_signers.assign(peer.duplicate_signers.begin(), peer.duplicate_signers.end());
    peer.duplicate_signers.clear();
    peer.sent_status = report.status;
    view_.context.outbox.send_to_peer(index, report);
  }
}

void BudgetReporter::confirm_author(const Hash& digest, MonotonicTime now) {
  confirmed_digests_.push_back(digest);
  if (confirmed_digests_.size() == BudgetReport::kMaxCount) send_reports(now);
}

void BudgetReporter::report_duplicate(PeerIndex author, const PublicKey& signer, MonotonicTime now) {
  std::set<PublicKey>& signers = peers_[author].duplicate_signers;
  if (author != view_.context.self && signers.size() < BudgetReport::kMaxCount && budgets_.is_warned(author, now))
    signers.insert(signer);
}

std::optional<std::size_t> BudgetReporter::find_warned_balance(MonotonicTime now) const {
  const PeerIndex self = view_.context.self;
  if (!reported_balance_bytes_ && !budgets_.is_warned(self, now)) return std::nullopt;
  const std::size_t local_bytes = budgets_.get_unexecuted_balance(self, now);
  return std::min(local_bytes, reported_balance_bytes_.value_or(local_bytes));
}

bool BudgetReporter::is_inline_refused(MonotonicTime now) const {
  const std::optional<ProposalScheduled>& schedule = view_.rounds.get_schedule();
  if (!schedule) return false;
  return schedule->leader == view_.context.self ? allowances_.is_exhausted(schedule->leader, now)
                                                : peers_.at(schedule->leader).received_status.is_inline_refused;
}

}  // namespace furrow::mempool
