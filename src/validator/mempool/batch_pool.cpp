#include "mempool/batch_pool.h"

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRecentCommitRetention = 3s;
// Without a minimum, an author could recycle its quota at once with batches that are about to expire.
constexpr Duration kMinCandidateRetention = 5s;

}  // namespace

DigestSet collect_batch_digests(const std::vector<Block>& blocks) {
  DigestSet digests;
  for (const Block& block : blocks) {
    for (const BatchReference& reference : block->batches) digests.insert(reference.digest);
  }
  return digests;
}

BatchPool::BatchPool(const ComponentContext& context, const Options& options)
    : context_{context},
      options_{options},
      authors_(context.chain.get_validator_count()),
      unlisted_bytes_gauge_{context.metrics.get_gauge("mempool_unlisted_bytes", "Batches that no block lists yet.")},
      dropped_batch_count_{
          context.metrics.get_counter("mempool_dropped_batches_total", "Batches dropped for exceeding a quota.")} {}

template <typename Change>
void BatchPool::update_entry(const Hash& digest, Change change) {
  const auto position = entries_.try_emplace(digest).first;
  Entry& entry = position->second;
  const auto count_unlisted_bytes = [&] {
    return entry.is_candidate && entry.pin_count == 0 ? entry.batch.get_encoded_size() : 0;
  };
  const std::size_t previous_bytes = count_unlisted_bytes();
  const bool was_candidate = entry.is_candidate;
  change(entry);
  if (entry.is_candidate != was_candidate) {
    const std::size_t bytes = entry.batch.get_encoded_size();
    authors_[entry.batch->author].candidate_bytes += was_candidate ? 0 - bytes : bytes;
  }
  if (const std::size_t bytes = count_unlisted_bytes(); bytes != previous_bytes) {
    authors_[entry.batch->author].unlisted_bytes += bytes - previous_bytes;
    unlisted_bytes_ += bytes - previous_bytes;
    unlisted_bytes_gauge_.set(static_cast<std::int64_t>(unlisted_bytes_));
  }
  if (!entry.is_candidate && entry.pin_count == 0 && entry.recent_commit_count == 0) entries_.erase(position);
}

template <typename Predicate>
void BatchPool::drop_candidates(Author& author, Predicate should_drop) {
  std::erase_if(author.candidates, [&](const Candidate& candidate) {
    if (!should_drop(candidate)) return false;
    update_entry(candidate.batch.get_digest(), [](Entry& entry) { entry.is_candidate = false; });
    return true;
  });
}

bool BatchPool::add_candidate(const Batch& batch, MonotonicTime now) {
  const Hash& digest = batch.get_digest();
  if (is_candidate(digest) || is_committed(digest)) return false;
  // The author's admission control bounds its own batches, and accepted requests must not be dropped here.
  if (batch->author != context_.self && !make_room(batch)) {
    dropped_batch_count_.add();
    return false;
  }
  update_entry(digest, [&](Entry& entry) {
    entry.batch = batch;
    entry.is_candidate = true;
  });
  // A relayed or resent batch can arrive after its successor.
  std::deque<Candidate>& candidates = authors_[batch->author].candidates;
  const auto successor = std::ranges::find_if(
      candidates, [&](const Candidate& candidate) { return candidate.batch->previous_digest == digest; });
  candidates.insert(successor, {batch, now});
  return true;
}

bool BatchPool::make_room(const Batch& batch) {
  const Author& author = authors_[batch->author];
  const std::size_t author_bytes = author.unlisted_bytes + batch.get_encoded_size();
  if (author_bytes > options_.author_quota_bytes || author.candidates.size() >= kMaxCandidatesPerAuthor) return false;
  while (unlisted_bytes_ + batch.get_encoded_size() > options_.capacity_bytes) {
    Author& largest = *std::ranges::max_element(authors_, {}, [&](const Author& other) {
      return &other == &authors_[context_.self] ? 0 : other.unlisted_bytes;
    });
    if (largest.unlisted_bytes <= author_bytes || &largest == &authors_[context_.self]) return false;
    update_entry(largest.candidates.back().batch.get_digest(), [](Entry& entry) { entry.is_candidate = false; });
    largest.candidates.pop_back();
    dropped_batch_count_.add();
  }
  return true;
}

