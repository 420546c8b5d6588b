#pragma once

#include <array>
#include <string_view>

namespace furrow::node {

// Keys that a released node.toml may contain and that are no longer settings. They are ignored with a warning.
inline constexpr auto kRemovedSettingKeys = std::to_array<std::string_view>({
    "mempool.early_check_threshold_per_s",
    "mempool.fixed_seal_interval_ms",
    "execution.use_idle_checker_priority",
    "mempool.seal_margin_ms",
});

}  // namespace furrow::node
