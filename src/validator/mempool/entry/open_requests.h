#pragma once

#include "protocol/block.h"
#include "protocol/request.h"

namespace furrow::mempool {

// The requests that this validator has accepted, in order, until they commit inline or are sealed into a batch.
// They always fit one batch.
class OpenRequests {
 public:
  struct Entry {
    EncodedRequest request;
    MonotonicTime accept_time;
    // InlineSender keeps the remaining members.
    std::optional<std::uint64_t> fingerprint;
    bool is_sent = false;       // To the present leader.
    bool is_listed = false;     // In an uncommitted block of the followed branch.
    bool is_duplicate = false;  // A copy has just committed, so leaders omit it.
  };

  [[nodiscard]] bool has_capacity_for(const EncodedRequest& request) const {
    return size_bytes_ + get_entry_bytes(request) + kBatchHeaderBytes <= kMaxBatchBytes &&
           action_count_ + count_request_actions(request.bytes) <= kMaxBatchActions;
  }

  void add_request(EncodedRequest request, MonotonicTime now) {
    size_bytes_ += get_entry_bytes(request);
    action_count_ += count_request_actions(request.bytes);
    entries_.push_back({std::move(request), now});
  }

  template <typename Predicate>
  void remove_entries(Predicate should_remove) {
    std::erase_if(entries_, [&](const Entry& entry) {
      if (!should_remove(entry)) return false;
      size_bytes_ -= get_entry_bytes(entry.request);
      action_count_ -= count_request_actions(entry.request.bytes);
      return true;
    });
  }

  void remove_first_entries(std::size_t count) {
    if (count < entries_.size()) {
      const Entry* const end = &entries_[count];
      return remove_entries([&](const Entry& entry) { return &entry < end; });
    }
    size_bytes_ = 0;
    action_count_ = 0;
    entries_.clear();
  }

  [[nodiscard]] std::span<Entry> get_entries() { return entries_; }
  [[nodiscard]] std::span<const Entry> get_entries() const { return entries_; }
  [[nodiscard]] std::size_t get_size_bytes() const { return size_bytes_; }
  [[nodiscard]] const Entry* find_oldest_unlisted() const {
    const auto entry = std::ranges::find(entries_, false, &Entry::is_listed);
    return entry == entries_.end() ? nullptr : &*entry;
  }

  // Upper bounds on what a batch's encoding adds to its requests.
  static constexpr std::size_t kBatchHeaderBytes = 64;
  static constexpr std::size_t kLengthPrefixBytes = 3;

 private:
  static std::size_t get_entry_bytes(const EncodedRequest& request) {
    return request.bytes.size() + kLengthPrefixBytes;
  }

  std::vector<Entry> entries_;
  std::size_t size_bytes_ = 0;
  std::size_t action_count_ = 0;
};

}  // namespace furrow::mempool
