#include "mempool/entry/early_requests.h"

namespace furrow::mempool {
namespace {

PublicKey read_account_key(ByteView encoded_request) {
  Reader reader{encoded_request};
  exchange::RequestBody body;
  read_value(reader, body.signer);
  read_value(reader, body.owner);
  return exchange::get_account_key(body);
}

}  // namespace

bool EarlyRequests::try_hold_request(EncodedRequest& request) {
  const UnixTimeMs expiry_ms = get_expiry_ms(request.id);
  const bool is_early = max_expiry_ms_ && expiry_ms > *max_expiry_ms_;
  if (!is_early && queues_.empty()) return false;
  const PublicKey account_key = read_account_key(request.bytes);
  if (!is_early && !queues_.contains(account_key)) return false;
  const auto [queue, is_new] = queues_.try_emplace(account_key);
  if (is_new) first_expiries_.emplace(expiry_ms, queue);
  size_bytes_ += request.bytes.size();
  queue->second.push_back(std::move(request));
  return true;
}

std::optional<EncodedRequest> EarlyRequests::take_due_request(UnixTimeMs now_ms) {
  if (queues_.empty()) return std::nullopt;
  auto first_expiry = first_expiries_.begin();
  if (first_expiry->first > max_expiry_ms_ && size_bytes_ <= kCapacityBytes) {
    // After the clock has stepped back, a request would block its account for the step's size. A block skips it
    // instead.
    first_expiry = first_expiries_.upper_bound(now_ms + max_lifetime_ms_ + max_clock_skew_ms_);
    if (first_expiry == first_expiries_.end()) return std::nullopt;
  }
  const Queues::iterator queue = first_expiries_.extract(first_expiry).mapped();
  EncodedRequest request = std::move(queue->second.front());
  queue->second.pop_front();
  size_bytes_ -= request.bytes.size();
  if (queue->second.empty()) {
    queues_.erase(queue);
  } else {
    first_expiries_.emplace(get_expiry_ms(queue->second.front().id), queue);
  }
  return request;
}

}  // namespace furrow::mempool
