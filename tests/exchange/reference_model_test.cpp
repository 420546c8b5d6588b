#include "reference_model.h"

#include <gtest/gtest.h>

#include <boost/describe/enum_to_string.hpp>

#include "combined_flow.h"
#include "exchange_api/subaccounts.h"
#include "focused_flow.h"
#include "governed_flow.h"
#include "invariants.h"
#include "small_table_flow.h"
#include "stop_limit_flow.h"

namespace furrow::exchange {
namespace {

constexpr int kBlockCount = 150;
constexpr std::size_t kMaxShadowBlockCount = 4;

void expect_equal_events(const std::vector<Event>& actual, const std::vector<Event>& expected) {
  for (std::size_t index = 0; index < std::min(actual.size(), expected.size()); ++index) {
    ASSERT_TRUE(actual[index] == expected[index])
        << "event " << index << " is " << format_event(actual[index]) << "\nexpected " << format_event(expected[index]);
  }
  ASSERT_EQ(actual.size(), expected.size());
}

std::vector<OrderInfo> list_orders_by_page(const ExchangeReader& reader, AccountId id) {
  std::vector<OrderInfo> orders;
  for (std::optional<ClientOrderId> cursor{std::in_place}; cursor;) {
    const OrderPage page = reader.list_open_orders(id, *cursor, 7);
    orders.insert(orders.end(), page.orders.begin(), page.orders.end());
    cursor = page.next_cursor;
  }
  return orders;
}

void expect_equal_state(const ExchangeReader& reader, const ReferenceModel& model) {
  ASSERT_EQ(reader.get_totals(), model.get_totals());
  ASSERT_EQ(reader.list_markets(), model.list_markets());
  std::vector<OrderInfo> orders;
  for (const AccountInfo& account : model.list_accounts()) {
    ASSERT_EQ(reader.find_account(account.id), account);
    ASSERT_EQ(reader.find_account_id(account.owner), account.id);
    for (const PublicKey& key : account.trade_keys) ASSERT_EQ(reader.find_account_id(key), std::nullopt);
    std::ranges::copy(list_orders_by_page(reader, account.id), std::back_inserter(orders));
  }
  std::ranges::sort(orders, {}, &OrderInfo::order_id);
  ASSERT_EQ(orders, model.list_orders());
  for (const OrderInfo& order : orders) {
    ASSERT_EQ(reader.find_order(order.order_id), order);
    ASSERT_EQ(reader.find_client_order(order.account, order.client_order_id), order);
  }
}

// What a client can maintain from the committed events alone.
class EventConsumer {
 public:
  void consume_block(const TestBlock& block, const std::vector<Event>& events) {
    std::vector<std::size_t> outcome_counts;
    for (const Event& event : events) {
      for_each_account(event,
                       [&](AccountId id, AccountSequence sequence) { EXPECT_EQ(sequence.value, ++sequences_[id]); });
      for_each_book_change(event, [&](MarketId market, Side side, Price price, SignedQuantity change) {
        levels_[{market, side, price}] += change;
        if (levels_[{market, side, price}] == 0) levels_.erase({market, side, price});
      });
      if (const auto index = get_action_index(event)) {
        if (*index == 0 || outcome_counts.empty()) outcome_counts.push_back(0);
        EXPECT_EQ(*index, outcome_counts.back()++);
      }
    }
    // The outcomes are those of all actions of each request that was not skipped.
    std::size_t matched_count = 0;
    for (const auto* requests : {&block.system_requests, &block.maker_requests, &block.requests}) {
      for (const RequestBody& request : *requests) {
        if (matched_count < outcome_counts.size() &&
            outcome_counts[matched_count] == get_payload_actions(request).size())
          ++matched_count;
      }
    }
    EXPECT_EQ(matched_count, outcome_counts.size());
  }

  void expect_equal_books(const ExchangeReader& reader) const {
    Levels levels;
    std::uint32_t order_count = 0;
    for (const MarketInfo& market : reader.list_markets()) {
      const BookInfo book = reader.find_book(market.market, SIZE_MAX).value();
      EXPECT_TRUE(std::ranges::is_sorted(book.bids, std::greater{}, &BookLevel::price));
      EXPECT_TRUE(std::ranges::is_sorted(book.asks, {}, &BookLevel::price));
      for (const Side side : {Side::buy, Side::sell}) {
        for (const BookLevel& level : side == Side::buy ? book.bids : book.asks) {
          levels[{market.market, side, level.price}] = static_cast<SignedQuantity>(level.quantity.value);
          order_count += level.order_count;
        }
      }
    }
    EXPECT_EQ(levels, levels_);
    EXPECT_EQ(order_count, reader.get_totals().resting_order_count);
  }

