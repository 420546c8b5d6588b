// CPU time of the exchange and its pages at full size, with three blocks in flight. Decoding, the duplicate filter
// and hashing are left out; bench/execution includes them.

#include <benchmark/benchmark.h>

#include <ctime>
#include <numeric>

#include "exchange/exchange.h"
#include "test_keys/test_keys.h"
#include "workload/leveraged_positions.h"

namespace furrow::exchange {
namespace {

constexpr std::uint32_t kAccountCount = 1'000'000;
constexpr std::uint32_t kOrderCount = 2'000'000;
constexpr std::size_t kMarketCount = 400;
constexpr std::size_t kBlocksInFlight = 3;
constexpr UnixTimeMs kBlockIntervalMs = 250;
constexpr std::size_t kSetupActionsPerBlock = 50'000;
constexpr std::size_t kActionsPerCall = 2'048;
constexpr std::int64_t kWarmUpActionCount = 2'000'000;
constexpr std::int64_t kMeasuredActionCount = 4'000'000;

ExchangeConfig make_config() {
  ExchangeConfig config = make_default_config(kMarketCount, make_test_key(UINT64_MAX), {make_test_key(UINT64_MAX - 1)});
  config.limits.max_orders_per_account = kMaxLimit;
  config.is_initial_price_tradable = true;
  config.allows_deposit_without_id = true;
  config.resource_prices.min_notional_micros = 0;
  config.funding_interval_ms = 60'000;
  return config;
}

struct BlockCost {
  double seconds = 0;
  double hashed_page_count = 0;
  double liquidation_count = 0;
  double rejection_count = 0;
  double fired_count = 0;
};

// An exchange with the accounts and resting orders of a workload.
class LoadedExchange {
 public:
  LoadedExchange(const workload::WorkloadOptions& options, std::size_t actions_per_request,
                 double volatility = workload::PriceOptions::kRealisticVolatility)
      : population_{workload::make_realistic(options), config_},
        generator_{population_, {.actions_per_request = actions_per_request, .prices = {.volatility = volatility}}} {
    // Account ids are unrelated to activity, as on a real chain.
    std::vector<workload::AccountIndex> accounts = population_.list_accounts();
    std::ranges::shuffle(accounts, workload::Random{1});
    for (const workload::AccountIndex account : accounts) {
      add_setup_request(config_.bridge_key, {Deposit{make_test_key(account), population_.get_deposit_amount(account)}});
    }
    const std::vector<workload::LeveragedPosition> positions = plan_leveraged_positions(population_);
    for (workload::PlannedRequest& request : plan_counterparty_orders(population_, positions))
      add_setup_request(make_test_key(request.account), std::move(request.actions));
    for (const auto& [account, collateral, order] : positions) {
      add_setup_request(config_.bridge_key, {Deposit{make_test_key(account), collateral}});
      add_setup_request(make_test_key(account), {order});
    }
    for (workload::PlannedRequest& request : generator_.generate_preload()) {
      add_setup_request(make_test_key(request.account), std::move(request.actions));
    }
    execute_block();
  }

  void add_setup_request(const PublicKey& signer, std::vector<Action> actions) {
    add_request(signer, std::move(actions));
    if (action_count_ >= kSetupActionsPerBlock) execute_block();
  }

