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
  // For a peer's batch. It stands for the many more batch messages of an unweighted load.
  Nanoseconds received_byte_cost{};
  // What the validator is told about its link. LinkOptions has the true speed.
  std::uint64_t uplink_setting_bytes_per_s = kDefaultUplinkBytesPerS;
  // The cores for which the components compete. With 0, each has its own.
  std::size_t core_count = 0;

  // Each request in `envelope` counts as `request_weight` requests.
  [[nodiscard]] Nanoseconds compute_cost(const Envelope& envelope, std::size_t request_weight) const;
};

// Machines with the AVX-512 signature kernel and with libsodium. Both write 250 MB/s.
inline constexpr CostModel kFastMachineCosts{Duration{3}, Duration{2}, Duration{2}, CostModel::Nanoseconds{4}};
inline constexpr CostModel kSlowMachineCosts{Duration{10}, Duration{55}, Duration{4}, CostModel::Nanoseconds{4}};
// A third of a cloud machine. A message includes its system calls and wakeups.
inline constexpr CostModel kSharedMachineCosts{.message_cost = Duration{25},
                                               .signature_cost = Duration{5},
                                               .action_cost = Duration{5},
                                               .written_byte_cost = CostModel::Nanoseconds{10},
                                               .received_byte_cost = CostModel::Nanoseconds{40},
                                               .core_count = 2};

}  // namespace furrow::sim
