#include "cli/genesis_options.h"
#include "localnet/localnet.h"
#include "node/stop_signals.h"

namespace furrow::cli {
namespace {

void run_localnet(const localnet::LocalnetOptions& options) {
  constexpr std::chrono::milliseconds kReapInterval{50};
  node::StopSignals stop_signals;
  const auto is_stopping = [&stop_signals] { return stop_signals.wait_for_signal({}); };
  const auto cluster = unwrap_or_fail(localnet::Localnet::start_network(options), ExitCode::failure);
  const auto ready = cluster->wait_until_ready(localnet::Localnet::kDefaultReadyTimeout, is_stopping);
  if (is_stopping()) return;
  unwrap_or_fail(ready, ExitCode::failure);

  const auto& validators = cluster->get_description().validators;
  fmt::print("{} validators are committing blocks. The first serves {}; {} lists them all.\n", validators.size(),
             validators.front().api_url, (options.network.directory / "localnet.json").string());
  std::fflush(stdout);
  while (!stop_signals.wait_for_signal(kReapInterval)) {
    for (const auto& exit : cluster->reap_exited_validators()) fmt::print(stderr, "furrow: {}\n", exit.description);
  }
}

}  // namespace

void add_localnet_command(CLI::App& app) {
  const auto options = std::make_shared<localnet::LocalnetOptions>();
  CLI::App* command = app.add_subcommand("localnet", "Run a test network on this machine until SIGTERM or SIGINT");
  command->add_option("--validators", options->network.validator_count, "The number of validator processes");
  command->add_option("--directory", options->network.directory, "Keys, configuration, logs and data")->required();
  command->add_option("--base-port", options->base_port,
                      "The first of three ports for each validator; 0 picks free ports");
  command->add_option("--pin-cores", options->cores_per_validator,
                      "Pin each validator to this many cores; 0 does not pin");
  add_genesis_options(*command, options->network);
  command->callback([options] { run_localnet(*options); });
}

}  // namespace furrow::cli
