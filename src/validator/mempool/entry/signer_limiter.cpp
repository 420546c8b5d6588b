#include "mempool/entry/signer_limiter.h"

#include "exchange_api/subaccounts.h"

namespace furrow::mempool {
namespace {

// A generation ends at either limit.
constexpr Duration kGenerationPeriod = std::chrono::seconds{5};
constexpr std::size_t kGenerationCapacity = 800'000;
static_assert(kGenerationCapacity * (PublicKey::size() + Signature::size()) >
                  AuthorBudgets::kUnexecutedLimits.max_bytes,
              "a generation starts with the uncommitted requests");

// A deferred charge is dropped at either limit.
constexpr Duration kReportTimeout = std::chrono::seconds{3};
constexpr std::size_t kDeferredChargeCapacity = 100'000;

// The larger of a share of the balance above the reserve and a share of the whole balance.
struct Limit {
  [[nodiscard]] std::size_t compute_bytes(std::size_t balance_bytes) const {
    const std::size_t surplus_bytes = balance_bytes - std::min(balance_bytes, SignerLimiter::kReserveBytes);
    return std::max(surplus_bytes / surplus_divisor, balance_bytes / balance_divisor);
  }

  std::size_t surplus_divisor;
  std::size_t balance_divisor;
};
constexpr Limit kLargeLimit{8, 2'048};
constexpr Limit kSmallLimit{1'024, 8'192};
// Above this balance, two payers without any usage get one request of any size.
constexpr std::size_t kMinBalanceForAnySizeBytes = 3 * kMebibyte;

// Proportional to the account's funded actions, and to the balance between two levels.
struct FundedLimit {
  [[nodiscard]] std::size_t compute_bytes(std::size_t balance_bytes, std::size_t funded_action_count) const {
    constexpr std::size_t kBytesPerAction = 4;
    return std::min(kBytesPerAction * funded_action_count, 2 * kMaxRequestBytes) *
           (std::clamp(balance_bytes, min_balance_bytes, max_balance_bytes) - min_balance_bytes) /
           (max_balance_bytes - min_balance_bytes);
  }

  std::size_t min_balance_bytes;
  std::size_t max_balance_bytes;
};
// For the account alone, and for both payers. So accounts at one address cannot lower the second.
constexpr FundedLimit kFundedAccountLimit{5 * kMebibyte / 2, kMinBalanceForAnySizeBytes};
constexpr FundedLimit kFundedPairLimit{3 * kMebibyte / 2, kFundedAccountLimit.min_balance_bytes};

constexpr Duration kBroadcastTimeAfterRefusal = std::chrono::seconds{10};

}  // namespace

SignerLimiter::Payers SignerLimiter::identify_payers(const SubmitRequests::Entry& entry,
                                                     std::optional<PeerIndex> follower) const {
  const std::size_t signer_hash = hasher_(Hash{read_signer(entry.request.bytes).bytes});
  Payers payers{signer_hash, hasher_(Hash{}), signer_hash};
  bool is_cancel = entry.priority == RequestPriority::cancel;
  if (SignedRequest request; !check_request_form(entry.request.bytes, request)) {
    // A cancel has no priority beyond its account's limit.
    is_cancel = only_reduces_risk(request.body);
    // Any key can name an owner, so only a gateway's check links the two. The debt of an account's trade keys must not
    // block its owner key, which revokes them.
    const PublicKey& account_key = exchange::get_account_key(request.body);
    if (!entry.is_optimistic && !exchange::is_signed_by_owner(request.body))
      payers.account = ~hasher_(Hash{account_key.bytes});
  }
  // A follower's check is trusted only for the requests through that follower.
  if (follower) boost::hash_combine(payers.account, *follower);
  boost::hash_combine(payers.address, follower ? *follower : entry.address_hash);
  boost::hash_combine(payers.client, payers.address);
  boost::hash_combine(payers.account, is_cancel);
  boost::hash_combine(payers.address, is_cancel);
  return payers;
}

// A request ends with its signature, which was checked before its admission.
std::size_t SignerLimiter::hash_request(ByteView request) const {
  Hash suffix;
  std::ranges::copy(request.last(std::min(request.size(), Hash::size())), suffix.bytes.begin());
  std::size_t hash = hasher_(suffix);
  boost::hash_combine(hash, hasher_(Hash{read_signer(request).bytes}));
  return hash;
}

std::optional<SignerLimiter::Payers> SignerLimiter::find_payers(ByteView request) const {
  const std::size_t key = hash_request(request);
  for (const auto& generation : request_payers_) {
    if (const auto payers = generation.find(key); payers != generation.end()) return payers->second;
  }
  return std::nullopt;
}

SignerLimiter::Usage SignerLimiter::get_usage(std::size_t payer) const {
  const auto usage = usages_.find(payer);
  return usage == usages_.end() ? Usage{} : usage->second;
}

template <typename Change>
void SignerLimiter::update_usage(std::size_t payer, Change change) {
  if (usages_.size() >= kPayerCapacity && !usages_.contains(payer)) return;
  Usage& usage = usages_[payer];
  const Usage previous_usage = usage;
  change(usage);
  unused_credit_bytes_ += usage.get_unused_credit_bytes() - previous_usage.get_unused_credit_bytes();
  if (previous_usage.uncommitted_bytes == 0 && usage.uncommitted_bytes > 0) uncommitted_payers_.push_back(payer);
}

template <typename Visitor>
void SignerLimiter::for_each_uncommitted_request(Visitor visit) const {
  for (const OpenRequests::Entry& entry : requests_.get_entries()) visit(ByteView{entry.request.bytes});
  for (const BatchPool::Candidate& candidate : view_.pool.get_candidates(view_.context.self))
    for_each_request(*candidate.batch, visit);
}

bool SignerLimiter::is_within_limit(const SubmitRequests::Entry& entry, std::optional<PeerIndex> follower,
                                    MonotonicTime now) {
  const std::optional<std::size_t> balance_bytes = reporter_.find_warned_balance(now);
  if (!balance_bytes || entry.priority == RequestPriority::oracle) return true;
  if (!are_uncommitted_bytes_current_) recount_uncommitted_bytes();

  const std::size_t uncommitted_bytes = requests_.get_size_bytes() + view_.pool.get_candidate_bytes(view_.context.self);
  const std::size_t free_bytes = *balance_bytes - std::min(*balance_bytes, uncommitted_bytes + unused_credit_bytes_);
  const Payers payers = identify_payers(entry, follower);
  const std::size_t size_bytes = entry.request.bytes.size();
  if (size_bytes <= get_usage(payers.client).get_unused_credit_bytes()) return true;

  const std::size_t address_bytes = get_usage(payers.address).get_used_bytes() + size_bytes;
  // A key without an account costs nothing.
  const std::size_t account_bytes =
      entry.is_optimistic ? address_bytes : get_usage(payers.account).get_used_bytes() + size_bytes;
  const std::size_t funded_action_count = entry.is_optimistic ? 0 : entry.funded_action_count;
  const auto [min_bytes, max_bytes] = std::minmax(account_bytes, address_bytes);
  if (max_bytes <= kLargeLimit.compute_bytes(free_bytes) || min_bytes <= kSmallLimit.compute_bytes(free_bytes) ||
      (max_bytes == size_bytes && !entry.is_optimistic && free_bytes > kMinBalanceForAnySizeBytes) ||
      account_bytes <= kFundedAccountLimit.compute_bytes(free_bytes, funded_action_count) ||
      max_bytes <= kFundedPairLimit.compute_bytes(free_bytes, funded_action_count)) {
    return true;
  }
  broadcast_end_time_ = now + kBroadcastTimeAfterRefusal;
  return false;
}

void SignerLimiter::record_admission(const SubmitRequests::Entry& entry, std::optional<PeerIndex> follower) {
  // Only is_within_limit() of a warned validator makes the counts current.
  if (!are_uncommitted_bytes_current_) return;
  if (request_payers_[0].size() >= kGenerationCapacity) start_generation();
  request_payers_[0][hash_request(entry.request.bytes)] = identify_payers(entry, follower);
  add_uncommitted_request(entry.request.bytes);
}

void SignerLimiter::add_uncommitted_request(ByteView request) {
  const std::optional<Payers> payers = find_payers(request);
  if (!payers) return;
  for (const std::size_t payer : {payers->account, payers->address, payers->client})
    update_usage(payer, [&](Usage& usage) { usage.uncommitted_bytes += request.size(); });
}

void SignerLimiter::recount_uncommitted_bytes() {
  are_uncommitted_bytes_current_ = true;
  for (const std::size_t payer : std::exchange(uncommitted_payers_, {}))
    update_usage(payer, [](Usage& usage) { usage.uncommitted_bytes = 0; });
  for_each_uncommitted_request([&](ByteView request) { add_uncommitted_request(request); });
}

void SignerLimiter::charge_payers(ByteView request, std::size_t size_bytes) {
  if (const std::optional<Payers> payers = find_payers(request)) apply_charge(*payers, size_bytes);
}

void SignerLimiter::apply_charge(const Payers& payers, std::size_t size_bytes) {
  const std::size_t covered_bytes = std::min(size_bytes, get_usage(payers.client).credit_bytes);
  update_usage(payers.client, [&](Usage& usage) { usage.credit_bytes -= covered_bytes; });
  for (const std::size_t payer : {payers.account, payers.address})
    update_usage(payer, [&](Usage& usage) { usage.debt_bytes += size_bytes - covered_bytes; });
}

void SignerLimiter::defer_charge(ByteView request, std::size_t size_bytes, MonotonicTime now) {
  const std::optional<Payers> payers = find_payers(request);
  if (!payers) return;
  deferred_charges_.push_back({read_signer(request), *payers, size_bytes, now});
  if (deferred_charges_.size() > kDeferredChargeCapacity) deferred_charges_.pop_front();
}

// The other half of what the validator earns is for clients without credit.
void SignerLimiter::credit_payers(ByteView request, std::size_t size_bytes) {
  const std::optional<Payers> payers = find_payers(request);
  if (!payers) return;
  update_usage(payers->client, [&](Usage& usage) {
    if (usage.credit_bytes > 0 || usages_.size() < kPayerCapacity / 2) usage.credit_bytes += size_bytes / 2;
  });
}

// Credits can exceed the balance, because peers reduce it at each new warning, and add nothing for a fetched batch.
void SignerLimiter::limit_credits(std::size_t balance_bytes) {
  const std::size_t max_total_bytes = std::max(balance_bytes, 2 * kReserveBytes) - kReserveBytes;
  for (std::size_t max_bytes = max_total_bytes; unused_credit_bytes_ > max_total_bytes; max_bytes /= 2) {
    for (const auto& [payer, usage] : usages_) {
      if (usage.credit_bytes > max_bytes)
        update_usage(payer, [&](Usage& changed) { changed.credit_bytes = max_bytes; });
    }
  }
}

void SignerLimiter::start_generation() {
  request_payers_[1] = std::exchange(request_payers_[0], {});
  if (request_payers_[1].empty()) return;
  for_each_uncommitted_request([&](ByteView request) {
    if (const std::optional<Payers> payers = find_payers(request)) request_payers_[0][hash_request(request)] = *payers;
  });
}

void SignerLimiter::expire_usage(MonotonicTime now) {
  // Batches also leave the pool by expiring.
  mark_outdated();
  std::erase_if(deferred_charges_, [&](const DeferredCharge& charge) {
    if (!reporter_.is_charged_for_duplicates(charge.signer)) return charge.commit_time + kReportTimeout < now;
    apply_charge(charge.payers, charge.size_bytes);
    return true;
  });
  const std::optional<std::size_t> balance_bytes = reporter_.find_warned_balance(now);
  if (balance_bytes) limit_credits(*balance_bytes);
  // The next warning reduces the balance, which would then not cover the credits.
  const bool keeps_credits = balance_bytes.has_value();
  if (now < next_generation_time_ && (keeps_credits || unused_credit_bytes_ == 0)) return;
  next_generation_time_ = now + kGenerationPeriod;
  start_generation();
  const std::size_t divisor = now >= next_halving_time_ ? 2 : 1;
  if (divisor > 1) next_halving_time_ = now + kDebtHalfLife;
  uncommitted_payers_.clear();
  unused_credit_bytes_ = 0;
  for (auto& [payer, usage] : usages_) {
    usage = {usage.debt_bytes / divisor, keeps_credits ? usage.credit_bytes / divisor : 0};
    unused_credit_bytes_ += usage.credit_bytes;
  }
  boost::unordered::erase_if(
      usages_, [](const auto& entry) { return entry.second.debt_bytes + entry.second.credit_bytes == 0; });
}

}  // namespace furrow::mempool
