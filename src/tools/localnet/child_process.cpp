#include "localnet/child_process.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

namespace furrow::localnet {
namespace {

// The load generator's few threads need whole cores. A failure only leaves the default scheduling.
void set_batch_scheduling() {
  constexpr int kNiceIncrement = 15;
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_BATCH, &parameters);
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + kNiceIncrement);
}

// Runs between fork and exec, where only async-signal-safe calls are allowed.
[[noreturn]] void execute_child(char* const* arguments, int log_descriptor, pid_t parent_pid) {
  constexpr int kExecFailureCode = 127;
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent_pid && setpgid(0, 0) == 0 &&
      dup2(log_descriptor, STDOUT_FILENO) >= 0 && dup2(log_descriptor, STDERR_FILENO) >= 0) {
    closefrom(STDERR_FILENO + 1);
    execv(arguments[0], arguments);
  }
  _exit(kExecFailureCode);
}

}  // namespace

std::vector<int> list_allowed_cores() {
  cpu_set_t core_set{};
  sched_getaffinity(0, sizeof core_set, &core_set);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &core_set)) cores.push_back(core);
  }
  return cores;
}

Result<pid_t> spawn_process(const std::vector<std::string>& command, const std::string& log_file,
                            const SchedulingOptions& scheduling) {
  cpu_set_t core_set{};
  for (const int core : scheduling.cores) CPU_SET(core, &core_set);
  std::vector<char*> arguments(command.size() + 1);
  std::ranges::transform(command, arguments.begin(),
                         [](const std::string& text) { return const_cast<char*>(text.c_str()); });
  const int log_descriptor = open(log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  if (log_descriptor < 0) return make_error("cannot write {}: {}", log_file, std::generic_category().message(errno));
  const pid_t parent_pid = getpid();
  const pid_t pid = fork();
  if (pid == 0 && scheduling.use_batch_scheduling) set_batch_scheduling();
  if (pid == 0 && !scheduling.cores.empty()) sched_setaffinity(0, sizeof core_set, &core_set);
  if (pid == 0) execute_child(arguments.data(), log_descriptor, parent_pid);
  const int fork_error = errno;
  close(log_descriptor);
  if (pid < 0) return make_error("cannot start {}: {}", command.front(), std::generic_category().message(fork_error));
  return pid;
}

std::optional<ProcessExit> reap_process(pid_t pid) {
  int status = 0;
  if (waitpid(pid, &status, WNOHANG) == 0) return std::nullopt;
  if (!WIFSIGNALED(status))
    return ProcessExit{fmt::format("exited with code {}", WEXITSTATUS(status)), WEXITSTATUS(status) != 0};
  const int signal = WTERMSIG(status);
  return ProcessExit{fmt::format("was killed by signal {}", signal), signal != SIGKILL && signal != SIGTERM};
}

}  // namespace furrow::localnet
