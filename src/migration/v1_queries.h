#pragma once

#include "exchange/state_records.h"
#include "migration/v1_tables.h"

// Describes the exchange's version 1 state in the current version's terms.
namespace furrow::migration::v1 {

// Members of a result that version 1 lacks keep their defaults.
[[nodiscard]] std::shared_ptr<const exchange::ExchangeReader> make_reader(std::shared_ptr<const Tables> tables,
                                                                          state::View view);

// Describes the newest layer.
[[nodiscard]] exchange::StateRecords export_records(const Tables& tables);

}  // namespace furrow::migration::v1
