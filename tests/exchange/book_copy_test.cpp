// The proven copy of a book side is skipped while its levels are unchanged. With kCheckedDerivedState, skipping an
// outdated copy aborts.
#include "exchange_api/state_queries.h"
#include "exchange_fixture.h"

namespace furrow::exchange {
namespace {

using testing::IsEmpty;

class BookCopyTest : public DefaultRulesTest {
 protected:
  static constexpr std::uint64_t kLots = 2'000;
  static constexpr auto kLastLevel = static_cast<std::uint32_t>(kProvenBookDepth);

  BookCopyTest() {
    config_.is_initial_price_tradable = config_.allows_deposit_without_id = true;
    chain_ = std::make_unique<Chain>(config_, 1, kCheckedDerivedState);
    block_.requests.push_back({.signer = kBridgeKey, .actions = {Deposit{make_key(0), 1'000'000 * kDollar}}});
    execute_block();
  }

  // The best level is 1.
  static PlaceOrder make_bid(std::uint64_t client_order_id, std::uint32_t level) {
    return make_order(client_order_id, Side::buy, kMarkPrice - level, kLots);
  }
  // Each block copies every market, so the second one skips the unchanged sides.
  void execute_and_copy(Action action) {
    EXPECT_THAT(list_rejections(execute_request(0, {std::move(action)})), IsEmpty());
    execute_block();
  }
};

TEST_F(BookCopyTest, EachChangeOfTheLastProvenLevelIsCopied) {
  for (std::uint32_t level = 1; level <= kLastLevel + 2; ++level) execute_and_copy(make_bid(level, level));
  execute_and_copy(make_bid(100, kLastLevel));
  execute_and_copy(ReplaceOrder{{100}, {kMarkPrice - kLastLevel}, {kLots - 1}});
  execute_and_copy(CancelOrder{{100}});
  execute_and_copy(CancelOrder{{kLastLevel}});
  execute_and_copy(CancelOrder{{kLastLevel + 1}});
  EXPECT_EQ(get_totals().resting_order_count, kLastLevel);
}

}  // namespace
}  // namespace furrow::exchange
