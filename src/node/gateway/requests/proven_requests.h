#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "gateway/requests/request_id_hash.h"

namespace furrow::gateway {

// The requests that peers have proven to be committed above this node's state. It extends that state's duplicate
// filter, so that a resend is not submitted again.
class ProvenRequests {
 public:
  explicit ProvenRequests(RequestIdHash hash) : request_ids_{0, hash} {}

  [[nodiscard]] bool contains(const RequestId& request_id) const {
    return !request_ids_.empty() && request_ids_.contains(request_id);
  }

  void add_request(const RequestId& request_id, Height height) {
    if (request_ids_.insert(request_id).second) entries_.emplace_back(height, request_id);
    if (entries_.size() > kMaxCount) remove_oldest();
  }

  void remove_up_to(Height height) {
    while (!entries_.empty() && entries_.front().first <= height) remove_oldest();
  }

 private:
  static constexpr std::size_t kMaxCount = 200'000;

  void remove_oldest() {
    request_ids_.erase(entries_.front().second);
    entries_.pop_front();
  }

  boost::unordered_flat_set<RequestId, RequestIdHash> request_ids_;
  std::deque<std::pair<Height, RequestId>> entries_;
};

}  // namespace furrow::gateway
