#pragma once

#include "exchange_api/config.h"

namespace furrow::client {

// Finds a market by its symbol or, failing that, its decimal index.
[[nodiscard]] Result<exchange::MarketId> find_market(const exchange::ExchangeConfig& config, std::string_view name);

}  // namespace furrow::client
