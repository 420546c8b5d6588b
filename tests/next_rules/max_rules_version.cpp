// furrow-next: `furrow` with one more rules version, for the tests of rolling upgrades. That version differs in the
// state's first page, and so in every state hash.

#include "protocol/genesis.h"

namespace furrow {

RulesVersion get_max_rules_version() { return kRulesVersion + 1; }

}  // namespace furrow
