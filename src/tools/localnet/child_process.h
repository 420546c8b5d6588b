#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "common/result.h"

namespace furrow::localnet {

// Starts `command`, whose first element is a path, with its output appended to `log_file`. The child receives SIGKILL
// when the calling thread exits. It has its own process group, so Ctrl-C reaches only the caller, which can still use
// it. `use_batch_scheduling` runs it under SCHED_BATCH, at a lower priority than the caller.
[[nodiscard]] Result<pid_t> spawn_process(const std::vector<std::string>& command, const std::string& log_file,
                                          bool use_batch_scheduling);

// If the child has ended, reaps it and says how, as in "exited with code 3".
[[nodiscard]] std::optional<std::string> reap_process(pid_t pid);

}  // namespace furrow::localnet
