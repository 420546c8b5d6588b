#pragma once

#include "mempool/options.h"
#include "messages/component.h"
#include "messages/link_table.h"

namespace furrow::mempool {

// With short blocks, every author sending a small batch to every peer for each block is n^2 messages. Instead, about
// sqrt(n) authors form a group, and one of them relays the group's batches to each peer in one message.
class RelayGroup {
 public:
  // A larger batch is worth a message of its own.
  static constexpr std::size_t kMaxGroupedBatchBytes = 4 * kKibibyte;
  static constexpr std::size_t kMaxBatchCount = 16;  // In one message.
  // The members seal at about the same time. Their relay waits this long after the first batch for the others.
  static constexpr std::chrono::milliseconds kCollectionTime{3};

  RelayGroup(const ComponentContext& context, const Options& options, const LinkTable& links);

  // The relay changes with the leader, which spreads the upload over the members.
  void set_leader(PeerIndex leader) { leader_ = leader; }

  [[nodiscard]] bool should_group(const Batch& batch) const;
  // This validator or a connected peer. Empty if over a third of the members are disconnected.
  [[nodiscard]] std::optional<PeerIndex> choose_relay() const;
  // How much longer a batch takes to spread than if it were sent directly.
  [[nodiscard]] Duration get_added_delay() const;

 private:
  [[nodiscard]] bool is_active() const;

  const ComponentContext& context_;
  Options options_;
  const LinkTable& links_;
  std::vector<PeerIndex> members_;
  PeerIndex leader_ = 0;
};

}  // namespace furrow::mempool
