#include "client/state_query.h"

#include <future>

namespace furrow::client {
namespace {

constexpr std::chrono::seconds kStatusTimeout{2};

Result<std::optional<json::Value>> query_endpoint(const Chain& chain, const Endpoint& endpoint,
                                                  const std::string& path) {
  const auto mismatch = find_chain_mismatch(chain, endpoint);
  if (!mismatch) return mismatch.error();
  if (*mismatch) return Error{**mismatch};
  return find_json(endpoint, path);
}

}  // namespace

Result<std::optional<std::string>> find_chain_mismatch(const Chain& chain, const Endpoint& endpoint) {
  const auto chain_id = read_field<Hash>(fetch_json(endpoint, "/v1/status", kStatusTimeout), "/chain_id");
  if (!chain_id) return chain_id.error();
  if (*chain_id == chain.get_id()) return std::optional<std::string>{};
  return std::optional{fmt::format("{} reports chain_id {}, but the genesis file has chain_id {}", endpoint.get_url(),
                                   *chain_id, chain.get_id())};
}

Result<std::optional<QueryAnswer>> query_state(const Chain& chain, std::span<const Endpoint> endpoints,
                                               const std::string& path) {
  const std::size_t required_count = std::min(chain.get_max_faulty_count() + 1, endpoints.size());
  std::size_t not_found_count = 0;
  Error last_error;
  for (std::size_t start = 0; start < endpoints.size(); start = 2 * start + 1) {
    const auto round = endpoints.subspan(start, std::min(start + 1, endpoints.size() - start));
    std::vector<std::future<Result<std::optional<json::Value>>>> responses;
    for (const Endpoint& endpoint : round) {
      responses.push_back(std::async(std::launch::async, [&] { return query_endpoint(chain, endpoint, path); }));
    }
    for (std::size_t index = 0; index < round.size(); ++index) {
      auto response = responses[index].get();
      if (response && *response) return std::optional{QueryAnswer{round[index], **std::move(response)}};
      if (response) {
        ++not_found_count;
      } else {
        last_error = response.error();
      }
    }
    if (not_found_count >= required_count) return std::optional<QueryAnswer>{};
  }
  return make_error("none of {} endpoints has an answer; {}", endpoints.size(), last_error.message);
}

}  // namespace furrow::client
