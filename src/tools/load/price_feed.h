#pragma once

#include <thread>

#include "load/preload.h"

namespace furrow::load {

struct CurrentPrices {
  std::vector<exchange::OraclePrice> mark_prices;  // Of every market, in order.
  bool has_stale_market = false;
};

[[nodiscard]] Result<CurrentPrices> fetch_current_prices(const Cluster& cluster);

// Keeps mark prices constant and fresh while it exists. It does nothing if the cluster has no oracle signers.
class PriceFeed {
 public:
  PriceFeed(Cluster& cluster, std::vector<exchange::OraclePrice> prices, const PreloadOptions& options)
      : cluster_{cluster}, prices_{std::move(prices)}, options_{options} {}

  // Returns once every oracle's prices have committed, and repeats them in the background. Call it at most once.
  [[nodiscard]] Result<void> start_publishing();

 private:
  [[nodiscard]] Result<void> commit_prices() const;

  Cluster& cluster_;
  std::vector<exchange::OraclePrice> prices_;
  PreloadOptions options_;
  std::jthread thread_;
};

}  // namespace furrow::load
