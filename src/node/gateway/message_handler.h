#pragma once

#include "gateway/requests/request_submitter.h"
#include "gateway/streams/stream_hub.h"
#include "gateway/transport/server.h"

namespace furrow::gateway {

// Parses WebSocket messages and passes their frames on, in steps that are short however large a message is. For the I/O
// thread only.
class MessageHandler {
 public:
  MessageHandler(Environment& environment, RequestSubmitter& submitter, RequestTracker& tracker, StreamHub& streams)
      : environment_{environment}, submitter_{submitter}, tracker_{tracker}, streams_{streams} {}

  // As ServerHandlers::handle_message.
  void handle_message(const ClientMessage& message, std::function<void()> finish);
  // A `watch` frame that arrives before storage has opened the disk waits for this call.
  void release_held_messages();

 private:
  void handle_frame(const ClientMessage& message, RefusalOr<ClientFrame> frame, std::function<void()> finish);
  // Returns whether the frame has been handled to its end.
  bool handle_next_part(const SharedClient& client, ClientFrame& frame, FrameProgress& progress);

  Environment& environment_;
  RequestSubmitter& submitter_;
  RequestTracker& tracker_;
  StreamHub& streams_;
  // At most one for each connection, with its `finish`.
  std::vector<std::pair<ClientMessage, std::function<void()>>> held_messages_;
};

}  // namespace furrow::gateway
