#include "mempool/skip_ledger.h"

#include <gmock/gmock.h>

#include "component_support/component_driver.h"
#include "mempool/mempool.h"

namespace furrow::mempool {
namespace {

using testing::ElementsAre;
using enum RequestsSkipped::Outcome;

class SkipLedgerTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kCost = 4;
  static constexpr std::uint32_t kFundedActionCount = 10;

  [[nodiscard]] static RequestId make_id(std::uint8_t number) { return make_request_id(Hash{{number}}, 0); }
  RequestsSkipped::Outcome skip_request(std::uint8_t number, std::uint32_t account, UnixTimeMs block_time_ms = 0) {
    RequestsSkipped::BatchOutcomes batch{0, {ignored}, {make_id(number)}, {{0, {account}, kCost, kFundedActionCount}}};
    ledger->apply_funding(batch, block_time_ms);
    return batch.outcomes.at(0);
  }

  std::unique_ptr<SkipLedger> ledger;
  TestNetwork network{4};
  ComponentDriver<MempoolInput> driver{network, 0, [this](const ComponentContext& context) {
                                         ledger = std::make_unique<SkipLedger>(context);
                                         return make_mempool(context, {});
                                       }};
};

TEST_F(SkipLedgerTest, EachAccountPaysForItsFundedActionsInEachMinute) {
  EXPECT_EQ(skip_request(1, 0), executed);
  EXPECT_EQ(skip_request(2, 0), executed);
  EXPECT_EQ(skip_request(3, 0, SkipLedger::kWindowMs - 1), ignored);
  EXPECT_EQ(skip_request(4, 1, SkipLedger::kWindowMs - 1), executed);
  EXPECT_EQ(skip_request(3, 0, SkipLedger::kWindowMs), executed);
}

TEST_F(SkipLedgerTest, CopiesAreDuplicatesAndCostTheAccountNothing) {
  EXPECT_EQ(skip_request(1, 0), executed);
  for (int count = 0; count < 3; ++count) EXPECT_EQ(skip_request(1, 0), duplicate);
  EXPECT_EQ(skip_request(2, 0), executed);
}

TEST_F(SkipLedgerTest, LeavesTheOtherEntriesTheirOutcomesAndIds) {
  RequestsSkipped::BatchOutcomes batch{0,
                                       {duplicate, invalid, ignored, executed, ignored},
                                       {make_id(1), make_id(2), make_id(3)},
                                       {{2, {0}, kCost, kFundedActionCount}}};
  ledger->apply_funding(batch, 0);
  EXPECT_THAT(batch.outcomes, ElementsAre(duplicate, invalid, executed, executed, ignored));
  EXPECT_THAT(batch.request_ids, ElementsAre(make_id(1), make_id(3)));
}

}  // namespace
}  // namespace furrow::mempool