 private:
  using Levels = std::map<std::tuple<MarketId, Side, Price>, SignedQuantity>;
  Levels levels_;
  std::map<AccountId, std::uint64_t> sequences_;
};

// Runs one seed on three implementations: the model; a chain with colliding hashes that discards forks; and a replica
// that executes only the committed blocks and is sometimes restored from a snapshot.
template <typename Flow>
class DifferentialRun {
 public:
  DifferentialRun(std::uint64_t seed, Flow flow)
      : flow_{std::move(flow)},
        committed_model_{flow_.get_config()},
        chain_{flow_.get_config(), seed, kCheckedDerivedState},
        replica_{std::make_unique<Chain>(flow_.get_config(), seed + 1,
                                         seed % 2 == 0 ? kCheckedDerivedState : DerivedStateOptions{})} {}

  // Returns the committed events.
  std::vector<Event> run_blocks() {
    EXPECT_FALSE(validate_config(flow_.get_config()));
    for (int count = 0; count < kBlockCount && !testing::Test::HasFailure(); ++count) {
      add_shadow_block();
      if (flow_.draw_flag(0.1)) discard_fork(flow_.draw_integer(1, shadow_blocks_.size()));
      while (shadow_blocks_.size() == kMaxShadowBlockCount || (!shadow_blocks_.empty() && flow_.draw_flag(0.2)))
        commit_block();
    }
    return committed_events_;
  }

 private:
  struct ShadowBlock {
    TestBlock block;
    ReferenceModel model;
    std::vector<Event> events;
    Hash state_hash;
  };

  void add_shadow_block() {
    ReferenceModel model = shadow_blocks_.empty() ? committed_model_ : shadow_blocks_.back().model;
    const TestBlock block = flow_.generate_block(model.get_totals().last_order_id);
    SCOPED_TRACE(fmt::format("height {}", block.height));
    const std::vector<Event> events = chain_.execute_block(block);
    expect_equal_events(events, model.execute_block(block));
    shadow_blocks_.push_back({block, std::move(model), events, chain_.get_state_hash()});
  }

  void discard_fork(std::size_t block_count) {
    for (; block_count > 0; --block_count) {
      chain_.discard_block();
      shadow_blocks_.pop_back();
    }
  }

  void commit_block() {
    ShadowBlock shadow = std::move(shadow_blocks_.front());
    shadow_blocks_.pop_front();
    SCOPED_TRACE(fmt::format("commit of height {}", shadow.block.height));
    chain_.commit_block();
    committed_model_ = std::move(shadow.model);
    expect_equal_events(replica_->execute_block(shadow.block), shadow.events);
    replica_->commit_block();
    if (flow_.draw_flag(0.02)) {
      replica_ = replica_->restore_snapshot(flow_.draw_integer(0, UINT64_MAX));
      expect_equal_state(*replica_->create_reader(), committed_model_);
    }
    EXPECT_EQ(replica_->get_state_hash(), shadow.state_hash);

    const auto reader = chain_.create_reader();
    expect_equal_state(*reader, committed_model_);
    consumer_.consume_block(shadow.block, shadow.events);
    consumer_.expect_equal_books(*reader);
    if (!flow_.has_extreme_values()) expect_invariants(*reader, flow_.get_config());
    std::ranges::copy(shadow.events, std::back_inserter(committed_events_));
  }

