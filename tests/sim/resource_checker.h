#pragma once

#include "sim/chain_checker.h"

namespace furrow::sim {

// After every message, compares each honest process's allocated bytes, and the sizes that components report for their
// caches, with the configured limits. After every commit, compares the size of its disk with what the run has produced.
class ResourceChecker final : public HostObserver {
 public:
  ResourceChecker(HostEnvironment& environment, const Hosts& hosts, Statistics& statistics)
      : environment_{environment}, hosts_{hosts}, statistics_{statistics} {}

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
  void record_block(const Block& block);
  void check_disk(Host& host);

  HostEnvironment& environment_;
  const Hosts& hosts_;
  Statistics& statistics_;
  std::map<HostIndex, std::vector<LimitedGauge>> gauges_;
  std::size_t committed_bytes_ = 0;                 // Blocks, batches and results.
  std::size_t storable_bytes_ = 0;                  // Clients' requests, committed results, and blocks.
  boost::unordered_flat_set<Hash> stored_digests_;  // Of blocks and batches.
  Height highest_height_;
};

}  // namespace furrow::sim
