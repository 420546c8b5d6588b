#include "execution/block_order.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <numeric>

namespace furrow::execution {
namespace {

// Calls visit(batch index, request) for each well-formed request with a valid signature.
template <typename Visitor>
void for_each_signed_request(const BlockInput& input, const Visitor& visit) {
  std::span<const std::uint32_t> invalid_indexes = input.invalid_signature_indexes;
  std::uint32_t first_entry_index = 0;
  for (std::uint32_t batch_index = 0; batch_index < input.checks.size(); ++batch_index) {
    for (const CheckedBatch::Request& request : input.checks[batch_index]->requests) {
      const bool is_forged =
          !invalid_indexes.empty() && invalid_indexes.front() == first_entry_index + request.entry_index;
      if (is_forged) invalid_indexes = invalid_indexes.subspan(1);
      if (!is_forged) visit(batch_index, request);
    }
    first_entry_index += input.checks[batch_index]->entry_count;
  }
}

// A stable counting sort.
std::vector<BlockRequest> sort_by_phase(const std::vector<BlockRequest>& requests) {
  std::array<std::size_t, kPhaseCount> offsets{};
  for (const BlockRequest& request : requests) ++offsets[static_cast<std::size_t>(request.phase)];
  std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), std::size_t{0});
  std::vector<BlockRequest> sorted(requests.size());
  for (const BlockRequest& request : requests) sorted[offsets[static_cast<std::size_t>(request.phase)]++] = request;
  return sorted;
}

}  // namespace

std::vector<BlockRequest> BlockOrder::order_requests(const BlockInput& input) {
  std::vector<BlockRequest> requests = collect_requests(input);
  assign_phases(input, requests);
  return sort_by_phase(requests);
}

std::vector<BlockRequest> BlockOrder::collect_requests(const BlockInput& input) const {
  std::size_t request_count = 0;
  for (const auto& check : input.checks) request_count += check->requests.size();
  const std::optional<Phase> last_phase = filter_.find_last_admitted_phase(request_count);
  std::vector<BlockRequest> requests;
  requests.reserve(request_count);
  for_each_signed_request(input, [&](std::uint32_t batch_index, const CheckedBatch::Request& request) {
    if (request.phase <= last_phase && filter_.is_current(request.id))
      requests.push_back({&request, batch_index, request.phase});
  });
  return requests;
}

auto BlockOrder::link_accounts(const std::vector<BlockRequest>& requests) const -> std::vector<AccountLink> {
  const auto hash_key = [&](const PublicKey* key) -> std::size_t { return hasher_.hash_key(*key); };
  const auto is_same_key = [](const PublicKey* left, const PublicKey* right) { return *left == *right; };
  boost::unordered_flat_map<const PublicKey*, AccountLink, decltype(hash_key), decltype(is_same_key)> accounts{
      0, hash_key, is_same_key};
  accounts.reserve(requests.size());
  std::vector<AccountLink> links(requests.size());
  for (auto index = static_cast<std::uint32_t>(requests.size()); index-- > 0;) {
    const BlockRequest& request = requests[index];
    AccountLink& link =
        accounts.try_emplace(&request.checked->account_key, AccountLink{index, Phase::taking}).first->second;
    links[index] = link;
    link.earliest_later_phase = std::min(link.earliest_later_phase, request.phase);
  }
  return links;
}

// Delays each request to the phase of its account's earlier ones. The links only avoid lookups that decide nothing.
void BlockOrder::assign_phases(const BlockInput& input, std::vector<BlockRequest>& requests) {
  const std::vector<AccountLink> links = link_accounts(requests);
  std::vector<Phase> account_phases(requests.size());  // By AccountLink::last_request_index.
  for (std::size_t index = 0; index < requests.size(); ++index) {
    BlockRequest& request = requests[index];
    Phase& account_phase = account_phases[links[index].last_request_index];
    request.phase = std::max(request.phase, account_phase);
    if (request.phase != Phase::taking && request.checked->has_replacement) {
      request.decode_body(input, body_);
      if (exchange_.replaces_taking_order(body_)) request.phase = Phase::taking;
    }
    const bool delays_later_request = request.phase > std::max(account_phase, links[index].earliest_later_phase);
    if (delays_later_request && is_new_and_authorized(input, request)) account_phase = request.phase;
  }
}

// Anyone can repeat an account's old request, or sign one that names the account. Neither may delay its cancels.
bool BlockOrder::is_new_and_authorized(const BlockInput& input, const BlockRequest& request) {
  if (filter_.has_executed(request.checked->id)) return false;
  if (request.checked->is_signed_by_owner) return true;
  request.decode_body(input, body_);
  return exchange_.is_trade_key(request.checked->account_key, body_.signer);
}

std::vector<RequestsSkipped::BatchOutcomes> list_skipped_requests(const BlockInput& input,
                                                                  std::span<const BlockRequest> requests) {
  using Outcome = RequestsSkipped::Outcome;
  std::size_t entry_count = 0;
  for (const auto& check : input.checks) entry_count += check->entry_count;
  if (requests.size() == entry_count && std::ranges::all_of(requests, &BlockRequest::has_executed)) return {};

  std::vector<RequestsSkipped::BatchOutcomes> batches;
  batches.reserve(input.checks.size());
  for (std::uint32_t batch_index = 0; batch_index < input.checks.size(); ++batch_index) {
    batches.push_back({batch_index, std::vector(input.checks[batch_index]->entry_count, Outcome::invalid)});
  }
  for_each_signed_request(input, [&](std::uint32_t batch_index, const CheckedBatch::Request& request) {
    batches[batch_index].outcomes[request.entry_index] = Outcome::ignored;
  });
  for (const BlockRequest& request : requests) {
    if (request.has_executed) batches[request.batch_index].outcomes[request.checked->entry_index] = Outcome::executed;
  }
  std::erase_if(batches, [](const auto& batch) {
    return std::ranges::count(batch.outcomes, Outcome::executed) == std::ssize(batch.outcomes);
  });
  return batches;
}

}  // namespace furrow::execution
