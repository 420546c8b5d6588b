#pragma once

#include "messages/mempool.h"

namespace furrow::mempool {

// Submissions that wait for an answer while it is unknown whether a quorum still exists.
class SubmissionQueue {
 public:
  static constexpr std::size_t kCapacityBytes = 8 * kMebibyte;

  // Returns false, and leaves `submission` unchanged, if the queue is full.
  [[nodiscard]] bool try_push(SubmitRequests& submission) {
    if (size_bytes_ >= kCapacityBytes) return false;
    size_bytes_ += sizeof(submission);
    for (const SubmitRequests::Entry& entry : submission.entries)
      size_bytes_ += sizeof(entry) + entry.request.bytes.size();
    submissions_.push_back(std::move(submission));
    return true;
  }

  // Oldest first.
  [[nodiscard]] std::vector<SubmitRequests> take_submissions() {
    size_bytes_ = 0;
    return std::exchange(submissions_, {});
  }

 private:
  std::vector<SubmitRequests> submissions_;
  std::size_t size_bytes_ = 0;
};

}  // namespace furrow::mempool
