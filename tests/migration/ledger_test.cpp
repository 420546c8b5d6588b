#include "v2/ledger.h"

#include <gtest/gtest.h>

#include "common/codec.h"
#include "crypto/sha256.h"

namespace furrow::frozen::rules {
namespace {

// The random histories have too few accounts to fill a group of the scan.
TEST(LedgerTest, ScanFindsExactlyTheAccountsBelowTheirMaintenanceMargin) {
  constexpr std::uint32_t kAccountCount = 300;
  state::Store store;
  store.open_layer();
  Ledger ledger{store, make_default_config(1, {}, {}), SeededHasher{1}};
  std::mt19937 random{1};
  const auto draw_integer = [&](int min, int max) { return std::uniform_int_distribution{min, max}(random); };
  const auto open_position = [&](AccountHandle account, SignedQuantity size) {
    ledger.store_position(account, {Int128{10'000} * get_magnitude(size), size, 0, account.id});
  };
  LotValues values{.mark_price = 10'000};
  for (std::uint32_t index = 0; index < kAccountCount; ++index) {
    const PublicKey key{crypto::compute_sha256(encode(index)).bytes};
    open_position(add_account(ledger.accounts, {key, draw_integer(10'000, 60'000)}), index % 2 == 0 ? 10 : -10);
  }
  std::size_t shortfall_count = 0;
  for (int round = 0; round < 2'000; ++round) {
    values.mark_price += draw_integer(-150, 150) + ((10'000 - values.mark_price) / 50);
    values.maintenance_margin = values.mark_price / 20;
    values.funding_index += draw_integer(-10, 10) * kPartsPerMillion;
    ledger.set_lot_values({&values, 1});
    const AccountHandle account = ledger.accounts.mutate_account({static_cast<std::uint32_t>(round) % kAccountCount});
    if (round % 7 == 0) ledger.debit_account(account, draw_integer(0, 6'000));
    if (round % 11 == 0) open_position(account, draw_integer(1, 20));
    const Slot first_slot = draw_integer(1, kAccountCount);
    Slot expected_slot = kNoSlot;
    for (Slot slot = kAccountCount; slot >= first_slot; --slot) {
      Risk risk{ledger.accounts.get_account(kNewestLayer, {slot - 1}).collateral};
      risk.add_position(ledger.get_position({slot - 1}, {}), values);
      if (risk.equity < risk.maintenance_margin) expected_slot = slot;
    }
    ASSERT_EQ(ledger.find_shortfall(first_slot, kAccountCount), expected_slot) << "round=" << round;
    shortfall_count += expected_slot != kNoSlot ? 1 : 0;
  }
  EXPECT_GT(shortfall_count, 100);
  EXPECT_LT(shortfall_count, 1'900);
}

}  // namespace
}  // namespace furrow::frozen::rules
