#include "load/liquidation_scenario.h"

#include "client/http_client.h"
#include "exchange_api/queries.h"
#include "workload/leveraged_positions.h"

namespace furrow::load {
namespace {

constexpr std::size_t kMaxQueriedAccountCount = 1'000;

template <Record T>
Result<T> fetch_record(const std::vector<client::Endpoint>& endpoints, const std::string& path) {
  return client::read_record<T>(fetch_from_any(endpoints, path));
}

}  // namespace

Result<void> open_leveraged_positions(Cluster& cluster, const workload::Population& population,
                                      workload::AccountKeys& keys, const PreloadOptions& options) {
  const std::vector<workload::LeveragedPosition> positions = workload::plan_leveraged_positions(population);
  std::vector<exchange::Deposit> deposits;
  std::vector<workload::PlannedRequest> buys;
  for (const workload::LeveragedPosition& position : positions) {
    deposits.push_back({keys.get_signer(position.account).get_public_key(), position.collateral});
    buys.push_back({.account = position.account, .actions = {position.order}});
  }
  FURROW_RETURN_IF_ERROR(commit_deposits(cluster, deposits, options));
  FURROW_RETURN_IF_ERROR(commit_in_bulk(cluster, attach_signers(plan_counterparty_orders(population, positions), keys),
                                        "counterparty orders", options));
  return commit_in_bulk(cluster, attach_signers(std::move(buys), keys), "leveraged positions", options);
}

Result<LiquidationCheck> check_liquidations(const std::vector<client::Endpoint>& endpoints,
                                            const workload::Population& population, workload::AccountKeys& keys) {
  std::vector<workload::LeveragedPosition> positions;
  std::ranges::sample(workload::plan_leveraged_positions(population), std::back_inserter(positions),
                      kMaxQueriedAccountCount, workload::Random{population.get_options().leveraged_account_count});
  LiquidationCheck check{positions.size()};
  for (const workload::LeveragedPosition& position : positions) {
    const PublicKey key = keys.get_signer(position.account).get_public_key();
    const auto account = fetch_record<exchange::AccountInfo>(endpoints, fmt::format("/v1/accounts/{}", key));
    if (!account) return account.error();
    check.liquidated_count +=
        account->positions.empty() || std::cmp_less(account->positions[0].size, position.order.quantity.value);
    check.undermargined_count += account->equity < account->maintenance_margin;
  }
  for (std::size_t market = 0; market < population.get_initial_prices().size(); ++market) {
    const auto book = fetch_record<exchange::BookInfo>(endpoints, fmt::format("/v1/markets/{}/book?depth=1", market));
    if (!book) return book.error();
    check.crossed_book_count +=
        !book->bids.empty() && !book->asks.empty() && book->bids[0].price >= book->asks[0].price;
  }
  return check;
}

}  // namespace furrow::load
