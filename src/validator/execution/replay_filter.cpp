#include "execution/replay_filter.h"

#include "crypto/sha256.h"

namespace furrow::execution {
namespace {

constexpr std::size_t kMaxRetiredIndexCount = 2;
// The reserves are these fractions of the log's capacity.
constexpr std::uint64_t kCancelReserveDivisor = 8;
constexpr std::uint64_t kSystemReserveDivisor = 64;

RequestLog::DigestPrefix get_digest_prefix(const RequestId& request_id) {
  RequestLog::DigestPrefix digest_prefix;
  std::memcpy(digest_prefix.data(), request_id.data(), sizeof digest_prefix);
  return digest_prefix;
}

}  // namespace

// Multiply-shift hashing with a secret odd multiplier. A client can search for digests with chosen bits, but cannot
// know which ones collide here.
std::uint32_t RequestFinder::compute_fingerprint(const RequestLog::DigestPrefix& digest_prefix) const {
  return static_cast<std::uint32_t>(((digest_prefix[0] * hash_seed_) & hash_mask_) >> 32U);
}

std::optional<Height> RequestFinder::find_request_height(const state::View& view, const RequestId& request_id) const {
  const auto found = indexes_.find(log_.get_bucket_number(get_expiry_ms(request_id)));
  if (found == indexes_.end()) return std::nullopt;
  const RequestLog::DigestPrefix digest_prefix = get_digest_prefix(request_id);
  const std::uint32_t position = found->second.find_position(compute_fingerprint(digest_prefix), [&](auto candidate) {
    // An unused entry is zero, and no request executes at height 0.
    const RequestLog::Entry entry = log_.get_entry(view, candidate);
    return entry.digest_prefix == digest_prefix && entry.height != Height{};
  });
  if (position == 0) return std::nullopt;
  return log_.get_entry(view, position).height;
}

ReplayFilter::ReplayFilter(state::Store& store, std::uint32_t max_lifetime_ms, std::uint64_t hash_seed,
                           std::uint32_t page_capacity, unsigned hash_bit_count)
    : max_lifetime_ms_{max_lifetime_ms},
      finder_{RequestLog{store, max_lifetime_ms, page_capacity},
              crypto::compute_sha256(encode(hash_seed)).get_prefix() | 1U, hash_bit_count} {}

void ReplayFilter::begin_block(Height height, UnixTimeMs time_ms) {
  const std::size_t previous_count = blocks_.empty() ? 0 : blocks_.back().insertions.size();
  blocks_.emplace_back(UncommittedBlock{height, time_ms}).insertions.reserve(previous_count + (previous_count / 4));
  finder_.log_.drop_expired_buckets(time_ms);
}

void ReplayFilter::discard_block() {
  for (const Insertion& insertion : blocks_.back().insertions) {
    const auto found = finder_.indexes_.find(insertion.bucket);
    found->second.erase_element(insertion.element);
    if (found->second.get_element_count() == 0) finder_.indexes_.erase(found);
  }
  blocks_.pop_back();
}

void ReplayFilter::promote_block() {
  auto& indexes = finder_.indexes_;
  const RequestLog::BucketNumber first_unexpired = finder_.log_.get_bucket_number(blocks_.front().time_ms);
  for (; !indexes.empty() && indexes.begin()->first < first_unexpired; indexes.erase(indexes.begin())) {
    if (retired_indexes_.size() == kMaxRetiredIndexCount) retired_indexes_.pop_front();
    retired_indexes_.push_back(std::move(indexes.begin()->second));
  }
  blocks_.pop_front();
}

// Under load the buckets are consecutive, which gives the offset without a search.
const PositionIndex* ReplayFilter::find_index(RequestLog::BucketNumber bucket) const {
  const auto& indexes = finder_.indexes_;
  if (indexes.empty()) return nullptr;
  auto found = indexes.nth(std::min<std::size_t>(bucket - indexes.begin()->first, indexes.size() - 1));
  if (found->first != bucket) found = indexes.find(bucket);
  return found == indexes.end() ? nullptr : &found->second;
}

// Under steady load a bucket receives about as many requests as the one before it, so its index never has to grow.
PositionIndex& ReplayFilter::get_or_add_index(RequestLog::BucketNumber bucket) {
  auto& indexes = finder_.indexes_;
  if (const PositionIndex* const index = find_index(bucket)) return const_cast<PositionIndex&>(*index);
  const auto previous = indexes.find(bucket - 1);
  const std::size_t expected_count = previous == indexes.end() ? 0 : previous->second.get_element_count();
  if (retired_indexes_.empty() || !retired_indexes_.front().try_recycle(expected_count)) {
    return indexes.try_emplace(bucket, expected_count).first->second;
  }
  PositionIndex& index = indexes.try_emplace(bucket, std::move(retired_indexes_.front())).first->second;
  retired_indexes_.pop_front();
  return index;
}

void ReplayFilter::prefetch_request(const RequestId& request_id) const {
  if (const PositionIndex* const index = find_index(finder_.log_.get_bucket_number(get_expiry_ms(request_id)))) {
    index->prefetch_slot(finder_.compute_fingerprint(get_digest_prefix(request_id)));
  }
}

bool ReplayFilter::is_congested() const {
  constexpr std::uint64_t kCongestionDivisor = 4;
  const std::uint64_t capacity = finder_.log_.get_entry_capacity();
  return capacity - finder_.log_.count_free_entries() > capacity / kCongestionDivisor;
}

std::optional<Phase> ReplayFilter::find_last_admitted_phase(std::size_t request_count) const {
  const std::uint64_t free_count = finder_.log_.count_free_entries();
  const std::uint64_t capacity = finder_.log_.get_entry_capacity();
  if (free_count >= request_count + (capacity / kCancelReserveDivisor)) return Phase::taking;
  if (free_count >= request_count + (capacity / kSystemReserveDivisor)) return Phase::cancel;
  if (free_count >= request_count) return Phase::system;
  return std::nullopt;
}

bool ReplayFilter::has_executed(const RequestId& request_id) const {
  const RequestLog& log = finder_.log_;
  const PositionIndex* const index = find_index(log.get_bucket_number(get_expiry_ms(request_id)));
  const RequestLog::DigestPrefix digest_prefix = get_digest_prefix(request_id);
  const auto is_match = [&](std::uint32_t candidate) {
    return log.get_entry(candidate).digest_prefix == digest_prefix;
  };
  return index != nullptr && index->find_position(finder_.compute_fingerprint(digest_prefix), is_match) != 0;
}

void ReplayFilter::record_request(const RequestId& request_id) {
  UncommittedBlock& block = blocks_.back();
  const RequestLog::BucketNumber bucket = finder_.log_.get_bucket_number(get_expiry_ms(request_id));
  const RequestLog::DigestPrefix digest_prefix = get_digest_prefix(request_id);
  const PositionIndex::Element element{finder_.compute_fingerprint(digest_prefix),
                                       finder_.log_.append_entry(bucket, {digest_prefix, block.height})};
  get_or_add_index(bucket).insert_element(element);
  block.insertions.push_back({bucket, element});
}

void ReplayFilter::import_request(const RequestId& request_id, Height height) {
  RequestLog& log = finder_.log_;
  log.append_entry(log.get_bucket_number(get_expiry_ms(request_id)), {get_digest_prefix(request_id), height});
}

void ReplayFilter::rebuild_indexes() {
  constexpr std::size_t kPrefetchDistance = 32;
  std::vector<PositionIndex::Element> elements;
  for (const RequestLog::BucketNumber bucket : finder_.log_.list_buckets()) {
    elements.clear();
    finder_.log_.for_each_entry(bucket, [&](const RequestLog::Entry& entry, std::uint32_t position) {
      elements.push_back({finder_.compute_fingerprint(entry.digest_prefix), position});
    });
    PositionIndex& index = finder_.indexes_.try_emplace(bucket, elements.size()).first->second;
    for (std::size_t offset = 0; offset < elements.size(); ++offset) {
      index.prefetch_slot(elements[std::min(offset + kPrefetchDistance, elements.size() - 1)].fingerprint);
      index.insert_element(elements[offset]);
    }
  }
}

}  // namespace furrow::execution
