#include "mempool/author_throttle.h"

#include <cmath>

namespace furrow::mempool {
namespace {

// The effect of a limit shows only after about one target delay.
constexpr int kTargetDelaysPerDoubling = 4;

}  // namespace

AuthorThrottle::AuthorThrottle(const ComponentContext& context, const BatchPool& pool, const AuthorBudgets& budgets)
    : context_{context},
      pool_{pool},
      budgets_{budgets},
      author_count_gauge_{context.metrics.get_gauge(
          "mempool_throttled_authors", "Authors that get only spare capacity because their requests do not execute.")} {
}

void AuthorThrottle::record_commit(const BlockContent& block, Duration target_delay, MonotonicTime now) {
  // The backlog of an author that has repaid its debt must not reach the blocks all at once.
  std::erase_if(authors_, [&](PeerIndex author) { return pool_.get_unlisted_bytes(author) <= get_limit_bytes(); });
  const std::vector<PeerIndex> backlogged_authors = std::exchange(authors_, {});
  std::ranges::set_union(backlogged_authors, budgets_.list_unproductive_authors(now), std::back_inserter(authors_));
  // More than f include an honest one, which limits its clients and so keeps its backlog small.
  if (const std::size_t max_count = context_.chain.get_max_faulty_count(); authors_.size() > max_count) {
    std::ranges::stable_sort(authors_, std::greater{},
                             [&](PeerIndex author) { return pool_.get_candidate_bytes(author); });
    authors_.resize(max_count);
    std::ranges::sort(authors_);
  }

  double throttled_bytes = 0;
  std::size_t other_count = 0;
  std::size_t late_count = 0;
  for (std::size_t index = 0; index < block.batches.size() && !authors_.empty(); ++index) {
    const BatchReference& reference = block.batches[index];
    const Batch* const batch = pool_.find_batch(reference.digest);
    const BatchPool::CommitRecord* const record = pool_.find_commit_record(reference.digest);
    if (batch == nullptr || record == nullptr || !record->arrival_time) continue;
    if (is_throttled((*batch)->author)) {
      throttled_bytes += reference.size_bytes;
    } else {
      ++other_count;
      if (now - *record->arrival_time > target_delay) ++late_count;
    }
  }

  const std::chrono::duration<double> elapsed = std::min(now - std::exchange(commit_time_, now), target_delay);
  const double max_bytes = context_.chain.get_genesis().max_block_bytes;
  if (2 * late_count <= other_count) {
    limit_bytes_ = std::min(max_bytes, limit_bytes_ * std::exp2(elapsed / (kTargetDelaysPerDoubling * target_delay)));
  } else if (throttled_bytes > 0) {
    limit_bytes_ = std::max<double>(kMinLimitBytes, std::min(limit_bytes_, throttled_bytes) / 2);
  }
  if (limit_bytes_ >= max_bytes) authors_.clear();
  author_count_gauge_.set(std::ssize(authors_));
}

}  // namespace furrow::mempool
