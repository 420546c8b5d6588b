#pragma once

#include <deque>
#include <map>

#include "mempool/digest_table.h"
#include "mempool/options.h"
#include "messages/component.h"

namespace furrow::mempool {

// Every batch that the mempool holds. A batch is held for any of three reasons:
// - It is a candidate: it came from its author and is not committed. Those that no block lists count toward the quotas.
// - It is pinned: a block above the committed height lists it. Even an abandoned block may turn out to be certified.
// - It was committed a moment ago, and a slower peer may still ask for it.
class BatchPool {
 public:
  static constexpr std::size_t kMaxCandidatesPerAuthor = 256;
  static constexpr std::size_t kCommittedDigestCapacity = 32'768;
  static constexpr std::size_t kRecentCommitCapacityBytes = 24 * kMebibyte;

  struct Candidate {
    Batch batch;
    MonotonicTime arrival_time;
  };

  BatchPool(const ComponentContext& context, const Options& options);

  // Returns false for a batch that is a candidate or committed already, or that exceeds a quota.
  [[nodiscard]] bool add_candidate(const Batch& batch, MonotonicTime now);
  // Whether the quotas allow another candidate of `size_bytes`, if need be at the cost of a larger author.
  [[nodiscard]] bool has_room_for(PeerIndex author, std::size_t size_bytes) const;
  // Keeps the block's batches, those held now and those that arrive later, until its height is committed.
  void pin_block(const Block& block);
  void unpin_block(const Block& block);
  // Adds a batch, from any source, that a pinned block lists. Returns what a block must declare for it.
  BatchReference add_pinned(const Batch& batch);

  // `block` is empty after a snapshot restore; any candidate may then be committed, so all are dropped.
  void commit_block(Height height, const Block& block, MonotonicTime now);
  void drop_expired_batches(Instant now);

  [[nodiscard]] const Batch* find_batch(const Hash& digest) const;
  [[nodiscard]] const BatchReference* find_reference(const Hash& digest) const;
  [[nodiscard]] bool is_pinned(const Hash& digest) const;
  [[nodiscard]] bool is_candidate(const Hash& digest) const;
  [[nodiscard]] bool is_committed(const Hash& digest) const { return committed_digests_.contains(digest); }
  [[nodiscard]] bool is_new(const Hash& digest) const { return !is_candidate(digest) && !is_committed(digest); }
  [[nodiscard]] Height get_committed_height() const { return committed_height_; }
  // A zero digest names no batch, and counts as committed.
  [[nodiscard]] bool is_listed_or_committed(const Hash& digest, const DigestSet& listed_digests) const {
    return digest == Hash{} || listed_digests.contains(digest) || is_committed(digest);
  }
  // An offer does not state sizes, and a quota can be smaller than the largest batch.
  [[nodiscard]] bool has_room_for_offers(PeerIndex author) const {
    return has_room_for(author, std::min(kMaxBatchBytes, options_.author_quota_bytes / 4));
  }
  // Zero if the author has no candidate.
  [[nodiscard]] Hash get_newest_digest(PeerIndex author) const {
    return authors_[author].candidates.empty() ? Hash{} : authors_[author].candidates.back().batch.get_digest();
  }
  // The arrival time of the author's first candidate that is neither listed nor expired.
  [[nodiscard]] std::optional<MonotonicTime> find_oldest_unlisted_time(PeerIndex author,
                                                                       const DigestSet& listed_digests,
                                                                       UnixTimeMs unix_ms) const;
  // In the author's order.
  [[nodiscard]] const std::deque<Candidate>& get_candidates(PeerIndex author) const {
    return authors_[author].candidates;
  }
  // The size of the pinned blocks' batches, whether or not they have arrived.
  [[nodiscard]] std::size_t get_pinned_bytes() const { return pinned_bytes_; }
  [[nodiscard]] std::size_t get_unlisted_bytes(PeerIndex author) const { return authors_[author].unlisted_bytes; }
  [[nodiscard]] std::size_t get_candidate_bytes(PeerIndex author) const { return authors_[author].candidate_bytes; }
  [[nodiscard]] std::size_t get_total_candidate_bytes() const { return candidate_bytes_; }

 private:
  struct Entry {
    void set_batch(const Batch& arrived_batch);

    Batch batch;  // Empty while a pinned batch is missing.
    BatchReference reference;
    bool is_candidate = false;
    std::uint32_t pin_count = 0;
    std::uint32_t recent_commit_count = 0;
  };

  struct Author {
    std::deque<Candidate> candidates;
    std::size_t unlisted_bytes = 0;
    std::size_t candidate_bytes = 0;
  };

  // Applies `change` to an entry, keeps the quota accounts exact, and erases the entry if nothing holds it.
  template <typename Change>
  void update_entry(const Hash& digest, Change change);
  [[nodiscard]] PeerIndex find_largest_peer() const;
  [[nodiscard]] bool make_room(const Batch& batch);
  template <typename Predicate>
  void drop_candidates(Author& author, Predicate should_drop);
  void record_commit(const Hash& digest, MonotonicTime now);
  void drop_recent_commits(MonotonicTime now);

  const ComponentContext& context_;
  Options options_;
  DigestMap<Entry> entries_;
  std::vector<Author> authors_;
  std::size_t unlisted_bytes_ = 0;
  std::size_t candidate_bytes_ = 0;
  std::map<std::pair<Height, Hash>, Block> pinned_blocks_;
  std::size_t pinned_bytes_ = 0;
  Height committed_height_;
  DigestSet committed_digests_;
  std::deque<Hash> committed_order_;
  std::deque<Candidate> recent_commits_;
  std::size_t recent_commit_bytes_ = 0;
  Metric& unlisted_bytes_gauge_;
  Metric& dropped_batch_count_;
};

}  // namespace furrow::mempool
