#pragma once

#include "common/task_runner.h"
#include "v4/exchange.h"
#include "v4/logical_records.h"

namespace furrow::frozen::rules {

// Fills an exchange that has no state yet, derived tables included. Requires an open layer. The records fit in the
// tables that ExchangeLimits defines, but need not meet any other rule. Bad debt is written down.
void import_records(Exchange& target, const StateRecords& records, TaskRunner& runner);

}  // namespace furrow::frozen::rules
