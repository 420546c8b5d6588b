#include "load/liquidation_scenario.h"

#include <deque>

#include "client/http_client.h"
#include "exchange_api/queries.h"

namespace furrow::load {
namespace {

// At the default price, kMinCollateralPercent of it just covers the least initial margin of a position.
constexpr exchange::Quantity kPositionSize{160};
constexpr std::uint32_t kMinCollateralPercent = 13;
constexpr std::uint32_t kCollateralPercentCount = 11;
// Between the workload's slots and its transient order ids.
constexpr std::uint64_t kFirstOrderId = 1ULL << 33U;

exchange::PlaceOrder make_order(exchange::MarketId market, exchange::Side side,
                                const workload::Population& population) {
  return {market, side, population.get_initial_prices()[market.value], kPositionSize, {kFirstOrderId + market.value}};
}

// Reads the members of T from a response, which has further fields.
template <Record T>
Result<T> fetch_record(const std::vector<client::Endpoint>& endpoints, const std::string& path) {
  const auto document = fetch_from_any(endpoints, path);
  Result<T> record;
  T value;
  for_each_member(value, [&]<typename Member>(const char* name, Member& member) {
    const auto field = client::read_field<Member>(document, fmt::format("/{}", name));
    if (field) member = *field;
    if (!field) record = field.error();
  });
  return record ? value : record;
}

}  // namespace

Result<std::vector<PublicKey>> open_leveraged_positions(Cluster& cluster, const workload::Population& population,
                                                        workload::AccountKeys& keys, std::uint32_t account_count,
                                                        const PreloadOptions& options) {
  workload::Random random{account_count};
  std::deque<crypto::Ed25519Signer> signers;
  std::vector<PublicKey> accounts;
  std::vector<exchange::Deposit> deposits;
  std::vector<SignerActions> buys;
  std::map<exchange::MarketId, std::uint64_t> bought_quantities;
  for (std::uint32_t index = 0; index < account_count; ++index) {
    accounts.push_back(signers.emplace_back(crypto::generate_private_key()).get_public_key());
    exchange::PlaceOrder order = make_order(population.draw_market(random), exchange::Side::buy, population);
    order.time_in_force = exchange::TimeInForce::fill_or_kill;
    const auto notional = static_cast<exchange::Amount>(order.price.value * kPositionSize.value);
    deposits.push_back({accounts.back(), notional * (kMinCollateralPercent + index % kCollateralPercentCount) / 100});
    buys.push_back({&signers.back(), {order}});
    bought_quantities[order.market] += kPositionSize.value;
  }
  std::vector<SignerActions> sells;
  for (const auto& [market, quantity] : bought_quantities) {
    exchange::PlaceOrder order = make_order(market, exchange::Side::sell, population);
    order.quantity = {quantity};
    sells.push_back({&keys.get_signer(0), {order}});
  }
  Result<void> result = commit_deposits(cluster, deposits, options);
  if (result) result = commit_in_bulk(cluster, sells, "counterparty orders", options);
  if (result) result = commit_in_bulk(cluster, buys, "leveraged positions", options);
  if (!result) return result.error();
  return accounts;
}

Result<LiquidationCheck> check_liquidations(const std::vector<client::Endpoint>& endpoints,
                                            const std::vector<PublicKey>& accounts, std::size_t market_count) {
  LiquidationCheck check{accounts.size()};
  for (const PublicKey& key : accounts) {
    const auto account = fetch_record<exchange::AccountInfo>(endpoints, fmt::format("/v1/accounts/{}", key));
    if (!account) return account.error();
    check.liquidated_count +=
        account->positions.empty() || std::cmp_less(account->positions[0].size, kPositionSize.value);
    check.undermargined_count += account->equity < account->maintenance_margin;
  }
  for (std::size_t market = 0; market < market_count; ++market) {
    const auto book = fetch_record<exchange::BookInfo>(endpoints, fmt::format("/v1/markets/{}/book?depth=1", market));
    if (!book) return book.error();
    check.crossed_book_count +=
        !book->bids.empty() && !book->asks.empty() && book->bids[0].price >= book->asks[0].price;
  }
  return check;
}

}  // namespace furrow::load
