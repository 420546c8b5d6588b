#pragma once

#include <memory>

#include "exchange_api/config.h"
#include "exchange_api/queries.h"
#include "v4/queries.h"

namespace furrow::migration {

// Answers the current queries from a state of earlier rules. Members that those rules lack keep their defaults.
[[nodiscard]] std::shared_ptr<const exchange::ExchangeReader> adapt_reader(
    std::shared_ptr<const exchange::ExchangeConfig> config,
    std::shared_ptr<const frozen::exchange::ExchangeReader> reader);

}  // namespace furrow::migration
