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
  void remove_client(const SharedClient& client) { held_watches_.erase(client); }

 private:
  struct HeldWatch {
    Reservation reservation;
    WatchFrame frame;
  };

  // Returns false if the disk is open, or if the ids exceed the client's share of max_tracked_requests.
  [[nodiscard]] bool try_hold_watch(const SharedClient& client, const WatchFrame& frame);
  void dispatch_frame(const SharedClient& client, ClientFrame frame, std::function<void()> finish);
  void handle_frame(const ClientMessage& message, RefusalOr<ClientFrame> frame, std::function<void()> finish);
  // Returns whether the frame has been handled to its end.
  bool handle_next_part(const SharedClient& client, ClientFrame& frame, FrameProgress& progress);

  Environment& environment_;
  RequestSubmitter& submitter_;
  RequestTracker& tracker_;
  StreamHub& streams_;
  std::map<SharedClient, HeldWatch> held_watches_;
};

}  // namespace furrow::gateway
