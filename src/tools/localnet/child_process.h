#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "common/result.h"

namespace furrow::localnet {

struct SchedulingOptions {
  bool use_batch_scheduling = false;  // SCHED_BATCH, at a lower priority than the caller's.
  std::vector<int> cores;             // Empty means the caller's.
};

// Returns the cores on which the calling thread may run, in ascending order.
[[nodiscard]] std::vector<int> list_allowed_cores();

// Starts `command`, whose first element is a path, with its output appended to `log_file`. The child receives SIGKILL
// when the calling thread exits. It has its own process group, so Ctrl-C reaches only the caller, which can still use
// it.
[[nodiscard]] Result<pid_t> spawn_process(const std::vector<std::string>& command, const std::string& log_file,
                                          const SchedulingOptions& scheduling);

struct ProcessExit {
  std::string description;  // As in "exited with code 3".
  bool is_failure = false;  // It neither exited with code 0 nor was ended by SIGKILL or SIGTERM.
};

// If the child has ended, reaps it and says how.
[[nodiscard]] std::optional<ProcessExit> reap_process(pid_t pid);

}  // namespace furrow::localnet
