#include "cli/command.h"
#include "config/genesis_file.h"
#include "inspect/export.h"
#include "inspect/replay.h"
#include "inspect/verification.h"
#include "storage/epoch_file.h"
#include "storage/posix_file_system.h"

namespace furrow::cli {
namespace {

struct InspectArguments {
  std::filesystem::path data_directory;
  std::filesystem::path genesis_file;
  std::uint64_t first_height = 1;
  std::uint64_t last_height = inspect::kAllHeights.last.value;
  std::optional<std::uint64_t> state_height;
  std::optional<std::uint64_t> first_required_height;
  bool omits_requests = false;
  bool replays_blocks = false;

  [[nodiscard]] HeightRange get_heights() const {
    return {{std::max<std::uint64_t>(first_height, 1) - 1}, {last_height}};
  }
};

struct Inspection {
  const InspectArguments& arguments;
  const Chain& chain;
  const storage::RecoveredDirectory& directory;

  [[nodiscard]] Height get_last_height() const {
    const Height height = directory.history->get_view()->get_last_height(storage::EntryKind::commit);
    return directory.snapshot ? std::max(height, directory.snapshot->get_header().certificate.get_committed_height())
                              : height;
  }
};

void print_line(const json::Value& value) { fmt::print("{}\n", json::format_compact(value)); }

void run_verify(const Inspection& inspection) {
  const auto& [arguments, chain, directory] = inspection;
  std::optional<Height> first_required_height;
  if (arguments.first_required_height) first_required_height = Height{*arguments.first_required_height};
  inspect::VerificationReport report = inspect::verify_directory(chain, directory, first_required_height);
  if (arguments.replays_blocks) {
    storage::RecoveredDirectory source = directory;
    const bool starts_at_genesis = report.block_ranges.size() == 1 && report.block_ranges.front().after == Height{};
    if (starts_at_genesis && report.block_ranges.front().last == inspection.get_last_height()) source.snapshot.reset();
    if (const auto state = inspect::compute_state(chain, source, inspection.get_last_height()); !state) {
      report.errors.push_back(state.error().message);
      report.is_valid = false;
    }
  }
  fmt::print("{}", json::format_indented(json::to_json(report)));
  if (!report.is_valid) {
    fail_command(ExitCode::verification_failure, make_error("{} is damaged or incomplete: {}",
                                                            arguments.data_directory.string(), report.errors.front()));
  }
}

void run_blocks(const Inspection& inspection) {
  using inspect::BlockDetail;
  const auto& [arguments, chain, directory] = inspection;
  const BlockDetail detail = arguments.omits_requests ? BlockDetail::without_requests : BlockDetail::with_requests;
  inspect::export_blocks(chain, directory, arguments.get_heights(), detail, print_line);
}

void run_results(const Inspection& inspection) {
  inspect::export_results(inspection.directory, inspection.arguments.get_heights(), print_line);
}

void run_votes(const Inspection& inspection) {
  unwrap_or_fail(inspect::export_statements(inspection.directory, inspection.arguments.get_heights(), print_line),
                 ExitCode::storage_failure);
}

void run_equivocations(const Inspection& inspection) {
  inspect::export_equivocations(inspection.directory, print_line);
}

void run_state(const Inspection& inspection) {
  const Height height{inspection.arguments.state_height.value_or(inspection.get_last_height().value)};
  const SharedState state = unwrap_or_fail(inspect::compute_state(inspection.chain, inspection.directory, height),
                                           ExitCode::verification_failure);
  inspect::export_state(*state, print_line);
}

void open_and_run(const InspectArguments& arguments, void (*run)(const Inspection&)) {
  const Chain chain = unwrap_or_fail(config::read_genesis_file(arguments.genesis_file), ExitCode::configuration_error);
  const auto file_system =
      unwrap_or_fail(storage::open_posix_file_system(arguments.data_directory, storage::AccessMode::read_only),
                     ExitCode::resource_unavailable);
  unwrap_or_fail(file_system->lock_directory(), ExitCode::resource_unavailable);
  if (const auto epochs = storage::read_stored_epochs(*file_system, chain)) {
    unwrap_or_fail(check_rules_support(epochs->get_latest_chain().get_epoch().rules_version, get_max_rules_version()),
                   ExitCode::unsupported_rules);
  }
  const auto directory =
      unwrap_or_fail(storage::recover_directory({file_system, chain.get_id()}, storage::RecoveryMode::read_only),
                     ExitCode::resource_unavailable);
  if (directory.history->get_view()->get_total_bytes() == 0 && !directory.snapshot && !directory.snapshot_error) {
    fail_command(
        ExitCode::resource_unavailable,
        make_error("--data-directory {} has no readable log segment or snapshot", arguments.data_directory.string()));
  }
  run({arguments, chain, directory});
}

}  // namespace

void add_inspect_command(CLI::App& app) {
  const auto arguments = std::make_shared<InspectArguments>();
  CLI::App* const inspect = app.add_subcommand("inspect", "Verify or export a stopped node's data directory");
  inspect->require_subcommand(1);
  const auto add_command = [&](const char* name, const char* description, void (*run)(const Inspection&)) {
    CLI::App* const command = inspect->add_subcommand(name, description);
    command->add_option("--data-directory", arguments->data_directory, "It is not modified")->required();
    command->add_option("--genesis", arguments->genesis_file, "The chain's genesis.json")->required();
    command->callback([arguments, run] { open_and_run(*arguments, run); });
    return command;
  };
  const auto add_heights = [&](CLI::App* command) {
    command->add_option("--from", arguments->first_height, "The first height");
    command->add_option("--to", arguments->last_height, "The last height")->default_str("the last stored");
    return command;
  };
  CLI::App* const verify =
      add_command("verify", "Check all checksums, digests and certificates, and print a report", run_verify);
  verify->add_flag("--replay", arguments->replays_blocks, "Also execute the blocks and compare the results");
  verify->add_option("--from", arguments->first_required_height,
                     "Also require the history to reach back to this height: 1 for a node that never prunes");
  add_heights(add_command("blocks", "Print the committed blocks, then the uncommitted ones, as JSON lines", run_blocks))
      ->add_flag("--no-requests", arguments->omits_requests, "Leave out the batches and their requests");
  add_heights(add_command("results", "Print each committed block's receipts as JSON lines", run_results));
  add_heights(
      add_command("votes", "Print the votes and proposals that this validator signed as JSON lines", run_votes));
  add_command("equivocations", "Print the evidence against other validators as JSON lines", run_equivocations);
  add_command("state", "Print the markets, accounts and open orders at a height as JSON lines", run_state)
      ->add_option("--height", arguments->state_height, "Default: the last committed height");
}

}  // namespace furrow::cli
