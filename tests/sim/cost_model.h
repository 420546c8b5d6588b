#pragma once

#include "messages/component.h"

namespace furrow::sim {

// The simulated time that a component spends on a message before it handles it. The default costs are zero.
struct CostModel {
  using Nanoseconds = std::chrono::nanoseconds;

  Nanoseconds message_cost{};
  Nanoseconds signature_cost{};
  Nanoseconds action_cost{};
  Nanoseconds written_byte_cost{};
  // What the validator is told about its link. LinkOptions has the true speed.
  std::uint64_t uplink_setting_bytes_per_s = kDefaultUplinkBytesPerS;

  // Each request in `envelope` counts as `request_weight` requests.
  [[nodiscard]] Nanoseconds compute_cost(const Envelope& envelope, std::size_t request_weight) const;
};

// Machines with the AVX-512 signature kernel and with libsodium. Both write 250 MB/s.
inline constexpr CostModel kFastMachineCosts{Duration{3}, Duration{2}, Duration{2}, CostModel::Nanoseconds{4}};
inline constexpr CostModel kSlowMachineCosts{Duration{10}, Duration{55}, Duration{4}, CostModel::Nanoseconds{4}};

}  // namespace furrow::sim
