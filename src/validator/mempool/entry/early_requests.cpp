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

bool EarlyRequests::try_hold_request(EncodedRequest& request, const Connection& connection) {
  const UnixTimeMs expiry_ms = get_expiry_ms(request.id);
  const bool is_early = max_expiry_ms_ && expiry_ms > *max_expiry_ms_;
  if (!is_early && queues_.empty()) return false;
  std::vector<QueueKey> keys{read_account_key(request.bytes)};
  if (connection.second != 0) keys.emplace_back(connection);
  if (!is_early && std::ranges::none_of(keys, [&](const QueueKey& key) { return find_first_request(key).has_value(); }))
    return false;
  const Sequence sequence = next_sequence_++;
  for (const QueueKey& key : keys) queues_.emplace(key, sequence);
  size_bytes_ += request.bytes.size();
  requests_.emplace(sequence, HeldRequest{std::move(request), std::move(keys)});
  schedule_request(sequence);
  return true;
}

std::optional<EarlyRequests::Sequence> EarlyRequests::find_first_request(const QueueKey& key) const {
  const auto first = queues_.lower_bound({key, 0});
  return first != queues_.end() && first->first == key ? std::optional{first->second} : std::nullopt;
}

void EarlyRequests::schedule_request(Sequence sequence) {
  const HeldRequest& held = requests_.at(sequence);
  if (std::ranges::all_of(held.queue_keys, [&](const QueueKey& key) { return find_first_request(key) == sequence; }))
    first_expiries_.emplace(get_expiry_ms(held.request.id), sequence);
}

std::optional<EncodedRequest> EarlyRequests::take_due_request(UnixTimeMs now_ms) {
  if (queues_.empty()) return std::nullopt;
  auto first_expiry = first_expiries_.begin();
  if (first_expiry->first > max_expiry_ms_ && size_bytes_ <= kCapacityBytes) {
    // After the clock has stepped back, a request would block its account for the step's size. A block skips it
    // instead.
    first_expiry = first_expiries_.upper_bound({now_ms + max_lifetime_ms_ + max_clock_skew_ms_, next_sequence_});
    if (first_expiry == first_expiries_.end()) return std::nullopt;
  }
  const Sequence sequence = first_expiries_.extract(first_expiry).value().second;
  HeldRequest held = std::move(requests_.extract(sequence).mapped());
  size_bytes_ -= held.request.bytes.size();
  for (const QueueKey& key : held.queue_keys) {
    queues_.erase({key, sequence});
    if (const auto next_sequence = find_first_request(key)) schedule_request(*next_sequence);
  }
  return std::move(held.request);
}

}  // namespace furrow::mempool
