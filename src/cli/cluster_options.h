#pragma once

#include <atomic>

#include "cli/command.h"
#include "load/cluster.h"

// What the commands that act as clients of a cluster share.
namespace furrow::cli {

// Adds --localnet and --endpoints.
void add_endpoint_options(CLI::App& command, load::ClusterOptions& options);
// Adds the endpoint options, --genesis, --trusted-epoch and --bridge-key.
void add_cluster_options(CLI::App& command, load::ClusterOptions& options);

// Returns $FURROW_LOCALNET, or an empty string.
[[nodiscard]] std::string get_default_localnet_path();
// Both use the default localnet only if `options` does not identify a cluster, and end the command on failure.
[[nodiscard]] std::vector<client::Endpoint> read_running_endpoints(load::ClusterOptions options);
[[nodiscard]] load::Cluster read_running_cluster(load::ClusterOptions options);

// Returns a flag that the first SIGINT or SIGTERM sets. A second one ends the process.
[[nodiscard]] const std::atomic<bool>& catch_stop_signals();

// A ready localnet that lasts for one command. If no directory is given, it uses a temporary one and removes it.
class ScopedLocalnet {
 public:
  // Ends the command on failure.
  ScopedLocalnet(localnet::LocalnetOptions options, const std::atomic<bool>& is_cancelled);

  [[nodiscard]] load::Cluster read_cluster() const;
  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  [[nodiscard]] std::vector<localnet::ProcessExit> reap_exited_validators() {
    return localnet_->reap_exited_validators();
  }

 private:
  struct DirectoryRemover {
    void operator()(const std::filesystem::path* directory) const;
  };

  std::filesystem::path directory_;
  std::unique_ptr<std::filesystem::path, DirectoryRemover> temporary_directory_;
  std::unique_ptr<localnet::Localnet> localnet_;
};

}  // namespace furrow::cli
