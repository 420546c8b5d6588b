#pragma once

#include <map>
#include <set>

#include "common/assert.h"
#include "messages/component.h"
#include "protocol/change_rules.h"

namespace furrow::node {

// Limits what accumulates in one component's inbox while its thread is stalled. Not thread-safe.
//
// Peers' messages are limited by their leases, and submissions by the gateway. Batches that are only hints are dropped
// above kMaxHintBytes, and changes, which anyone can replay, if they are duplicates or exceed their signer's
// kMaxChangeCount. No other message may be lost, so the process aborts above kMaxMessageCount of them, and recovers
// as from any crash. An orderly stop would wait for the stalled thread.
template <typename Input>
class InboxLimit {
 public:
  static constexpr std::size_t kMaxHintBytes = 128 * kMebibyte;
  static constexpr std::size_t kHintOverheadBytes = kKibibyte;
  static constexpr std::size_t kMaxChangeCount = 16;
  // The notifications of about ten minutes at 100 blocks per second.
  static constexpr std::size_t kMaxMessageCount = std::size_t{1} << 18U;

  // `label` names the component in metrics.
  InboxLimit(std::string label, MetricRegistry& metrics)
      : label_{std::move(label)},
        dropped_hints_{metrics.get_counter("component_dropped_hints_total",
                                           "Early batches that a component's inbox had no room for.", label_)} {}

  // Counts the message, or returns false if it must be dropped.
  [[nodiscard]] bool admit_message(const Input& message) {
    if constexpr (requires { message.valueless_by_exception(); }) {
      return std::visit([this](const auto& alternative) { return this->admit_alternative(alternative); }, message);
    } else {
      return true;  // The ingress receives only peers' messages.
    }
  }

  // The component has taken all but `remaining_count` messages.
  void release_messages(std::size_t remaining_count) {
    message_count_ = std::min(message_count_, remaining_count);
    if (remaining_count > 0) return;
    hint_bytes_ = 0;
    change_digests_.clear();
  }

 private:
  template <typename Message>
  bool admit_alternative(const Message& /*message*/) {
    ++message_count_;
    FURROW_ASSERT(message_count_ <= kMaxMessageCount, "the thread of {} is stalled: its inbox exceeds {} messages",
                  label_, kMaxMessageCount);
    return true;
  }
  template <typename Message>
  bool admit_alternative(const FromPeer<Message>& /*message*/) {
    return true;
  }
  bool admit_alternative(const SubmitRequests& /*message*/) { return true; }
  bool admit_alternative(const StoreBatch& hint) { return admit_hint(hint.batch); }

  bool admit_alternative(const SubmitChange& submission) {
    const Change& change = submission.signed_change.change;
    std::set<Hash>& digests = change_digests_[change.sole_operator];
    return digests.size() < kMaxChangeCount && digests.insert(hash_change({}, change)).second;
  }

  // Execution waits for the message that follows a deferral, so that one is never dropped.
  bool admit_alternative(const PrepareBatch& hint) {
    const bool is_deferral = hint.mode == PrepareBatch::Mode::defer;
    if (!is_deferral && deferred_digests_.erase(hint.batch.get_digest()) > 0) return true;
    if (!admit_hint(hint.batch)) return false;
    if (is_deferral) deferred_digests_.insert(hint.batch.get_digest());
    return true;
  }

  bool admit_hint(const Batch& batch) {
    if (hint_bytes_ >= kMaxHintBytes) {
      dropped_hints_.add();
      return false;
    }
    hint_bytes_ += batch.get_encoded_size() + kHintOverheadBytes;
    return true;
  }

  std::string label_;
  Metric& dropped_hints_;
  std::size_t message_count_ = 0;
  std::size_t hint_bytes_ = 0;
  std::map<std::optional<PeerIndex>, std::set<Hash>> change_digests_;  // By Change::sole_operator.
  std::set<Hash> deferred_digests_;                                    // The mempool's capacity limits them.
};

}  // namespace furrow::node
