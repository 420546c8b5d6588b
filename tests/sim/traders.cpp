#include "sim/traders.h"

namespace furrow::sim {
namespace {

using namespace exchange;

constexpr std::size_t kAccountCount = 6;
constexpr std::uint16_t kMarketCount = 2;
constexpr std::uint32_t kInitialPrice = 1'000;
constexpr Amount kDepositAmount = 3'000;
constexpr std::uint64_t kClientOrderIdCount = 12;
constexpr std::uint64_t kMaxQuantity = 15;

}  // namespace

Traders::Traders() : mid_price_{kInitialPrice} {
  for (std::size_t index = 0; index < kAccountCount; ++index) accounts_.emplace_back("account", index);
}

ExchangeConfig Traders::make_exchange_config() const {
  ExchangeConfig config = make_default_config(kMarketCount, bridge_.get_public_key(), {oracle_.get_public_key()});
  for (MarketConfig& market : config.markets) market.initial_price = Price{kInitialPrice};
  config.max_oracle_age_ms = 5'000;
  config.funding_interval_ms = 2'000;
  config.initial_insurance_fund = kDepositAmount;
  config.limits.max_accounts = 16;
  config.limits.max_orders = 64;
  config.limits.max_orders_per_account = 16;
  config.limits.max_bulk_cancels_per_second = 16;
  config.limits.max_deposit_ids = 16;
  config.resource_prices = {.entry_fee_micros = 10,
                            .equity_per_order_micros = 10,
                            .min_position_margin_micros = 10,
                            .collateral_per_action_rate_micros = 0,
                            .min_notional_micros = 2'000};
  config.is_initial_price_tradable = true;
  config.allows_deposit_without_id = true;
  return config;
}

EncodedRequest Traders::generate_request(const Hash& chain_id, UnixTimeMs now_ms, UnixTimeMs expiry_ms,
                                         std::size_t action_count, Random& random) {
  const FakeSigner* signer = &random.draw_element(accounts_);
  RequestBody body{.nonce = ++next_nonce_, .expiry_ms = expiry_ms};
  if (random.draw_chance(8)) {
    signer = &bridge_;
    for (const FakeSigner& account : accounts_) {
      if (body.actions.empty() || random.draw_chance(50)) {
        body.actions.emplace_back(Deposit{account.get_public_key(), kDepositAmount});
      }
    }
  } else if (random.draw_chance(8)) {
    signer = &oracle_;
    body.actions.push_back(generate_oracle_update(now_ms, random));
  }
  const bool is_trader = body.actions.empty();
  while (is_trader && body.actions.size() < action_count) body.actions.push_back(generate_action(now_ms, random));
  body.signer = signer->get_public_key();
  return sign_request(chain_id, body, *signer);
}

EncodedRequest Traders::sign_probe_deposit(const Hash& chain_id, UnixTimeMs expiry_ms) {
  constexpr Amount kProbeDepositAmount = 1'000'000'000'000;
  return sign_request(chain_id,
                      {.signer = bridge_.get_public_key(),
                       .nonce = ++next_nonce_,
                       .expiry_ms = expiry_ms,
                       .actions = {Deposit{probe_account_.get_public_key(), kProbeDepositAmount}}},
                      bridge_);
}

EncodedRequest Traders::sign_probe_order(const Hash& chain_id, UnixTimeMs expiry_ms) {
  const PlaceOrder order{.side = Side::buy,
                         .price = {mid_price_ - 3},
                         .quantity = {1},
                         .client_order_id = {++next_nonce_},
                         .time_in_force = TimeInForce::immediate_or_cancel};
  return sign_request(
      chain_id,
      {.signer = probe_account_.get_public_key(), .nonce = next_nonce_, .expiry_ms = expiry_ms, .actions = {order}},
      probe_account_);
}

Action Traders::generate_action(UnixTimeMs now_ms, Random& random) const {
  const ClientOrderId id{random.draw_between(1, kClientOrderIdCount)};
  const Quantity quantity{random.draw_between(1, kMaxQuantity)};
  const auto amount = static_cast<Amount>(random.draw_between(1, kDepositAmount));
  const UnixTimeMs deadline_ms = now_ms + random.draw_between(500, 4'000);
  const std::uint64_t percentile = random.draw_below(100);
  if (percentile < 8) return CancelOrder{id};
  if (percentile < 22) return ReplaceOrder{id, draw_price(random), quantity};
  if (percentile < 24) return CancelAll{};
  if (percentile < 26) return ScheduleCancelAll{deadline_ms};
  if (percentile < 29) return Withdraw{amount};
  if (percentile < 31) return Transfer{random.draw_element(accounts_).get_public_key(), amount};
  return PlaceOrder{
      .market = {static_cast<std::uint16_t>(random.draw_below(kMarketCount))},
      .side = random.draw_one_of({Side::buy, Side::sell}),
      .price = draw_price(random),
      .quantity = quantity,
      .client_order_id = id,
      .time_in_force = random.draw_chance(70) ? TimeInForce{} : static_cast<TimeInForce>(random.draw_below(4)),
      .is_reduce_only = random.draw_chance(5),
      .good_till_ms = random.draw_chance(10) ? deadline_ms : 0};
}

Action Traders::generate_oracle_update(UnixTimeMs now_ms, Random& random) {
  mid_price_ = random.draw_between(kInitialPrice * 85 / 100, kInitialPrice * 115 / 100);
  UpdateOraclePrices update{now_ms};
  for (MarketId market; market.value < kMarketCount; ++market.value)
    update.prices.push_back({market, draw_price(random)});
  return update;
}

Price Traders::draw_price(Random& random) const {
  return {static_cast<std::uint32_t>(random.draw_between(mid_price_ - 3, mid_price_ + 3))};
}

}  // namespace furrow::sim
