#include "protocol/genesis.h"

namespace furrow {

// This file defines nothing else, so that the linker omits it from a program that has its own definition.
RulesVersion get_max_rules_version() { return kRulesVersion; }

}  // namespace furrow
