#include <gmock/gmock.h>

#include <fstream>

#include "config/genesis_file.h"
#include "migration/released_genesis.h"
#include "temporary_directory/temporary_directory.h"

namespace furrow::migration {
namespace {

// As `furrow genesis --markets 1 --block-interval-ms 7` of release 0.1.0 wrote it, with other white space.
constexpr std::string_view kVersion1File = R"(
{"chain_id":"287977578e3fa4ee67a39dc1f7bec00b585e97e5f32f8ffef7f6234f1440acd2", "format_version":1,
"chain_name":"furrow", "validators":[{"name":"validator-0",
"public_key":"5bbc5cb5c419d8b1a6c36ad9823a6f3cbd763a6fcfba12e6ba93946e76e9b5a7"}, {"name":"validator-1",
"public_key":"7aa22f74b85d0adbb3c503cef4c5ce20212f6ee2b6a41048d85925b8d6e604b4"}, {"name":"validator-2",
"public_key":"dc9ecfe07606cb99e2167ac0ae5d7aa67c9eee2c829c878a37dc7f3b09d9388f"}, {"name":"validator-3",
"public_key":"1b88a7c7a0403afbeb66e79fb694ecd3b708cbb583b9261d8c0b89cd4ce0d3f0"}], "commit_rule":"three_chain",
"block_interval_ms":7, "term_length":4, "max_clock_skew_ms":2000, "max_request_lifetime_ms":60000,
"max_block_bytes":25165824, "max_uncommitted_bytes":100663296, "exchange":{"collateral_decimals":6,
"markets":[{"symbol":"M0-PERP", "price_decimals":2, "quantity_decimals":4, "initial_price":100000,
"initial_margin_ppm":100000, "maintenance_margin_ppm":50000, "maker_fee_ppm":100, "taker_fee_ppm":400,
"liquidation_fee_ppm":5000, "max_funding_rate_ppm":5000}],
"bridge_key":"f6b92331cd1a29cc643e7390e56be96f90363629ac06ff8d2ae406939145c554",
"oracle_keys":["767cf3d06969a6576faf0ea73339e95127b135a21b94962e06ee2eddfe47715e",
"8d1106fb6a527d87b78d6daf408656d4f94b2872d7b5213812c43b45eb368a7b",
"7b9b959da7492a9a50dbfa26468e59a03918fbc629fe7d63b9a5da117abeb559"], "max_oracle_age_ms":60000,
"funding_interval_ms":3600000, "initial_insurance_fund":0, "limits":{"max_accounts":8000000, "max_orders":25000000,
"max_orders_per_account":1000000, "max_positions":25000000, "max_trade_keys_per_account":16,
"max_actions_per_second":250000, "max_matches_per_order":1000, "max_bulk_cancels_per_block":50000,
"margin_checks_per_block":262144, "max_liquidation_steps_per_block":8192}}})";

class Version1GenesisTest : public testing::Test {
 protected:
  Version1GenesisTest() { std::ofstream{path_} << kVersion1File; }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "genesis.json";
};

TEST_F(Version1GenesisTest, KeepsItsIdAndTakesDefaultsForNewParameters) {
  const Chain chain = *config::read_genesis_file(path_);
  EXPECT_THAT(kVersion1File, testing::HasSubstr(fmt::format("{}", chain.get_id())));
  EXPECT_EQ(chain.get_initial_rules_version(), kFirstRulesVersion);
  EXPECT_EQ(chain.get_genesis().max_block_actions, Genesis{}.max_block_actions);
  EXPECT_EQ(chain.get_genesis().min_block_interval_ms, 7);
}

TEST_F(Version1GenesisTest, DetectsAnEdit) {
  std::string text{kVersion1File};
  std::ofstream{path_} << text.replace(text.find("M0-PERP"), 2, "M1");
  EXPECT_THAT(config::read_genesis_file(path_).error().message, testing::HasSubstr("but the content hashes to"));
}

TEST_F(Version1GenesisTest, IsKeptForTheSameOptionsOnly) {
  const Chain chain = *config::read_genesis_file(path_);
  const exchange::ExchangeConfig& config = chain.get_genesis().exchange;
  Genesis requested{.chain_name = "furrow",
                    .validators = chain.get_genesis().validators,
                    .block_interval_ms = 7,
                    .exchange = exchange::make_default_config(1, config.bridge_key, config.oracle_keys)};
  const auto kept = config::write_genesis_file(path_, Chain{requested});
  ASSERT_TRUE(kept) << kept.error().message;
  EXPECT_EQ(kept->get_id(), chain.get_id());
  requested.min_block_interval_ms = kDefaultMinBlockIntervalMs - 1;
  EXPECT_FALSE(config::write_genesis_file(path_, Chain{requested}));
}

TEST(FirstEpochTest, HasVersion6OnlyInANewChain) {
  EXPECT_EQ(upgrade_chain(v3::Genesis{}).get_epoch().rules_version, 5);
  EXPECT_EQ(Chain{Genesis{.format_version = 4}}.get_epoch().rules_version, 5);
  EXPECT_EQ(Chain{Genesis{}}.get_epoch().rules_version, 6);
}

TEST(Version2GenesisTest, TakesPresentMinBlockIntervalOnlyInPlaceOfFormerDefault) {
  const auto get_min_interval_ms = [](std::uint32_t interval_ms, std::uint32_t min_interval_ms) {
    const v2::Genesis genesis{.block_interval_ms = interval_ms, .min_block_interval_ms = min_interval_ms};
    return upgrade_chain(genesis).get_genesis().min_block_interval_ms;
  };
  EXPECT_EQ(get_min_interval_ms(250, 10), kDefaultMinBlockIntervalMs);
  EXPECT_EQ(get_min_interval_ms(250, 20), 20);
  EXPECT_EQ(get_min_interval_ms(10, 10), 10);
}

}  // namespace
}  // namespace furrow::migration
