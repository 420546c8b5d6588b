#pragma once

#include <functional>
#include <memory>

#include "localnet/child_process.h"
#include "localnet/test_network.h"

namespace furrow::storage {
class FileSystem;
}

namespace furrow::localnet {

struct LocalnetOptions {
  TestNetworkOptions network;
  // See assign_addresses. 0 picks free ports.
  std::uint16_t base_port = 0;
  // Pins each validator to this many consecutive cores, so that its threads share caches and wake each other without
  // an interrupt. With 25 validators on 8 cores, 1 lowered the median latency by 20 to 35%. It is 0, for no pinning,
  // because a leader then cannot use idle cores. Set it if validators outnumber cores (journal/vector-signer.md).
  std::uint32_t cores_per_validator = 0;
  // The program that runs `node`. Empty means the running executable.
  std::filesystem::path executable;
};

struct LocalValidator {
  std::int32_t pid = 0;
  std::string api_url;
  std::string data_directory;
  std::vector<std::string> command;  // Starts this validator again.
  std::string log_file;
  std::string admin_url;
  std::optional<std::string> operator_key_file;  // Absent in the file of an earlier release.
  FURROW_RECORD(LocalValidator, pid, api_url, data_directory, command, log_file, admin_url, operator_key_file)
};

// The content of localnet.json. Paths are absolute.
struct LocalnetDescription {
  std::vector<LocalValidator> validators;
  std::string genesis_file;
  std::string bridge_key_file;
  std::vector<std::string> oracle_key_files;
  FURROW_RECORD(LocalnetDescription, validators, genesis_file, bridge_key_file, oracle_key_files)
};

// One child process per validator, on loopback. The ports stay reserved while the object lives, so a validator can be
// started again with its `command`. Not thread-safe. The children are killed if the thread that started them exits.
class Localnet {
 public:
  static constexpr std::chrono::seconds kDefaultReadyTimeout{120};
  static constexpr std::chrono::seconds kStopTimeout{10};

  // Fails without changing any file if another Localnet uses the directory.
  [[nodiscard]] static Result<std::unique_ptr<Localnet>> start_network(const LocalnetOptions& options);
  // Sends SIGTERM to the children and waits for them, then SIGKILL after kStopTimeout. Removes localnet.json.
  ~Localnet();

  // Returns once every validator has committed a block and accepts orders, and then writes localnet.json.
  // Fails if a validator exits, `timeout` passes or `is_cancelled` returns true.
  [[nodiscard]] Result<void> wait_until_ready(Duration timeout = kDefaultReadyTimeout,
                                              const std::function<bool()>& is_cancelled = {});
  // Describes each child that has exited since the last call. Nothing is restarted.
  [[nodiscard]] std::vector<ProcessExit> reap_exited_validators();
  [[nodiscard]] const LocalnetDescription& get_description() const { return description_; }

 private:
  class PortReservations;
  Localnet();
  Result<void> start_validator(const std::filesystem::path& executable, const TestValidator& files,
                               const SchedulingOptions& scheduling);
  void remove_description_file();

  std::shared_ptr<storage::FileSystem> locked_directory_;
  std::unique_ptr<PortReservations> ports_;
  std::filesystem::path description_file_;
  LocalnetDescription description_;
  std::vector<std::size_t> running_indexes_;
};

}  // namespace furrow::localnet
