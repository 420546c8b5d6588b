#pragma once

#include <string_view>

namespace furrow::gateway {

[[nodiscard]] std::string_view get_program_version();

}  // namespace furrow::gateway
