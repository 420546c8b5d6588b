#pragma once

#include <boost/container/flat_map.hpp>
#include <deque>

#include "execution/phase.h"
#include "execution/position_index.h"
#include "execution/request_log.h"

namespace furrow::execution {

// Looks up executed requests. A copy is immutable, and any thread may use it with a view that is no newer than the
// copy.
class RequestFinder {
 public:
  // Exact for requests that are unexpired at the view's block time.
  [[nodiscard]] std::optional<Height> find_request_height(const state::View& view, const RequestId& request_id) const;

 private:
  friend class ReplayFilter;
  RequestFinder(const RequestLog& log, std::uint64_t hash_seed, unsigned hash_bit_count)
      : log_{log}, hash_seed_{hash_seed}, hash_mask_{UINT64_MAX << (64 - hash_bit_count)} {}
  [[nodiscard]] std::uint32_t compute_fingerprint(const RequestLog::DigestPrefix& digest_prefix) const;

  RequestLog log_;
  std::uint64_t hash_seed_;
  std::uint64_t hash_mask_;
  boost::container::flat_map<RequestLog::BucketNumber, PositionIndex> indexes_;
};

// Decides which requests of a block execute: those within their lifetime that have not executed before.
//
// The RequestLog is the state. The indexes over it are outside the store, because random insertions would copy one page
// for each request; instead each uncommitted block lists its insertions, and a lookup confirms its hit in the log.
class ReplayFilter {
 public:
  // `hash_seed` is a local secret against hash flooding, and does not affect results. Nor does `hash_bit_count`; see
  // exchange::DerivedStateOptions.
  ReplayFilter(state::Store& store, std::uint32_t max_lifetime_ms, std::uint64_t hash_seed,
               std::uint32_t page_capacity = RequestLog::kDefaultPageCapacity, unsigned hash_bit_count = 64);

  // Each of these accompanies the store's open_layer(), discard_layer() or promote_layer().
  void begin_block(Height height, UnixTimeMs time_ms);
  void discard_block();
  void promote_block();

  // Returns the last phase whose requests may execute in a block of `request_count` requests, or nothing if the log
  // cannot hold them. The end of the log is reserved for cancels, and the end of that for oracle prices and deposits.
  [[nodiscard]] std::optional<Phase> find_last_admitted_phase(std::size_t request_count) const;
  // Returns whether more than a quarter of the log is in use.
  [[nodiscard]] bool is_congested() const;
  // Returns whether the open block's time is within the request's lifetime.
  [[nodiscard]] bool is_current(const RequestId& request_id) const {
    return is_within_lifetime(get_expiry_ms(request_id), blocks_.back().time_ms, max_lifetime_ms_);
  }

  // These take a request that is current and of an admitted phase. Several threads may call the const ones at once.
  void prefetch_request(const RequestId& request_id) const;
  [[nodiscard]] bool has_executed(const RequestId& request_id) const;
  void record_request(const RequestId& request_id);

  // Adds a request that executed under earlier rules. Call rebuild_indexes() after the last one.
  void import_request(const RequestId& request_id, Height height);
  // For a store that holds only a restored snapshot or imported requests.
  void rebuild_indexes();
  [[nodiscard]] const RequestFinder& get_finder() const { return finder_; }

 private:
  struct Insertion {
    RequestLog::BucketNumber bucket;
    PositionIndex::Element element;
  };
  struct UncommittedBlock {
    Height height;
    UnixTimeMs time_ms;
    std::vector<Insertion> insertions;
  };

  [[nodiscard]] const PositionIndex* find_index(RequestLog::BucketNumber bucket) const;
  [[nodiscard]] PositionIndex& get_or_add_index(RequestLog::BucketNumber bucket);

  std::uint32_t max_lifetime_ms_;
  RequestFinder finder_;
  std::deque<UncommittedBlock> blocks_;
  // Of expired buckets, oldest first. Reuse avoids the page faults of new memory.
  std::deque<PositionIndex> retired_indexes_;
};

}  // namespace furrow::execution
