#include "mempool/voter/overdue_monitor.h"

#include <numeric>

namespace furrow::mempool {
namespace {

bool lists_batch(const OverdueReport& report, const Hash& digest) {
  return std::ranges::binary_search(report.batches, digest, {}, &BatchReference::digest);
}

void sort_report(OverdueReport& report) {
  std::ranges::sort(report.batches, {}, &BatchReference::digest);
  report.batches.erase(std::ranges::unique(report.batches, {}, &BatchReference::digest).begin(), report.batches.end());
  std::ranges::sort(report.held_digests);
  report.held_digests.erase(std::ranges::unique(report.held_digests).begin(), report.held_digests.end());
  std::erase_if(report.held_digests, [&](const Hash& digest) { return lists_batch(report, digest); });
}

}  // namespace

OverdueMonitor::OverdueMonitor(const NetworkView& view, BatchPool& pool)
    : view_{view},
      pool_{pool},
      reports_(view.context.chain.get_validator_count()),
      generator_{derive_secret(view.context.random_seed, "overdue batch sources")},
      attested_batch_count_{view.context.metrics.get_counter(
          "mempool_attested_batches_total", "Batches that more than f validators reported as overdue.")} {}

// An attested batch takes space in more than a third of the reports.
BlockSpace OverdueMonitor::get_report_limit() const {
  static_assert(3 * OverdueReport::kMaxCount < kMaxBatchesPerBlock);
  const Genesis& genesis = view_.context.chain.get_genesis();
  return {std::min<std::size_t>(RequiredBatches::kMaxBytes, genesis.max_block_bytes) / 3, genesis.max_block_actions / 3,
          OverdueReport::kMaxCount};
}

Duration OverdueMonitor::get_report_spacing() const {
  return view_.get_broadcast_spacing() + 2 * view_.rounds.get_processing_time();
}

// It allows for noticing the reports, two attempts to fetch, and the report that confirms the fetch.
Duration OverdueMonitor::get_grace_period() const {
  return 4 * kMinBroadcastSpacing + get_report_spacing() + 2 * view_.links.get_round_trip_bound();
}

void OverdueMonitor::record_report(PeerIndex peer, OverdueReport report) {
  if (!std::accumulate(report.batches.begin(), report.batches.end(), BlockSpace{}).is_within(get_report_limit()))
    report = {};
  sort_report(report);
  reports_[peer] = std::move(report);
  has_new_reports_ = true;
}

void OverdueMonitor::handle_link_change(LinkChanged change) {
  const OverdueReport& own_report = reports_[view_.context.self];
  if (!change.is_up) reports_[change.peer] = {};
  if (change.is_up && own_report != OverdueReport{}) view_.context.outbox.send_to_peer(change.peer, own_report);
}

void OverdueMonitor::accept_batch(const Batch& batch) {
  if (attested_batches_.contains(batch.get_digest())) pool_.add_pinned(batch);
}

void OverdueMonitor::advance(const std::function<bool(PeerIndex)>& is_reportable, bool is_uplink_saturated, Instant now,
                             NextDeadline& deadline) {
  const OverdueReport& own_report = reports_[view_.context.self];
  const bool has_work = has_new_reports_ || !attested_batches_.empty() || pool_.get_total_candidate_bytes() > 0 ||
                        own_report != OverdueReport{};
  if (!has_work || !deadline.consume_period(next_review_time_, kMinBroadcastSpacing)) return;
  count_reports(now.monotonic);
  has_new_reports_ = false;
  // A request that queues in the uplink arrives after the batch, and its responses saturate the peers' uplinks too.
  if (!is_uplink_saturated) request_missing_batches();
  // A report takes up to 17 kB for each peer, ahead of the votes.
  const Duration extra_spacing = is_uplink_saturated ? kMaxListLifetime : Duration{};
  if (now.monotonic >= next_report_time_ + extra_spacing) send_report(is_reportable, now);
  send_required_batches(now.monotonic);
}

void OverdueMonitor::count_reports(MonotonicTime now) {
  // A faulty reporter can declare a wrong size for a real digest, so whole references are counted.
  const auto hash_reference = [this](const BatchReference& reference) { return hasher_(reference.digest); };
  boost::unordered_flat_map<BatchReference, std::size_t, decltype(hash_reference)> report_counts{0, hash_reference};
  DigestMap<std::size_t> holder_counts{0, hasher_};
  for (const OverdueReport& report : reports_) {
    for (const BatchReference& reference : report.batches) {
      ++report_counts[reference];
      ++holder_counts[reference.digest];
    }
    for (const Hash& digest : report.held_digests) ++holder_counts[digest];
  }
  const Chain& chain = view_.context.chain;
  for (const auto& [digest, holder_count] : holder_counts) {
    if (holder_count > chain.get_max_faulty_count()) record_authentic_digest(digest);
  }
  for (const auto& [reference, report_count] : report_counts) {
    if (report_count <= chain.get_max_faulty_count() || pool_.is_committed(reference.digest)) continue;
    const auto [position, is_new] = attested_batches_.try_emplace(reference.digest, AttestedBatch{reference, now});
    if (is_new) {
      pool_.pin_batch(reference.digest);
      attested_batch_count_.add();
    }
    AttestedBatch& attested = position->second;
    attested.last_time = now;
    attested.quorum_time =
        report_count < chain.get_quorum_size() ? std::nullopt : std::optional{attested.quorum_time.value_or(now)};
    attested.max_holder_count = std::max(attested.max_holder_count, holder_counts[reference.digest]);
  }
  for (auto position = attested_batches_.begin(); position != attested_batches_.end();) {
    auto& [digest, attested] = *position;
    if (attested.last_time != now) attested.quorum_time.reset();
    const bool has_ended = pool_.is_committed(digest) || attested.last_time + get_grace_period() < now;
    if (has_ended) pool_.unpin_batch(digest);
    position = has_ended ? attested_batches_.erase(position) : std::next(position);
  }
}

void OverdueMonitor::record_authentic_digest(const Hash& digest) {
  if (!authentic_digests_.insert(digest).second) return;
  authentic_order_.push_back(digest);
  if (authentic_order_.size() <= kAuthenticDigestCapacity) return;
  authentic_digests_.erase(authentic_order_.front());
  authentic_order_.pop_front();
}

// A block can commit before the next review has counted the latest reports.
bool OverdueMonitor::is_authentic(const Hash& digest) const {
  const auto is_holder = [&](const OverdueReport& report) {
    return lists_batch(report, digest) || std::ranges::binary_search(report.held_digests, digest);
  };
  return authentic_digests_.contains(digest) ||
         std::cmp_greater(std::ranges::count_if(reports_, is_holder), view_.context.chain.get_max_faulty_count());
}

// Asks two random reporters for each.
void OverdueMonitor::request_missing_batches() {
  std::map<PeerIndex, BatchRequest> requests;
  for (const auto& [digest, attested] : attested_batches_) {
    if (pool_.find_batch(digest) != nullptr) continue;
    std::vector<PeerIndex> reporters;
    for (const PeerIndex peer : view_.links.get_connected_peers()) {
      if (lists_batch(reports_[peer], digest)) reporters.push_back(peer);
    }
    std::ranges::shuffle(reporters, generator_);
    reporters.resize(std::min<std::size_t>(reporters.size(), 2));
    for (const PeerIndex peer : reporters) requests[peer].digests.push_back(digest);
  }
  for (auto& [peer, request] : requests) view_.requester.send_request(peer, std::move(request));
}

// A leader that holds back its proposal gets less time, or it could hold back one more before any batch is required.
MonotonicTime OverdueMonitor::get_overdue_arrival_time(MonotonicTime now) const {
  const RoundTracker& rounds = view_.rounds;
  // Under overload every batch waits for a few long rounds, and reporting them all would add to the load.
  const MonotonicTime time = now - 4 * rounds.get_processing_time();
  const bool is_proposal_overdue =
      rounds.get_schedule() && rounds.get_height_start_time() + rounds.get_overdue_age() <= time;
  return time - (is_proposal_overdue ? rounds.get_listing_timeout() : rounds.get_overdue_age());
}

OverdueReport OverdueMonitor::list_overdue_batches(const std::function<bool(PeerIndex)>& is_reportable,
                                                   Instant now) const {
  const DigestSet& listed_digests = view_.rounds.get_listed_digests();
  const MonotonicTime overdue_time = get_overdue_arrival_time(now.monotonic);
  std::vector<std::vector<BatchReference>> queues;
  for (const auto& [oldest_time, author] : pool_.list_waiting_authors(listed_digests, now.unix_ms)) {
    if (oldest_time > overdue_time || !is_reportable(author)) continue;
    std::vector<BatchReference>& queue = queues.emplace_back();
    for (const BatchPool::Candidate& candidate : pool_.get_candidates(author)) {
      if (candidate.arrival_time > overdue_time) break;
      if (!candidate.is_waiting(listed_digests, now.unix_ms)) continue;
      // A leader lists an attested batch even without its predecessor.
      if (pool_.awaits_missing_predecessor(candidate, listed_digests, now.monotonic)) break;
      queue.push_back(*pool_.find_reference(candidate.digest));
    }
  }
  truncate_to_fair_shares(queues, get_report_limit());
  OverdueReport report;
  for (const auto& queue : queues) report.batches.insert(report.batches.end(), queue.begin(), queue.end());
  sort_report(report);
  return report;
}

void OverdueMonitor::send_report(const std::function<bool(PeerIndex)>& is_reportable, Instant now) {
  OverdueReport& own_report = reports_[view_.context.self];
  OverdueReport report = list_overdue_batches(is_reportable, now);
  if (!report.batches.empty() && report.batches != own_report.batches) {
    if (now.monotonic < list_end_time_) {
      report.batches = own_report.batches;
    } else {
      list_end_time_ =
          now.monotonic + std::min(kListLifetimeFactor * view_.rounds.get_processing_time(), kMaxListLifetime);
    }
  }
  for (const auto& [digest, attested] : attested_batches_) {
    if (attested.last_time == now.monotonic && pool_.find_batch(digest) != nullptr && !lists_batch(report, digest)) {
      report.held_digests.push_back(digest);
    }
  }
  // A digest that is no longer attested needs no message.
  if (report.batches == own_report.batches && !report.held_digests.empty() &&
      std::ranges::includes(own_report.held_digests, report.held_digests))
    return;
  if (report == own_report) return;
  view_.context.outbox.send_to_peers(view_.links.get_connected_peers(), report);
  own_report = std::move(report);
  next_report_time_ = now.monotonic + get_report_spacing();
}

void OverdueMonitor::send_required_batches(MonotonicTime now) {
  RequiredBatches required{.committed_height = pool_.get_executed_height()};
  for (const auto& [digest, attested] : attested_batches_) {
    if (pool_.find_batch(digest) != nullptr && !pool_.is_committed(digest) &&
        attested.quorum_time.value_or(now) + get_grace_period() <= now) {
      required.digests.push_back(digest);
    }
  }
  const bool had_required_batches = std::exchange(has_required_batches_, !required.digests.empty());
  if (had_required_batches || has_required_batches_) view_.context.outbox.send<ConsensusInput>(std::move(required));
}

// No voter requires a batch during the first two attempts to fetch it.
bool OverdueMonitor::is_newly_attested(const AttestedBatch& batch, MonotonicTime now) const {
  return now < batch.first_time + 2 * kMinBroadcastSpacing + view_.links.get_quorum_round_trip();
}

std::vector<BatchReference> OverdueMonitor::list_mandatory_batches(std::size_t min_holder_count,
                                                                   const std::function<bool(const Batch&)>& try_reserve,
                                                                   MonotonicTime now) const {
  const Chain& chain = view_.context.chain;
  std::vector<AttestedBatch> batches;
  for (const auto& [digest, attested] : attested_batches_) {
    if (attested.max_holder_count >= min_holder_count && !pool_.is_committed(digest)) batches.push_back(attested);
  }
  // The leader needs a batch's content to vote for its own block.
  const auto is_new = [&](const AttestedBatch& batch) { return is_newly_attested(batch, now); };
  const auto is_awaited = [&](const AttestedBatch& batch) {
    return is_new(batch) && pool_.find_batch(batch.reference.digest) == nullptr;
  };
  if (std::ranges::any_of(batches, is_awaited)) std::erase_if(batches, is_new);
  // A report can outlast its batch. Only a quorum has enough honest holders for them to have pinned it, and for every
  // validator to charge it to its author and not to the leader.
  std::erase_if(batches, [&](const AttestedBatch& attested) {
    const Batch* const batch = pool_.find_batch(attested.reference.digest);
    return attested.max_holder_count < chain.get_quorum_size() &&
           (batch == nullptr || !chain.is_validator((*batch)->author) ||
            view_.budgets.is_exhausted((*batch)->author, now) || !try_reserve(*batch));
  });
  // Only the batches of one review are certain to fit a block, and the latest review has the required ones.
  std::ranges::stable_sort(
      batches, {}, [&](const AttestedBatch& batch) { return std::pair{now - batch.last_time, batch.first_time}; });
  std::vector<BatchReference> references;
  std::ranges::transform(batches, std::back_inserter(references), &AttestedBatch::reference);
  return references;
}

}  // namespace furrow::mempool
