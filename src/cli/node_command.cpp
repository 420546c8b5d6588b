#include "cli/node_command.h"

#include <sys/resource.h>

#include <fstream>

#include "common/standard_error.h"
#include "node/stop_signals.h"

namespace furrow::cli {
namespace {

struct NodeArguments {
  std::filesystem::path config_file;
  std::filesystem::path data_directory;
  std::vector<std::string> settings;
};

Result<node::NodeConfig> read_config(const NodeArguments& arguments) {
  Result<node::NodeConfig> config = node::read_node_config(arguments.config_file);
  if (!config) return config;
  for (const std::string& assignment : arguments.settings)
    FURROW_RETURN_IF_ERROR(node::apply_setting(*config, assignment));
  if (!arguments.data_directory.empty()) config->data_directory = arguments.data_directory;
  return config;
}

// Each state reserves about 170 GiB of writable address space. A failure to reserve it aborts the process, and the
// further states of a restore or a replay may come long after the start.
Result<void> check_address_space() {
  constexpr rlim_t kMinLimitBytes = rlim_t{1} << 40U;
  for (const auto& [resource, command] : {std::pair{RLIMIT_AS, "ulimit -v"}, {RLIMIT_DATA, "ulimit -d"}}) {
    if (rlimit limit{}; getrlimit(resource, &limit) == 0 && limit.rlim_cur < kMinLimitBytes) {
      return make_error("`{}` is {} bytes; expected unlimited or at least {}, which the node reserves but does not use",
                        command, limit.rlim_cur, kMinLimitBytes);
    }
  }
  if (int mode = 0; std::ifstream{"/proc/sys/vm/overcommit_memory"} >> mode && mode == 2)
    return make_error("vm.overcommit_memory is 2; expected 0 or 1, because the node reserves more memory than it uses");
  return {};
}

ExitCode get_exit_code(StopReason reason) {
  if (reason == StopReason::unsupported_rules) return ExitCode::unsupported_rules;
  return reason == StopReason::storage_failure ? ExitCode::storage_failure : ExitCode::state_divergence;
}

void run_node_command(const NodeArguments& arguments, const node::OutboxDecorator& decorate_outbox) {
  constexpr ExitCode kBadInput = ExitCode::configuration_error;
  // SIGHUP would end the process while it reads its files. It stays pending until run_node() takes it.
  const node::ReloadSignal reload_signal;
  unwrap_or_fail(check_address_space(), kBadInput);
  const node::NodeConfig config = unwrap_or_fail(read_config(arguments), kBadInput);
  const node::NodeIdentity identity = unwrap_or_fail(node::read_node_identity(config), kBadInput);
  const auto failure = node::run_node(config, identity, [&] { return read_config(arguments); }, decorate_outbox);
  if (failure && !*failure) return;
  const ExitCode exit_code = failure ? get_exit_code((*failure)->reason) : ExitCode::resource_unavailable;
  if (!wait_for_standard_error()) throw CLI::RuntimeError{static_cast<int>(exit_code)};
  fail_command(exit_code, failure ? (*failure)->error : failure.error());
}

}  // namespace

CLI::App& add_node_command(CLI::App& app, node::OutboxDecorator decorate_outbox, std::vector<std::string> settings) {
  const auto arguments = std::make_shared<NodeArguments>();
  CLI::App* command = app.add_subcommand("node", "Run a node until SIGTERM or SIGINT");
  command->add_option("--config", arguments->config_file, "The node.toml from `furrow init`")->required();
  command->add_option("--data-directory", arguments->data_directory, "Overrides data_directory");
  command->add_option("--set", arguments->settings, "key=value that overrides node.toml; repeatable");
  command->callback([arguments, decorate_outbox = std::move(decorate_outbox), settings = std::move(settings)] {
    arguments->settings.insert(arguments->settings.end(), settings.begin(), settings.end());
    run_node_command(*arguments, decorate_outbox);
  });
  return *command;
}

void add_node_command(CLI::App& app) { add_node_command(app, nullptr); }

}  // namespace furrow::cli
