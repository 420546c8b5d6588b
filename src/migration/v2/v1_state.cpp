#include "v2/v1_exchange.h"

namespace furrow::frozen::rules::v1 {

LeadingTables::LeadingTables(const Genesis& genesis, state::Store& store, const SeededHasher& hasher)
    : config{genesis.exchange},
      request_log{store, genesis.max_request_lifetime_ms, hasher},
      globals{store, 1},
      markets{store, config.markets.size()},
      reports{store, config.markets.size() * kMaxOracleCount},
      funding_clock{store, 1} {}

State::State(const Genesis& genesis, const exchange::ExchangeConfig& later_config, state::Store& store,
             const SeededHasher& hasher)
    : LeadingTables{genesis, store, hasher},
      Ledger{store, later_config, hasher},
      key_hasher{hasher},
      used_trade_keys{store, 1, config.limits.max_accounts} {}

TreeEntry State::make_trade_key_entry(const PublicKey& key) const {
  return make_hashed_key(key_hasher, std::bit_cast<std::array<std::uint64_t, 4>>(key)).replace_slot(kNoSlot + 1);
}

void State::rebuild_indexes() {
  rebuild_ledger_indexes();
  used_trade_keys.load_entries([&](const auto& add) {
    for (AccountId id; id.value < accounts.get_count(kNewestLayer); ++id.value) {
      for (const PublicKey& key : accounts.list_trade_keys(kNewestLayer, id)) add(0, make_trade_key_entry(key));
    }
  });
}

void State::update_lot_values() {
  std::vector<LotValues> values;
  for (const MarketConfig& market_config : config.markets) {
    const Market& market = markets.get(values.size());
    const std::int64_t price =
        (market.oracle_price != Price{} ? market.oracle_price : market_config.initial_price).value;
    values.push_back({price, divide_rounding_up(price * market_config.initial_margin_ppm, kPartsPerMillion),
                      divide_rounding_up(price * market_config.maintenance_margin_ppm, kPartsPerMillion),
                      market.funding_index, 0, market.is_fresh == 0});
  }
  set_lot_values(values);
}

void State::complete_records(StateRecords& records) const {
  const std::int64_t sample_count = std::max<std::int64_t>(funding_clock.get(0).sample_count, 1);
  for (std::size_t index = 0; index < records.markets.size(); ++index)
    records.markets[index].mean_premium_ppm =
        static_cast<std::int32_t>(markets.get(index).premium_sum_ppm / sample_count);
}

}  // namespace furrow::frozen::rules::v1
