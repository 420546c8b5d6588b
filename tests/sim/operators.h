#pragma once

#include <deque>

#include "sim/cluster.h"

namespace furrow::sim {

// Signs and submits changes, and restarts a host with its new key as docs/epochs.md tells an operator to.
class Operators final : public HostObserver {
 public:
  explicit Operators(Cluster& cluster);

  void observe_envelope(Host& host, const Envelope& envelope) override;

  // A change with the current sequence and all signatures. It expires after `lifetime`.
  [[nodiscard]] SignedChange sign_operation(ChangeOperation operation, std::optional<PeerIndex> sole_operator = {},
                                            Duration lifetime = 1h);
  // The same for an update of a validator, which its operator alone signs if `is_sole`.
  [[nodiscard]] SignedChange sign_change(UpdateValidator update, bool is_sole, Duration lifetime = 1h);
  // The same for a new key of `validator`.
  [[nodiscard]] SignedChange sign_key_change(PeerIndex validator, bool is_sole, Duration lifetime = 1h);
  static void submit_change(Host& host, SignedChange signed_change);
  // Commits a change without an effect on consensus, and waits until every honest host votes in its epoch.
  void start_next_epoch();

  // Submits a change to a random host about once in each `interval`. Some are replays or lack a signature.
  void start_changes(Duration interval);
  // The changes from now on can include one new key, of an honest host. Returns once it is running or has expired.
  void replace_key_during(const std::function<void()>& run_phase);
  // Upgrades most hosts, and lets the changes activate the next rules version during `run_phase`. Then upgrades the
  // rest.
  void upgrade_rules_during(const std::function<void()>& run_phase);
  // Restarts the host, if it is running, with a program that supports the rules up to `version`.
  static void install_program(Host& host, RulesVersion version);
  void stop_changes() { interval_.reset(); }
  // If set, it is asked whether a host may restart with an empty disk.
  std::function<bool(Host&)> try_erase_disk;

 private:
  [[nodiscard]] const Chain& get_chain() const { return cluster_.get_epochs().get_latest_chain(); }
  [[nodiscard]] bool has_current_key(const Host& host) const;
  [[nodiscard]] PublicKey create_key();
  // The update can be invalid.
  [[nodiscard]] exchange::UpdateExchange draw_exchange_update();
  void submit_random_change();
  void restart_replaced_hosts();

  Cluster& cluster_;
  Simulator& simulator_;
  std::map<PublicKey, const crypto::Signer*> signers_;
  std::optional<Duration> interval_;
  std::optional<PeerIndex> replaced_validator_;
  bool is_upgrading_ = false;
  MonotonicTime key_change_end_time_;
  std::vector<SignedChange> submitted_changes_;
};

}  // namespace furrow::sim
