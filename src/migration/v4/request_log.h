#pragma once

#include "v4/decoded_block.h"
#include "v4/forest.h"
#include "v4/hashed_key.h"

namespace furrow::frozen::rules {

// From version 2 on.
struct RequestBucket {
  std::uint64_t number;
  std::uint32_t newest_page;
  std::uint32_t oldest_page;
  std::uint64_t page_count;
};

// The executed requests that may be unexpired. Each bucket of expiry times is a linked list of pages. The versions
// differ only in `Bucket`, which has a page_count from version 2 on.
template <typename Bucket>
class RequestLog {
 public:
  static constexpr std::uint32_t kBucketCount = 64;
  static constexpr std::uint32_t kPageCount = 1U << 22U;  // Page 0 is never allocated.
  static constexpr std::uint32_t kEntriesPerPage = 10;
  static constexpr std::uint32_t kCapacity = kPageCount * kEntriesPerPage;

  RequestLog(state::Store& store, std::uint32_t max_lifetime_ms, const exchange::SeededHasher& hasher)
      : max_lifetime_ms_{max_lifetime_ms},
        bucket_width_ms_{(max_lifetime_ms / (kBucketCount - 1)) + 1},
        hasher_{hasher},
        allocator_{store, 1},
        buckets_{store, kBucketCount},
        pages_{store, kPageCount},
        index_{store, 1, kCapacity} {}

  void drop_expired_buckets(UnixTimeMs time_ms) {
    for (std::uint32_t index = 0; index < kBucketCount; ++index) {
      const Bucket bucket = buckets_.get(index);
      if (bucket.newest_page == 0 || bucket.number >= time_ms / bucket_width_ms_) continue;
      visit_bucket(index, [&](const ExecutedRequest& request, Slot) { index_.erase_entry(0, make_key(request.id)); });
      pages_.mutate(bucket.oldest_page).next_page =
          std::exchange(allocator_.mutate(0).first_free_page, bucket.newest_page);
      buckets_.mutate(index) = {};
    }
  }

  // Returns whether the request is within its lifetime and has not executed.
  [[nodiscard]] bool can_execute(const RequestId& id, UnixTimeMs time_ms) const {
    return is_within_lifetime(get_expiry_ms(id), time_ms, max_lifetime_ms_) &&
           !find_request_height(exchange::kNewestLayer, id);
  }

  // Requires can_execute(). Returns false if the log is full.
  bool add_request(const ExecutedRequest& request) {
    const std::uint64_t number = get_expiry_ms(request.id) / bucket_width_ms_;
    Bucket& bucket = buckets_.mutate(number % kBucketCount);
    const bool has_free_entry = bucket.newest_page != 0 && pages_.get(bucket.newest_page).entry_count < kEntriesPerPage;
    if (!has_free_entry && !prepend_page(bucket)) return false;
    bucket.number = number;
    Page& page = pages_.mutate(bucket.newest_page);
    index_.insert_entry(0, make_key(request.id).replace_slot(get_slot(bucket.newest_page, page.entry_count)));
    const auto words = std::bit_cast<Words>(request.id);
    page.entries[page.entry_count++] = {{words[0], words[1]}, request.height};
    return true;
  }

  template <typename Source>
  [[nodiscard]] std::optional<Height> find_request_height(const Source& source, const RequestId& id) const {
    const Slot slot = index_.find_slot(source, 0, make_key(id));
    if (slot == exchange::kNoSlot) return std::nullopt;
    return source.get(pages_, slot / kEntriesPerPage).entries[slot % kEntriesPerPage].height;
  }

  // A lower bound: each bucket can leave one more page almost empty.
  [[nodiscard]] std::uint64_t count_free_entries() const {
    std::uint64_t page_count = 1 + kBucketCount;
    for (std::uint32_t index = 0; index < kBucketCount; ++index) page_count += buckets_.get(index).page_count;
    return (kPageCount - std::min<std::uint64_t>(page_count, kPageCount)) * kEntriesPerPage;
  }

  [[nodiscard]] std::vector<ExecutedRequest> list_requests() const {
    std::vector<ExecutedRequest> requests;
    for (std::uint32_t index = 0; index < kBucketCount; ++index)
      visit_bucket(index, [&](const ExecutedRequest& request, Slot) { requests.push_back(request); });
    return requests;
  }

  void rebuild_index() {
    index_.load_entries([&](const auto& add) {
      for (std::uint32_t index = 0; index < kBucketCount; ++index) {
        visit_bucket(
            index, [&](const ExecutedRequest& request, Slot slot) { add(0, make_key(request.id).replace_slot(slot)); });
      }
    });
  }

 private:
  using Slot = exchange::Slot;
  using Words = std::array<std::uint64_t, 3>;  // Of a RequestId: the digest prefix, then the expiry.

  struct Entry {
    std::array<std::uint64_t, 2> digest_prefix;
    Height height;
  };
  struct Allocator {
    std::uint32_t first_free_page;
    std::uint32_t last_used_page;
  };
  struct Page {
    std::uint64_t next_page;
    std::uint64_t entry_count;
    std::array<Entry, kEntriesPerPage> entries;
  };

  [[nodiscard]] static Slot get_slot(std::uint64_t page, std::uint64_t offset) {
    return static_cast<Slot>((page * kEntriesPerPage) + offset);
  }

  [[nodiscard]] exchange::TreeEntry make_key(const RequestId& id) const {
    auto words = std::bit_cast<Words>(id);
    words.back() = get_expiry_ms(id) / bucket_width_ms_;
    return make_hashed_key(hasher_, words);
  }

  // Calls visit(request, slot) for each entry.
  template <typename Visitor>
  void visit_bucket(std::uint32_t index, const Visitor& visit) const {
    const Bucket bucket = buckets_.get(index);
    for (std::uint64_t page = bucket.newest_page; page != 0; page = pages_.get(page).next_page) {
      for (std::uint64_t offset = 0; offset < pages_.get(page).entry_count; ++offset) {
        const Entry& entry = pages_.get(page).entries[offset];
        Hash digest;
        std::memcpy(digest.data(), &entry.digest_prefix, sizeof entry.digest_prefix);
        visit(ExecutedRequest{make_request_id(digest, bucket.number * bucket_width_ms_), entry.height},
              get_slot(page, offset));
      }
    }
  }

  [[nodiscard]] bool prepend_page(Bucket& bucket) {
    Allocator& allocator = allocator_.mutate(0);
    std::uint32_t page = allocator.first_free_page;
    if (page != 0) {
      allocator.first_free_page = static_cast<std::uint32_t>(pages_.get(page).next_page);
    } else if (allocator.last_used_page + 1 < kPageCount) {
      page = ++allocator.last_used_page;
    } else {
      return false;
    }
    if (bucket.newest_page == 0) bucket.oldest_page = page;
    pages_.mutate(page) = {.next_page = std::exchange(bucket.newest_page, page)};
    if constexpr (requires { bucket.page_count; }) ++bucket.page_count;
    return true;
  }

  std::uint32_t max_lifetime_ms_;
  std::uint64_t bucket_width_ms_;
  exchange::SeededHasher hasher_;
  state::HashedTable<Allocator> allocator_;
  state::HashedTable<Bucket> buckets_;
  state::HashedTable<Page> pages_;
  exchange::Forest index_;
};

}  // namespace furrow::frozen::rules
