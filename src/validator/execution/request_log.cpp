#include "execution/request_log.h"

#include "common/assert.h"

namespace furrow::execution {

// An interval of one lifetime overlaps at most kBucketCount buckets of this width. A converted state knows only each
// request's bucket, so the width is the same in every rules version.
RequestLog::RequestLog(state::Store& store, std::uint32_t max_lifetime_ms, std::uint32_t page_capacity)
    : bucket_width_ms_{(max_lifetime_ms / (kBucketCount - 1)) + 1},
      allocator_{store, 1},
      buckets_{store, kBucketCount},
      pages_{store, page_capacity} {}

void RequestLog::drop_expired_buckets(UnixTimeMs time_ms) {
  const BucketNumber first_unexpired = get_bucket_number(time_ms);
  for (std::uint32_t index = 0; index < kBucketCount; ++index) {
    const Bucket bucket = buckets_.get(index);
    if (bucket.newest_page == 0 || bucket.number >= first_unexpired) continue;
    pages_.mutate(bucket.oldest_page).next_page =
        std::exchange(allocator_.mutate(0).first_free_page, bucket.newest_page);
    buckets_.mutate(index) = {};
  }
}

// Page 0 is unused, and each bucket can leave one more page almost empty.
std::uint64_t RequestLog::count_free_entries() const {
  std::uint64_t unavailable_page_count = 1 + kBucketCount;
  for (std::uint32_t index = 0; index < kBucketCount; ++index) unavailable_page_count += buckets_.get(index).page_count;
  return (pages_.get_capacity() - std::min(unavailable_page_count, pages_.get_capacity())) * kEntriesPerPage;
}

std::uint32_t RequestLog::allocate_page() {
  Allocator& allocator = allocator_.mutate(0);
  const std::uint32_t page = allocator.first_free_page;
  if (page == 0) return ++allocator.last_used_page;
  allocator.first_free_page = static_cast<std::uint32_t>(pages_.get(page).next_page);
  pages_.prefetch_for_write(allocator.first_free_page);
  return page;
}

std::uint32_t RequestLog::append_entry(BucketNumber bucket_number, const Entry& entry) {
  Bucket& bucket = buckets_.mutate(bucket_number % kBucketCount);
  FURROW_ASSERT(bucket.newest_page == 0 || bucket.number == bucket_number, "bucket {} overlaps bucket {}",
                bucket_number, bucket.number);
  if (bucket.newest_page == 0 || pages_.get(bucket.newest_page).entry_count == kEntriesPerPage) {
    const std::uint32_t new_page = allocate_page();
    pages_.mutate(new_page) = {.next_page = bucket.newest_page};
    bucket = {bucket_number, new_page, bucket.newest_page == 0 ? new_page : bucket.oldest_page, bucket.page_count + 1};
  }
  Page& page = pages_.mutate(bucket.newest_page);
  page.entries[page.entry_count] = entry;
  return (bucket.newest_page * kEntriesPerPage) + static_cast<std::uint32_t>(page.entry_count++);
}

std::vector<RequestLog::BucketNumber> RequestLog::list_buckets() const {
  std::vector<BucketNumber> numbers;
  for (std::uint32_t index = 0; index < kBucketCount; ++index) {
    if (const Bucket& bucket = buckets_.get(index); bucket.newest_page != 0) numbers.push_back(bucket.number);
  }
  return numbers;
}

void RequestLog::for_each_entry(BucketNumber bucket,
                                const std::function<void(const Entry&, std::uint32_t)>& visit) const {
  for (std::uint64_t page_index = buckets_.get(bucket % kBucketCount).newest_page; page_index != 0;) {
    const Page& page = pages_.get(page_index);
    pages_.prefetch_for_read(page.next_page);
    for (std::uint64_t offset = 0; offset < page.entry_count; ++offset) {
      visit(page.entries[offset], static_cast<std::uint32_t>((page_index * kEntriesPerPage) + offset));
    }
    page_index = page.next_page;
  }
}

}  // namespace furrow::execution
