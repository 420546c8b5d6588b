#pragma once

#include "liar/lying_outbox.h"
#include "sim/demotion_checker.h"
#include "sim/liveness_checker.h"
#include "sim/resource_checker.h"

namespace furrow::sim {

struct ClusterOptions {
  std::size_t validator_count = 4;
  // Validators that run on two hosts with one key.
  std::vector<PeerIndex> twins;
  std::map<PeerIndex, liar::Options> liars;
  // Liars answer heartbeats this late, which lengthens the honest validators' timers.
  Duration liar_heartbeat_delay{};
  CommitRule commit_rule = CommitRule::three_chain;
  std::uint32_t block_interval_ms = 250;
  // From block_interval_ms upward, the cadence is fixed.
  std::uint32_t min_block_interval_ms = kDefaultMinBlockIntervalMs;
  std::uint32_t term_length = 4;
  std::uint32_t genesis_round_trip_ms = Genesis{}.max_round_trip_ms;
  Duration max_round_trip = 500us;
  Duration max_scheduling_delay = 100us;
  Duration sync_latency = 2ms;
  validator::Options validator;
  LinkOptions links;
  CostModel costs;
  std::uint32_t max_block_bytes = kMaxBatchBytes;
  std::uint32_t genesis_format_version = Genesis{}.format_version;
};

// Lowers the limits of all caches and windows to some KiB.
void use_small_memory_limits(validator::Options& options);

// Hosts, their network, their clients and every checker. No process is started.
class Cluster {
 public:
  Cluster(Simulator& simulator, ClusterOptions options);

  [[nodiscard]] Simulator& get_simulator() { return simulator_; }
  [[nodiscard]] const ClusterOptions& get_options() const { return options_; }
  [[nodiscard]] const Chain& get_chain() const { return chain_; }
  [[nodiscard]] const crypto::Signer& get_signer(PeerIndex validator) const { return signers_[validator]; }
  // A key that no validator has yet.
  [[nodiscard]] const crypto::Signer& create_signer() {
    return new_signers_.emplace_back("new validator", new_signers_.size());
  }
  [[nodiscard]] const EpochHistory& get_epochs() const { return environment_.epochs; }
  [[nodiscard]] Network& get_network() { return network_; }
  [[nodiscard]] const Hosts& get_hosts() const { return hosts_; }
  [[nodiscard]] Host& get_host(HostIndex index) { return *hosts_[index]; }
  [[nodiscard]] std::vector<Host*> list_honest_hosts() const;
  [[nodiscard]] Clients& get_clients() { return clients_; }
  [[nodiscard]] const SignatureChecker& get_signature_checker() const { return signature_checker_; }
  [[nodiscard]] DemotionChecker& get_demotion_checker() { return demotion_checker_; }
  [[nodiscard]] Height get_committed_height() const { return chain_checker_.get_committed_height(); }
  [[nodiscard]] UnixTimeMs get_committed_time_ms() const { return chain_checker_.get_committed_time_ms(); }
  [[nodiscard]] Statistics& get_statistics() { return statistics_; }

  void add_observer(HostObserver& observer) { environment_.observers.push_back(&observer); }
  // Makes the validators accomplices. It takes effect when their processes start.
  void install_liars(const std::map<PeerIndex, liar::Options>& liars);
  void start_processes();
  // A validator that connects late abstains in its own term and is demoted. A faulty one would then never lead.
  void delay_consensus_until_connected();
  // Ends the checks of signatures, durability, proofs and resources, for a measurement. Agreement and the requests are
  // still checked. expect_convergence() may not be called afterwards.
  void stop_costly_checks();
  // Blocks or unblocks both directions between `host` and every other host.
  void set_isolated(HostIndex host, bool is_isolated);

  // Requires that one of `hosts` accepts a new order and reports it committed within kResumeTimeout.
  void expect_new_commit(const std::vector<Host*>& hosts);
  // Requires that every honest host catches up, votes, accepts orders and serves the whole history.
  void expect_convergence();

  // Call after expect_convergence(). Requires that for `duration` every order sent to an honest host commits, that no
  // gap between their commits exceeds kResumeTimeout, and that no honest validator is demoted.
  void expect_stable_service(Duration duration);
  void expect_progress(std::string_view description, Duration timeout, const std::function<bool()>& condition);

 private:
  Simulator& simulator_;
  ClusterOptions options_;
  Statistics statistics_;
  Traders traders_;
  std::vector<FakeSigner> signers_;
  std::deque<FakeSigner> new_signers_;
  FakeVerifier verifier_;
  Chain chain_;
  Network network_;
  HostEnvironment environment_;
  Hosts hosts_;
  SignatureChecker signature_checker_;
  Clients clients_;
  ChainChecker chain_checker_;
  ResourceChecker resource_checker_{environment_, hosts_, statistics_};
  DemotionChecker demotion_checker_{environment_, hosts_, statistics_};
  LivenessChecker liveness_checker_{environment_, clients_, statistics_};
};

}  // namespace furrow::sim
