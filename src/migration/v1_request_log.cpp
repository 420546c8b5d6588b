#include "migration/v1_request_log.h"

namespace furrow::migration::v1 {

RequestLog::RequestLog(state::Store& store, std::uint32_t max_lifetime_ms, std::uint64_t hash_seed)
    : max_lifetime_ms_{max_lifetime_ms},
      bucket_width_ms_{(max_lifetime_ms / (kBucketCount - 1)) + 1},
      allocator_{store, 1},
      buckets_{store, kBucketCount},
      pages_{store, kPageCount},
      index_{store, 1, kPageCount * kEntriesPerPage, hash_seed} {}

IndexKey RequestLog::make_key(const RequestId& id) const {
  return index_.make_hashed_key(0, id.get_view().first(sizeof Entry::digest_prefix),
                                get_expiry_ms(id) / bucket_width_ms_);
}

void RequestLog::visit_bucket(const Bucket& bucket,
                              const std::function<void(const ExecutedRequest&, Slot)>& visit) const {
  for (std::uint64_t page = bucket.newest_page; page != 0; page = pages_.get(page).next_page) {
    for (std::uint64_t offset = 0; offset < pages_.get(page).entry_count; ++offset) {
      const Entry& entry = pages_.get(page).entries[offset];
      Hash digest;
      std::ranges::copy(entry.digest_prefix, digest.data());
      visit({make_request_id(digest, bucket.number * bucket_width_ms_), entry.height},
            static_cast<Slot>((page * kEntriesPerPage) + offset));
    }
  }
}

void RequestLog::drop_expired_buckets(UnixTimeMs time_ms) {
  for (std::uint32_t index = 0; index < kBucketCount; ++index) {
    const Bucket bucket = buckets_.get(index);
    if (bucket.newest_page == 0 || bucket.number >= time_ms / bucket_width_ms_) continue;
    visit_bucket(bucket,
                 [&](const ExecutedRequest& request, Slot /*slot*/) { index_.erase_key(make_key(request.id)); });
    Allocator& allocator = allocator_.mutate(0);
    pages_.mutate(bucket.oldest_page).next_page = allocator.first_free_page;
    allocator.first_free_page = bucket.newest_page;
    buckets_.mutate(index) = {};
  }
}

bool RequestLog::prepend_page(Bucket& bucket, std::uint64_t number) {
  Allocator& allocator = allocator_.mutate(0);
  std::uint32_t page = allocator.first_free_page;
  if (page != 0) {
    allocator.first_free_page = static_cast<std::uint32_t>(pages_.get(page).next_page);
  } else if (allocator.last_used_page + 1 < kPageCount) {
    page = ++allocator.last_used_page;
  } else {
    return false;
  }
  pages_.mutate(page) = {.next_page = bucket.newest_page};
  bucket = {number, page, bucket.newest_page == 0 ? page : bucket.oldest_page};
  return true;
}

bool RequestLog::admit_request(const RequestId& id, Height height, UnixTimeMs time_ms) {
  const UnixTimeMs expiry_ms = get_expiry_ms(id);
  if (expiry_ms < time_ms || expiry_ms - time_ms > max_lifetime_ms_) return false;
  const IndexKey key = make_key(id);
  if (index_.find_slot(kNewestLayer, key) != kNoSlot) return false;

  const std::uint64_t number = expiry_ms / bucket_width_ms_;
  Bucket& bucket = buckets_.mutate(number % kBucketCount);
  const bool has_free_entry = bucket.newest_page != 0 && pages_.get(bucket.newest_page).entry_count < kEntriesPerPage;
  if (!has_free_entry && !prepend_page(bucket, number)) return false;
  Page& page = pages_.mutate(bucket.newest_page);
  index_.insert_slot(key, (bucket.newest_page * kEntriesPerPage) + static_cast<Slot>(page.entry_count));
  Entry& entry = page.entries[page.entry_count++];
  std::copy_n(id.bytes.begin(), entry.digest_prefix.size(), entry.digest_prefix.begin());
  entry.height = height;
  return true;
}

std::optional<Height> RequestLog::find_request_height(const state::View& view, const RequestId& id) const {
  const Slot slot = index_.find_slot(view, make_key(id));
  if (slot == kNoSlot) return std::nullopt;
  return view.get(pages_, slot / kEntriesPerPage).entries[slot % kEntriesPerPage].height;
}

std::vector<ExecutedRequest> RequestLog::list_requests() const {
  std::vector<ExecutedRequest> requests;
  for (std::uint32_t index = 0; index < kBucketCount; ++index) {
    visit_bucket(buckets_.get(index),
                 [&](const ExecutedRequest& request, Slot /*slot*/) { requests.push_back(request); });
  }
  return requests;
}

void RequestLog::rebuild_index() {
  index_.load_slots([&](const auto& add) {
    for (std::uint32_t index = 0; index < kBucketCount; ++index) {
      visit_bucket(buckets_.get(index),
                   [&](const ExecutedRequest& request, Slot slot) { add(make_key(request.id), slot); });
    }
  });
}

}  // namespace furrow::migration::v1
