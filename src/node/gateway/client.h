#pragma once

#include <functional>
#include <memory>
#include <string>

#include "protocol/client_frames.h"

namespace furrow::gateway {

using SharedText = std::shared_ptr<const std::string>;

enum class FrameFormat : std::uint8_t { json, binary };

// A frame that is encoded at most once per format, however many clients receive it.
class OutgoingFrame {
 public:
  explicit OutgoingFrame(ServerFrame frame) : frame_{std::move(frame)} {}

  [[nodiscard]] const ServerFrame& get_frame() const { return frame_; }
  const SharedText& get_encoding(FrameFormat format);

 private:
  ServerFrame frame_;
  std::array<SharedText, 2> encodings_;
};

// For workers, so that the I/O thread only has to write what they produce.
[[nodiscard]] inline OutgoingFrame encode_frame(ServerFrame frame, FrameFormat format) {
  OutgoingFrame outgoing{std::move(frame)};
  outgoing.get_encoding(format);
  return outgoing;
}

// The receiver of frames: a WebSocket connection, or an HTTP request that awaits its response. For the I/O thread only.
// It can outlive its connection, and then discards frames. No call re-enters the caller.
class Client {
 public:
  virtual ~Client() = default;

  [[nodiscard]] virtual bool is_open() const = 0;
  [[nodiscard]] virtual FrameFormat get_format() const = 0;
  virtual void send_shared_frame(OutgoingFrame& frame) = 0;
  // Calls `resume` once the unsent output is small, or never if the connection closes first.
  virtual void wait_until_drained(std::function<void()> resume) = 0;

  void send_frame(ServerFrame frame) {
    OutgoingFrame outgoing{std::move(frame)};
    send_shared_frame(outgoing);
  }
};
using SharedClient = std::shared_ptr<Client>;

}  // namespace furrow::gateway
