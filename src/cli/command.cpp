#include "cli/command.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <charconv>
#include <cmath>
#include <csignal>
#include <fstream>

namespace furrow::cli {
namespace {

// Otherwise a file that is opened later gets a closed standard descriptor, and output overwrites its content. Standard
// output is opened for reading, so that writing a result to it still fails.
bool reserve_standard_descriptors() {
  return std::ranges::all_of(std::array{STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}, [](int descriptor) {
    return fcntl(descriptor, F_GETFD) >= 0 ||
           open("/dev/null", descriptor == STDERR_FILENO ? O_WRONLY : O_RDONLY) == descriptor;
  });
}

// Validators and load generators hold more sockets than the usual soft limit of 1024.
void raise_open_file_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// A core dump would hold private keys. Linux ignores an RLIMIT_CORE of 0 for a piped core_pattern, but starts no
// handler if it is 1. The filter excludes all memory where a hard limit of 0 forbids that value. Unlike
// PR_SET_DUMPABLE, neither keeps the process's user from attaching a profiler.
void disable_core_dumps() {
  const rlimit limit{.rlim_cur = 1, .rlim_max = 1};
  setrlimit(RLIMIT_CORE, &limit);
  std::ofstream{"/proc/self/coredump_filter"} << 0;
}

// Returns an error message, or rewrites `text` without leading zeros. CLI11 alone reads 010 as octal, wraps -1 and
// saturates on overflow.
std::string normalize_integer(std::string& text) {
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc{} || end != text.data() + text.size()) {
    return fmt::format("\"{}\" is not a decimal integer from 0 to 2^64 - 1", text);
  }
  text = std::to_string(value);
  return {};
}

// CLI11 treats an empty value, such as an unset shell variable, as an absent option.
std::string reject_empty_value(const std::string& text) { return text.empty() ? "the value is empty" : ""; }

// CLI11 reads "--flag=" as true, and gives "--option=" the next argument as its value.
void reject_empty_assignments(std::span<char*> arguments) {
  for (const std::string_view argument : arguments) {
    if (argument.starts_with("--") && argument.find('=') == argument.size() - 1)
      throw CLI::ValidationError{std::string{argument.substr(0, argument.size() - 1)}, reject_empty_value({})};
  }
}

void add_value_checks(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (option->get_expected_max() == 0) continue;  // A flag.
    const std::string type_name = option->get_type_name();
    if (type_name.starts_with("INT") || type_name.starts_with("UINT")) {
      option->transform(CLI::Validator{normalize_integer, ""});
    }
    option->transform(CLI::Validator{reject_empty_value, ""});
  }
  for (CLI::App* subcommand : command.get_subcommands({})) add_value_checks(*subcommand);
}

}  // namespace

int run_command(CLI::App& app, int argc, char** argv) {
  if (!reserve_standard_descriptors()) {
    std::cerr << "furrow: a standard file descriptor is closed, and /dev/null cannot be opened\n";
    return static_cast<int>(ExitCode::failure);
  }
  raise_open_file_limit();
  disable_core_dumps();
  std::signal(SIGPIPE, SIG_IGN);
  add_value_checks(app);
  try {
    reject_empty_assignments({argv, argv + argc});
    app.parse(argc, argv);
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
      fail_command(ExitCode::failure, make_error("standard output is closed or full"));
    }
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return static_cast<int>(app.exit(error) == 0 ? ExitCode::success : ExitCode::usage_error);
  } catch (const std::system_error& error) {  // From fmt::print or std::filesystem.
    std::cerr << "furrow: " << error.what() << '\n';
    return static_cast<int>(ExitCode::failure);
  }
  return static_cast<int>(ExitCode::success);
}

void print_diagnostic(std::string_view message) { std::fputs(fmt::format("furrow: {}\n", message).c_str(), stderr); }

void fail_command(ExitCode exit_code, const Error& error) {
  print_diagnostic(error.message);
  throw CLI::RuntimeError{static_cast<int>(exit_code)};
}

PublicKey parse_public_key(std::string_view option_name, const std::string& text) {
  const auto public_key = PublicKey::parse_hex(text);
  if (!public_key) {
    fail_command(ExitCode::usage_error, make_error("{} is {}; expected 64 hexadecimal digits", option_name, text));
  }
  return *public_key;
}

CLI::Validator make_real_range(double minimum, double maximum) {
  const auto reject_nan = [](const std::string& text) -> std::string {
    return std::isnan(std::strtod(text.c_str(), nullptr)) ? fmt::format("{} is not a number", text) : "";
  };
  return CLI::Range{minimum, maximum} & CLI::Validator{reject_nan, ""};
}

}  // namespace furrow::cli
