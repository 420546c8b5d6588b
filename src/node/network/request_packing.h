#pragma once

#include "network/frame.h"

// A shorter form of the messages that carry a batch. A key that a connection has carried recently becomes an index, and
// a nonce or an expiry becomes a difference. The receiver restores the exact bytes, so no digest or signature depends
// on this form, and it needs no chain state. docs/network.md specifies it.
namespace furrow::network {

// The keys that one direction of one connection has carried. Both ends must process each packed frame once, in order.
class KeyDictionary {
 public:
  // A new key replaces the one in its slot.
  static constexpr std::size_t kSlotCount = 2048;

  // The sender's end. Turns a result of pack_frame() into the frame for this connection.
  [[nodiscard]] Bytes replace_keys(ByteView packed_frame);
  // The receiver's end. Returns the encoded message, which is less than three times as long as the untrusted `body`.
  [[nodiscard]] Result<Bytes> unpack_message(ByteView body);

 private:
  [[nodiscard]] Bytes read_keys(Reader& reader);

  std::vector<PublicKey> slots_;  // Empty until the first use.
};

// Does the part of the packing that all recipients share. `frame` is the message frame of `message`, and is returned
// unchanged if that carries no batch. Thread-safe.
[[nodiscard]] Bytes pack_frame(const PeerMessage& message, Bytes frame);

}  // namespace furrow::network
