#pragma once

#include <array>
#include <boost/describe/enum.hpp>
#include <cstdint>

namespace furrow::exchange {

// Why a ShardedWindow ended before a request.
BOOST_DEFINE_FIXED_ENUM_CLASS(TruncationReason, std::uint8_t, none, unsupported_request, reused_id, allowance,
                              order_margin, limit, fill_margin, reduce_only, transfer_gain)

// No result depends on these counts.
struct WindowStatistics {
  void add_window(std::size_t action_count, TruncationReason reason) {
    sharded_action_count += action_count;
    ++window_counts[static_cast<std::size_t>(reason)];
  }

  std::uint64_t sharded_action_count = 0;
  std::array<std::uint64_t, static_cast<std::size_t>(TruncationReason::transfer_gain) + 1>
      window_counts{};  // By reason.
};

}  // namespace furrow::exchange
