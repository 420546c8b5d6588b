#pragma once

#include "protocol/sync_records.h"

// When servers pin snapshots, and for how long. Requesters rely on the same values.
namespace furrow::sync {

// The period of each PinClass. A server pins the first commit of a period of block time, so that all honest servers
// choose the same one whatever their other peers ask for.
[[nodiscard]] inline std::chrono::milliseconds get_pin_period(PinClass pin_class) {
  using std::chrono::seconds;
  return std::array{seconds{2}, seconds{60}, seconds{600}}.at(static_cast<std::size_t>(pin_class));
}

// Every pin lasts this long. One of a longer PinClass also lasts for its period, as long as it is renewed.
inline constexpr Duration kMinPinLifetime = std::chrono::seconds{8};
inline constexpr Duration kPinRenewalInterval = std::chrono::seconds{2};
// A renewal extends a pin by this much, which covers a reconnection.
inline constexpr Duration kPinLease = std::chrono::seconds{15};

// After this long without a commit, a server offers its current state: the chain may be waiting for the requester.
[[nodiscard]] inline Duration get_commit_timeout(const Chain& chain, PinClass pin_class) {
  const Duration timeout = std::chrono::milliseconds{500} + 4 * chain.get_block_interval();
  return pin_class == PinClass::seconds ? timeout : timeout + kMinPinLifetime;
}

}  // namespace furrow::sync
