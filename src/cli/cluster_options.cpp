#include "cli/cluster_options.h"

#include <csignal>

#include "common/log.h"

namespace furrow::cli {
namespace {

std::filesystem::path create_temporary_directory() {
  std::error_code error;
  std::string path = std::filesystem::temp_directory_path(error) / "furrow-XXXXXX";
  if (!error && mkdtemp(path.data()) == nullptr) error = {errno, std::generic_category()};
  if (error) fail_command(ExitCode::failure, make_error("cannot create a temporary directory: {}", error.message()));
  return path;
}

}  // namespace

void add_endpoint_options(CLI::App& command, load::ClusterOptions& options) {
  command.add_option("--localnet", options.localnet_path,
                     "A running localnet's directory, which supplies the endpoints, the genesis and the keys; "
                     "$FURROW_LOCALNET by default");
  command.add_option("--endpoints", options.endpoints, "API URLs separated by commas, or a file that lists them")
      ->delimiter(',')
      ->allow_extra_args(false);
}

void add_cluster_options(CLI::App& command, load::ClusterOptions& options) {
  add_endpoint_options(command, options);
  command.add_option("--genesis", options.genesis_file, "The genesis file that results are verified against");
  command.add_option("--trusted-epoch", options.trusted_epoch_id,
                     "The history_id of a recent epoch, so that keys retired before it cannot forge results");
  command.add_option("--bridge-key", options.bridge_key_file, "The key file that signs deposits");
}

std::string get_default_localnet_path() {
  const char* path = std::getenv("FURROW_LOCALNET");
  return path == nullptr ? "" : path;
}

std::vector<client::Endpoint> read_running_endpoints(load::ClusterOptions options) {
  if (options.localnet_path.empty() && options.endpoints.empty()) options.localnet_path = get_default_localnet_path();
  return unwrap_or_fail(load::read_endpoints(options), ExitCode::configuration_error);
}

load::Cluster read_running_cluster(load::ClusterOptions options) {
  if (options.localnet_path.empty() && (options.endpoints.empty() || options.genesis_file.empty())) {
    options.localnet_path = get_default_localnet_path();
  }
  return unwrap_or_fail(load::read_cluster(options), ExitCode::configuration_error);
}

const std::atomic<bool>& catch_stop_signals() {
  static std::atomic<bool> is_stopping = false;
  struct sigaction action{};
  action.sa_handler = [](int) { is_stopping = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  for (const int signal : {SIGINT, SIGTERM}) sigaction(signal, &action, nullptr);
  return is_stopping;
}

void ScopedLocalnet::DirectoryRemover::operator()(const std::filesystem::path* directory) const {
  std::error_code error;
  std::filesystem::remove_all(*directory, error);
  if (error) log_message(LogLevel::warning, "cannot remove {}: {}", directory->string(), error.message());
}

ScopedLocalnet::ScopedLocalnet(localnet::LocalnetOptions options, const std::atomic<bool>& is_cancelled)
    : directory_{options.network.directory} {
  if (directory_.empty()) {
    options.network.directory = directory_ = create_temporary_directory();
    temporary_directory_.reset(&directory_);
  }
  log_message(LogLevel::info, "starting {} validators in {}", options.network.validator_count, directory_.string());
  localnet_ = unwrap_or_fail(localnet::Localnet::start_network(options), ExitCode::configuration_error);
  unwrap_or_fail(
      localnet_->wait_until_ready(localnet::Localnet::kDefaultReadyTimeout, [&] { return is_cancelled.load(); }),
      ExitCode::failure);
}

load::Cluster ScopedLocalnet::read_cluster() const {
  return unwrap_or_fail(load::read_cluster({.localnet_path = directory_}), ExitCode::failure);
}

}  // namespace furrow::cli
