#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <list>

#include "gateway/transport/share.h"

namespace furrow::gateway {

// Holds each connection's items in order, and serves next the connection that has been charged the least. The caller
// charges the cost of each item that it pops. One queue per QueueId and listener. For the I/O thread only.
template <typename Item>
class FairQueue {
 public:
  FairQueue(SharePointer listener_share, QueueId id) : listener_share_{std::move(listener_share)}, id_{id} {}

  [[nodiscard]] bool is_empty() const { return items_.empty(); }
  [[nodiscard]] std::size_t get_connection_count() const { return items_.size(); }
  [[nodiscard]] const Item* find_oldest_item(const SharePointer& share) const {
    const auto entry = items_.find(share);
    return entry == items_.end() ? nullptr : &entry->second.front();
  }

  void push_item(const SharePointer& share, Item item) {
    items_[share].push_back(std::move(item));
    share->set_waiting(id_, true);
  }

  // The queue must not be empty.
  [[nodiscard]] std::pair<SharePointer, Item> pop_item() {
    const auto entry = items_.find(listener_share_->select_waiting_connection(id_).shared_from_this());
    std::pair<SharePointer, Item> result{entry->first, std::move(entry->second.front())};
    entry->second.pop_front();
    if (entry->second.empty()) {
      result.first->set_waiting(id_, false);
      items_.erase(entry);
    }
    return result;
  }

  void charge_cost(Share& share, std::uint64_t cost) const { share.charge_service(id_, cost); }

 private:
  SharePointer listener_share_;
  QueueId id_;
  boost::unordered_flat_map<SharePointer, std::list<Item>> items_;
};

}  // namespace furrow::gateway
