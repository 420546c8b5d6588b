#pragma once

#include "state_records/state_records.h"
#include "v4/market.h"
#include "v4/queries.h"

namespace furrow::frozen::rules {

// Versions 1 and 2 use the actions, events and containers of version 4, unless this namespace hides them.
using namespace exchange;

using migration::AccountRecord;
using migration::ExecutedRequest;
using migration::ExportedState;
using migration::MarketRecord;
using migration::OrderRecord;
using migration::PositionRecord;
using migration::StateRecords;
using migration::StateVersion;

}  // namespace furrow::frozen::rules
