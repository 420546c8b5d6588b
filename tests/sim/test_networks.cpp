#include "sim/test_networks.h"

#include <numeric>

namespace furrow::sim {
namespace {

struct Topology {
  std::vector<std::size_t> validator_percents;
  std::vector<std::vector<double>> round_trips_ms;
  Duration jitter{};
  std::uint64_t lost_packets_per_million = 0;
};

Topology get_topology(TestNetwork network) {
  switch (network) {
    case TestNetwork::one_site:
      return {{100}, {{2.5}}, 500us, 0};
    case TestNetwork::three_sites:
      return {{33, 33, 34}, {{2, 18, 36}, {18, 2, 24}, {36, 24, 2}}, 4ms, 200};
    case TestNetwork::four_sites:
      return {
          {33, 33, 18, 16}, {{2, 70, 105, 215}, {70, 2, 165, 160}, {105, 165, 2, 140}, {215, 160, 140, 2}}, 8ms, 500};
    case TestNetwork::ten_regions:
      break;
  }
  // journal/latency-scenario.md names the sources of these figures.
  return {{21, 20, 4, 8, 14, 6, 4, 6, 9, 8},
          {{4, 18, 12, 23, 93, 104, 93, 153, 227, 161},       // Frankfurt
           {18, 3, 11, 31, 78, 88, 79, 148, 213, 170},        // London
           {12, 11, 3, 32, 84, 95, 86, 144, 219, 167},        // Paris
           {23, 31, 32, 3, 112, 123, 106, 173, 247, 181},     // Stockholm
           {93, 78, 84, 112, 6, 16, 17, 64, 150, 219},        // Virginia
           {104, 88, 95, 123, 16, 5, 27, 53, 136, 204},       // Ohio
           {93, 79, 86, 106, 17, 27, 4, 80, 147, 215},        // Montreal
           {153, 148, 144, 173, 64, 53, 80, 3, 108, 170},     // California
           {227, 213, 219, 247, 150, 136, 147, 108, 3, 71},   // Tokyo
           {161, 170, 167, 181, 219, 204, 215, 170, 71, 4}},  // Singapore
          8ms,
          500};
}

}  // namespace

LinkOptions make_link_options(TestNetwork network, std::size_t validator_count) {
  const Topology topology = get_topology(network);
  LinkOptions options{.jitter = topology.jitter, .lost_packets_per_million = topology.lost_packets_per_million};
  for (const std::vector<double>& row_ms : topology.round_trips_ms) {
    std::vector<Duration>& row = options.site_round_trips.emplace_back();
    for (const double round_trip_ms : row_ms) row.emplace_back(std::lround(1000 * round_trip_ms));
  }
  std::vector<std::size_t> end_percents;
  std::partial_sum(topology.validator_percents.begin(), topology.validator_percents.end(),
                   std::back_inserter(end_percents));
  for (HostIndex host = 0; host < validator_count; ++host) {
    options.host_sites.push_back(std::ranges::upper_bound(end_percents, host * 100 / validator_count) -
                                 end_percents.begin());
  }
  return options;
}

}  // namespace furrow::sim
