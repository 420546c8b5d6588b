#include "mempool/entry/signer_limiter.h"

namespace furrow::mempool {
namespace {

// A signer's entry must outlast the time from its request's commit to the local execution.
constexpr Duration kCleanupPeriod = std::chrono::seconds{5};

}  // namespace

template <typename Change>
void SignerLimiter::update_signer(Signer& signer, Change change) {
  total_debt_bytes_ -= signer.debt_bytes;
  if (signer.group) group_usage_bytes_[*signer.group] -= signer.debt_bytes + signer.uncommitted_bytes;
  change();
  total_debt_bytes_ += signer.debt_bytes;
  if (signer.group) group_usage_bytes_[*signer.group] += signer.debt_bytes + signer.uncommitted_bytes;
}

SignerLimiter::Signer* SignerLimiter::find_or_add_signer(const PublicKey& key) {
  const Hash table_key{key.bytes};
  return signers_.size() < kSignerCapacity || signers_.contains(table_key) ? &signers_[table_key] : nullptr;
}

bool SignerLimiter::is_within_limit(const SubmitRequests::Entry& entry, std::optional<PeerIndex> follower,
                                    MonotonicTime now) {
  const std::optional<std::size_t> balance_bytes = reporter_.find_warned_balance(now);
  if (!balance_bytes || entry.priority == RequestPriority::oracle) return true;
  if (!are_uncommitted_bytes_current_) recount_uncommitted_bytes();

  std::size_t used_bytes = requests_.get_size_bytes() + view_.pool.get_candidate_bytes(view_.context.self);
  if (const auto group = find_group(entry, follower)) used_bytes += kGroupUsageWeight * group_usage_bytes_[*group];
  const std::size_t free_bytes = *balance_bytes - std::min(*balance_bytes, used_bytes);
  const std::size_t reserve_share_bytes = free_bytes / kReserveDivisor;
  const std::size_t limit_bytes =
      std::max((free_bytes - std::min(free_bytes, kReserveBytes)) / kSurplusDivisor, reserve_share_bytes) +
      (entry.priority == RequestPriority::cancel ? reserve_share_bytes : 0);

  const auto signer = signers_.find(Hash{read_signer(entry.request.bytes).bytes});
  const std::size_t usage_bytes =
      signer == signers_.end() ? 0 : signer->second.debt_bytes + signer->second.uncommitted_bytes;
  return usage_bytes + entry.request.bytes.size() <= limit_bytes;
}

void SignerLimiter::record_admission(const SubmitRequests::Entry& entry, std::optional<PeerIndex> follower,
                                     MonotonicTime now) {
  // Only is_within_limit() of a warned validator makes the counts current.
  if (!are_uncommitted_bytes_current_) return;
  Signer* const signer = add_uncommitted_request(entry.request.bytes);
  if (signer == nullptr) return;
  signer->admission_time = now;
  // A debt stays with the group through which it arose.
  if (signer->debt_bytes == 0 && !signer->group)
    update_signer(*signer, [&] { signer->group = find_group(entry, follower); });
}

SignerLimiter::Signer* SignerLimiter::add_uncommitted_request(ByteView request) {
  const PublicKey key = read_signer(request);
  Signer* const signer = find_or_add_signer(key);
  if (signer == nullptr) return nullptr;
  if (signer->uncommitted_bytes == 0) uncommitted_signers_.push_back({key.bytes});
  update_signer(*signer, [&] { signer->uncommitted_bytes += request.size(); });
  return signer;
}

void SignerLimiter::recount_uncommitted_bytes() {
  are_uncommitted_bytes_current_ = true;
  for (const Hash& key : std::exchange(uncommitted_signers_, {})) {
    if (const auto signer = signers_.find(key); signer != signers_.end())
      update_signer(signer->second, [&] { signer->second.uncommitted_bytes = 0; });
  }
  for (const OpenRequests::Entry& entry : requests_.get_entries()) add_uncommitted_request(entry.request.bytes);
  for (const BatchPool::Candidate& candidate : view_.pool.get_candidates(view_.context.self))
    for_each_request(*candidate.batch, [&](ByteView request) { add_uncommitted_request(request); });
}

void SignerLimiter::charge_signer(const PublicKey& key, std::size_t size_bytes) {
  if (Signer* const signer = find_or_add_signer(key))
    update_signer(*signer, [&] { signer->debt_bytes = std::min(signer->debt_bytes + size_bytes, kMaxDebtBytes); });
}

void SignerLimiter::credit_signer(const PublicKey& key, std::size_t size_bytes) {
  const auto position = signers_.find(Hash{key.bytes});
  if (position == signers_.end()) return;
  Signer& signer = position->second;
  update_signer(signer, [&] { signer.debt_bytes -= std::min(signer.debt_bytes, size_bytes); });
}

void SignerLimiter::expire_usage(MonotonicTime now) {
  // Batches also leave the pool by expiring.
  mark_outdated();
  if (now < next_cleanup_time_) return;
  next_cleanup_time_ = now + kCleanupPeriod;
  const bool halves_debts = now >= next_halving_time_;
  if (halves_debts) next_halving_time_ = now + kDebtHalfLife;
  uncommitted_signers_.clear();
  boost::unordered::erase_if(signers_, [&](auto& entry) {
    Signer& signer = entry.second;
    const bool is_active = signer.uncommitted_bytes > 0 || now < signer.admission_time + kCleanupPeriod;
    update_signer(signer, [&] {
      signer.uncommitted_bytes = 0;
      if (halves_debts) signer.debt_bytes /= 2;
    });
    return signer.debt_bytes == 0 && !is_active;
  });
}

}  // namespace furrow::mempool
