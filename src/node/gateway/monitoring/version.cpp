#include "gateway/monitoring/version.h"

namespace furrow::gateway {

std::string_view get_program_version() { return FURROW_VERSION; }

}  // namespace furrow::gateway
