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

  // Returns whether the caller must make the I/O thread call take_messages().
  [[nodiscard]] bool push_message(GatewayInput message);
  // With `is_polling`, the caller calls again soon in any case. Until then, a message for which no client waits needs
  // no call of its own.
  [[nodiscard]] std::vector<GatewayInput> take_messages(bool is_polling = false);

 private:
  // Whether `message` only reports the progress of a healthy chain.
  bool is_routine(const GatewayInput& message);
  // The last message is a StoreCommit.
  void skip_commits();

  Metric& message_count_;
  Metric& skipped_commit_count_;
  std::mutex mutex_;
  std::vector<GatewayInput> messages_;
  bool is_due_ = false;  // push_message() has returned true for one of the messages.
  bool is_polling_ = false;
  bool is_chain_healthy_ = false;  // By the last ConsensusStatus.
  std::size_t commit_count_ = 0;
  std::size_t result_bytes_ = 0;
};

}  // namespace furrow::gateway
