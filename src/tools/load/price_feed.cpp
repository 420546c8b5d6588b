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

Result<CurrentPrices> fetch_current_prices(const Cluster& cluster) {
  const auto document = fetch_from_any(cluster.endpoints, "/v1/markets");
  CurrentPrices prices;
  for (exchange::MarketId market; market < cluster.get_chain().get_genesis().exchange.get_end_market();
       ++market.value) {
    const auto price =
        client::read_field<exchange::Price>(document, fmt::format("/markets/{}/mark_price", market.value));
    if (!price) return price.error();
    const auto is_stale = client::read_field<bool>(document, fmt::format("/markets/{}/is_stale", market.value));
    if (is_stale.has_error()) return is_stale.error();
    prices.mark_prices.push_back({market, *price});
    prices.has_stale_market |= *is_stale;
  }
  return prices;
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
