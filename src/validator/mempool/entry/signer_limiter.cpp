#include "mempool/entry/signer_limiter.h"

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
constexpr std::size_t kMinBalanceForAnySizeBytes = SignerLimiter::kReserveBytes / 2;

// A cancel has no priority if the gateway's state lacks its order.
bool is_cancel(const SubmitRequests::Entry& entry) {
  if (entry.priority == RequestPriority::cancel) return true;
  SignedRequest request;
  return !check_request_form(entry.request.bytes, request) && exchange::is_cancel_only(request.body);
}

}  // namespace

SignerLimiter::Payers SignerLimiter::identify_payers(const SubmitRequests::Entry& entry,
                                                     std::optional<PeerIndex> follower) const {
  Payers payers{hasher_(Hash{read_signer(entry.request.bytes).bytes}), hasher_(Hash{})};
  boost::hash_combine(payers[1], follower ? *follower : entry.address_hash);
  const bool is_cancel_request = is_cancel(entry);
  for (std::size_t& payer : payers) boost::hash_combine(payer, is_cancel_request);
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

std::size_t SignerLimiter::get_usage_bytes(std::size_t payer) const {
  const auto usage = usages_.find(payer);
  return usage == usages_.end() ? 0 : usage->second.debt_bytes + usage->second.uncommitted_bytes;
}

template <typename Change>
void SignerLimiter::update_usages(const std::optional<Payers>& payers, Change change) {
  if (!payers) return;
  for (const std::size_t payer : *payers) {
    if (usages_.size() >= kPayerCapacity && !usages_.contains(payer)) continue;
    Usage& usage = usages_[payer];
    const bool was_idle = usage.uncommitted_bytes == 0;
    change(usage);
    if (was_idle && usage.uncommitted_bytes > 0) uncommitted_payers_.push_back(payer);
  }
}

template <typename Visitor>
void SignerLimiter::for_each_uncommitted_request(Visitor visit) const {
  early_requests_.for_each_held_request(visit);
  for (const OpenRequests::Entry& entry : requests_.get_entries()) visit(ByteView{entry.request.bytes});
  for (const BatchPool::Candidate& candidate : view_.pool.get_candidates(view_.context.self))
    for_each_request(*candidate.batch, visit);
}

bool SignerLimiter::is_within_limit(const SubmitRequests::Entry& entry, std::optional<PeerIndex> follower,
                                    MonotonicTime now) {
  const std::optional<std::size_t> balance_bytes = reporter_.find_warned_balance(now);
  if (!balance_bytes || entry.priority == RequestPriority::oracle) return true;
  if (!are_uncommitted_bytes_current_) recount_uncommitted_bytes();

  const std::size_t uncommitted_bytes = early_requests_.get_size_bytes() + requests_.get_size_bytes() +
                                        view_.pool.get_candidate_bytes(view_.context.self);
  const std::size_t free_bytes = *balance_bytes - std::min(*balance_bytes, uncommitted_bytes);
  const auto [signer, address] = identify_payers(entry, follower);
  const std::size_t address_bytes = get_usage_bytes(address);
  // A key without an account costs nothing.
  const std::size_t signer_bytes = entry.is_optimistic ? address_bytes : get_usage_bytes(signer);
  const std::size_t size_bytes = entry.request.bytes.size();
  return std::max(signer_bytes, address_bytes) + size_bytes <= kLargeLimit.compute_bytes(free_bytes) ||
         std::min(signer_bytes, address_bytes) + size_bytes <= kSmallLimit.compute_bytes(free_bytes) ||
         (signer_bytes + address_bytes == 0 && !entry.is_optimistic && free_bytes > kMinBalanceForAnySizeBytes);
}

void SignerLimiter::record_admission(const SubmitRequests::Entry& entry, std::optional<PeerIndex> follower) {
  // Only is_within_limit() of a warned validator makes the counts current.
  if (!are_uncommitted_bytes_current_) return;
  if (request_payers_[0].size() >= kGenerationCapacity) start_generation();
  request_payers_[0][hash_request(entry.request.bytes)] = identify_payers(entry, follower);
  add_uncommitted_request(entry.request.bytes);
}

void SignerLimiter::add_uncommitted_request(ByteView request) {
  update_usages(find_payers(request), [&](Usage& usage) { usage.uncommitted_bytes += request.size(); });
}

void SignerLimiter::recount_uncommitted_bytes() {
  are_uncommitted_bytes_current_ = true;
  for (const std::size_t payer : std::exchange(uncommitted_payers_, {})) usages_.at(payer).uncommitted_bytes = 0;
  for_each_uncommitted_request([&](ByteView request) { add_uncommitted_request(request); });
}

void SignerLimiter::charge_payers(ByteView request, std::size_t size_bytes) {
  update_usages(find_payers(request), [&](Usage& usage) { usage.debt_bytes += size_bytes; });
}

void SignerLimiter::defer_charge(ByteView request, std::size_t size_bytes, MonotonicTime now) {
  const std::optional<Payers> payers = find_payers(request);
  if (!payers) return;
  deferred_charges_.push_back({read_signer(request), *payers, size_bytes, now});
  if (deferred_charges_.size() > kDeferredChargeCapacity) deferred_charges_.pop_front();
}

// The two debts may stem from different requests, and the validator earns the bytes only once.
void SignerLimiter::credit_payers(ByteView request, std::size_t size_bytes) {
  update_usages(find_payers(request),
                [&](Usage& usage) { usage.debt_bytes -= std::min(usage.debt_bytes, size_bytes / 2); });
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
    update_usages(charge.payers, [&](Usage& usage) { usage.debt_bytes += charge.size_bytes; });
    return true;
  });
  if (now < next_generation_time_) return;
  next_generation_time_ = now + kGenerationPeriod;
  start_generation();
  const bool halves_debts = now >= next_halving_time_;
  if (halves_debts) next_halving_time_ = now + kDebtHalfLife;
  uncommitted_payers_.clear();
  for (auto& [payer, usage] : usages_) usage = {usage.debt_bytes / (halves_debts ? 2 : 1)};
  boost::unordered::erase_if(usages_, [](const auto& entry) { return entry.second.debt_bytes == 0; });
}

}  // namespace furrow::mempool
