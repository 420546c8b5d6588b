#include "cli/cluster_options.h"
#include "cli/genesis_options.h"
#include "common/log.h"
#include "config/text_file.h"
#include "load/arrival_schedule.h"
#include "load/benchmark.h"
#include "load/lane.h"
#include "load/report.h"

namespace furrow::cli {
namespace {

constexpr std::uint32_t kMaxDefaultAccountCount = 1'000'000;
constexpr std::uint32_t kMinDefaultAccountCount = 1'000;
// Short enough that every run pays for funding several times.
constexpr std::uint32_t kFundingIntervalMs = 10'000;
constexpr double kDefaultBurstFactor = 4;
constexpr double kMaxDurationS = 7 * 24 * 3'600;
constexpr const char* kNewLocalnetGroup = "A new localnet, if no running cluster is given";

struct BenchArguments {
  load::ClusterOptions cluster;
  localnet::LocalnetOptions localnet;
  load::BenchmarkOptions benchmark;
  std::optional<std::uint32_t> account_count;
  bool is_plain_flow = false;
  // These default to the realistic values, unless is_static is set.
  bool is_static = false;
  std::optional<double> idle_order_share;
  std::optional<std::uint32_t> leveraged_account_count;
  std::optional<double> price_volatility;
  std::optional<double> burst_factor;
  std::string report_file;
};

void add_target_options(CLI::App& command, BenchArguments& arguments) {
  command.option_defaults()->group("A running cluster");
  add_cluster_options(command, arguments.cluster);
  command.add_option("--oracle-keys", arguments.cluster.oracle_key_files, "The key files that sign oracle prices")
      ->delimiter(',');
  command.option_defaults()->group(kNewLocalnetGroup);
  localnet::TestNetworkOptions& network = arguments.localnet.network;
  network.genesis.exchange.funding_interval_ms = kFundingIntervalMs;
  command.add_option("--validators", network.validator_count, "The number of validator processes");
  command.add_option("--directory", network.directory, "Where to keep the validators' files; temporary by default");
  command.add_option("--base-port", arguments.localnet.base_port, "The first port; 0 picks free ports");
  command.add_option("--pin-cores", arguments.localnet.cores_per_validator,
                     "Pin each validator to this many cores; 0 does not pin");
  add_genesis_options(command, network);
}

void add_workload_options(CLI::App& command, BenchArguments& arguments) {
  load::BenchmarkOptions& benchmark = arguments.benchmark;
  workload::WorkloadOptions& workload = benchmark.workload;
  command.option_defaults()->group("Workload");
  command.add_option("--resting-orders", workload.resting_order_count, "The size of the book, over all markets")
      ->check(CLI::Range(0, 100'000'000));
  command
      .add_option("--accounts", arguments.account_count, "By default half of --resting-orders, from 1000 to 1000000")
      ->check(CLI::Range(1, 100'000'000));
  command.add_option("--hot-market-share", workload.hot_market_share, "The share of the flow in market 0; 0 for Zipf");
  command.add_option("--seed", benchmark.load.seed, "The seed of the order flow");
  command.add_option("--shard-index", workload.shard_index, "Which share of the accounts this generator trades for");
  command.add_option("--shard-count", workload.shard_count, "The number of generators");
  auto* skip = command.add_flag("--skip-preload", benchmark.skip_preload, "Use the state of an earlier preload");
  command.add_flag("--preload-only", benchmark.preload_only, "Exit after the preload")->excludes(skip);
  command.add_option("--preload-window", benchmark.preload_window, "The actions in flight during the preload")
      ->check(CLI::Range(1, 100'000'000));
  command.add_flag("--plain-flow", arguments.is_plain_flow,
                   "Use no sessions, trade keys, post-only orders or replaces, like releases up to 0.4.0");
  command.add_flag("--static-workload", arguments.is_static,
                   "Default to constant prices, a steady rate, and no idle orders or leveraged accounts");
  command.add_option("--idle-order-share", arguments.idle_order_share,
                     "The share of the book that is never cancelled; 0.9 by default");
  command
      .add_option("--leveraged-accounts", arguments.leveraged_account_count,
                  "Further accounts that a 20% drop liquidates; by default a tenth of --accounts")
      ->check(CLI::Range(0, 1'000'000));
}

void add_price_options(CLI::App& command, BenchArguments& arguments) {
  load::BenchmarkOptions& benchmark = arguments.benchmark;
  command.option_defaults()->group("Prices");
  command
      .add_option("--price-volatility", arguments.price_volatility,
                  "The standard deviation of a price's return over one second; 0.0002 by default")
      ->check(make_real_range(0.0, 0.01));
  command.add_option("--oracle-interval-ms", benchmark.load.oracle_interval_ms, "The time between oracle updates")
      ->check(CLI::PositiveNumber);
  command
      .add_option("--price-swing-ticks", benchmark.load.price_swing_ticks, "How far the mid prices move up and down")
      ->check(CLI::Range(0, 1'000));
  command.add_option("--price-drop", benchmark.load.price_drop_share, "The share by which prices drop, such as 0.2")
      ->check(make_real_range(0.0, 0.9));
  command.add_option("--price-drop-at-s", benchmark.load.price_drop_at_s, "When prices drop, after the warm-up")
      ->check(make_real_range(0.0, kMaxDurationS));
}

void add_load_options(CLI::App& command, BenchArguments& arguments) {
  load::LoadOptions& load = arguments.benchmark.load;
  command.option_defaults()->group("Load");
  command.add_option("--rate", load.rate, "Orders per second, over all shards")->check(make_real_range(0.001, 1e8));
  command.add_option("--orders-per-request", load.orders_per_request, "Orders under one signature")
      ->check(CLI::Range(std::size_t{1}, exchange::kMaxActionsPerRequest));
  command
      .add_option("--large-request-share", load.large_request_share,
                  "The share of requests with 2 to 100 orders instead")
      ->check(make_real_range(0.0, 1.0));
  command
      .add_option("--burst-factor", arguments.burst_factor,
                  "The rate during bursts of 50 ms, relative to the mean; 4 by default")
      ->check(make_real_range(1.0, 1 / load::ArrivalSchedule::kBurstShare));
  command.add_option("--step-rate", load.step_rate, "Orders per second during a step; 0 for none")
      ->check(make_real_range(0.0, 1e8));
  command.add_option("--step-at-s", load.step_at_s, "When the step starts, after the warm-up")
      ->check(make_real_range(0.0, kMaxDurationS));
  command.add_option("--step-duration-s", load.step_duration_s, "How long the step lasts")
      ->check(make_real_range(0.0, kMaxDurationS));
  command
      .add_option("--stream-connections", load.stream_connection_count,
                  "Further connections, each following one account")
      ->check(CLI::Range(0, 1'000'000));
  command.add_option("--duration-s", load.duration_s, "The measured time")
      ->check(make_real_range(0.001, kMaxDurationS));
  command.add_option("--warmup-s", load.warmup_s, "Unmeasured load before it")
      ->check(make_real_range(0.0, kMaxDurationS));
  command.add_option("--start-at", load.start_at_s, "The Unix time in seconds at which the warm-up starts")
      ->check(make_real_range(0.0, 1e11));
  command.add_option("--ingress-count", load.ingress_count, "Send to the first so many endpoints only; 0 for all");
  command.add_option("--lanes", load.lane_count, "Pairs of signing and sending threads; 0 derives it from the rate")
      ->check(CLI::Range(0U, load::Lane::kMaxLaneCount));
  command.add_option("--request-lifetime-ms", load.request_lifetime_ms, "The time from sending to expiry")
      ->check(CLI::PositiveNumber);
  command.add_option("--response-timeout-ms", load.response_timeout_ms, "The silence that ends a connection")
      ->check(CLI::PositiveNumber);
  command.add_option("--resend-timeout-ms", load.resend_timeout_ms, "The wait before a request also goes elsewhere")
      ->check(CLI::PositiveNumber);
}

void add_output_options(CLI::App& command, BenchArguments& arguments) {
  load::BenchmarkOptions& benchmark = arguments.benchmark;
  command.option_defaults()->group("Output and checks");
  command.add_option("--report", arguments.report_file, "The JSON report to write");
  command.add_option("--history-file", benchmark.history_file, "Record every frame sent and received");
  command.add_option("--series-interval-ms", benchmark.load.series_interval_ms, "The step of the time series")
      ->check(CLI::PositiveNumber);
  command
      .add_option("--pending-sample", benchmark.load.pending_sample_share, "The share that asks for pending results")
      ->check(make_real_range(0.0, 1.0));
  command.add_option("--catch-up-timeout-s", benchmark.catch_up_timeout_s, "The final check's wait for a validator")
      ->check(make_real_range(0.0, kMaxDurationS));
  command.add_flag("--tolerate-lies", benchmark.tolerate_lies, "Count rejected answers without failing the run");
}

void complete_arguments(BenchArguments& arguments) {
  workload::WorkloadOptions& workload = arguments.benchmark.workload;
  workload.account_count = arguments.account_count.value_or(
      std::clamp(workload.resting_order_count / 2, kMinDefaultAccountCount, kMaxDefaultAccountCount));
  workload.is_client_flow = !arguments.is_plain_flow;
  load::LoadOptions& load = arguments.benchmark.load;
  if (!arguments.is_static) {
    workload = workload::make_realistic(workload);
    load.price_volatility = workload::PriceOptions::kRealisticVolatility;
    load.burst_factor = kDefaultBurstFactor;
  }
  workload.idle_order_share = arguments.idle_order_share.value_or(workload.idle_order_share);
  workload.leveraged_account_count = arguments.leveraged_account_count.value_or(workload.leveraged_account_count);
  load.price_volatility = arguments.price_volatility.value_or(load.price_volatility);
  load.burst_factor = arguments.burst_factor.value_or(load.burst_factor);
  arguments.benchmark.open_leveraged_positions =
      !arguments.benchmark.skip_preload || arguments.leveraged_account_count.has_value();
  unwrap_or_fail(workload::validate_options(workload), ExitCode::usage_error);
}

// Leaves the per-validator lists to the report file.
void print_summary(json::Object summary) {
  for (const char* name : {"validator_max_rss_mib", "validator_cpu_s", "settings"}) summary.erase(name);
  fmt::print("{}", json::format_indented(summary));
}

// An option for a new localnet overrides $FURROW_LOCALNET, but not a cluster on the command line.
bool needs_new_localnet(const CLI::App& command, const load::ClusterOptions& cluster) {
  const auto localnet_options = command.get_options(
      [](const CLI::Option* option) { return option->get_group() == kNewLocalnetGroup && option->count() > 0; });
  if (cluster.localnet_path.empty() && cluster.endpoints.empty()) {
    return !localnet_options.empty() || get_default_localnet_path().empty();
  }
  for (const CLI::Option* option : localnet_options) {
    log_message(LogLevel::warning, "{} has no effect on a running cluster", option->get_name());
  }
  return false;
}

void fail_on_violations(const std::vector<std::string>& violations) {
  if (!violations.empty()) fail_command(ExitCode::verification_failure, make_error("{}", fmt::join(violations, "; ")));
}

// A validator that diverges exits, and then is merely unreachable. One that was killed from outside is an injected
// fault.
std::vector<std::string> list_failed_validators(std::optional<ScopedLocalnet>& localnet) {
  std::vector<std::string> failures;
  if (!localnet) return failures;
  for (const localnet::ProcessExit& exit : localnet->reap_exited_validators()) {
    log_message(LogLevel::warning, "{}", exit.description);
    if (exit.is_failure) failures.push_back(exit.description);
  }
  return failures;
}

void run_bench(const CLI::App& command, BenchArguments& arguments) {
  complete_arguments(arguments);
  const std::atomic<bool>& is_cancelled = catch_stop_signals();
  std::optional<ScopedLocalnet> localnet;
  if (needs_new_localnet(command, arguments.cluster)) localnet.emplace(arguments.localnet, is_cancelled);
  // A new localnet has created its key files by now.
  for (const std::string& path : {arguments.report_file, arguments.benchmark.history_file})
    unwrap_or_fail(config::check_output_file(path), ExitCode::failure);
  load::Cluster cluster = localnet ? localnet->read_cluster() : read_running_cluster(arguments.cluster);
  const auto outcome = load::run_benchmark(cluster, arguments.benchmark, is_cancelled);
  if (!outcome || !*outcome) {
    std::vector<std::string> violations = load::list_answer_violations(cluster, arguments.benchmark);
    std::ranges::copy(list_failed_validators(localnet), std::back_inserter(violations));
    if (!violations.empty() && !outcome) violations.push_back(outcome.error().message);
    fail_on_violations(violations);
  }
  auto result = unwrap_or_fail(outcome, ExitCode::failure);
  if (!result) return;
  std::ranges::copy(list_failed_validators(localnet), std::back_inserter(result->measurement.violations));
  result->summary["violations"] = json::to_json(result->measurement.violations);
  print_summary(result->summary);
  if (!arguments.report_file.empty()) {
    unwrap_or_fail(load::write_report(arguments.report_file, result->summary, result->measurement), ExitCode::failure);
  }
  fail_on_violations(result->measurement.violations);
  if (result->summary.at("committed_count") == 0) fail_command(ExitCode::failure, make_error("no order was committed"));
}

}  // namespace

void add_bench_command(CLI::App& app) {
  const auto arguments = std::make_shared<BenchArguments>();
  CLI::App* command = app.add_subcommand("bench", "Offer open-loop load, verify every result and report the latency");
  add_target_options(*command, *arguments);
  add_workload_options(*command, *arguments);
  add_price_options(*command, *arguments);
  add_load_options(*command, *arguments);
  add_output_options(*command, *arguments);
  command->callback([command, arguments] { run_bench(*command, *arguments); });
}

}  // namespace furrow::cli
