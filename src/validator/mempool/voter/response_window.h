#pragma once

#include <deque>

#include "mempool/digest_table.h"

namespace furrow::mempool {

// The BatchResponses that are in flight to one peer.
class ResponseWindow {
 public:
  // Added to the size of each batch, so that a limit on get_size_bytes() bounds the number of digests.
  static constexpr std::size_t kBatchOverheadBytes = 256;

  explicit ResponseWindow(const ComponentContext& context) : digests_{0, DigestHasher{context}} {}

  // `batch` is part of the next response.
  void add_batch(const Batch& batch) {
    entries_.push_back({batch.get_digest(), batch.get_encoded_size() + kBatchOverheadBytes, sent_count_});
    digests_.insert(batch.get_digest());
    size_bytes_ += entries_.back().size_bytes;
  }
  void count_response() { ++sent_count_; }
  // `count` exceeds get_sent_count() if it includes responses from before this validator's restart.
  void remove_first_responses(std::uint64_t count) {
    sent_count_ = std::max(sent_count_, count);
    for (; !entries_.empty() && entries_.front().response_index < count; entries_.pop_front()) {
      digests_.erase(entries_.front().digest);
      size_bytes_ -= entries_.front().size_bytes;
    }
  }

  [[nodiscard]] bool contains_batch(const Hash& digest) const { return digests_.contains(digest); }
  [[nodiscard]] std::size_t get_size_bytes() const { return size_bytes_; }
  [[nodiscard]] std::uint64_t get_sent_count() const { return sent_count_; }

 private:
  struct Entry {
    Hash digest;
    std::size_t size_bytes = 0;
    std::uint64_t response_index = 0;
  };

  std::deque<Entry> entries_;
  DigestSet digests_;
  std::size_t size_bytes_ = 0;
  std::uint64_t sent_count_ = 0;
};

}  // namespace furrow::mempool
