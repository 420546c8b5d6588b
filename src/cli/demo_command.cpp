#include <unistd.h>

#include "cli/cluster_options.h"
#include "cli/request_display.h"
#include "common/log.h"
#include "load/load_runner.h"
#include "load/preload.h"

namespace furrow::cli {
namespace {

constexpr std::size_t kMarketCount = 8;
constexpr exchange::Amount kTraderDeposit = 10'000'000'000;
constexpr exchange::Quantity kOrderQuantity{5'000};
constexpr workload::WorkloadOptions kBackgroundWorkload{.account_count = 200, .resting_order_count = 2'000};
// The background load restarts after each round, which bounds its measurement.
constexpr load::LoadOptions kBackgroundLoad{.rate = 200, .orders_per_request = 2, .duration_s = 600};

struct DemoArguments {
  localnet::LocalnetOptions localnet{.network = {.market_count = kMarketCount}};
  std::optional<bool> keep_running;
};

void show_trade(load::Cluster& cluster) {
  const crypto::Ed25519Signer seller{crypto::generate_private_key()};
  const crypto::Ed25519Signer buyer{crypto::generate_private_key()};
  fmt::print("\nThe bridge funds two traders.\n");
  submit_and_display(cluster, *cluster.bridge_signer,
                     {exchange::Deposit{seller.get_public_key(), kTraderDeposit},
                      exchange::Deposit{buyer.get_public_key(), kTraderDeposit}});
  const exchange::Price price = cluster.get_chain().get_genesis().exchange.markets[0].initial_price;
  fmt::print("\nThe seller places a limit order.\n");
  submit_and_display(cluster, seller, {exchange::PlaceOrder{{0}, exchange::Side::sell, price, kOrderQuantity, {1}}});
  fmt::print("\nThe buyer's order crosses it.\n");
  const auto events =
      submit_and_display(cluster, buyer, {exchange::PlaceOrder{{0}, exchange::Side::buy, price, kOrderQuantity, {2}}});
  if (std::ranges::none_of(events, [](const auto& event) { return std::holds_alternative<exchange::Fill>(event); })) {
    fail_command(ExitCode::failure, make_error("the two orders did not trade"));
  }
  fmt::print("\nThe fill is committed, and this client verified its proof from the genesis file alone.\n");
}

void run_background_load(load::Cluster& cluster, const std::atomic<bool>& is_cancelled) {
  set_log_level(LogLevel::warning);
  workload::Population population{kBackgroundWorkload, cluster.get_chain().get_genesis().exchange};
  workload::AccountKeys keys{kBackgroundWorkload.account_count};
  const auto preloaded = load::preload_population(cluster, population, keys, 1, {.is_cancelled = &is_cancelled});
  if (!is_cancelled) unwrap_or_fail(preloaded, ExitCode::failure);
  for (load::LoadOptions options = kBackgroundLoad; !is_cancelled; ++options.seed) {
    unwrap_or_fail(load::offer_load({options, cluster, population, keys, nullptr, is_cancelled}, {}),
                   ExitCode::failure);
  }
}

void run_demo(const DemoArguments& arguments) {
  const std::atomic<bool>& is_cancelled = catch_stop_signals();
  const ScopedLocalnet localnet{arguments.localnet, is_cancelled};
  load::Cluster cluster = localnet.read_cluster();
  show_trade(cluster);
  const bool is_interactive = isatty(STDIN_FILENO) == 1 && isatty(STDOUT_FILENO) == 1;
  if (!arguments.keep_running.value_or(is_interactive)) {
    fmt::print("Run `furrow demo --keep-running` to leave the cluster and its web page up.\n");
    return;
  }
  fmt::print(
      "\nWeb page: {}/\nOther commands reach this cluster with --localnet {}\n"
      "Demo traffic is flowing. Press Ctrl-C to stop.\n",
      cluster.endpoints[0].get_url(), localnet.get_directory().string());
  std::fflush(stdout);
  run_background_load(cluster, is_cancelled);
}

}  // namespace

void add_demo_command(CLI::App& app) {
  const auto arguments = std::make_shared<DemoArguments>();
  CLI::App* command =
      app.add_subcommand("demo", "Start four validators, show a verified trade and keep traffic flowing");
  command->add_option("--directory", arguments->localnet.network.directory,
                      "Where to keep the validators' files; temporary by default");
  command->add_option("--base-port", arguments->localnet.base_port, "The first port; 0 picks free ports");
  auto* exit_flag = command->add_flag_function(
      "--exit-after-trade", [arguments](std::int64_t count) { arguments->keep_running = count <= 0; },
      "Exit after the trade; the default without a terminal");
  command
      ->add_flag_function(
          "--keep-running", [arguments](std::int64_t count) { arguments->keep_running = count > 0; },
          "Run until SIGINT or SIGTERM; the default on a terminal")
      ->excludes(exit_flag);
  command->callback([arguments] { run_demo(*arguments); });
}

}  // namespace furrow::cli