  // The oracle publishes once a second.
  BlockCost execute_flow_block(std::size_t action_count, UnixTimeMs interval_ms = kBlockIntervalMs) {
    if (time_ms_ % 1'000 < interval_ms)
      add_request(config_.oracle_keys[0], {generator_.generate_oracle_update(time_ms_)});
    while (action_count_ < action_count) {
      auto request = generator_.generate_request(time_ms_ + (action_count_ * interval_ms / action_count));
      add_request(make_test_key(request.account), std::move(request.actions));
    }
    return execute_block(interval_ms);
  }

  BlockCost execute_block(UnixTimeMs interval_ms = kBlockIntervalMs) {
    BlockCost cost;
    run_timed(cost, [&] {
      store_.open_layer();
      exchange_.begin_block(height_, time_ms_, events_);
    });
    for (auto begin = requests_.begin(); begin != requests_.end();) {
      // Requests are in the cache when they execute, because a validator has just decoded them.
      std::vector<RequestBody> decoded;
      for (std::size_t count = 0; count < kActionsPerCall && begin != requests_.end();
           count += begin++->actions.size()) {
        decoded.push_back(*begin);
      }
      run_timed(cost, [&] { exchange_.execute_requests(resolve_accounts(decoded), events_, event_end_offsets_); });
    }
    run_timed(cost, [&] {
      exchange_.end_block(events_);
      cost.hashed_page_count = static_cast<double>(store_.seal_layer().pages.size());
      if (height_.value >= kBlocksInFlight) store_.promote_layer();
    });
    requests_.clear();
    action_count_ = 0;
    height_ = height_ + 1;
    time_ms_ += interval_ms;
    return cost;
  }

  void set_price_ratio(double ratio) {
    generator_.set_price_ratio(ratio);
    add_request(config_.oracle_keys[0], {generator_.generate_oracle_update(time_ms_)});
  }
  [[nodiscard]] const state::Store& get_store() const { return store_; }
  [[nodiscard]] auto create_reader() const { return exchange_.create_reader(store_.create_view()); }

 private:
  void add_request(const PublicKey& signer, std::vector<Action> actions) {
    action_count_ += actions.size();
    requests_.push_back({.signer = signer, .expiry_ms = time_ms_ + 10'000, .actions = std::move(actions)});
  }

  [[nodiscard]] std::vector<ResolvedRequest> resolve_accounts(std::span<const RequestBody> bodies) const {
    std::vector<ResolvedRequest> requests;
    requests.reserve(bodies.size());
    PrefetchBatch<const PublicKey*> keys;
    for (const RequestBody& body : bodies) {
      keys.push_back(&body.signer);
      if (keys.size() < kPrefetchActionCount && &body != &bodies.back()) continue;
      for (const auto account : exchange_.find_accounts(keys)) requests.push_back({&bodies[requests.size()], account});
      keys.clear();
    }
    return requests;
  }

  template <typename Function>
  void run_timed(BlockCost& cost, Function&& function) {
    const auto start = std::clock();
    function();
    cost.seconds += static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
    for (const Event& event : events_) {
      cost.rejection_count += std::holds_alternative<ActionRejected>(event) ? 1 : 0;
      cost.liquidation_count += std::holds_alternative<AccountLiquidated>(event) ? 1 : 0;
      cost.fired_count += std::holds_alternative<TriggerOrderFired>(event) ? 1 : 0;
    }
    events_.clear();
    event_end_offsets_.clear();
  }

  ExchangeConfig config_ = make_config();
  state::Store store_;
  Exchange exchange_{config_, store_, 1};
  workload::Population population_;
  workload::Generator generator_;
  Height height_{1};
  UnixTimeMs time_ms_ = 1'800'000'000'000;
  std::vector<RequestBody> requests_;
  std::size_t action_count_ = 0;
  std::vector<Event> events_;
  std::vector<std::uint32_t> event_end_offsets_;
};

void execute_flow(benchmark::State& state) {
  const std::int64_t actions_per_block = state.range(0);
  LoadedExchange exchange{
      {kAccountCount, static_cast<std::uint32_t>(state.range(2)), static_cast<double>(state.range(3)) / 100},
      static_cast<std::size_t>(state.range(1))};
  for (std::int64_t count = 0; count < kWarmUpActionCount; count += actions_per_block) {
    exchange.execute_flow_block(actions_per_block);
  }
  for ([[maybe_unused]] auto iteration : state) {
    const BlockCost cost = exchange.execute_flow_block(actions_per_block);
    state.SetIterationTime(cost.seconds);
    state.counters["action_ns"] += cost.seconds * 1e9 / kMeasuredActionCount;
    state.counters["rejected"] += cost.rejection_count / kMeasuredActionCount;
    state.counters["hashed_pages"] += cost.hashed_page_count / kMeasuredActionCount;
  }
  state.counters["total_mib"] = static_cast<double>(exchange.get_store().get_used_bytes()) / kMebibyte;
}

// Executes 200 actions in each block of 10 ms, and returns the CPU time.
double measure_daily_load(benchmark::State& state, LoadedExchange& exchange, const std::string& name,
                          std::size_t block_count) {
  std::vector<double> times_ms;
  while (times_ms.size() < block_count) {
    const BlockCost cost = exchange.execute_flow_block(200, 10);
    times_ms.push_back(1'000 * cost.seconds);
    state.counters["liquidations"] += cost.liquidation_count;
    state.counters["fired"] += cost.fired_count;
    state.counters["firing_blocks"] += cost.fired_count > 0 ? 1 : 0;
  }
  std::ranges::sort(times_ms);
  const double total_ms = std::reduce(times_ms.begin(), times_ms.end());
  state.counters[name + "_mean_ms"] = total_ms / static_cast<double>(block_count);
  state.counters[name + "_p50_ms"] = times_ms[block_count / 2];
  state.counters[name + "_p99_ms"] = times_ms[block_count * 99 / 100];
  state.counters[name + "_max_ms"] = times_ms.back();
  return total_ms / 1'000;
}

// The 15 s after a 20% drop of all prices, and one minute on each side of them.
void execute_daily_load(benchmark::State& state) {
  LoadedExchange exchange{
      {kAccountCount, kOrderCount}, 1, state.range(0) != 0 ? workload::PriceOptions::kRealisticVolatility : 0};
  for (int count = 0; count < 400; ++count) exchange.execute_flow_block(5'000);
  for ([[maybe_unused]] auto iteration : state) {
    double seconds = measure_daily_load(state, exchange, "before", 6'000);
    exchange.set_price_ratio(0.8);
    seconds += measure_daily_load(state, exchange, "crash", 1'500);
    state.SetIterationTime(seconds + measure_daily_load(state, exchange, "after", 6'000));
  }
}

// The daily load while long positions in all markets have a stop-loss each, and then while a 3% drop fires them all.
void fire_stop_losses(benchmark::State& state) {
  constexpr std::uint64_t kMaker = 2 * kAccountCount;
  constexpr Quantity kLots{100};
  const auto order_count = static_cast<std::uint64_t>(state.range(0));
  const PublicKey bridge_key = make_config().bridge_key;
  LoadedExchange exchange{{kAccountCount, kOrderCount}, 1, 0};
  exchange.add_setup_request(bridge_key, {Deposit{make_test_key(kMaker), 1'000'000'000'000'000}});
  for (std::uint64_t number = 1; number <= order_count; ++number) {
    const MarketId market{static_cast<std::uint16_t>(number % kMarketCount)};
    const ExitOrder exit{TriggerKind::stop_loss, {static_cast<std::uint32_t>(98'000 + (number % 997))}, {1}};
    exchange.add_setup_request(bridge_key, {Deposit{make_test_key(kMaker + number), 100'000'000}});
    exchange.add_setup_request(make_test_key(kMaker),
                               {PlaceOrder{market, Side::sell, {100'000}, kLots, {2 * number}},
                                PlaceOrder{market, Side::buy, {96'900}, kLots, {(2 * number) + 1}}});
    exchange.add_setup_request(make_test_key(kMaker + number),
                               {PlaceBracketOrder{market, Side::buy, {}, {101'000}, kLots, {}, 0, {exit}}});
  }
  for (int count = 0; count < 400; ++count) exchange.execute_flow_block(5'000);
  for ([[maybe_unused]] auto iteration : state) {
    const double seconds = measure_daily_load(state, exchange, "before", 3'000);
    exchange.set_price_ratio(0.97);
    state.SetIterationTime(seconds + measure_daily_load(state, exchange, "crash", 400));
  }
}

// The fixed cost of a block at 100 blocks a second, with full books.
void execute_empty_block(benchmark::State& state) {
  LoadedExchange exchange{{kAccountCount, kOrderCount}, 1};
  for (int count = 0; count < 10; ++count) exchange.execute_flow_block(100'000);
  for ([[maybe_unused]] auto iteration : state) state.SetIterationTime(exchange.execute_block(10).seconds);
}

// Idle accounts hold one lot in every market with little more than the least collateral. Each block moves all prices by
// 0.2%.
void move_prices_with_dust_positions(benchmark::State& state) {
  constexpr std::uint64_t kFirstKeyNumber = 2 * kAccountCount;
  constexpr Amount kCollateral = kMarketCount * 2'001'000;
  const auto account_count = static_cast<std::uint64_t>(state.range(0));
  LoadedExchange exchange{{1, 0}, 1, 0};
  for (std::uint64_t number = 0; number < account_count; ++number) {
    exchange.add_setup_request(make_config().bridge_key,
                               {Deposit{make_test_key(kFirstKeyNumber + number), kCollateral}});
    for (MarketId market; market.value < kMarketCount; ++market.value) {
      exchange.add_setup_request(make_test_key(0), {PlaceOrder{market, Side::buy, {100'000}, {1}}});
      exchange.add_setup_request(make_test_key(kFirstKeyNumber + number),
                                 {PlaceOrder{market, Side::sell, {100'000}, {1}}});
    }
  }
  exchange.execute_block();
  bool is_price_raised = false;
  for ([[maybe_unused]] auto iteration : state) {
    is_price_raised = !is_price_raised;
    exchange.set_price_ratio(is_price_raised ? 1.049 : 1.047);
    const double seconds = exchange.execute_block().seconds;
    state.SetIterationTime(seconds);
    state.counters["max_ms"] = std::max<double>(state.counters["max_ms"], 1'000 * seconds);
  }
  state.counters["open_interest"] =
      static_cast<double>(exchange.create_reader()->list_markets().back().open_interest.value);
}

// The busiest account has enough orders to use the whole bulk cancel budget of each block.
void cancel_all_of_busiest_account(benchmark::State& state) {
  LoadedExchange exchange{{kAccountCount, kOrderCount}, 1};
  for (int count = 0; count < 10; ++count) exchange.execute_flow_block(100'000);
  exchange.add_setup_request(make_test_key(0), {CancelAll{}});
  for ([[maybe_unused]] auto iteration : state) state.SetIterationTime(exchange.execute_block().seconds);
}

const ExchangeReader& get_loaded_reader() {
  static const auto reader = [] {
    LoadedExchange exchange{{kAccountCount, kOrderCount}, 1};
    for (int count = 0; count < 10; ++count) exchange.execute_flow_block(100'000);
    return exchange.create_reader();
  }();
  return *reader;
}

template <typename Query>
void run_query(benchmark::State& state, Query query) {
  const ExchangeReader& reader = get_loaded_reader();
  const AccountId busiest_account = reader.find_account_id(make_test_key(0)).value();
  workload::Random random{1};
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(query(reader, busiest_account, static_cast<std::uint32_t>(random() % kAccountCount)));
  }
}

[[maybe_unused]] const bool kAreCasesRegistered = [] {
  for (const std::vector<std::int64_t>& arguments :
       std::vector<std::vector<std::int64_t>>{{5'000, 1, kOrderCount, 0},
                                              {100'000, 1, kOrderCount, 0},
                                              {100'000, 10, kOrderCount, 0},
                                              {250'000, 10, kOrderCount, 0},
                                              {100'000, 10, 10 * kOrderCount, 0},
                                              {100'000, 10, kOrderCount, 80}}) {
    benchmark::RegisterBenchmark("execute_flow", execute_flow)
        ->ArgNames({"actions", "per_request", "orders", "hot_percent"})
        ->Args(arguments)
        ->Iterations(kMeasuredActionCount / arguments[0])
        ->UseManualTime()
        ->Unit(benchmark::kMillisecond);
  }
  const auto register_query = [](const char* name, auto query) {
    benchmark::RegisterBenchmark(name, run_query<decltype(query)>, query)->Unit(benchmark::kMicrosecond);
  };
  using Reader = const ExchangeReader&;
  register_query("query/random_account_by_key", [](Reader reader, AccountId, std::uint32_t number) {
    return reader.find_account(reader.find_account_id(make_test_key(number)).value());
  });
  register_query("query/account_with_400_positions",
                 [](Reader reader, AccountId id, std::uint32_t) { return reader.find_account(id); });
  register_query("query/order_by_id",
                 [](Reader reader, AccountId, std::uint32_t number) { return reader.find_order({number}); });
  register_query("query/order_by_client_id", [](Reader reader, AccountId id, std::uint32_t number) {
    return reader.find_client_order(id, {number / 4});
  });
  register_query("query/1000_open_orders", [](Reader reader, AccountId id, std::uint32_t number) {
    return reader.list_open_orders(id, {number / 4}, 1'000);
  });
  register_query("query/1000_book_levels",
                 [](Reader reader, AccountId, std::uint32_t) { return reader.find_book({0}, 1'000); });
  register_query("query/markets", [](Reader reader, AccountId, std::uint32_t) { return reader.list_markets(); });
  return true;
}();
BENCHMARK(execute_empty_block)->Iterations(1'000)->UseManualTime()->Unit(benchmark::kMicrosecond);
BENCHMARK(move_prices_with_dust_positions)
    ->Arg(0)
    ->Arg(4'000)
    ->Iterations(1'000)
    ->UseManualTime()
    ->Unit(benchmark::kMillisecond);
BENCHMARK(fire_stop_losses)->Arg(0)->Arg(100'000)->Iterations(1)->UseManualTime()->Unit(benchmark::kMillisecond);
BENCHMARK(cancel_all_of_busiest_account)->Iterations(4)->UseManualTime()->Unit(benchmark::kMillisecond);
BENCHMARK(execute_daily_load)
    ->ArgName("moving_prices")
    ->Arg(0)
    ->Arg(1)
    ->Iterations(1)
    ->UseManualTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace furrow::exchange
