#include "client/node_status.h"

#include "client/http_client.h"
#include "client/route.h"
#include "common/clock.h"

namespace furrow::client {
namespace {

constexpr Duration kStatusTimeout = std::chrono::seconds{2};

Result<std::optional<std::string>> compare_chain_ids(const Chain& chain, const Endpoint& endpoint,
                                                     const Result<json::Value>& status) {
  const auto chain_id = read_field<Hash>(status, "/chain_id");
  if (!chain_id) return chain_id.error();
  if (*chain_id == chain.get_id()) return std::optional<std::string>{};
  return std::optional{fmt::format("{} reports chain_id {}, but the genesis file has chain_id {}", endpoint.get_url(),
                                   *chain_id, chain.get_id())};
}

}  // namespace

Result<std::optional<std::string>> find_chain_mismatch(const Chain& chain, const Endpoint& endpoint,
                                                       const std::stop_token& stop_token) {
  return compare_chain_ids(chain, endpoint,
                           fetch_json(endpoint, "/v1/status", kStatusTimeout, kDefaultLookupTimeout, stop_token));
}

std::optional<ErrorCode> find_stall_refusal(const Chain& chain, std::span<const Endpoint> endpoints, Duration timeout) {
  const MonotonicTime deadline = read_monotonic_time() + timeout;
  std::optional<ErrorCode> code;
  for (const Endpoint& endpoint : endpoints) {
    const Duration remaining_time = deadline - read_monotonic_time();
    const auto status = fetch_json(endpoint, "/v1/status", remaining_time, remaining_time);
    if (read_monotonic_time() >= deadline) return std::nullopt;
    const auto refusal = read_field<std::optional<ErrorCode>>(status, "/refusal");
    const auto mismatch = compare_chain_ids(chain, endpoint, status);
    if (!refusal || !mismatch) continue;
    if (*mismatch || !*refusal || !is_stall_refusal(**refusal)) return std::nullopt;
    code = *refusal;
  }
  return code;
}

}  // namespace furrow::client
