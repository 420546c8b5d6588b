#pragma once

#include "migration/index.h"
#include "migration/legacy_rules.h"

namespace furrow::migration::v1 {

// The executed requests that may be unexpired, in the hashed layout of version 1: each bucket of expiry times is a
// linked list of pages.
class RequestLog {
 public:
  RequestLog(state::Store& store, std::uint32_t max_lifetime_ms, std::uint64_t hash_seed);

  void drop_expired_buckets(UnixTimeMs time_ms);
  // Returns whether the request executes in the block at `height` and `time_ms`, and if so records it.
  [[nodiscard]] bool admit_request(const RequestId& id, Height height, UnixTimeMs time_ms);
  [[nodiscard]] std::optional<Height> find_request_height(const state::View& view, const RequestId& id) const;
  [[nodiscard]] std::vector<ExecutedRequest> list_requests() const;
  void rebuild_index();

 private:
  static constexpr std::uint32_t kBucketCount = 64;
  static constexpr std::uint32_t kPageCount = 1U << 22U;  // Page 0 is never allocated.
  static constexpr std::uint32_t kEntriesPerPage = 10;

  struct Entry {
    std::array<std::uint8_t, 16> digest_prefix;
    Height height;
  };
  struct Allocator {
    std::uint32_t first_free_page;
    std::uint32_t last_used_page;
  };
  struct Bucket {
    std::uint64_t number;
    std::uint32_t newest_page;
    std::uint32_t oldest_page;
  };
  struct Page {
    std::uint64_t next_page;
    std::uint64_t entry_count;
    std::array<Entry, kEntriesPerPage> entries;
  };

  [[nodiscard]] IndexKey make_key(const RequestId& id) const;
  void visit_bucket(const Bucket& bucket, const std::function<void(const ExecutedRequest&, Slot)>& visit) const;
  // Returns false if the log is full.
  [[nodiscard]] bool prepend_page(Bucket& bucket, std::uint64_t number);

  std::uint32_t max_lifetime_ms_;
  std::uint64_t bucket_width_ms_;
  state::HashedTable<Allocator> allocator_;
  state::HashedTable<Bucket> buckets_;
  state::HashedTable<Page> pages_;
  Index index_;  // A slot is page * kEntriesPerPage + offset.
};

}  // namespace furrow::migration::v1
