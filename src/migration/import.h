#pragma once

#include "common/task_runner.h"
#include "exchange/exchange.h"
#include "state_records/state_records.h"

namespace furrow::migration {

// Fills an exchange that has no state yet, derived tables included. Requires an open layer. The records fit in the
// tables that ExchangeLimits defines, but need not meet any other rule. Bad debt is written down.
void import_records(exchange::Exchange& target, const StateRecords& records, TaskRunner& runner);

}  // namespace furrow::migration
