#include "sim/resource_checker.h"

namespace furrow::sim {
namespace {

// The state, the signature cache, and the tables that have an entry for each peer.
constexpr std::size_t kFixedHeapBytes = 4 * kMebibyte;
// The committed blocks that are kept for slower peers or wait for the disk.
constexpr std::size_t kMaxRecentCommitBytes = 32 * kMebibyte;

}  // namespace

void ResourceChecker::observe_envelope(Host& host, const Envelope& /*envelope*/) {
  check_gauges(host);
  if (!host.is_byzantine()) check_heap(host);
}

void ResourceChecker::observe_committed_block(const ExecutedBlock& block) {
  const Block& content = block.committed.full_block.block;
  committed_bytes_ += content.get_encoded_size() + content->get_payload_bytes() + block.results->pages.bytes.size();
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

}  // namespace furrow::sim
