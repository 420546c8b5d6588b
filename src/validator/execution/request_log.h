#pragma once

#include <array>
#include <functional>

#include "protocol/request.h"
#include "state/table.h"

namespace furrow::execution {

// The hashed part of the at-most-once filter: the ids and heights of the executed requests that may be unexpired.
//
// Requests are grouped into buckets by expiry. A bucket is a linked list of pages that only grows, so ten requests
// dirty one page, and an expired bucket joins the free list in constant time. A cheap handle, like state::Table.
class RequestLog {
 public:
  using DigestPrefix = std::array<std::uint64_t, 2>;
  using BucketNumber = std::uint64_t;

  struct Entry {
    DigestPrefix digest_prefix;
    Height height;
  };

  // 42 million entries: a full lifetime of 60 s at 700,000 requests per second.
  static constexpr std::uint32_t kDefaultPageCapacity = 1U << 22U;

  RequestLog(state::Store& store, std::uint32_t max_lifetime_ms, std::uint32_t page_capacity);

  [[nodiscard]] BucketNumber get_bucket_number(UnixTimeMs expiry_ms) const { return expiry_ms / bucket_width_ms_; }

  void drop_expired_buckets(UnixTimeMs time_ms);
  // A lower bound on the number of entries that can still be appended, to any buckets.
  [[nodiscard]] std::uint64_t count_free_entries() const;
  [[nodiscard]] std::uint64_t get_entry_capacity() const { return pages_.get_capacity() * kEntriesPerPage; }
  // Returns the entry's position, which is never 0. The log must have a free entry, and `bucket` must be within one
  // lifetime of the time that was last passed to drop_expired_buckets().
  std::uint32_t append_entry(BucketNumber bucket, const Entry& entry);
  // The buckets that have entries.
  [[nodiscard]] std::vector<BucketNumber> list_buckets() const;
  void for_each_entry(BucketNumber bucket,
                      const std::function<void(const Entry&, std::uint32_t position)>& visit) const;

  [[nodiscard]] const Entry& get_entry(std::uint32_t position) const {
    return pages_.get(position / kEntriesPerPage).entries[position % kEntriesPerPage];
  }
  [[nodiscard]] Entry get_entry(const state::View& view, std::uint32_t position) const {
    return view.get(pages_, position / kEntriesPerPage).entries[position % kEntriesPerPage];
  }

 private:
  static constexpr std::uint32_t kEntriesPerPage = 10;
  static constexpr std::uint32_t kBucketCount = 64;

  // Page index 0 is never allocated and means "none".
  struct Page {
    std::uint64_t next_page;  // The next older page of the bucket, or the next free page.
    std::uint64_t entry_count;
    std::array<Entry, kEntriesPerPage> entries;
  };
  struct Bucket {
    BucketNumber number;
    std::uint32_t newest_page;
    std::uint32_t oldest_page;
    std::uint64_t page_count;
  };
  struct Allocator {
    std::uint32_t first_free_page;
    std::uint32_t last_used_page;
  };

  [[nodiscard]] std::uint32_t allocate_page();

  std::uint64_t bucket_width_ms_;
  state::HashedTable<Allocator> allocator_;
  state::HashedTable<Bucket> buckets_;  // By bucket number modulo kBucketCount.
  state::HashedTable<Page> pages_;
};

}  // namespace furrow::execution
