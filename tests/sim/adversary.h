#pragma once

#include "sim/cluster.h"

namespace furrow::sim {

// Controls f validators at once. It holds all their keys, reads the leader schedule, and makes them all follow one
// strategy at 100%, which it can change while they run. Until it has a strategy they are honest.
class Adversary {
 public:
  using Strategy = std::vector<liar::Behavior>;

  // Call these before the processes start. The targets of a fixed strategy are the first f honest validators.
  Adversary(Cluster& cluster, std::vector<PeerIndex> validators, liar::Options options = {});
  // Chooses the validators and the options from the seed.
  explicit Adversary(Cluster& cluster);
  Adversary(const Adversary&) = delete;
  Adversary& operator=(const Adversary&) = delete;

  [[nodiscard]] const std::vector<PeerIndex>& get_validators() const { return validators_; }
  void set_strategy(Strategy strategy);
  // Combines behaviors as leader, as voter and in other roles.
  [[nodiscard]] Strategy draw_strategy();
  // Starts liar::Options::strategy, in addition to the behaviors.
  void start_fixed_strategy();
  [[nodiscard]] std::optional<liar::Strategy> get_fixed_strategy() const { return fixed_strategy_; }

 private:
  Simulator& simulator_;
  std::vector<PeerIndex> validators_;
  Strategy strategy_;
  std::optional<liar::Strategy> fixed_strategy_;
  bool has_fixed_strategy_started_ = false;
};

}  // namespace furrow::sim
