#pragma once

#include <boost/multi_index/hashed_index.hpp>
#include <boost/multi_index/key.hpp>
#include <boost/multi_index/sequenced_index.hpp>
#include <boost/multi_index_container.hpp>
#include <deque>
#include <map>

#include "execution/checked_batch.h"
#include "execution/execution.h"

namespace furrow::execution {

// The check of one batch, which the cache and the blocks that list the batch share. It stays on the executor's thread.
struct BatchCheck {
  std::shared_ptr<const CheckedBatch> result;  // Null until the job has finished.

  [[nodiscard]] bool is_ready() const { return result != nullptr; }
};

// Groups batches into jobs for the batch checkers, and caches the results until the batches commit. The mempool decides
// whether and when a batch's signatures are checked ahead of its block.
class CheckScheduler {
 public:
  CheckScheduler(const ComponentContext& context, const Options& options);

  void set_time(MonotonicTime now) { now_ = now; }
  // Starts the check of a batch that a block will probably list, unless the checkers are overloaded.
  void prepare_batch(const PrepareBatch& message);
  // Returns the checks of the block's batches in order, and starts those that are missing.
  [[nodiscard]] std::vector<std::shared_ptr<const BatchCheck>> check_block(const FullBlock& full_block,
                                                                           bool needs_signature_check);
  // Call it when the block no longer holds its checks. Cancels the unfinished ones that neither another block nor the
  // mempool has started.
  void cancel_checks(const Block& discarded_block);
  // Sends each open job that a block waits for.
  void send_awaited_job();
  void finish_job(const BatchCheckFinished& finished);
  // Also evicts the batches that have outlived their requests without being listed.
  void evict_batches(const Block& committed_block);

 private:
  struct Entry {
    Hash digest;
    std::size_t size_bytes;
    UnixTimeMs insertion_time_ms;  // The committed block time.
    std::shared_ptr<const BatchCheck> check;
    bool is_prepared;  // The mempool started the check, and not a block.
  };
  // Oldest first, and by digest.
  using Cache = boost::multi_index_container<
      Entry,
      boost::multi_index::indexed_by<boost::multi_index::sequenced<>,
                                     boost::multi_index::hashed_unique<boost::multi_index::key<&Entry::digest>>>>;

  struct DeferredCheck {
    std::shared_ptr<BatchCheck> check;
    bool is_awaited = false;
  };

  struct PendingItem {
    BatchCheckJob::Item item;
    bool is_live = true;  // False during catch-up.
    std::weak_ptr<BatchCheck> check;
  };
  struct PendingJob {
    std::vector<PendingItem> items;
    std::size_t size_bytes = 0;
    bool is_awaited = false;
    MonotonicTime queue_time;
  };

  std::shared_ptr<const BatchCheck> find_or_start_check(BatchCheckJob::Item item, bool is_prepared);
  std::shared_ptr<BatchCheck> add_cache_entry(const Batch& batch, bool is_prepared);
  void add_job_item(PendingItem pending, bool is_awaited = false);
  void send_job(PendingJob& open_job);
  void send_waiting_jobs();
  [[nodiscard]] UnixTimeMs& get_exclusion_end_time_ms(const Batch& batch);
  void evict_batch(const Hash& digest);

  Outbox& outbox_;
  Options options_;
  UnixTimeMs max_request_lifetime_ms_;
  Metric& cached_bytes_gauge_;
  Metric& checking_bytes_gauge_;
  MonotonicTime now_;
  Cache cache_;
  std::size_t cached_bytes_ = 0;
  UnixTimeMs committed_time_ms_ = 0;
  // The mempool bounds these, and ends each one.
  std::map<Hash, DeferredCheck> deferred_checks_;
  // By validator: the committed block time until which its batches are excluded from batch verification.
  std::vector<UnixTimeMs> exclusion_end_times_ms_;
  // Batches that are only decoded have their own job, so that they neither fill nor flush a batch of signatures.
  std::array<PendingJob, 2> open_jobs_;
  // They would exceed max_checking_bytes. Their batches belong to the shadow chain, whose backlog limit bounds them.
  std::deque<PendingJob> waiting_jobs_;
  std::size_t waiting_bytes_ = 0;
  std::map<std::uint64_t, PendingJob> sent_jobs_;  // By number.
  std::uint64_t last_job_number_ = 0;
  std::size_t checking_bytes_ = 0;
};

}  // namespace furrow::execution
