// Proves the states of seeded random flows, and offers the verifier what a lying node could build from true pages.

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "proving_exchange/proving_exchange.h"
#include "random_flow.h"

namespace furrow::exchange {
namespace {

constexpr int kBlockCount = 60;

// What a client derives from all committed events.
class StreamHeads {
 public:
  void consume_block(Height height, const std::vector<Event>& events) {
    std::map<Key, std::uint32_t> counts;
    for (const Event& event : events) {
      if (const auto stream = find_market_stream(event)) {
        ++counts[{stream->kind, stream->market}];
        ++counts[{stream->kind, std::nullopt}];
      } else if (const auto* advance = std::get_if<MarketStreamAdvanced>(&event)) {
        const Key key{advance->kind, advance->market};
        EXPECT_EQ(advance->event_count, counts.at(key));
        EXPECT_EQ(advance->previous_height, std::exchange(heights_[key], height));
        counts.erase(key);
      }
    }
    EXPECT_TRUE(counts.empty());
  }

  [[nodiscard]] MarketAnswer make_answer(std::optional<MarketId> id, std::vector<MarketInfo> markets) {
    return {std::move(markets), heights_[{MarketStreamKind::trades, id}], heights_[{MarketStreamKind::prices, id}]};
  }

 private:
  using Key = std::pair<MarketStreamKind, std::optional<MarketId>>;
  std::map<Key, Height> heights_;
};

class ProofRun {
 public:
  explicit ProofRun(std::uint64_t seed, bool has_trigger_orders, bool has_subaccounts = false)
      : flow_{seed, seed % 4 == 0, has_trigger_orders, has_subaccounts}, exchange_{flow_.get_config()} {}

  void run_blocks() {
    for (int count = 0; count < kBlockCount && !testing::Test::HasFailure(); ++count) {
      TestBlock block = flow_.generate_block(exchange_.create_reader()->get_totals().last_order_id);
      std::ranges::copy(block.requests, std::back_inserter(block.maker_requests));
      const std::vector<Event> events =
          exchange_.commit_block(block.time_ms, block.maker_requests, block.system_requests);
      SCOPED_TRACE(fmt::format("height {}", exchange_.get_height()));
      heads_.consume_block(exchange_.get_height(), events);
      check_state(*exchange_.create_reader());
    }
  }

 private:
  void check_state(const ExchangeReader& reader) {
    for (const auto& [query, parts] : std::exchange(proofs_, {})) EXPECT_FALSE(exchange_.verify_proof(query, parts));
    check_query(TotalsQuery{}, TotalsAnswer{reader.get_totals()});
    check_query(MarketQuery{}, heads_.make_answer({}, reader.list_markets()));
    for (const MarketInfo& market : reader.list_markets()) {
      check_query(MarketQuery{market.market}, heads_.make_answer(market.market, {market}));
      check_book(reader, market.market);
    }
    check_query(AccountQuery{make_key(flow_.draw_integer(1ULL << 50U, UINT64_MAX)), true}, AccountAnswer{});
    for (AccountId id{0}; id.value < reader.get_totals().account_count; ++id.value) {
      if (flow_.draw_flag(0.3)) check_account(reader, *reader.find_account(id));
    }
  }

  void check_account(const ExchangeReader& reader, const AccountInfo& account) {
    const std::vector<OrderInfo> orders = reader.list_open_orders(account.id, {}, SIZE_MAX).orders;
    check_query(AccountQuery{account.owner, false}, AccountAnswer{account});
    check_query(AccountQuery{account.owner, true}, AccountAnswer{account, orders});
    if (orders.empty()) return;
    const OrderInfo& order = orders[flow_.draw_integer(0, orders.size() - 1)];
    check_query(OrderQuery{order.order_id}, OrderAnswer{order});
    check_query(ClientOrderQuery{account.owner, order.client_order_id}, OrderAnswer{order});
  }

  // A copy differs from the book only by the orders that await their removal.
  void check_book(const ExchangeReader& reader, MarketId market) {
    const BookQuery query{market};
    const auto answer = std::get<BookAnswer>(*exchange_.verify_proof(query, exchange_.prove_query(query)));
    check_query(query, answer);
    EXPECT_EQ(answer.height, reader.get_book_height(market));
    if (answer.height != exchange_.get_height()) return;
    const BookInfo book = *reader.find_book(market, SIZE_MAX);
    for (const auto side : {&BookInfo::bids, &BookInfo::asks}) {
      for (const BookLevel& level : answer.book.*side) {
        const auto whole_level = std::ranges::find(book.*side, level.price, &BookLevel::price);
        ASSERT_NE(whole_level, (book.*side).end());
        EXPECT_TRUE(level == *whole_level ||
                    (level.order_count < whole_level->order_count && level.quantity < whole_level->quantity));
      }
    }
  }

  void check_query(const StateQuery& query, const StateAnswer& expected) {
    const std::vector<state::PageIndex> pages = *exchange_.create_reader()->list_proof_pages(query);
    const ProofParts& parts = proofs_.emplace_back(query, exchange_.prove_pages(pages)).second;
    const Result<StateAnswer> answer = exchange_.verify_proof(query, parts);
    ASSERT_TRUE(answer) << answer.error().message;
    ASSERT_EQ(*answer, expected);
    known_pages_.insert(pages.begin(), pages.end());

    // True pages, of which some are missing and some belong to other statements.
    std::vector<state::PageIndex> other_pages;
    std::ranges::copy_if(known_pages_, std::back_inserter(other_pages), [&](state::PageIndex page) {
      return flow_.draw_flag(std::ranges::binary_search(pages, page) ? 0.9 : 0.5);
    });
    const Result<StateAnswer> other_answer = exchange_.verify_proof(query, exchange_.prove_pages(other_pages));
    ASSERT_TRUE(other_answer ? *other_answer == expected : !std::ranges::includes(other_pages, pages));

    EXPECT_FALSE(exchange_.verify_proof(query, {forge_part(parts.front())}));
  }

  // Changes, omits, repeats or moves one page.
  [[nodiscard]] StateProof forge_part(StateProof part) {
    std::vector<state::StatePage>& pages = part.multiproof.pages;
    auto page = pages.begin() + static_cast<std::ptrdiff_t>(flow_.draw_integer(0, pages.size() - 1));
    // An empty page can equal its neighbor, so moving it can give another true proof.
    if (state::is_zero_node(page->data.data())) page = pages.begin();
    switch (flow_.draw_integer(0, 3)) {
      case 0:
        page->data[flow_.draw_integer(0, state::kPageSize - 1)] ^= flow_.draw_integer(1, UINT8_MAX);
        break;
      case 1:
        pages.erase(page);
        break;
      case 2:
        pages.insert(page, *page);
        break;
      default:
        ++page->index;
    }
    return part;
  }

  RandomFlow flow_;
  ProvingExchange exchange_;
  StreamHeads heads_;
  std::set<state::PageIndex> known_pages_;
  std::vector<std::pair<StateQuery, ProofParts>> proofs_;  // Of the latest height.
};

TEST(RandomProofTest, TrueProofsGiveTheReadersAnswersAndNoOtherProofGivesAnotherAnswer) {
  for (std::uint64_t seed = 1; seed <= get_seed_count() && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ProofRun{seed, false}.run_blocks();
    if (seed % 5 == 0) ProofRun{seed, true}.run_blocks();
    if (seed % 5 == 1) ProofRun{seed, false, true}.run_blocks();
  }
}

}  // namespace
}  // namespace furrow::exchange
