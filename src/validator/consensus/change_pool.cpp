#include "consensus/change_pool.h"

#include "common/log.h"
#include "consensus/closing_rules.h"
#include "protocol/change_rules.h"

namespace furrow::consensus {
namespace {

std::vector<PeerIndex> list_replaced_indexes(const Change& change) {
  std::vector<PeerIndex> indexes;
  for (const ChangeOperation& operation : change.operations) {
    const auto* const update = std::get_if<UpdateValidator>(&operation);
    if (update != nullptr && update->public_key) indexes.push_back(update->index);
  }
  return indexes;
}

}  // namespace

void ChangePool::add_change(PeerIndex sender, SignedChange signed_change, Instant now) {
  // Validating the resulting configuration costs as much as this many signature checks.
  constexpr std::size_t kValidationCheckCount = 30;
  // A longer drain means that no leader has the change.
  constexpr UnixTimeMs kMaxDrainTimeMs = 60'000;
  const bool is_submission = sender == context_.self;
  const std::optional<PeerIndex> authority = signed_change.change.sole_operator;
  auto entry = entries_.find(authority);
  if (entry == entries_.end() || entry->second.signed_change.change != signed_change.change) {
    TokenBucket& bucket = verification_buckets_[sender];
    if (!is_submission && bucket.is_in_debt(now.monotonic)) return;
    bucket.charge_tokens(kValidationCheckCount + signed_change.signatures.size(), now.monotonic);
    if (const auto validity = verify_change(context_.chain, context_.verifier, signed_change, now.unix_ms); !validity)
      return log_message(LogLevel::debug, "dropped a change from validator {}: {}", sender, validity.error().message);
    const std::vector<PeerIndex> indexes = list_replaced_indexes(signed_change.change);
    const std::chrono::milliseconds lifetime{std::min(signed_change.change.deadline_ms - now.unix_ms, kMaxDrainTimeMs)};
    Entry added{std::move(signed_change), now.monotonic + (indexes.empty() ? Duration{} : kDrainTime)};
    if (std::ranges::count(indexes, context_.self) > 0) added.drain_end_time = now.monotonic + lifetime;
    entry = entries_.insert_or_assign(authority, std::move(added)).first;
  }
  if (is_submission && !std::exchange(entry->second.is_submitted_here, true))
    context_.outbox.send_to_peers(links_.get_connected_peers(), entry->second.signed_change);
}

void ChangePool::record_signal(PeerIndex peer, RulesSignal signal) {
  signals_.erase(peer);
  if (is_later_version(signal.max_rules_version)) signals_[peer] = signal.max_rules_version;
}

std::uint16_t ChangePool::get_signal_count() const {
  return static_cast<std::uint16_t>(signals_.size() + (is_later_version(context_.max_rules_version) ? 1 : 0));
}

bool ChangePool::awaits_signals(const Change& change) const {
  const ActivateRules* const activation = find_rules_activation(change);
  return activation != nullptr &&
         (!is_later_version(context_.max_rules_version) || get_signal_count() < activation->min_signal_count);
}

void ChangePool::handle_new_link(PeerIndex peer) const {
  if (is_later_version(context_.max_rules_version))
    context_.outbox.send_to_peer(peer, RulesSignal{context_.max_rules_version});
  for (const auto& [authority, entry] : entries_) {
    if (entry.is_submitted_here) context_.outbox.send_to_peer(peer, entry.signed_change);
  }
}

void ChangePool::start_epoch(UnixTimeMs now_ms) {
  std::erase_if(signals_, [&](const auto& signal) { return !is_later_version(signal.second); });
  std::erase_if(entries_, [&](const auto& entry) {
    return !verify_change(context_.chain, context_.verifier, entry.second.signed_change, now_ms);
  });
}

std::optional<EpochEnd> ChangePool::make_epoch_end(const VoteData& parent, UnixTimeMs time_ms, MonotonicTime now) {
  std::erase_if(entries_, [&](const auto& entry) { return time_ms > entry.second.signed_change.change.deadline_ms; });
  for (const auto& [authority, entry] : entries_) {
    if (now >= entry.proposal_time && !awaits_signals(entry.signed_change.change) &&
        validate_change(context_.chain, entry.signed_change.change, time_ms))
      return EpochEnd{entry.signed_change, list_carried_demotions(entry.signed_change.change, parent)};
  }
  return std::nullopt;
}

bool ChangePool::is_draining(MonotonicTime now) const {
  return std::ranges::any_of(entries_, [&](const auto& entry) { return now < entry.second.drain_end_time; });
}

}  // namespace furrow::consensus