void BatchPool::pin_block(const Block& block) {
  if (block->height <= committed_height_) return;
  if (!pinned_blocks_.try_emplace({block->height, block.get_digest()}, block).second) return;
  pinned_bytes_ += block->get_payload_bytes();
  for (const BatchReference& reference : block->batches) {
    update_entry(reference.digest, [](Entry& entry) { ++entry.pin_count; });
  }
}

bool BatchPool::add_pinned(const Batch& batch) {
  const auto position = entries_.find(batch.get_digest());
  if (position == entries_.end() || position->second.batch) return false;
  position->second.batch = batch;
  return true;
}

void BatchPool::commit_block(Height height, const Block& block, MonotonicTime now) {
  committed_height_ = height;
  if (block) {
    for (const BatchReference& reference : block->batches) record_commit(reference.digest, now);
  }
  for (Author& author : authors_) {
    drop_candidates(author, [&](const Candidate& candidate) {
      return block ? is_committed(candidate.batch.get_digest()) : candidate.batch->author != context_.self;
    });
  }
  while (!pinned_blocks_.empty() && pinned_blocks_.begin()->first.first <= height) {
    const Block unpinned = pinned_blocks_.extract(pinned_blocks_.begin()).mapped();
    pinned_bytes_ -= unpinned->get_payload_bytes();
    for (const BatchReference& reference : unpinned->batches) {
      update_entry(reference.digest, [](Entry& entry) { --entry.pin_count; });
    }
  }
  drop_recent_commits(now);
}

void BatchPool::record_commit(const Hash& digest, MonotonicTime now) {
  // A batch that arrives after its digest is forgotten may be proposed again. The replay filter makes that a no-op.
  if (committed_digests_.insert(digest).second) committed_order_.push_back(digest);
  if (committed_order_.size() > kCommittedDigestCapacity) {
    committed_digests_.erase(committed_order_.front());
    committed_order_.pop_front();
  }
  const Batch* const batch = find_batch(digest);
  if (batch == nullptr) return;
  recent_commit_bytes_ += batch->get_encoded_size();
  recent_commits_.push_back({*batch, now});
  update_entry(digest, [](Entry& entry) { ++entry.recent_commit_count; });
}

void BatchPool::drop_recent_commits(MonotonicTime now) {
  while (!recent_commits_.empty() && (recent_commit_bytes_ > kRecentCommitCapacityBytes ||
                                      recent_commits_.front().arrival_time + kRecentCommitRetention < now)) {
    const Batch& batch = recent_commits_.front().batch;
    recent_commit_bytes_ -= batch.get_encoded_size();
    update_entry(batch.get_digest(), [](Entry& entry) { --entry.recent_commit_count; });
    recent_commits_.pop_front();
  }
}

void BatchPool::drop_expired_batches(Instant now) {
  const Genesis& genesis = context_.chain.get_genesis();
  const std::chrono::milliseconds max_retention{genesis.max_request_lifetime_ms + genesis.max_clock_skew_ms};
  for (Author& author : authors_) {
    drop_candidates(author, [&](const Candidate& candidate) {
      const Duration age = now.monotonic - candidate.arrival_time;
      return age > max_retention || (age > kMinCandidateRetention && candidate.batch->expiry_ms < now.unix_ms);
    });
  }
}

const Batch* BatchPool::find_batch(const Hash& digest) const {
  const auto position = entries_.find(digest);
  return position != entries_.end() && position->second.batch ? &position->second.batch : nullptr;
}

bool BatchPool::is_candidate(const Hash& digest) const {
  const auto position = entries_.find(digest);
  return position != entries_.end() && position->second.is_candidate;
}

}  // namespace furrow::mempool
