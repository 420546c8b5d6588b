#include "exchange/skipped_requests.h"

#include "common/codec.h"
#include "crypto/sha256.h"

namespace furrow::exchange {
namespace {

constexpr unsigned kIndexBits = 18;

std::uint64_t compute_record_index(AccountId account, const RequestBody& request) {
  constexpr std::uint64_t kMultiplier = 0x9E37'79B9'7F4A'7C15;
  std::uint64_t hash = 0;
  for (const std::uint64_t value : {std::uint64_t{account.value}, request.expiry_ms, request.nonce})
    hash = (hash + value) * kMultiplier;
  return hash >> (64 - kIndexBits);
}

}  // namespace

SkippedRequests::SkippedRequests(state::Store& store, const ExchangeLimits& limits)
    : records_{store, 1U << kIndexBits}, accounts_{store, limits.max_accounts} {}

void SkippedRequests::record_skip(AccountId account, const RequestBody& request) {
  const std::uint64_t index = compute_record_index(account, request);
  const Hash body_hash = crypto::compute_sha256(encode(request));
  if (records_.get(index).body_hash == body_hash) return;
  AccountNumbers& numbers = accounts_.mutate(account.value);
  numbers.max_expiry_ms = std::max(numbers.max_expiry_ms, request.expiry_ms);
  records_.mutate(index) = {body_hash, ++numbers.last_number};
}

bool SkippedRequests::record_execution(AccountId account, const RequestBody& request, UnixTimeMs time_ms) {
  if (accounts_.get(account.value).max_expiry_ms < time_ms) return false;
  AccountNumbers& numbers = accounts_.mutate(account.value);
  const Record& record = records_.get(compute_record_index(account, request));
  const bool was_skipped = record.number != 0 && record.body_hash == crypto::compute_sha256(encode(request));
  const std::uint64_t number = was_skipped ? record.number : ++numbers.last_number;
  numbers.max_executed_number = std::max(numbers.max_executed_number, number);
  const auto is_new_order = [](const Action& action) { return std::holds_alternative<PlaceOrder>(action); };
  if (std::ranges::all_of(request.actions, is_new_order)) return number < numbers.max_dependent_number;
  numbers.max_dependent_number = std::max(numbers.max_dependent_number, number);
  return number < numbers.max_executed_number;
}

}  // namespace furrow::exchange
