#include "load/final_check.h"

#include <future>

#include "client/http_client.h"
#include "common/clock.h"

namespace furrow::load {
namespace {

struct EndpointAnswer {
  bool is_reachable = false;
  std::optional<Hash> state_hash;
};

std::string make_block_path(std::uint64_t height) { return fmt::format("/v1/blocks/{}", height); }

EndpointAnswer poll_state_hash(const client::Endpoint& endpoint, Height height, MonotonicTime deadline) {
  constexpr std::chrono::milliseconds kPollInterval{100};
  while (client::fetch_json(endpoint, "/v1/status")) {
    const auto hash =
        client::read_field<Hash>(client::fetch_json(endpoint, make_block_path(height.value)), "/state_hash");
    if (hash) return {true, *hash};
    if (read_monotonic_time() >= deadline) return {.is_reachable = true};
    std::this_thread::sleep_for(kPollInterval);
  }
  return {};
}

}  // namespace

bool StateHashCheck::is_agreeing(const client::Endpoint& endpoint) const {
  const std::string url = endpoint.get_url();
  return std::ranges::count(disagreeing, url) + std::ranges::count(lagging, url) +
             std::ranges::count(unreachable, url) ==
         0;
}

StateHashCheck check_state_hashes(const std::vector<client::Endpoint>& endpoints,
                                  const ExecutionHeader& certified_header, Duration catch_up_timeout) {
  StateHashCheck check{certified_header.height, certified_header.state_hash};
  std::vector<std::future<EndpointAnswer>> answers;
  answers.reserve(endpoints.size());
  for (const client::Endpoint& endpoint : endpoints) {
    answers.push_back(std::async(std::launch::async, poll_state_hash, endpoint, check.height,
                                 read_monotonic_time() + catch_up_timeout));
  }
  for (std::size_t index = 0; index < endpoints.size(); ++index) {
    const EndpointAnswer answer = answers[index].get();
    if (answer.state_hash == check.certified_state_hash) {
      ++check.agreeing_count;
    } else {
      auto& urls = answer.state_hash ? check.disagreeing : answer.is_reachable ? check.lagging : check.unreachable;
      urls.push_back(endpoints[index].get_url());
    }
  }
  return check;
}

void add_unobserved_blocks(const std::vector<client::Endpoint>& endpoints, Measurement& measurement) {
  if (measurement.blocks.empty()) return;
  for (auto height = measurement.blocks.begin()->first; height < measurement.blocks.rbegin()->first; ++height) {
    if (measurement.blocks.contains(height)) continue;
    // block_id is null at a height that a view change skipped.
    if (client::read_field<Hash>(fetch_from_any(endpoints, make_block_path(height)), "/block_id")) {
      measurement.blocks.emplace(height,
                                 ObservedBlock{std::prev(measurement.blocks.lower_bound(height))->second.time_ms});
    }
  }
}

}  // namespace furrow::load
