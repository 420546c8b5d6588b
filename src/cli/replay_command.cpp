#include <fstream>
#include <iostream>

#include "cli/cluster_options.h"
#include "config/text_file.h"
#include "replay/replayer.h"

namespace furrow::cli {
namespace {

struct ReplayArguments {
  load::ClusterOptions cluster;
  replay::ReplayOptions replay;
  std::string actions_file;
  std::string fills_file;
  bool is_dry_run = false;
};

std::vector<replay::ActionRow> read_actions_file(const std::string& path) {
  std::ifstream input{path, std::ios::binary};
  if (!input) fail_command(ExitCode::usage_error, make_error("cannot open {}: {}", path, std::strerror(errno)));
  auto rows = replay::read_action_rows(input);
  if (!rows) fail_command(ExitCode::usage_error, make_error("{}: {}", path, rows.error().message));
  return *std::move(rows);
}

void run_replay(const ReplayArguments& arguments) {
  const std::vector<replay::ActionRow> rows = read_actions_file(arguments.actions_file);
  if (arguments.is_dry_run) {
    for (const auto& row : rows) fmt::print("{} {}\n", row.account, json::format_record(row.action));
    return;
  }
  unwrap_or_fail(config::check_output_file(arguments.fills_file), ExitCode::failure);
  load::Cluster cluster = read_running_cluster(arguments.cluster);
  std::ofstream fills_file;
  if (!arguments.fills_file.empty()) fills_file.open(arguments.fills_file);
  if (!fills_file) {
    fail_command(ExitCode::failure, make_error("cannot create {}: {}", arguments.fills_file, std::strerror(errno)));
  }
  std::ostream& output = fills_file.is_open() ? fills_file : std::cout;
  const auto result =
      unwrap_or_fail(replay::replay_actions(cluster, rows, arguments.replay, output), ExitCode::failure);
  fmt::print(stderr, "replayed {} actions: {} fills, rejects {}\n", rows.size(), result.fill_count,
             json::format_record(result.reject_counts));
}

}  // namespace

void add_replay_command(CLI::App& app) {
  const auto arguments = std::make_shared<ReplayArguments>();
  CLI::App* command =
      app.add_subcommand("replay", "Send a CSV file of actions to a cluster in order and write the fills");
  command->add_option("actions", arguments->actions_file, "The CSV file; docs/replay.md lists its columns")->required();
  add_cluster_options(*command, arguments->cluster);
  command->add_option("--oracle-keys", arguments->cluster.oracle_key_files, "The key files that sign the mark prices")
      ->delimiter(',');
  command->add_option("--output", arguments->fills_file, "The CSV file of fills; standard output by default");
  command->add_option("--deposit", arguments->replay.deposit_amount, "Each account's collateral, in ticks times lots")
      ->check(CLI::Range(exchange::Amount{1}, exchange::kMaxNetDeposits));
  command->add_option("--window", arguments->replay.window_size, "The requests in flight")
      ->check(CLI::Range(1, 100'000));
  command->add_flag("--dry-run", arguments->is_dry_run, "Print the parsed actions and send nothing");
  command->callback([arguments] { run_replay(*arguments); });
}

}  // namespace furrow::cli
