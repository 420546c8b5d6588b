#pragma once

#include "gateway/refusal.h"
#include "gateway/transport/message.h"
#include "json/json.h"

// The JSON form of frames: the generic form, plus a "status" label and receipts with decoded events.
namespace furrow::gateway {

// The largest inputs that the I/O thread parses itself. Each takes under a millisecond.
inline constexpr std::size_t kMaxInlineJsonBytes = 8 * kKibibyte;
inline constexpr std::size_t kMaxInlineBinaryBytes = 64 * kKibibyte;

// A frame that has no height of its own gets `state_height`, if that is present.
[[nodiscard]] Message encode_json_frame(const ServerFrame& frame, std::optional<Height> state_height = {});

// Returns the encoded SignedRequest that `value` holds, as an object or as a hexadecimal string.
[[nodiscard]] Result<Bytes> parse_signed_request(const json::Value& value);

[[nodiscard]] RefusalOr<ClientFrame> parse_client_frame(std::string_view message, bool is_binary);

}  // namespace furrow::gateway
