#pragma once

#include <algorithm>
#include <cstddef>
#include <queue>
#include <vector>

namespace furrow::mempool {

// An amount of each resource that limits a block.
struct BlockSpace {
  std::size_t size_bytes = 0;
  std::size_t action_count = 0;
  std::size_t item_count = 0;

  template <typename Item>
  [[nodiscard]] BlockSpace operator+(const Item& item) const {
    return {size_bytes + item.size_bytes, action_count + item.action_count, item_count + 1};
  }

  // `used` must be within this space.
  [[nodiscard]] BlockSpace operator-(const BlockSpace& used) const {
    return {size_bytes - used.size_bytes, action_count - used.action_count, item_count - used.item_count};
  }

  [[nodiscard]] bool is_within(const BlockSpace& limit) const {
    return size_bytes <= limit.size_bytes && action_count <= limit.action_count && item_count <= limit.item_count;
  }

  // The largest share of any resource in `limit`.
  [[nodiscard]] double get_dominant_share(const BlockSpace& limit) const {
    const auto get_share = [](std::size_t used, std::size_t total) {
      return static_cast<double>(used) / static_cast<double>(std::max<std::size_t>(total, 1));
    };
    return std::max({get_share(size_bytes, limit.size_bytes), get_share(action_count, limit.action_count),
                     get_share(item_count, limit.item_count)});
  }
};

// Shortens each queue so that together they fit `limit`. The first half of it goes to the first item of each queue, in
// the queues' order, so that a large item is not passed over forever. Each further item comes from the queue that then
// has the smallest dominant share, so a flood of bytes, actions or items delays only its own queue. An Item has the
// members `size_bytes` and `action_count`.
template <typename Item>
void truncate_to_fair_shares(std::vector<std::vector<Item>>& queues, const BlockSpace& limit) {
  std::vector<BlockSpace> shares(queues.size());
  using Turn = std::pair<double, std::size_t>;
  std::priority_queue<Turn, std::vector<Turn>, std::greater<>> turns;
  const auto schedule_turn = [&](std::size_t index) {
    const BlockSpace& share = shares[index];
    if (share.item_count == queues[index].size()) return;
    turns.emplace((share + queues[index][share.item_count]).get_dominant_share(limit), index);
  };
  BlockSpace total;
  const auto take_item = [&](std::size_t index) {
    const Item& item = queues[index][shares[index].item_count];
    if (!(total + item).is_within(limit)) return false;
    total = total + item;
    shares[index] = shares[index] + item;
    return true;
  };
  constexpr double kOrderedShare = 0.5;
  for (std::size_t index = 0; index < queues.size(); ++index) {
    if (queues[index].empty()) continue;
    if (total.item_count == 0 || (total + queues[index].front()).get_dominant_share(limit) <= kOrderedShare)
      take_item(index);
    schedule_turn(index);
  }
  while (!turns.empty()) {
    const std::size_t index = turns.top().second;
    turns.pop();
    if (take_item(index)) schedule_turn(index);
  }
  for (std::size_t index = 0; index < queues.size(); ++index) queues[index].resize(shares[index].item_count);
}

}  // namespace furrow::mempool
