#pragma once

#include <mutex>

#include "common/metrics.h"
#include "messages/component.h"

namespace furrow::gateway {

// The validator's messages on their way to the I/O thread. Thread-safe.
//
// The validator never waits for the gateway, and each queued commit retains its results and a state. Beyond the limits,
// the queued commits are therefore replaced by a jump to the last one, after which requests and streams continue from
// the history. The peers' messages are dropped with them.
class Inbox {
 public:
  static constexpr std::size_t kMaxCommitCount = 512;
  // Of the results of all commits but the last.
  static constexpr std::size_t kMaxResultBytes = 32 * kMebibyte;

  explicit Inbox(MetricRegistry& metrics);

  // Returns whether the inbox was empty.
  [[nodiscard]] bool push_message(GatewayInput message);
  [[nodiscard]] std::vector<GatewayInput> take_messages();

 private:
  // The last message is a StoreCommit.
  void skip_commits();

  Metric& message_count_;
  Metric& skipped_commit_count_;
  std::mutex mutex_;
  std::vector<GatewayInput> messages_;
  std::size_t commit_count_ = 0;
  std::size_t result_bytes_ = 0;
};

}  // namespace furrow::gateway
