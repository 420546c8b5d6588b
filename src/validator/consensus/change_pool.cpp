#include "consensus/change_pool.h"

#include "common/log.h"
#include "consensus/closing_rules.h"
#include "protocol/change_rules.h"

namespace furrow::consensus {
namespace {

// False signals can make a leader propose an activation that gets no quorum and costs a term, so it is repeated only
// after this long.
constexpr Duration kActivationRetryInterval = std::chrono::seconds{10};
// Of the broadcast changes, only the next ones to be proposed are sent again on a link. Each epoch repeats that.
constexpr std::size_t kMaxResentChangeCount = 4;

bool is_key_replaced(const Change& change, PeerIndex validator) {
  return std::ranges::count(list_replaced_indexes(change), validator) > 0;
}

}  // namespace

void ChangePool::add_change(PeerIndex sender, SignedChange signed_change, Instant now) {
  Entry* const entry = find_or_add_entry(sender, std::move(signed_change), now);
  // A replaced validator drains until the change's deadline, so it ensures that the leaders have the change.
  if (entry == nullptr || (sender != context_.self && !is_key_replaced(entry->signed_change.change, context_.self)))
    return;
  if (!std::exchange(entry->is_broadcast, true))
    context_.outbox.send_to_peers(links_.get_connected_peers(), entry->signed_change);
}

void ChangePool::record_closing_block(const BlockContent& block, Instant now) {
  const SignedChange& signed_change = block.epoch_end->signed_change;
  if (find_or_add_entry(block.proposer, signed_change, now) != nullptr &&
      is_key_replaced(signed_change.change, context_.self))
    waiting_drain_end_time_ = now.monotonic + kWaitingDrainTime;
  if (find_rules_activation(signed_change.change) != nullptr && now.monotonic >= activation_retry_time_)
    activation_retry_time_ = now.monotonic + kActivationRetryInterval;
}

ChangePool::Entry* ChangePool::find_or_add_entry(PeerIndex sender, SignedChange signed_change, Instant now) {
  // Validating the resulting configuration costs as much as this many signature checks.
  constexpr std::size_t kValidationCheckCount = 30;
  const Change& change = signed_change.change;
  remove_expired_changes(now);
  for (auto& [authority, entry] : entries_) {
    if (entry.signed_change.change == change) return &entry;
  }
  // An honest peer passes on every signer's changes, so it pays only for those that it could know to be invalid.
  TokenBucket& bucket = invalid_buckets_[sender];
  if (now.unix_ms > change.deadline_ms || !has_capacity(change) ||
      (sender != context_.self && bucket.is_in_debt(now.monotonic)))
    return nullptr;
  if (const auto validity = verify_change(context_.chain, context_.verifier, signed_change, now.unix_ms); !validity) {
    bucket.charge_tokens(kValidationCheckCount + signed_change.signatures.size(), now.monotonic);
    log_message(LogLevel::debug, "dropped a change from validator {}: {}", sender, validity.error().message);
    return nullptr;
  }
  MonotonicTime drain_end_time;
  for (const PeerIndex index : list_replaced_indexes(change)) {
    if (index == context_.self) {
      drain_end_time = now.monotonic + std::chrono::milliseconds{change.deadline_ms - now.unix_ms};
      waiting_drain_end_time_ = now.monotonic + kWaitingDrainTime;
      drain_budget_full_time_ = {};
    } else if (sender != context_.self && sender != index && links_.is_up(index)) {
      context_.outbox.send_to_peer(index, signed_change);
    }
  }
  const std::optional<PeerIndex> authority = change.sole_operator;
  Entry entry{std::move(signed_change), now.monotonic, now.monotonic, drain_end_time};
  return &entries_.emplace_hint(entries_.lower_bound(authority), authority, std::move(entry))->second;
}

bool ChangePool::has_capacity(const Change& change) const {
  if (change.sole_operator) return !entries_.contains(change.sole_operator);
  const auto is_activation = [](const Change& other) { return find_rules_activation(other) != nullptr; };
  const auto [begin, end] = entries_.equal_range(std::nullopt);
  const auto is_same_kind = [&](const auto& entry) {
    return is_activation(entry.second.signed_change.change) == is_activation(change);
  };
  return std::cmp_less(std::count_if(begin, end, is_same_kind), kQuorumCapacity);
}

void ChangePool::remove_expired_changes(Instant now) {
  std::erase_if(entries_, [&](const auto& entry) {
    return now.unix_ms > entry.second.signed_change.change.deadline_ms &&
           now.monotonic >= entry.second.arrival_time + kMinRetentionTime;
  });
}

void ChangePool::record_signal(PeerIndex peer, RulesSignal signal) {
  if (!is_later_version(signal.max_rules_version)) return remove_signal(peer);
  signals_[peer] = signal.max_rules_version;
}

std::uint16_t ChangePool::get_signal_count() const {
  return static_cast<std::uint16_t>(signals_.size() + (is_later_version(context_.max_rules_version) ? 1 : 0));
}

void ChangePool::handle_new_link(PeerIndex peer) const {
  if (is_later_version(context_.max_rules_version))
    context_.outbox.send_to_peer(peer, RulesSignal{context_.max_rules_version});
  std::size_t broadcast_count = 0;
  for (const auto& [authority, entry] : entries_) {
    if ((entry.is_broadcast && ++broadcast_count <= kMaxResentChangeCount) ||
        is_key_replaced(entry.signed_change.change, peer))
      context_.outbox.send_to_peer(peer, entry.signed_change);
  }
}

void ChangePool::start_epoch(UnixTimeMs now_ms) {
  std::erase_if(signals_, [&](const auto& signal) { return !is_later_version(signal.second); });
  // A signer may have replaced its operator key, and the others can still be a quorum.
  for (auto& [authority, entry] : entries_) remove_unauthorized_signatures(context_.chain, entry.signed_change);
  std::erase_if(entries_, [&](const auto& entry) {
    return !verify_change(context_.chain, context_.verifier, entry.second.signed_change, now_ms);
  });
}

bool ChangePool::is_ready(const Entry& entry, MonotonicTime now) const {
  const Change& change = entry.signed_change.change;
  if (const ActivateRules* const activation = find_rules_activation(change)) {
    return is_later_version(context_.max_rules_version) && now >= activation_retry_time_ &&
           get_signal_count() >= activation->min_signal_count;
  }
  const std::vector<PeerIndex> replaced_indexes = list_replaced_indexes(change);
  return replaced_indexes.empty() ||
         (now >= entry.hold_start_time + kDrainTime && can_propose_replacement(replaced_indexes));
}

bool ChangePool::is_permitted(const ArchiveView& view, const std::vector<PeerIndex>& replaced_indexes) const {
  // A view of an earlier epoch can count an archive that has been replaced since.
  return view.epoch == context_.chain.get_epoch().number && view.permits_replacement(replaced_indexes);
}

std::size_t ChangePool::count_permits(const std::vector<ArchiveView>& views,
                                      const std::vector<PeerIndex>& replaced_indexes) const {
  return static_cast<std::size_t>(
      std::ranges::count_if(views, [&](const ArchiveView& view) { return is_permitted(view, replaced_indexes); }));
}

bool ChangePool::can_propose_replacement(const std::vector<PeerIndex>& replaced_indexes) const {
  const SharedArchiveViews& views = sync_status_.archive_views;
  return sync_status_.can_replace_keys(replaced_indexes) &&
         (!views || count_permits(*views, replaced_indexes) >= context_.chain.get_quorum_size());
}

void ChangePool::set_sync_status(const SyncStatus& status, MonotonicTime now) {
  for (auto& [authority, entry] : entries_) {
    if (!can_propose_replacement(list_replaced_indexes(entry.signed_change.change))) entry.hold_start_time = now;
  }
  std::erase_if(earlier_archive_views_, [&](const auto& entry) { return now >= entry.first; });
  const SharedArchiveViews& views = sync_status_.archive_views;
  const bool has_new_views = status.archive_views != views;
  if (views && has_new_views) earlier_archive_views_.emplace_back(now + kArchiveViewLifetime, views);
  // A faulty peer can change the views at will, which must not prolong a drain.
  if (!has_new_views || status.scarce_history_holders != sync_status_.scarce_history_holders) restart_drain(now);
  sync_status_ = status;
}

bool ChangePool::retires_last_archive(const Change& change, MonotonicTime now) const {
  const std::vector<PeerIndex> replaced_indexes = list_replaced_indexes(change);
  if (replaced_indexes.empty() || !sync_status_.archive_views) return false;
  const auto is_accepted = [&](const std::vector<ArchiveView>& views) {
    return is_permitted(views.front(), replaced_indexes) ||
           count_permits(views, replaced_indexes) > context_.chain.get_max_faulty_count();
  };
  return !is_accepted(*sync_status_.archive_views) &&
         std::ranges::none_of(earlier_archive_views_,
                              [&](const auto& entry) { return now < entry.first && is_accepted(*entry.second); });
}

bool ChangePool::retires_last_holders(const Change& change) const {
  const std::vector<PeerIndex>& holders = sync_status_.scarce_history_holders;
  const auto replaced_count = static_cast<std::size_t>(
      std::ranges::count_if(holders, [&](PeerIndex holder) { return is_key_replaced(change, holder); }));
  return replaced_count > 0 && holders.size() - replaced_count <= context_.chain.get_max_faulty_count();
}

std::optional<EpochEnd> ChangePool::make_epoch_end(const VoteData& parent, UnixTimeMs time_ms,
                                                   MonotonicTime now) const {
  for (const auto& [authority, entry] : entries_) {
    const Change& change = entry.signed_change.change;
    if (time_ms <= change.deadline_ms && is_ready(entry, now) && validate_change(context_.chain, change, time_ms))
      return EpochEnd{entry.signed_change, list_carried_demotions(change, parent)};
  }
  return std::nullopt;
}

void ChangePool::restart_drain(MonotonicTime now) {
  const MonotonicTime end_time = now + kWaitingDrainTime;
  const MonotonicTime full_time = std::max(now, drain_budget_full_time_) +
                                  (kRepeatedDrainDivisor * (end_time - std::max(now, waiting_drain_end_time_)));
  if (full_time > now + (kRepeatedDrainDivisor * kMaxRepeatedDrainTime)) return;
  drain_budget_full_time_ = full_time;
  waiting_drain_end_time_ = end_time;
}

bool ChangePool::is_draining(MonotonicTime now) const {
  return std::ranges::any_of(entries_, [&](const auto& item) {
    const Entry& entry = item.second;
    if (now >= entry.drain_end_time) return false;
    return now < waiting_drain_end_time_ ||
           sync_status_.can_replace_keys(list_replaced_indexes(entry.signed_change.change));
  });
}

}  // namespace furrow::consensus
