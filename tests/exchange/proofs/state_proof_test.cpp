#include <gmock/gmock.h>

#include "exchange/table_layout.h"
#include "proving_exchange/proving_exchange.h"
#include "test_keys/test_keys.h"

namespace furrow::exchange {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const PublicKey kBridge{{9}};
const PublicKey kMaker = make_test_key(1);
const PublicKey kOtherMaker = make_test_key(2);

class ExampleProofTest : public testing::Test {
 protected:
  ProvingExchange exchange_{make_default_config(2, kBridge, {PublicKey{{8}}})};
  std::vector<StateQuery> queries_ = commit_example_state(exchange_);
};

TEST_F(ExampleProofTest, RejectsAChangeOfAnyFieldOfAnyRecord) {
  for (const TableLayout& table : list_table_layouts()) {
    const std::size_t records_per_page = state::kPageSize / table.record_size;
    std::size_t mutation_count = 0;
    for (const StateQuery& query : queries_) {
      ProofParts parts = exchange_.prove_query(query);
      for (state::StatePage& page : parts.front().multiproof.pages) {
        if (page.index < table.first_page || (page.index - table.first_page) * records_per_page >= table.capacity)
          continue;
        for (std::size_t index = 0; index < records_per_page; ++index) {
          for (const FieldLayout& field : table.fields) {
            std::uint8_t& byte = page.data[(index * table.record_size) + field.offset];
            byte ^= 1U;
            EXPECT_FALSE(exchange_.verify_proof(query, parts)) << table.name << "." << field.name;
            byte ^= 1U;
            ++mutation_count;
          }
        }
      }
      ASSERT_TRUE(exchange_.verify_proof(query, parts));
    }
    EXPECT_GT(mutation_count, 0) << table.name;
  }
}

TEST_F(ExampleProofTest, RejectsAnAccountWithoutAnyOneOfItsPages) {
  const std::vector<state::PageIndex> pages = *exchange_.create_reader()->list_proof_pages(queries_.front());
  for (const state::PageIndex page : pages) {
    std::vector<state::PageIndex> other_pages = pages;
    std::erase(other_pages, page);
    EXPECT_FALSE(exchange_.verify_proof(queries_.front(), exchange_.prove_pages(other_pages))) << page;
  }
}

TEST_F(ExampleProofTest, UnknownMarketsAndClosedOrdersHaveNoProof) {
  for (const StateQuery& query :
       std::vector<StateQuery>{MarketQuery{MarketId{2}}, BookQuery{{UINT16_MAX}}, OrderQuery{{0}}, OrderQuery{{4}},
                               ClientOrderQuery{kMaker, {8}}, ClientOrderQuery{PublicKey{{4}}, {7}}}) {
    EXPECT_EQ(exchange_.create_reader()->list_proof_pages(query).error(), ProofRefusal::not_found);
    for (const StateQuery& other : queries_) EXPECT_FALSE(exchange_.verify_proof(query, exchange_.prove_query(other)));
  }
}

TEST(StateProofTest, RejectsTheStateOfAnotherRulesVersion) {
  for (const std::uint64_t version : {kMinRulesVersion - 1, kMaxRulesVersion + 1}) {
    ProvingExchange exchange{make_default_config(2, kBridge, {}), version};
    for (const StateQuery& query : commit_example_state(exchange))
      EXPECT_THAT(exchange.verify_proof(query, exchange.prove_query(query)).error().message,
                  HasSubstr("rules_version"));
  }
}

TEST(StateProofTest, ProvesAbsenceWithoutAnyAccountButNothingAtHeightZero) {
  ProvingExchange exchange{make_default_config(1, kBridge, {})};
  const AccountQuery query{PublicKey{}};
  EXPECT_EQ(exchange.create_reader()->list_proof_pages(query).error(), ProofRefusal::unsupported_rules);
  exchange.commit_block(1'000, {});
  EXPECT_EQ(*exchange.verify_proof(query, exchange.prove_query(query)), StateAnswer{AccountAnswer{}});
}

// Bulk cancels remove a few orders at once, and then one in each block.
class MakerProofTest : public testing::Test {
 protected:
  MakerProofTest() {
    constexpr Amount kDeposit = 1'000'000'000'000'000;
    commit_actions(kBridge, {DepositOnce{kMaker, kDeposit, 1}, DepositOnce{kOtherMaker, kDeposit, 2}});
  }

  static ExchangeConfig make_config() {
    ExchangeConfig config = make_default_config(10, kBridge, {});
    config.limits.max_bulk_cancels_per_second = 1;
    config.limits.max_matches_per_order = 1;
    return config;
  }

  void commit_actions(const PublicKey& signer, const std::vector<Action>& actions, UnixTimeMs interval_ms = 250) {
    std::vector<RequestBody> requests;
    requests.reserve(actions.size());
    for (const Action& action : actions) requests.push_back({.signer = signer, .actions = {action}});
    exchange_.commit_block(time_ms_ += interval_ms, requests);
  }

  // The prices fall from `best_price` by `price_step`.
  void place_bids(const PublicKey& signer, std::uint32_t count, std::uint32_t best_price, std::uint32_t price_step,
                  UnixTimeMs good_till_ms = 0) {
    std::vector<Action> actions(count);
    for (std::uint32_t index = 0; index < count; ++index) {
      actions[index] = PlaceOrder{.price = {best_price - (index * price_step)},
                                  .quantity = {200},
                                  .client_order_id = {++order_count_},
                                  .good_till_ms = good_till_ms};
    }
    commit_actions(signer, actions);
  }

  [[nodiscard]] BookAnswer prove_book(MarketId market = {}) const {
    const BookQuery query{market};
    return std::get<BookAnswer>(*exchange_.verify_proof(query, exchange_.prove_query(query)));
  }
  [[nodiscard]] std::uint32_t count_resting_orders() const {
    return exchange_.create_reader()->get_totals().resting_order_count;
  }

  ProvingExchange exchange_{make_config()};
  UnixTimeMs time_ms_ = 1'800'000'000'000;
  std::uint64_t order_count_ = 0;
};

TEST_F(MakerProofTest, LargeAccountNeedsEveryPartOfOneHeightInOrder) {
  place_bids(kMaker, 10'000, 99'999, 0);
  const AccountQuery query{kMaker, true};
  const ProofParts old_parts = exchange_.prove_query(query);
  commit_actions(kMaker, {CancelOrder{{5'000}}});
  const ProofParts parts = exchange_.prove_query(query);
  ASSERT_EQ(parts.size(), 3);
  EXPECT_EQ(std::get<AccountAnswer>(*exchange_.verify_proof(query, parts)).orders,
            exchange_.create_reader()->list_open_orders({0}, {}, SIZE_MAX).orders);

  for (ProofParts forged_parts : std::vector<ProofParts>{{parts[0], parts[1]},
                                                         {parts[0], parts[2]},
                                                         {parts[1], parts[0], parts[2]},
                                                         {parts[0], parts[0], parts[2]},
                                                         {parts[0], parts[1], parts[1], parts[2]},
                                                         {parts[0], old_parts[1], parts[2]}}) {
    EXPECT_FALSE(exchange_.verify_proof(query, forged_parts));
    for (std::uint32_t index = 0; StateProof & part : forged_parts) {
      part.part_index = index++;
      part.part_count = static_cast<std::uint32_t>(forged_parts.size());
    }
    EXPECT_FALSE(exchange_.verify_proof(query, forged_parts));
  }
}

TEST_F(MakerProofTest, RejectsAShortPartThatAnnouncesMore) {
  StateProof part = exchange_.prove_query(TotalsQuery{}).front();
  part.part_count = 2;
  EXPECT_FALSE(StateProofVerifier{exchange_.get_state_hash()}.add_part(part));
}

TEST_F(MakerProofTest, BookHasTheBestLevels) {
  place_bids(kMaker, 30, 99'999, 2);
  place_bids(kOtherMaker, 30, 99'999, 3);
  EXPECT_EQ(prove_book(), (BookAnswer{exchange_.get_height(), time_ms_, false,
                                      *exchange_.create_reader()->find_book({0}, kProvenBookDepth)}));
  EXPECT_EQ(prove_book().book.bids.size(), kProvenBookDepth);
}

TEST_F(MakerProofTest, EveryBookIsCopiedWithinAQuarterSecondAtAnyBlockRate) {
  for (const UnixTimeMs interval_ms : {1, 7, 100, 249, 250, 5'000}) {
    for (int count = 0; count < 300; ++count) {
      commit_actions(kMaker, {}, interval_ms);
      for (MarketId id{0}; id.value < 10; ++id.value) ASSERT_GT(prove_book(id).time_ms + 250, time_ms_);
    }
  }
}

TEST_F(MakerProofTest, BookOmitsCancelledOrdersThatAwaitRemoval) {
  place_bids(kMaker, 100, 99'999, 1);
  place_bids(kOtherMaker, 1, 99'950, 0);
  commit_actions(kMaker, {CancelAll{}});
  ASSERT_GT(count_resting_orders(), 50);
  EXPECT_THAT(prove_book().book.bids, ElementsAre(BookLevel{{99'950}, {200}, 1}));
  EXPECT_FALSE(prove_book().may_include_cancelled_orders);
}

TEST_F(MakerProofTest, BookOmitsExpiredOrdersThatAwaitRemoval) {
  place_bids(kMaker, 100, 99'999, 1, time_ms_ + 300);
  commit_actions(kMaker, {});
  ASSERT_GT(count_resting_orders(), 50);
  EXPECT_THAT(prove_book().book.bids, IsEmpty());
}

TEST_F(MakerProofTest, BookSaysWhenItCannotOmitAllCancelledOrders) {
  place_bids(kMaker, 1'000, 99'999, 1);
  commit_actions(kMaker, {CancelAll{}});
  EXPECT_TRUE(prove_book().may_include_cancelled_orders);
  EXPECT_FALSE(prove_book({1}).may_include_cancelled_orders);
}

}  // namespace
}  // namespace furrow::exchange
