#pragma once

#include <string>

#include "gateway/transport/message.h"
#include "gateway/transport/share.h"
#include "protocol/client_frames.h"

namespace furrow::gateway {

enum class FrameFormat : std::uint8_t { json, binary };

// A frame that is encoded at most once per form, however many clients receive it.
class OutgoingFrame {
 public:
  explicit OutgoingFrame(ServerFrame frame) : frame_{std::move(frame)} {}

  [[nodiscard]] const ServerFrame& get_frame() const { return frame_; }
  // Returns null if the frame has no proof.
  [[nodiscard]] QuorumCertificate* find_certificate();
  // `omits_signatures` requires a certificate.
  const SharedMessage& get_encoding(FrameFormat format, bool omits_signatures = false);

 private:
  ServerFrame frame_;
  std::array<std::array<SharedMessage, 2>, 2> encodings_;
};
using SharedFrame = std::shared_ptr<OutgoingFrame>;

// For workers, so that the I/O thread only has to write what they produce.
[[nodiscard]] inline OutgoingFrame encode_frame(ServerFrame frame, FrameFormat format) {
  OutgoingFrame outgoing{std::move(frame)};
  outgoing.get_encoding(format);
  return outgoing;
}

// The receiver of frames: a WebSocket connection, an HTTP request that awaits its response, or a peer. For the I/O
// thread only. It can outlive its connection, and then discards frames. No call re-enters the caller.
class Client {
 public:
  explicit Client(SharePointer share) : share_{std::move(share)} {}
  virtual ~Client() = default;

  [[nodiscard]] virtual bool is_open() const = 0;
  [[nodiscard]] virtual bool is_peer() const { return false; }
  [[nodiscard]] virtual FrameFormat get_format() const = 0;
  virtual void send_shared_frame(OutgoingFrame& frame) = 0;
  // A submitted request will have no status before its final one.
  virtual void handle_omitted_acceptance() {}
  // Whether the unsent output is small.
  [[nodiscard]] virtual bool is_drained() const = 0;
  // Calls `resume` once is_drained(), or never if the connection closes first.
  virtual void wait_until_drained(std::function<void()> resume) = 0;

  void send_frame(ServerFrame frame) {
    OutgoingFrame outgoing{std::move(frame)};
    send_shared_frame(outgoing);
  }

  [[nodiscard]] const SharePointer& get_share() const { return share_; }
  [[nodiscard]] const ConfigureFrame& get_settings() const { return settings_; }
  void set_settings(const ConfigureFrame& settings) { settings_ = settings; }

 private:
  SharePointer share_;
  ConfigureFrame settings_;
};
using SharedClient = std::shared_ptr<Client>;

}  // namespace furrow::gateway