  Flow flow_;
  ReferenceModel committed_model_;
  Chain chain_;
  std::unique_ptr<Chain> replica_;
  std::deque<ShadowBlock> shadow_blocks_;
  EventConsumer consumer_;
  std::vector<Event> committed_events_;
};

// Shows that the random flow reaches every rule.
class EventCoverage {
 public:
  void add_event(const Event& event) {
    event_types_.insert(event.index());
    if (const auto* rejected = std::get_if<ActionRejected>(&event)) reject_reasons_.insert(rejected->reason);
    if (const auto* cancelled = std::get_if<OrderCancelled>(&event)) cancel_reasons_.insert(cancelled->reason);
    if (const auto* remainder = std::get_if<RemainderCancelled>(&event)) cancel_reasons_.insert(remainder->reason);
    if (const auto* trigger = std::get_if<TriggerOrderCancelled>(&event)) cancel_reasons_.insert(trigger->reason);
    if (const auto* placed = std::get_if<TriggerOrderPlaced>(&event))
      has_rearmed_order_ |= !placed->action_index && placed->order.quantity != Quantity{};
    if (const auto* fill = std::get_if<Fill>(&event)) fill_kinds_.insert(fill->kind);
  }

  void expect_complete() {
    // Only earlier rules versions give these.
    event_types_.insert(Event{CancelRecorded{}}.index());
    reject_reasons_.insert({RejectReason::already_cancelled, RejectReason::cancel_all_in_progress,
                            RejectReason::open_interest_limit, RejectReason::withdrawals_suspended});
    cancel_reasons_.insert(CancelReason::market_stale);
    // Only ExchangeReader::check_request gives these.
    reject_reasons_.insert({RejectReason::too_many_actions, RejectReason::unknown_account});
    // Chain::execute_block omits it.
    event_types_.insert(Event{MarketStreamAdvanced{}}.index());
    EXPECT_EQ(event_types_.size(), std::variant_size_v<Event>);
    expect_all_enumerators(reject_reasons_);
    expect_all_enumerators(cancel_reasons_);
    expect_all_enumerators(fill_kinds_);
    EXPECT_TRUE(has_rearmed_order_);
  }

 private:
  template <typename Enum>
  static void expect_all_enumerators(const std::set<Enum>& values) {
    boost::mp11::mp_for_each<boost::describe::describe_enumerators<Enum>>([&](auto enumerator) {
      EXPECT_TRUE(values.contains(enumerator.value)) << enumerator.name << " never occurred";
    });
  }

