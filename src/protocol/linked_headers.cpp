#include "protocol/linked_headers.h"

namespace furrow {

bool LinkedHeaders::contains(const ExecutionHeader& header) const {
  const Hash hash = hash_header(header);
  const auto checkpoint = checkpoints_.find(header.height);
  return hashes_.contains(hash) || (checkpoint != checkpoints_.end() && checkpoint->second == hash);
}

std::optional<LinkedHeaders::PageRequest> LinkedHeaders::find_next_page(Height height) const {
  const auto checkpoint = checkpoints_.lower_bound(height);
  if (checkpoint == checkpoints_.end()) return std::nullopt;
  // Twice the distance also covers the next heights of a reader that moves downwards.
  const std::uint64_t distance = std::min<std::uint64_t>(checkpoint->first.value - height.value, kMaxPageLength / 2);
  return PageRequest{checkpoint->first, checkpoint->second,
                     std::max(kMinPageLength, static_cast<std::uint32_t>(2 * distance))};
}

Result<bool> LinkedHeaders::add_page(const PageRequest& request, std::span<const ExecutionHeader> headers,
                                     Height height) {
  const bool is_reached = !headers.empty() && headers.back().height <= height;
  if (headers.size() > request.header_count || (!is_reached && headers.size() < request.header_count)) {
    return make_error("got {} headers from height {} downwards; expected {}", headers.size(), request.height,
                      request.header_count);
  }
  std::vector<Hash> hashes;
  Hash expected_hash = request.header_hash;
  for (const ExecutionHeader& header : headers) {
    if (hashes.emplace_back(hash_header(header)) != expected_hash)
      return make_error("the header of height {} does not link to height {}", header.height, request.height);
    expected_hash = header.previous_header_hash;
  }
  if (headers.size() == kMaxPageLength) add_checkpoint(headers.back());
  if (!is_reached) return false;
  for (; hashes_.size() + hashes.size() > kMaxCachedHeaders; eviction_order_.pop_front())
    hashes_.erase(eviction_order_.front());
  for (const Hash& hash : hashes) {
    if (hashes_.insert(hash).second) eviction_order_.push_back(hash);
  }
  return true;
}

}  // namespace furrow
