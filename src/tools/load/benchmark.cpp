#include "load/benchmark.h"

#include <unistd.h>

#include <future>

#include "client/http_client.h"
#include "common/clock.h"
#include "common/log.h"
#include "load/final_check.h"
#include "load/liquidation_scenario.h"
#include "load/load_runner.h"
#include "load/price_feed.h"
#include "load/process_usage.h"
#include "load/report.h"

namespace furrow::load {
namespace {

using Usages = std::vector<std::optional<ProcessUsage>>;

// The validators' usage, then this process's.
Usages read_usages(const Cluster& cluster) {
  Usages usages;
  for (const std::int32_t pid : cluster.validator_pids) usages.push_back(read_process_usage(pid));
  usages.push_back(read_process_usage(getpid()));
  return usages;
}

void add_usages(json::Object& summary, const Usages& before, const Usages& after) {
  json::Array cpu_s;
  json::Array rss_mib;
  std::optional<std::uint64_t> max_rss_mib;
  for (std::size_t index = 0; index < after.size(); ++index) {
    const bool is_known = before[index] && after[index];
    cpu_s.push_back(is_known ? json::Value(round_figure(after[index]->cpu_s - before[index]->cpu_s)) : nullptr);
    rss_mib.push_back(is_known ? json::Value(after[index]->max_rss_mib) : nullptr);
    if (is_known && index + 1 < after.size()) max_rss_mib = std::max(max_rss_mib, {after[index]->max_rss_mib});
  }
  summary["generator_cpu_s"] = cpu_s.back();
  summary["generator_max_rss_mib"] = rss_mib.back();
  cpu_s.pop_back();
  rss_mib.pop_back();
  summary["max_rss_mib"] = json::to_json(max_rss_mib);
  double total_cpu_s = 0;
  for (const json::Value& value : cpu_s) total_cpu_s += value.is_null() ? 0 : value.get_double();
  summary["total_validator_cpu_s"] = max_rss_mib ? json::Value(round_figure(total_cpu_s)) : nullptr;
  summary["validator_cpu_s"] = std::move(cpu_s);
  summary["validator_max_rss_mib"] = std::move(rss_mib);
}

json::Value fetch_resting_order_count(const std::vector<client::Endpoint>& endpoints) {
  const auto count =
      client::read_field<std::uint32_t>(fetch_from_any(endpoints, "/v1/status"), "/totals/resting_order_count");
  return count ? json::Value(*count) : nullptr;
}

json::Object describe_settings(const Cluster& cluster, const BenchmarkOptions& options) {
  const Genesis& genesis = cluster.get_chain().get_genesis();
  json::Object settings{{"validators", genesis.validators.size()},
                        {"block_interval_ms", genesis.block_interval_ms},
                        {"commit_rule", json::to_json(genesis.commit_rule)},
                        {"markets", genesis.exchange.markets.size()},
                        {"funding_interval_ms", genesis.exchange.funding_interval_ms},
                        {"endpoints", cluster.endpoints.size()}};
  const auto add_setting = [&](const char* name, const auto& value) { settings[name] = value; };
  for_each_member(options.workload, add_setting);
  for_each_member(options.load, add_setting);
  return settings;
}

// A run continues from the prices that the previous one left.
exchange::ExchangeConfig replace_initial_prices(exchange::ExchangeConfig config, const CurrentPrices& prices) {
  for (const auto& [market, price] : prices.mark_prices) config.markets[market.value].initial_price = price;
  return config;
}

class Benchmark {
 public:
  Benchmark(Cluster& cluster, const BenchmarkOptions& options, CurrentPrices prices, client::HistoryWriter* history,
            const std::atomic<bool>& is_cancelled)
      : cluster_{cluster},
        options_{options},
        prices_{std::move(prices)},
        population_{options.workload, replace_initial_prices(cluster.get_chain().get_genesis().exchange, prices_)},
        keys_{options.workload.account_count + options.workload.leveraged_account_count},
        context_{options.load, cluster, population_, keys_, history, is_cancelled},
        preload_options_{options.preload_window, history, &is_cancelled} {}

  // Preloads, opens the leveraged positions, and leaves no market stale.
  Result<void> prepare_state() {
    // The prices of an earlier run could expire during the preload. A new test network has none, and needs none.
    const bool may_become_stale = !options_.skip_preload && fetch_resting_order_count(cluster_.endpoints) != 0;
    PriceFeed feed{cluster_, prices_.mark_prices, preload_options_};
    if (prices_.has_stale_market || may_become_stale) {
      FURROW_RETURN_IF_ERROR(feed.start_publishing());
    }
    if (!options_.skip_preload) {
      const MonotonicTime start_time = read_monotonic_time();
      FURROW_RETURN_IF_ERROR(preload_population(cluster_, population_, keys_, options_.load.seed, preload_options_));
      preload_duration_ = read_monotonic_time() - start_time;
    } else if (lacks_trade_keys()) {
      FURROW_RETURN_IF_ERROR(add_trade_keys(cluster_, population_, keys_, preload_options_));
    }
    if (!options_.open_leveraged_positions) return {};
    return open_leveraged_positions(cluster_, population_, keys_, preload_options_);
  }

