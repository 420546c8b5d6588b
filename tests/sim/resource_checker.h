#pragma once

#include "sim/host.h"
#include "sim/statistics.h"

namespace furrow::sim {

// After every message, compares each honest process's allocated bytes, and the sizes that components report for their
// caches, with the configured limits.
class ResourceChecker final : public HostObserver {
 public:
  ResourceChecker(HostEnvironment& environment, Statistics& statistics)
      : environment_{environment}, statistics_{statistics} {}

  void observe_start(Host& host) override { gauges_.erase(host.get_index()); }
  void observe_envelope(Host& host, const Envelope& envelope) override;
  void observe_committed_block(const ExecutedBlock& block);

 private:
  struct LimitedGauge {
    std::string_view name;
    std::size_t limit_bytes = 0;
    const Metric* metric = nullptr;
  };

  [[nodiscard]] std::size_t get_mempool_limit_bytes() const;
  void check_gauges(Host& host);
  void check_heap(Host& host);

  HostEnvironment& environment_;
  Statistics& statistics_;
  std::map<HostIndex, std::vector<LimitedGauge>> gauges_;
  std::size_t committed_bytes_ = 0;  // Blocks, batches and results.
};

}  // namespace furrow::sim
