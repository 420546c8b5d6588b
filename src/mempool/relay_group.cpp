#include "mempool/relay_group.h"

#include <cmath>

namespace furrow::mempool {

RelayGroup::RelayGroup(const ComponentContext& context, const Options& options, const LinkTable& links)
    : context_{context}, options_{options}, links_{links} {
  const auto group_count = static_cast<PeerIndex>(std::sqrt(context.chain.get_validator_count()));
  for (PeerIndex member = context.self % group_count; context.chain.is_validator(member); member += group_count) {
    members_.push_back(member);
  }
}

bool RelayGroup::is_active() const {
  const std::chrono::duration<double> block_period =
      std::max<Duration>(context_.chain.get_block_interval(), links_.get_quorum_round_trip());
  const double batches_per_s = static_cast<double>(context_.chain.get_validator_count()) / block_period.count();
  return options_.relay_group_threshold_per_s != 0 &&
         batches_per_s > static_cast<double>(options_.relay_group_threshold_per_s);
}

bool RelayGroup::should_group(const Batch& batch) const {
  return batch.get_encoded_size() <= kMaxGroupedBatchBytes && is_active();
}

std::optional<PeerIndex> RelayGroup::choose_relay() const {
  std::vector<PeerIndex> members = members_;
  std::erase_if(members, [&](PeerIndex member) { return member != context_.self && !links_.is_up(member); });
  if (3 * members.size() < 2 * members_.size()) return std::nullopt;
  return members[leader_ % members.size()];
}

Duration RelayGroup::get_added_delay() const {
  return is_active() ? kCollectionTime + links_.get_quorum_round_trip() / 2 : Duration{};
}

}  // namespace furrow::mempool
