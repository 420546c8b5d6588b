#include "sim/resource_checker.h"

#include "mempool/author_budgets.h"

namespace furrow::sim {
namespace {

// The state, the signature cache, and the tables that have an entry for each peer.
constexpr std::size_t kFixedHeapBytes = 4 * kMebibyte;
// The committed blocks that are kept for slower peers or wait for the disk.
constexpr std::size_t kMaxRecentCommitBytes = 32 * kMebibyte;
// Snapshots, and the checkpoint at the start of each segment.
constexpr std::size_t kFixedDiskBytes = kMebibyte;
// A restart, a backfill and a compaction can each write a record again.
constexpr std::size_t kMaxCopyCount = 4;
// A height has a few safety records and a commit record, each with up to three certificates.
constexpr std::size_t kDiskBytesPerHeightAndValidator = 512;

}  // namespace

void ResourceChecker::observe_envelope(Host& host, const Envelope& envelope) {
  check_gauges(host);
  if (const auto* submission = find_message<MempoolInput, SubmitRequests>(envelope)) {
    for (const SubmitRequests::Entry& entry : submission->entries) storable_bytes_ += entry.request.bytes.size();
  }
  if (host.is_byzantine()) return;
  check_heap(host);
  highest_height_ = std::max(highest_height_, host.get_view().consensus.current_height);
  if (const auto* stored = find_message<StorageInput, StoreBlock>(envelope)) record_block(stored->full_block.block);
  if (find_message<GatewayInput, StoreCommit>(envelope) != nullptr) check_disk(host);
}

void ResourceChecker::observe_committed_block(const ExecutedBlock& block) {
  const Block& content = block.committed.full_block.block;
  committed_bytes_ += content.get_encoded_size() + content->get_payload_bytes() + block.results->pages.bytes.size();
  storable_bytes_ += block.results->pages.bytes.size();
}

// Payloads add nothing: they consist of clients' requests and of the faulty validators' budgets.
void ResourceChecker::record_block(const Block& block) {
  if (stored_digests_.insert(block.get_digest()).second) storable_bytes_ += block.get_encoded_size();
}

// Beyond its capacity the mempool holds its own clients' requests and the batches that abandoned blocks return.
std::size_t ResourceChecker::get_mempool_limit_bytes() const {
  const mempool::Options& options = environment_.options.mempool;
  return options.capacity_bytes + options.author_quota_bytes + environment_.chain.get_genesis().max_uncommitted_bytes;
}

void ResourceChecker::check_gauges(Host& host) {
  std::vector<LimitedGauge>& gauges = gauges_[host.get_index()];
  if (gauges.empty()) {
    gauges = {{"mempool_unlisted_bytes", get_mempool_limit_bytes()},
              {"execution_prepared_bytes", environment_.options.execution.max_prepared_bytes}};
    for (LimitedGauge& gauge : gauges) gauge.metric = &host.get_metrics().get_gauge(gauge.name, "");
  }
  for (const auto& [name, limit_bytes, metric] : gauges) {
    if (std::cmp_less_equal(metric->get(), limit_bytes)) continue;
    environment_.simulator.report_violation("memory: {} of host {} is {}; its limit is {}", name, host.get_index(),
                                            metric->get(), limit_bytes);
  }
}

void ResourceChecker::check_heap(Host& host) {
  const validator::Options& options = environment_.options;
  const std::size_t pinned_bytes = 2 * std::size_t{environment_.chain.get_genesis().max_uncommitted_bytes};
  const std::size_t limit_bytes = kFixedHeapBytes + get_mempool_limit_bytes() + pinned_bytes +
                                  options.execution.max_prepared_bytes + options.execution.max_backlog_bytes +
                                  options.sync.window_bytes + std::min(committed_bytes_, kMaxRecentCommitBytes);
  const std::size_t heap_bytes = host.get_heap_bytes();
  raise_maximum(statistics_.max_heap_mib, heap_bytes / kMebibyte);
  if (heap_bytes <= limit_bytes) return;
  environment_.simulator.report_violation("memory: host {} has allocated {} bytes; its limits total {}",
                                          host.get_index(), heap_bytes, limit_bytes);
}

void ResourceChecker::check_disk(Host& host) {
  using Budgets = mempool::AuthorBudgets;
  const std::chrono::duration<double> elapsed = environment_.simulator.get_time().time_since_epoch();
  // A budget is charged at the commit, so one quota can be in flight when it runs out.
  const auto faulty_author_bytes =
      environment_.options.mempool.author_quota_bytes +
      static_cast<std::size_t>(
          Budgets::kUnexecutedLimits.initial_bytes - Budgets::kWarningBalanceBytes + Budgets::kEarlyWorkBurstBytes +
          (Budgets::kUnexecutedLimits.bytes_per_s + Budgets::kEarlyWorkBytesPerS) * elapsed.count());
  const std::size_t faulty_count = std::ranges::count_if(hosts_, &Host::is_byzantine);
  const std::size_t limit_bytes =
      kFixedDiskBytes + kMaxCopyCount * storable_bytes_ + faulty_count * faulty_author_bytes +
      highest_height_.value * environment_.chain.get_validator_count() * kDiskBytesPerHeightAndValidator;
  const std::size_t used_bytes = host.get_disk().get_used_bytes();
  if (used_bytes <= limit_bytes) return;
  // The open log segment and the spare end in zeros that the log will overwrite.
  const std::size_t zero_count = host.get_disk().count_trailing_zeros();
  if (used_bytes - std::min(zero_count, 2 * environment_.options.storage.segment_bytes) <= limit_bytes) return;
  environment_.simulator.report_violation("disk: host {} uses {} bytes; expected at most {}", host.get_index(),
                                          used_bytes, limit_bytes);
}

}  // namespace furrow::sim
