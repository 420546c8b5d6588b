#pragma once

#include <deque>
#include <map>

#include "protocol/sync_records.h"

namespace furrow::sync {

// The messages of all peers that wait for an answer. It shares the served bytes equally, by start-time fair queueing:
// the next message is that of the peer that has been charged the least.
class ServingQueue {
 public:
  using Message = std::variant<CommitQuery, SnapshotQuery, SyncRequest>;

  // Room for an honest peer's catch-up and backfill requests, its queries and a few gap polls.
  static constexpr std::size_t kMaxMessagesPerPeer = 32;
  // An idle peer saves up to this much of its share, so that its small requests pass others' large ones.
  static constexpr std::int64_t kMaxCreditBytes = 8 * kMebibyte;

  [[nodiscard]] bool is_empty() const { return messages_.empty(); }

  // Returns false if the peer's queue is full.
  [[nodiscard]] bool push_message(PeerIndex peer, Message message) {
    std::deque<Message>& queue = messages_[peer];
    if (queue.size() == kMaxMessagesPerPeer) return false;
    queue.push_back(std::move(message));
    const std::int64_t min_charge_bytes = virtual_time_bytes_ - kMaxCreditBytes;
    charged_bytes_[peer] = std::max(charged_bytes_[peer], min_charge_bytes);
    return true;
  }

  // The queue must not be empty.
  [[nodiscard]] std::pair<PeerIndex, Message> pop_message() {
    const auto entry =
        std::ranges::min_element(messages_, {}, [this](const auto& queued) { return charged_bytes_.at(queued.first); });
    std::pair<PeerIndex, Message> next{entry->first, std::move(entry->second.front())};
    entry->second.pop_front();
    if (entry->second.empty()) messages_.erase(entry);
    virtual_time_bytes_ = std::max(virtual_time_bytes_, charged_bytes_.at(next.first));
    return next;
  }

  void charge_peer(PeerIndex peer, std::uint64_t cost_bytes) {
    charged_bytes_[peer] += static_cast<std::int64_t>(cost_bytes);
  }

  // The peer's charges stay, so that reconnecting gains nothing.
  void drop_messages(PeerIndex peer) { messages_.erase(peer); }

 private:
  std::map<PeerIndex, std::deque<Message>> messages_;
  std::map<PeerIndex, std::int64_t> charged_bytes_;
  std::int64_t virtual_time_bytes_ = 0;
};

}  // namespace furrow::sync
