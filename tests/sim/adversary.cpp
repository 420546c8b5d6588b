#include "sim/adversary.h"

#include <boost/describe/enum_to_string.hpp>
#include <numeric>

#include "consensus/leader_schedule.h"

namespace furrow::sim {
namespace {

using liar::Behavior;

// Each faulty leader in a row can cost one view timeout, so no protocol keeps a fixed bound for any number of them.
constexpr std::size_t kMaxChosenLeaderCount = 3;

// Prefers the leaders of consecutive early terms, or the validators nearest to one host, or neither.
std::vector<PeerIndex> choose_validators(Cluster& cluster) {
  const Chain& chain = cluster.get_chain();
  Random& random = cluster.get_simulator().get_random();
  std::vector<PeerIndex> validators(chain.get_validator_count());
  std::iota(validators.begin(), validators.end(), 0);
  random.shuffle_elements(validators);
  if (random.draw_chance(35)) {
    const consensus::LeaderSchedule schedule{chain};
    const Term first_term{random.draw_between(4, 16)};
    for (Term term = first_term; term < first_term + kMaxChosenLeaderCount; term = term + 1) {
      const PeerIndex leader = schedule.get_leader(chain.get_first_height(term), {});
      std::ranges::stable_partition(validators, [&](PeerIndex validator) { return validator == leader; });
    }
  } else if (random.draw_chance(50)) {
    const PeerIndex target = validators.back();
    validators.pop_back();
    std::ranges::stable_sort(
        validators, {}, [&](PeerIndex validator) { return cluster.get_network().get_round_trip(target, validator); });
  }
  validators.resize(chain.get_max_faulty_count());
  return validators;
}

liar::StrategyOptions draw_fixed_strategy(const Chain& chain) {
  using enum liar::Strategy;
  // A generator of its own leaves the seed's other choices unchanged.
  Random random{chain.get_id().get_prefix()};
  const auto strategy = static_cast<liar::Strategy>(random.draw_below(liar::list_enumerators<liar::Strategy>().size()));
  // The most that one message can carry, or two batches, so that a seed stays cheap.
  std::size_t payload_bytes = 2 * kMaxBatchBytes;
  if (strategy == oversized_batch || strategy == oversized_batch_then_silence)
    payload_bytes = kMaxBulkMessageBytes - kKibibyte;
  payload_bytes = std::min<std::size_t>(payload_bytes, chain.get_genesis().max_block_bytes);
  if (strategy == repeated_inline_batches) payload_bytes = payload_bytes * kMaxInlineBytes / kMaxBatchBytes;
  const std::size_t run_length = random.draw_between(1, std::min(kMaxChosenLeaderCount, chain.get_max_faulty_count()));
  // Three such blocks fit one branch, and seven exceed two branches.
  if (strategy == pinned_blocks && run_length > 1)
    payload_bytes = std::min<std::size_t>(payload_bytes, chain.get_genesis().max_uncommitted_bytes / 16 * 5);
  return {.strategy = strategy,
          .payload_bytes = payload_bytes,
          .run_length = run_length,
          .repetition_count = random.draw_between(2, 12)};
}

liar::Options draw_options(const Chain& chain, Random& random) {
  // Many small batches or a few large ones, so that a seed stays cheap.
  const auto batch_count = random.draw_one_of<std::size_t>({16, 128, 256});
  return {.strategy = draw_fixed_strategy(chain),
          .flood_message_count = 1,
          .flood_batch_bytes = batch_count == 16 ? 16 * kKibibyte : 256,
          .invented_batch_count = batch_count,
          .proposal_delay_ms = static_cast<std::uint32_t>(random.draw_between(20, 700))};
}

}  // namespace

Adversary::Adversary(Cluster& cluster, std::vector<PeerIndex> validators, liar::Options options)
    : simulator_{cluster.get_simulator()}, validators_{std::move(validators)} {
  simulator_.write_trace("the adversary controls validators {}", fmt::join(validators_, ","));
  options.is_enabled = [this](Behavior behavior) { return std::ranges::count(strategy_, behavior) > 0; };
  if (options.strategy) {
    fixed_strategy_ = options.strategy->strategy;
    options.strategy->is_triggered = [this] { return has_fixed_strategy_started_; };
    for (PeerIndex validator = 0; options.strategy->targets.size() < validators_.size(); ++validator) {
      if (std::ranges::count(validators_, validator) == 0) options.strategy->targets.push_back(validator);
    }
  }
  std::map<PeerIndex, liar::Options> liars;
  for (const PeerIndex validator : validators_) liars[validator] = options;
  cluster.install_liars(liars);
}

Adversary::Adversary(Cluster& cluster)
    : Adversary{cluster, choose_validators(cluster),
                draw_options(cluster.get_chain(), cluster.get_simulator().get_random())} {}

void Adversary::set_strategy(Strategy strategy) {
  strategy_ = std::move(strategy);
  std::string names;
  for (const Behavior behavior : strategy_) names += fmt::format(" {}", boost::describe::enum_to_string(behavior, ""));
  simulator_.write_trace("the adversary's strategy is:{}", names);
}

void Adversary::start_fixed_strategy() {
  has_fixed_strategy_started_ = true;
  simulator_.write_trace("the adversary starts {}", boost::describe::enum_to_string(fixed_strategy_.value(), ""));
}

Adversary::Strategy Adversary::draw_strategy() {
  Random& random = simulator_.get_random();
  Strategy strategy;
  for (std::uint64_t count = random.draw_between(1, 2); count > 0; --count) {
    strategy.push_back(
        random.draw_one_of({Behavior::equivocating_proposals, Behavior::late_proposals, Behavior::partial_proposals,
                            Behavior::stale_parents, Behavior::withheld_certificates, Behavior::withheld_payloads,
                            Behavior::unavailable_payloads, Behavior::understated_sizes, Behavior::expensive_blocks,
                            Behavior::censored_batches, Behavior::withheld_proposals, Behavior::stretched_terms,
                            Behavior::late_certificates, Behavior::repeated_batches, Behavior::false_hand_overs,
                            Behavior::early_proposals, Behavior::excluded_leaders}));
  }
  // Without the adversary's votes, an honest leader needs every honest vote.
  if (random.draw_chance(75))
    strategy.push_back(
        random.draw_one_of({Behavior::selective_votes, Behavior::withheld_votes, Behavior::partial_votes}));
  if (random.draw_chance(30)) strategy.push_back(Behavior::false_timeouts);
  if (random.draw_chance(30)) strategy.push_back(static_cast<Behavior>(random.draw_below(liar::kBehaviorCount)));
  return strategy;
}

}  // namespace furrow::sim
