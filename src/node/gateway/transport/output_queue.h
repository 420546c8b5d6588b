#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <set>

#include "gateway/transport/message.h"
#include "gateway/transport/share.h"

// The messages that connections have not finished sending. For the I/O thread only.
namespace furrow::gateway {

// A client with this much unsent output competes for a whole share of the output limit, and one with less for a part.
[[nodiscard]] constexpr std::size_t get_max_competing_bytes(std::size_t max_total_output_bytes) {
  return max_total_output_bytes / 4096 + 1;
}

// How much further output that can wait may be produced for the connection. At max_total_output_bytes the largest user
// loses a connection, so what others hold beyond their shares does not endanger smaller ones.
[[nodiscard]] inline std::size_t get_free_output_bytes(const Share& listener_share, const Share& connection_share,
                                                       std::size_t max_total_output_bytes) {
  if (listener_share.get_usage(Resource::output_bytes) <= max_total_output_bytes / 4) return max_total_output_bytes;
  return connection_share.get_free_unsent_bytes(max_total_output_bytes / 8);
}

// Whether the connection's output that can wait should be produced only as fast as its socket accepts it.
[[nodiscard]] inline bool is_output_scarce(const Share& listener_share, const Share& connection_share,
                                           std::size_t max_total_output_bytes) {
  return get_free_output_bytes(listener_share, connection_share, max_total_output_bytes) <
         get_max_competing_bytes(max_total_output_bytes);
}

// The most that one message counts towards its connection's limit, so that no message makes a reader a slow one.
[[nodiscard]] constexpr std::size_t get_max_burst_bytes(std::size_t max_connection_output_bytes) {
  return max_connection_output_bytes / 4;
}

// Counts each queued message and each of their buffers once towards a listener's Resource::output_bytes. If the largest
// message exceeds 7/8 of the limit, it counts for half of the limit, so that a message of any size can be sent.
class MessageMemory {
 public:
  MessageMemory(SharePointer listener_share, std::size_t max_total_output_bytes)
      : max_total_bytes_{max_total_output_bytes}, reservation_{std::move(listener_share), Resource::output_bytes} {}

  // `change` is 1 or -1.
  void update_references(const Message& message, int change);

 private:
  // Returns whether the reference was the first or the last one.
  bool update_allocation(const void* address, std::size_t size_bytes, int change);

  std::size_t max_total_bytes_;
  Reservation reservation_;
  boost::unordered_flat_map<const void*, std::int64_t> reference_counts_;
  std::size_t total_bytes_ = 0;
  std::multiset<std::size_t> excess_sizes_;  // Of the messages that are not counted whole.
};

// One connection's messages. `memory` must outlive it.
class OutputQueue {
 public:
  struct Piece {
    std::string content;
    bool is_last = false;  // Of its message.
  };

  OutputQueue(MessageMemory& memory, std::size_t max_connection_output_bytes)
      : memory_{memory}, max_counted_bytes_{get_max_burst_bytes(max_connection_output_bytes)} {}
  OutputQueue(const OutputQueue&) = delete;
  OutputQueue& operator=(const OutputQueue&) = delete;
  ~OutputQueue() { clear_messages(); }

  void push_message(SharedMessage message);
  // The queue must not be empty.
  [[nodiscard]] Piece take_piece(std::size_t max_bytes);
  void clear_messages();

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  [[nodiscard]] std::size_t get_counted_bytes() const { return counted_bytes_; }
  // The memory of the queue itself, without that of the messages.
  [[nodiscard]] std::size_t get_overhead_bytes() const { return entries_.size() * kEntryBytes; }

 private:
  struct Entry {
    SharedMessage message;
    MessageReader reader{*message};
  };
  static constexpr std::size_t kEntryBytes = 80;

  void pop_message();

  MessageMemory& memory_;
  std::size_t max_counted_bytes_;
  std::list<Entry> entries_;
  std::size_t counted_bytes_ = 0;
};

}  // namespace furrow::gateway
