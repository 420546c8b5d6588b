#pragma once

#include <list>
#include <map>
#include <shared_mutex>

#include "common/metrics.h"
#include "history_index/key.h"
#include "history_index/run.h"
#include "messages/committed_history.h"

namespace furrow::history_index {

// Tells which committed blocks may have a key. It is derived from the history alone, and a part that is missing or
// damaged only makes every block of its range a candidate, so the index cannot cause a wrong answer.
class Index {
 public:
  // No file is written that would leave less than `min_free_bytes` on the disk. `random_seed` must be unknown to
  // clients, who could otherwise choose ids whose fingerprints collide with those of others.
  Index(std::shared_ptr<storage::FileSystem> directory, std::uint64_t min_free_bytes, std::uint64_t random_seed,
        MetricRegistry& metrics);

  // The highest height from `min_height` to `max_height` whose block may have `key`. Thread-safe; blocks on the disk.
  [[nodiscard]] std::optional<Height> find_candidate(const Key& key, Height min_height, Height max_height) const;

  // Does a bounded amount of maintenance: indexes blocks, the latest first, merges runs, and removes those of pruned
  // history. For one thread at a time.
  void update_runs(const CommittedHistory& history, Height committed_height);

 private:
  [[nodiscard]] Entry compute_fingerprint(const Key& key) const;
  void load_runs(const CommittedHistory& history);
  void remove_unusable_runs(const CommittedHistory& history);
  // Both return false if no unindexed block can be read.
  bool index_highest_gap(const CommittedHistory& history, Height committed_height);
  bool index_blocks(const CommittedHistory& history, Height min_height, Height max_height);
  void start_merges(std::uint64_t level, bool is_backfill_finished);
  // Returns whether the merge has ended.
  bool continue_merge(RunMerger& merger);
  // Requires the exclusive lock.
  void add_run(const RunHeader& header, std::vector<Entry> entries = {});
  void remove_file(const RunHeader& header);
  void publish_metrics();

  std::shared_ptr<storage::FileSystem> directory_;
  std::uint64_t min_free_bytes_;
  // Guards the next two members. The updating thread alone changes them, so it reads them without the lock.
  mutable std::shared_mutex mutex_;
  std::uint64_t fingerprint_seed_;
  std::map<Height, Run> runs_;  // By first height. They do not overlap.
  std::list<RunMerger> mergers_;
  bool is_loaded_ = false;
  bool has_reported_failure_ = false;
  Metric& file_bytes_;
  Metric& indexed_height_count_;
  Metric& failure_count_;
};

}  // namespace furrow::history_index