  Result<BenchmarkResult> measure_load() {
    // A query must not delay the schedule, so it runs beside the load.
    std::future<json::Value> initial_order_count;
    Usages initial_usages;
    Usages final_usages;
    const auto on_measurement_start = [&] {
      initial_usages = read_usages(cluster_);
      initial_order_count = std::async(std::launch::async, fetch_resting_order_count, cluster_.endpoints);
    };
    auto measurement = offer_load(context_, {on_measurement_start, [&] { final_usages = read_usages(cluster_); }});
    if (!measurement) return measurement.error();

    BenchmarkResult result{*std::move(measurement)};
    const std::optional<StateHashCheck> hash_check = check_final_state(result.measurement);
    const auto liquidation_check = check_leveraged_accounts(result.measurement);
    result.summary = summarize_measurement(result.measurement);
    add_usages(result.summary, initial_usages, final_usages);
    result.summary["preload_s"] = round_figure(std::chrono::duration<double>{preload_duration_}.count());
    result.summary["resting_orders_before"] = initial_order_count.get();
    result.summary["resting_orders_after"] = fetch_resting_order_count(agreeing_endpoints_);
    result.summary["state_hash_check"] = json::to_json(hash_check);
    if (liquidation_check) result.summary["liquidation_check"] = json::to_json(*liquidation_check);
    result.summary["settings"] = describe_settings(cluster_, options_);
    return result;
  }

 private:
  // A preload for the plain flow adds none.
  bool lacks_trade_keys() {
    const workload::AccountIndex account = options_.workload.shard_index;
    if (!population_.has_trade_key(account)) return false;
    const std::string path = fmt::format("/v1/accounts/{}", keys_.get_signer(account).get_public_key());
    const auto trade_keys =
        client::read_field<std::vector<PublicKey>>(fetch_from_any(cluster_.endpoints, path), "/trade_keys");
    return trade_keys && trade_keys->empty();
  }

  std::optional<StateHashCheck> check_final_state(Measurement& measurement) {
    measurement.counters["wrong_answer_count"] = cluster_.verifier->get_wrong_answer_count();
    std::ranges::copy(list_answer_violations(cluster_, options_), std::back_inserter(measurement.violations));
    if (const std::uint64_t count = measurement.counters["wrong_receipt_count"]; count > 0) {
      measurement.violations.push_back(fmt::format("{} certified receipts do not match their requests", count));
    }
    const auto header = cluster_.verifier->find_highest_proven_header();
    if (!header) return std::nullopt;
    const std::chrono::milliseconds timeout{convert_to_milliseconds(options_.catch_up_timeout_s)};
    StateHashCheck check = check_state_hashes(cluster_.endpoints, *header, timeout);
    if (!check.disagreeing.empty() && !options_.tolerate_lies) {
      measurement.violations.push_back(fmt::format("the state hash at height {} differs from the certified one on {}",
                                                   check.height, fmt::join(check.disagreeing, ", ")));
    }
    if (!check.unreachable.empty()) {
      log_message(LogLevel::warning, "{} cannot be reached; a validator that diverges exits with code 6",
                  fmt::join(check.unreachable, ", "));
    }
    std::ranges::copy_if(cluster_.endpoints, std::back_inserter(agreeing_endpoints_),
                         std::bind_front(&StateHashCheck::is_agreeing, &check));
    add_unobserved_blocks(agreeing_endpoints_, measurement);
    return check;
  }

  std::optional<LiquidationCheck> check_leveraged_accounts(Measurement& measurement) {
    if (options_.workload.leveraged_account_count == 0 || options_.load.price_drop_share == 0) return std::nullopt;
    const auto check = check_liquidations(agreeing_endpoints_, population_, keys_);
    if (!check) {
      measurement.violations.push_back(fmt::format("liquidation_check failed: {}", check.error().message));
      return std::nullopt;
    }
    if (check->crossed_book_count > 0) {
      measurement.violations.push_back(fmt::format("{} books are crossed", check->crossed_book_count));
    }
    return *check;
  }

  Cluster& cluster_;
  const BenchmarkOptions& options_;
  CurrentPrices prices_;
  workload::Population population_;
  workload::AccountKeys keys_;
  LoadContext context_;
  PreloadOptions preload_options_;
  Duration preload_duration_{};
  std::vector<client::Endpoint> agreeing_endpoints_;
};

}  // namespace

std::vector<std::string> list_answer_violations(const Cluster& cluster, const BenchmarkOptions& options) {
  std::vector<std::string> violations;
  if (const auto height = cluster.verifier->get_conflicting_height()) {
    violations.push_back(fmt::format("two different headers are certified for height {}", *height));
  }
  if (const std::uint64_t count = cluster.verifier->get_wrong_answer_count(); count > 0 && !options.tolerate_lies) {
    violations.push_back(fmt::format("{} answers failed verification", count));
  }
  return violations;
}

Result<std::optional<BenchmarkResult>> run_benchmark(Cluster& cluster, const BenchmarkOptions& options,
                                                     const std::atomic<bool>& is_cancelled) {
  std::unique_ptr<client::HistoryWriter> history;
  if (!options.history_file.empty()) {
    auto opened = client::HistoryWriter::create_file(options.history_file);
    if (!opened) return opened.error();
    history = *std::move(opened);
  }
  auto prices = fetch_current_prices(cluster);
  if (!prices) return prices.error();
  Benchmark benchmark{cluster, options, *std::move(prices), history.get(), is_cancelled};
  FURROW_RETURN_IF_ERROR(benchmark.prepare_state());
  std::optional<BenchmarkResult> result;
  if (!options.preload_only) {
    auto measured = benchmark.measure_load();
    if (!measured) return measured.error();
    result = *std::move(measured);
  }
  if (history) {
    FURROW_RETURN_IF_ERROR(history->flush_records());
  }
  return result;
}

}  // namespace furrow::load
