#pragma once

#include "mempool/entry/open_requests.h"
#include "mempool/inline_index.h"
#include "mempool/network_view.h"

namespace furrow::mempool {

// The entry validator's side of the inline route: sends the open requests to each leader in turn, until they commit.
class InlineSender {
 public:
  InlineSender(const NetworkView& view, InlineIndex& index, OpenRequests& requests)
      : view_{view}, index_{index}, requests_{requests} {}

  // Call when the schedule has changed, or a listed batch has arrived.
  void follow_branch();
  // What was sent to `peer` may be lost.
  void handle_new_link(PeerIndex peer);
  // The open requests were sealed into a batch, which later ones must follow.
  void restart_stream() { stream_.reset(); }
  void remove_committed_requests(const Block& block);
  // Returns the scheduled leader, which may be this validator, and the message for it, if one is due.
  [[nodiscard]] std::optional<std::pair<PeerIndex, InlineRequests>> take_due_message(bool is_major_sender,
                                                                                     NextDeadline& deadline);

 private:
  struct Stream {
    PeerIndex leader = 0;
    Term term;
    bool operator==(const Stream&) const = default;
  };

  [[nodiscard]] Hash find_previous_digest() const;
  // Whether the last message was sent when the next proposal was already late. It requires an unlisted request.
  [[nodiscard]] bool is_stalled() const;

  const NetworkView& view_;
  InlineIndex& index_;
  OpenRequests& requests_;
  // To whom the requests marked as sent went. If absent, the next message starts anew.
  std::optional<Stream> stream_;
  // The inline batch that holds the newest listed request.
  Hash listing_digest_;
  MonotonicTime send_time_ = MonotonicTime::min();
};

}  // namespace furrow::mempool