  std::set<std::size_t> event_types_;
  std::set<RejectReason> reject_reasons_;
  std::set<CancelReason> cancel_reasons_;
  std::set<FillKind> fill_kinds_;
  bool has_rearmed_order_ = false;
};

TEST(ReferenceModelTest, AgreesAcrossDiscardedForksAndSnapshots) {
  EventCoverage coverage;
  for (std::uint64_t seed = 1; seed <= get_seed_count() && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    for (const Event& event : DifferentialRun{seed, RandomFlow{seed, false}}.run_blocks()) coverage.add_event(event);
    if (seed % 4 == 1) {
      for (const Event& event : DifferentialRun{seed, RandomFlow{seed, false, false, true}}.run_blocks())
        coverage.add_event(event);
    }
    if (seed % 2 == 0) {
      for (const Event& event : DifferentialRun{seed, GovernedFlow{seed}}.run_blocks()) coverage.add_event(event);
      continue;
    }
    for (const Event& event : DifferentialRun{seed, RandomFlow{seed, seed % 8 == 7, true}}.run_blocks())
      coverage.add_event(event);
  }
  coverage.expect_complete();
}

TEST(ReferenceModelTest, AgreesOnSubaccountsAndLeverageLimits) {
  int subaccount_withdrawal_count = 0;
  for (std::uint64_t seed = 1; seed <= get_seed_count() && !HasFailure(); seed += 2) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    for (const Event& event :
         DifferentialRun{seed, RandomFlow{seed, seed % 8 == 7, seed % 3 == 0, true}}.run_blocks()) {
      if (const auto* record = std::get_if<WithdrawalRecorded>(&event))
        subaccount_withdrawal_count += is_subaccount_key(record->owner) ? 1 : 0;
    }
  }
  EXPECT_GT(subaccount_withdrawal_count, 0);
}

TEST(ReferenceModelTest, AgreesOnAllRulesTogetherUnderVersions5And6) {
  for (std::uint64_t seed = 1; seed <= get_seed_count() && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    DifferentialRun{seed, UpgradedFlow<CombinedFlow>{seed}}.run_blocks();
  }
}

TEST(ReferenceModelTest, AgreesOnEachFocusUnderVersions5And6) {
  constexpr std::array kFocuses{FlowFocus::bulk_cancels, FlowFocus::work_limits, FlowFocus::sessions,
                                FlowFocus::closes};
  for (std::uint64_t seed = 1; seed <= get_seed_count() && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    if (seed % 5 == kFocuses.size()) {
      DifferentialRun{seed, UpgradedFlow<GovernedFlow>{seed}}.run_blocks();
    } else {
      DifferentialRun{seed, UpgradedFlow<FocusedFlow>{seed, kFocuses[seed % 5]}}.run_blocks();
    }
  }
}

TEST(ReferenceModelTest, AgreesOnSmallTablesUnderVersions5And6) {
  for (std::uint64_t seed = 1; seed <= get_seed_count() && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    DifferentialRun{seed, SmallTableFlow<StopLimitFlow>{seed}}.run_blocks();
    if (seed % 2 == 0) DifferentialRun{seed, SmallTableFlow<UpgradedFlow<CombinedFlow>>{seed}}.run_blocks();
  }
}

TEST(ReferenceModelTest, AgreesOnExtremeValues) {
  bool has_notional_above_63_bits = false;
  for (std::uint64_t seed = 1; seed <= get_seed_count() && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    for (const Event& event : DifferentialRun{seed, RandomFlow{seed, true}}.run_blocks()) {
      const auto* fill = std::get_if<Fill>(&event);
      has_notional_above_63_bits =
          has_notional_above_63_bits ||
          (fill != nullptr && __int128_t{fill->quantity.value} * fill->price.value > INT64_MAX);
    }
  }
  EXPECT_TRUE(has_notional_above_63_bits);
}

void expect_agreement(FlowFocus focus) {
  for (std::uint64_t seed = 1; seed <= get_seed_count() && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    DifferentialRun{seed, FocusedFlow{seed, focus}}.run_blocks();
  }
}

TEST(ReferenceModelTest, AgreesOnSessions) { expect_agreement(FlowFocus::sessions); }
TEST(ReferenceModelTest, AgreesOnWorkLimits) { expect_agreement(FlowFocus::work_limits); }
TEST(ReferenceModelTest, AgreesOnBulkCancels) { expect_agreement(FlowFocus::bulk_cancels); }
TEST(ReferenceModelTest, AgreesOnCloses) { expect_agreement(FlowFocus::closes); }
TEST(ReferenceModelTest, AgreesOnHedges) { expect_agreement(FlowFocus::hedges); }
TEST(ReferenceModelTest, AgreesOnDisputes) { expect_agreement(FlowFocus::disputes); }

TEST(ReferenceModelTest, AgreesOnStopLimitsWithExemptLots) {
  int rearmed_count = 0;
  for (std::uint64_t seed = 1; seed <= get_seed_count() && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const std::vector<Event> events = DifferentialRun{seed, StopLimitFlow{seed}}.run_blocks();
    for (std::size_t index = 1; index < events.size(); ++index) {
      const auto* cancelled = std::get_if<OrderCancelled>(&events[index - 1]);
      rearmed_count += cancelled != nullptr && cancelled->reason == CancelReason::trade_key_loss_limit &&
                               std::holds_alternative<TriggerOrderPlaced>(events[index])
                           ? 1
                           : 0;
    }
  }
  EXPECT_EQ(rearmed_count > 0, get_default_rules_version() >= 6);
}

TEST(ReferenceModelTest, AgreesOnAFillOrKillTrialThatCancelsReduceOnlyOrders) {
  constexpr std::uint64_t kSeed = 684;
  DifferentialRun{kSeed, FocusedFlow{kSeed, FlowFocus::work_limits}}.run_blocks();
}

// Returns the model's state after `blocks`.
ReferenceModel compare_blocks(const ExchangeConfig& config, const std::vector<TestBlock>& blocks) {
  Chain chain{config, 1};
  ReferenceModel model{config};
  for (const TestBlock& block : blocks) {
    expect_equal_events(chain.execute_block(block), model.execute_block(block));
    chain.commit_block();
  }
  expect_equal_state(*chain.create_reader(), model);
  return model;
}

// The equity is half a tick for each long lot at the oracle prices, and would be negative one step earlier.
TEST(ReferenceModelTest, AgreesOnASolventHedgeThatCannotTakeTheNextStep) {
  ExchangeConfig config = make_default_config(2, kBridgeKey, kOracleKeys);
  config.is_initial_price_tradable = true;
  for (MarketConfig& market : config.markets) market.initial_price = {39};
  std::vector<TestBlock> blocks{{{1}, 1'000}, {{2}, 2'000}};
  const auto add_orders = [&](std::uint64_t account, Amount deposit, Side side) {
    blocks[0].system_requests.push_back(
        {.signer = kBridgeKey, .actions = {DepositOnce{make_key(account), deposit, account + 1}}});
    blocks[0].requests.push_back({.signer = make_key(account),
                                  .actions = {PlaceOrder{{0}, side, {39}, {100'000'000}, {1}},
                                              PlaceOrder{{1}, get_opposite_side(side), {39}, {200'000'000}, {2}}}});
  };
  add_orders(0, 1'250 * kDollar, Side::buy);
  add_orders(1, 100'000 * kDollar, Side::sell);
  for (const PublicKey& key : kOracleKeys)
    blocks[1].system_requests.push_back(
        {.signer = key, .actions = {UpdateOraclePrices{2'000, {{{0}, {11}}, {{1}, {31}}}}}});
  const ReferenceModel model = compare_blocks(config, blocks);
  EXPECT_GT(model.get_totals().last_trade_id.value, 2);
  EXPECT_GE(model.list_accounts()[0].equity, 0);
}

TEST(ReferenceModelTest, AgreesOnTheOrderLimitOfAFundingSample) {
  constexpr Price kBidPrice{100'100};
  for (const std::uint64_t order_count : {2'000, 2'001}) {
    ExchangeConfig config = make_default_config(1, kBridgeKey, kOracleKeys);
    config.is_initial_price_tradable = true;
    config.markets[0].impact_notional_micros = order_count * 100 * kBidPrice.value;
    TestBlock first_block{{1}, 1'000};
    first_block.requests.push_back({.signer = kBridgeKey, .actions = {DepositOnce{make_key(0), 100'000 * kDollar, 1}}});
    for (std::uint64_t id = 0; id < order_count; ++id)
      first_block.requests.push_back(
          {.signer = make_key(0), .actions = {PlaceOrder{{0}, Side::buy, kBidPrice, {100}, {id}}}});
    const ReferenceModel model = compare_blocks(config, {first_block, {{2}, 2'000}});
    EXPECT_EQ(model.list_markets()[0].predicted_funding_rate_ppm, order_count == 2'000 ? 1'000 : 0);
  }
}

// No equity exceeds the deposits, so only one leg of a hedge can have such a profit.
TEST(ReferenceModelTest, AgreesOnSaturatedProfit) {
  ExchangeConfig config = make_default_config(2, kBridgeKey, kOracleKeys);
  Chain chain{config, 1};
  ReferenceModel model{config};
  const auto make_block = [](std::uint64_t height, Price price, std::uint16_t first_buyer) {
    TestBlock block{{height}, 1'000 * height};
    for (const PublicKey& key : kOracleKeys)
      block.system_requests.push_back(
          {.signer = key, .actions = {UpdateOraclePrices{block.time_ms, {{{0}, price}, {{1}, price}}}}});
    for (const std::uint64_t account : {0, 1})
      block.system_requests.push_back(
          {.signer = kBridgeKey, .actions = {DepositOnce{make_key(account), kMaxNetDeposits / 2, account + 1}}});
    for (const std::uint16_t market : {0, 1}) {
      for (const Side side : {Side::buy, Side::sell}) {
        const PublicKey key = make_key((first_buyer + market + (side == Side::sell ? 1 : 0)) % 2);
        block.requests.push_back(
            {.signer = key, .actions = {PlaceOrder{{market}, side, price, kMaxOrderQuantity, {1}, {}, height == 2}}});
      }
    }
    return block;
  };
  bool has_saturated_amount = false;
  for (const TestBlock& block : {make_block(1, {20'000}, 0), make_block(2, {60'000}, 1)}) {
    const std::vector<Event> events = chain.execute_block(block);
    chain.commit_block();
    ASSERT_TRUE(events == model.execute_block(block));
    for (const Event& event : events) {
      const auto* fill = std::get_if<Fill>(&event);
      has_saturated_amount = has_saturated_amount || (fill != nullptr && fill->taker.realized_profit == INT64_MAX);
    }
  }
  EXPECT_TRUE(has_saturated_amount);
}

}  // namespace
}  // namespace furrow::exchange
