#include "cli/interruption_notice.h"

#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <tuple>

namespace furrow::cli {
namespace {

std::array<char, 512> message_buffer;
std::atomic<std::size_t> message_size;

void write_message_and_terminate(int signal) {
  std::ignore = write(STDERR_FILENO, message_buffer.data(), message_size);
  std::raise(signal);
}

}  // namespace

InterruptionNotice::InterruptionNotice(std::string_view message) {
  message_size = message.copy(message_buffer.data(), message_buffer.size());
  for (const int signal : {SIGINT, SIGTERM, SIGHUP, SIGQUIT}) {
    struct sigaction action{};
    if (sigaction(signal, nullptr, &action) != 0 || action.sa_handler != SIG_DFL) continue;
    action.sa_handler = write_message_and_terminate;
    action.sa_flags = SA_RESETHAND | SA_NODEFER;
    sigaction(signal, &action, nullptr);
    handled_signals_.push_back(signal);
  }
}

InterruptionNotice::~InterruptionNotice() {
  for (const int signal : handled_signals_) std::signal(signal, SIG_DFL);
}

}  // namespace furrow::cli
