#include "load/price_feed.h"

#include <condition_variable>

#include "client/http_client.h"
#include "common/clock.h"
#include "common/log.h"
#include "exchange_api/queries.h"

namespace furrow::load {
namespace {

constexpr std::uint32_t kUpdatesPerOracleAge = 4;

}  // namespace

std::vector<exchange::OraclePrice> list_initial_prices(const Cluster& cluster) {
  const exchange::ExchangeConfig& config = cluster.get_chain().get_genesis().exchange;
  std::vector<exchange::OraclePrice> prices;
  for (exchange::MarketId market; market < config.get_end_market(); ++market.value) {
    prices.push_back({market, config.markets[market.value].initial_price});
  }
  return prices;
}

Result<bool> has_stale_market(const Cluster& cluster) {
  const auto document = fetch_from_any(cluster.endpoints, "/v1/markets");
  for (std::size_t market = 0; market < cluster.get_chain().get_genesis().exchange.markets.size(); ++market) {
    auto is_stale = client::read_field<bool>(document, fmt::format("/markets/{}/is_stale", market));
    if (is_stale.has_error() || *is_stale) return is_stale;
  }
  return false;
}

Result<void> PriceFeed::start_publishing() {
  FURROW_RETURN_IF_ERROR(commit_prices());
  thread_ = std::jthread{[this](const std::stop_token& stop_token) {
    const std::chrono::milliseconds max_age{cluster_.get_chain().get_genesis().exchange.max_oracle_age_ms};
    std::mutex mutex;
    std::unique_lock lock{mutex};
    std::condition_variable_any wakeup;
    while (!wakeup.wait_for(lock, stop_token, max_age / kUpdatesPerOracleAge,
                            [&] { return stop_token.stop_requested(); })) {
      if (const auto result = commit_prices(); !result) log_message(LogLevel::warning, "{}", result.error().message);
    }
  }};
  return {};
}

Result<void> PriceFeed::commit_prices() const {
  std::vector<SignerActions> requests;
  requests.reserve(cluster_.oracle_signers.size());
  for (const crypto::Signer& signer : cluster_.oracle_signers) {
    requests.push_back({&signer, {exchange::UpdateOraclePrices{read_clocks().unix_ms, prices_}}});
  }
  return commit_in_bulk(cluster_, requests, "oracle updates", options_);
}

}  // namespace furrow::load
