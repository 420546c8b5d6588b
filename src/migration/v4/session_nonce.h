#pragma once

// A nonce that starts with kSessionTag numbers the requests of one client, so that a cancel also rejects the orders
// that it has overtaken. Its bits are the tag (8), the session id (24) and the request number (32).
//
// With kOrderedSessionTag, the request also states that the session's lower numbers were sent before it.

#include <cstdint>
#include <optional>

namespace furrow::frozen::exchange {

inline constexpr std::uint64_t kSessionTag = 0xC5;
inline constexpr std::uint64_t kOrderedSessionTag = 0xC6;
inline constexpr std::uint32_t kSessionIdCount = 1U << 24U;

struct SessionNonce {
  std::uint32_t session_id = 0;
  std::uint32_t request_number = 0;
  bool is_ordered = false;
};

// The low 56 bits of `counter` become the session id and the request number.
[[nodiscard]] constexpr std::uint64_t make_session_nonce(std::uint64_t counter, std::uint64_t tag = kSessionTag) {
  return (tag << 56U) | (counter % (1ULL << 56U));
}

[[nodiscard]] constexpr std::optional<SessionNonce> parse_session_nonce(std::uint64_t nonce) {
  const std::uint64_t tag = nonce >> 56U;
  if (tag != kSessionTag && tag != kOrderedSessionTag) return std::nullopt;
  return SessionNonce{static_cast<std::uint32_t>(nonce >> 32U) % kSessionIdCount, static_cast<std::uint32_t>(nonce),
                      tag == kOrderedSessionTag};
}

}  // namespace furrow::frozen::exchange
