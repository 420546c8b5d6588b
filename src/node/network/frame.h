#pragma once

#include <array>

#include "protocol/peer_message.h"

// What a connection carries inside TLS: one Hello in each direction, then frames.
namespace furrow::network {

inline constexpr std::array kLanes{Lane::control, Lane::bulk};

// One value for each lane.
template <typename T>
struct PerLane {
  T control;
  T bulk;
  [[nodiscard]] T& operator[](Lane lane) { return lane == Lane::control ? control : bulk; }
  [[nodiscard]] const T& operator[](Lane lane) const { return lane == Lane::control ? control : bulk; }
};

inline constexpr PerLane<std::string_view> kLaneNames{"control", "bulk"};
inline constexpr PerLane<std::size_t> kMaxMessageBytes{kMaxControlMessageBytes, kMaxBulkMessageBytes};

// Fills one TLS record. `protocol_version` stays the first member in every version.
struct Hello {
  std::uint32_t protocol_version = kPeerProtocolVersion;
  Hash chain_id;
  // Set by the dialer. The two connections of a link have the same random `link_id`.
  bool is_bulk = false;
  std::uint64_t link_id = 0;
  // Random, and constant for the life of the sender's process.
  std::uint64_t process_id = 0;
  FURROW_RECORD(Hello, protocol_version, chain_id, is_bulk, link_id, process_id)

  [[nodiscard]] Lane get_lane() const { return is_bulk ? Lane::bulk : Lane::control; }
};

// Sent on the control lane.
struct Heartbeat {
  std::uint64_t time_us = 0;  // The sender's monotonic clock.
  // The time_us of the last heartbeat that the sender received, or 0, and how long ago it arrived.
  std::uint64_t echoed_time_us = 0;
  std::uint64_t echo_delay_us = 0;
  // The bytes that the sender has written to the bulk lane's socket since the handshake.
  std::uint64_t bulk_sent_bytes = 0;
  // Another process also connects to the sender with the receiver's key.
  bool is_key_duplicated = false;
  FURROW_RECORD(Heartbeat, time_us, echoed_time_us, echo_delay_us, bulk_sent_bytes, is_key_duplicated)
};

// A frame is a little-endian 32-bit body size, a FrameType byte, and the body.
enum class FrameType : std::uint8_t { message, heartbeat, compressed_message, packed_message };
inline constexpr std::size_t kFrameHeaderBytes = 5;

[[nodiscard]] inline std::size_t get_frame_body_size(ByteView frame) {
  std::uint32_t size = 0;
  std::memcpy(&size, frame.data(), sizeof size);
  return size;
}

[[nodiscard]] inline FrameType get_frame_type(ByteView frame) { return FrameType{frame[kFrameHeaderBytes - 1]}; }

// `frame` holds room for the header, and then the body.
inline void write_frame_header(FrameType type, Bytes& frame) {
  const auto body_size = static_cast<std::uint32_t>(frame.size() - kFrameHeaderBytes);
  std::memcpy(frame.data(), &body_size, sizeof body_size);
  frame[kFrameHeaderBytes - 1] = static_cast<std::uint8_t>(type);
}

template <typename... Parts>
[[nodiscard]] Bytes encode_frame(FrameType type, const Parts&... body_parts) {
  Writer writer;
  writer.write_bytes(std::array<std::uint8_t, kFrameHeaderBytes>{});
  (write_value(writer, body_parts), ...);
  Bytes frame = writer.take_bytes();
  write_frame_header(type, frame);
  return frame;
}

}  // namespace furrow::network
