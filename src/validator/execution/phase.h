#pragma once

#include "exchange_api/actions.h"

namespace furrow::execution {

// A block executes its requests by phase, so that a maker's cancel precedes the takers of the same block.
enum class Phase : std::uint8_t {
  system,   // Oracle prices and deposits.
  cancel,   // Requests that only cancel.
  passive,  // Requests that can neither take liquidity nor move collateral.
  taking,   // All others. Liquidations precede them.
};
inline constexpr std::size_t kPhaseCount = 4;

// Returns the earliest phase that the request's content allows. A replacement counts as passive here: whether it can
// take liquidity depends on the replaced order. So does the system phase on the signer, which must be a key of the
// block's configuration; without that the request is passive.
[[nodiscard]] Phase classify_request(const exchange::RequestBody& request);

}  // namespace furrow::execution
