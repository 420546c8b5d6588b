#pragma once

#include <cstdint>

namespace furrow::exchange {

// The rules versions that this directory executes. All have the same state layout. A rule that a version changes tests
// Globals::has_rules(), so that the blocks of the earlier versions keep their results.
inline constexpr std::uint32_t kMinRulesVersion = 5;
inline constexpr std::uint32_t kMaxRulesVersion = 6;

}  // namespace furrow::exchange
