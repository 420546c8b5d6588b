#include "cli/command.h"

// jemalloc reads this at start. A background thread returns freed memory to the system, so the resident size falls
// again after an overload. Few arenas keep it small. Without an oversize threshold, a large block's buffers
// are reused too, instead of being purged by the thread that frees them. See journal/allocator.md.
extern "C" {
const char* malloc_conf =
    "background_thread:true,max_background_threads:1,narenas:4,dirty_decay_ms:5000,oversize_threshold:0";
}

int main(int argc, char** argv) {
  using namespace furrow::cli;
  CLI::App app{"A validator node and tools for the Furrow perpetuals exchange", "furrow"};
  app.set_version_flag("--version", "furrow " FURROW_VERSION);
  app.require_subcommand(1);
  app.option_defaults()->always_capture_default();
  add_keygen_command(app);
  add_init_command(app);
  add_genesis_command(app);
  add_node_command(app);
  add_inspect_command(app);
  add_localnet_command(app);
  add_demo_command(app);
  add_order_command(app);
  add_account_command(app);
  add_markets_command(app);
  add_history_commands(app);
  add_status_command(app);
  add_governance_command(app);
  add_bench_command(app);
  add_bench_report_command(app);
  add_replay_command(app);

  return run_command(app, argc, argv);
}
