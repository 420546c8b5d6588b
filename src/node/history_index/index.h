#pragma once

#include <list>
#include <map>
#include <mutex>
#include <shared_mutex>

#include "common/metrics.h"
#include "history_index/key.h"
#include "history_index/run.h"
#include "messages/committed_history.h"

namespace furrow::history_index {

struct RecordScan {
  // Each market's records are in execution order. Several can have the same key.
  std::vector<MarketRecord> records;
  // No later block contributes. It exceeds the scan's max_height if a run ends above that.
  Height height;
  // The records cover every block from this time on.
  UnixTimeMs covered_from_ms = 0;
  Height unread_height;             // The scan has read every block above it.
  bool is_history_missing = false;  // The scan ended at a block that this node lacks.
};

struct MarketSearch {
  std::optional<exchange::MarketId> market;
  // The search ended at this height, which no run covers.
  std::optional<Height> unindexed_height;
};

// Tells which committed blocks may have a key. It is derived from the history alone, and a part that is missing or
// damaged only makes every block of its range a candidate, so the index cannot cause a wrong answer.
class Index {
 public:
  // No file is written that would leave less than `min_free_bytes` on the disk. `random_seed` must be unknown to
  // clients, who could otherwise choose ids whose fingerprints collide with those of others. Tests lower
  // `hash_bit_count` to make keys collide.
  Index(std::shared_ptr<storage::FileSystem> directory, std::uint64_t min_free_bytes, std::uint64_t random_seed,
        MetricRegistry& metrics, unsigned hash_bit_count = 64);

  // Whether a run covers `height`. Otherwise its block is a candidate for every key. Thread-safe.
  [[nodiscard]] bool is_indexed(Height height) const;
  // Whether the last update left stored blocks to later ones. Thread-safe.
  [[nodiscard]] bool is_catching_up() const { return is_catching_up_; }
  // The highest height from `min_height` to `max_height` whose block may have `key`. Thread-safe; blocks on the disk.
  [[nodiscard]] std::optional<Height> find_candidate(const Key& key, Height min_height, Height max_height) const;
  // The same for the lowest such height.
  [[nodiscard]] std::optional<Height> find_first_candidate(const Key& key, Height min_height, Height max_height) const;
  // The highest market up to `max_market` in which the account may have a fill at one of `heights`, which are searched
  // from the highest one down.
  [[nodiscard]] MarketSearch find_traded_market(exchange::AccountId account, exchange::MarketId max_market,
                                                HeightRange heights) const;
  // The lots that OrderReduced events at `heights` took from the order. Fails at a missing block, and if too many
  // blocks are not indexed.
  [[nodiscard]] Result<std::uint64_t> sum_reduced_lots(const CommittedHistory& history, exchange::OrderId order_id,
                                                       HeightRange heights) const;

  // Reads the records of `range` from `max_height` backwards, until it has `min_record_count` of them, reaches its read
  // limit or lacks a block. Thread-safe; blocks on the disk.
  [[nodiscard]] RecordScan scan_records(const CommittedHistory& history, const RecordRange& range, Height max_height,
                                        std::size_t min_record_count = SIZE_MAX) const;

  // Does a bounded amount of maintenance: indexes blocks, the latest first, merges runs, and removes those of pruned
  // history. For one thread at a time.
  void update_runs(const CommittedHistory& history, Height committed_height);

 private:
  [[nodiscard]] Entry compute_fingerprint(const Key& key) const;
  // The undamaged run that covers `height`, or null. Requires the lock.
  [[nodiscard]] const Run* find_run(Height height) const;
  // Returns nothing if a new run overlaps the heights that it has read.
  [[nodiscard]] std::optional<RecordScan> try_scan_records(const CommittedHistory& history, const RecordRange& range,
                                                           Height max_height, std::size_t min_record_count) const;
  // A run with only the records of `height`. Adds the cost of the read to `used_bytes`.
  [[nodiscard]] Result<std::shared_ptr<const Run>> summarize_block(const CommittedHistory& history, Height height,
                                                                   std::size_t& used_bytes) const;
  void load_runs(const CommittedHistory& history);
  void remove_unusable_runs(const CommittedHistory& history);
  // Both return false if no unindexed block can be read.
  bool index_highest_gap(const CommittedHistory& history, Height committed_height);
  bool index_blocks(const CommittedHistory& history, Height min_height, Height max_height);
  void start_merges(std::uint64_t level, bool is_backfill_finished);
  // Returns whether the merge has ended.
  bool continue_merge(RunMerger& merger);
  // Requires the exclusive lock.
  void add_run(const RunHeader& header, std::vector<Entry> entries = {}, std::vector<MarketRecord> records = {});
  void remove_file(const RunHeader& header);
  void publish_metrics();

  std::shared_ptr<storage::FileSystem> directory_;
  std::uint64_t min_free_bytes_;
  Entry hash_mask_;
  // Guards the next two members. The updating thread alone changes them, so it reads them without the lock.
  mutable std::shared_mutex mutex_;
  std::uint64_t fingerprint_seed_;
  std::map<Height, Run> runs_;  // By first height. They do not overlap.
  std::list<RunMerger> mergers_;
  mutable std::mutex block_cache_mutex_;
  mutable std::map<Height, std::shared_ptr<const Run>> block_cache_;  // The highest results of summarize_block().
  std::atomic<bool> is_catching_up_ = false;
  bool is_loaded_ = false;
  bool has_reported_failure_ = false;
  Metric& file_bytes_;
  Metric& indexed_height_count_;
  Metric& failure_count_;
};

}  // namespace furrow::history_index
