#pragma once

#include "load/cluster.h"
#include "load/load_options.h"
#include "load/measurement.h"
#include "workload/population.h"

namespace furrow::load {

struct BenchmarkOptions {
  workload::WorkloadOptions workload;
  LoadOptions load;
  bool skip_preload = false;
  bool preload_only = false;
  std::size_t preload_window = 100'000;
  bool open_leveraged_positions = true;  // False if an earlier preload has opened them.
  // For clusters with lying validators: their answers are still rejected and counted, but do not fail the run.
  bool tolerate_lies = false;
  double catch_up_timeout_s = 10;
  std::string history_file;
};

struct BenchmarkResult {
  Measurement measurement;
  json::Object summary;
};

// Describes the conflicting certificates and wrong answers that the cluster has given so far, in any phase of a run.
[[nodiscard]] std::vector<std::string> list_answer_violations(const Cluster& cluster, const BenchmarkOptions& options);

// Preloads the cluster, offers the load and runs the final checks. Returns nothing with preload_only.
[[nodiscard]] Result<std::optional<BenchmarkResult>> run_benchmark(Cluster& cluster, const BenchmarkOptions& options,
                                                                   const std::atomic<bool>& is_cancelled);

}  // namespace furrow::load
