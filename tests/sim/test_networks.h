#pragma once

#include "sim/network.h"

namespace furrow::sim {

// The networks on which latency is reported. docs/simulator.md describes them.
enum class TestNetwork : std::uint8_t { one_site, three_sites, four_sites, ten_regions };
BOOST_DESCRIBE_ENUM(TestNetwork, one_site, three_sites, four_sites, ten_regions)

// Sets the sites, the jitter and the loss. Validators are numbered site by site.
[[nodiscard]] LinkOptions make_link_options(TestNetwork network, std::size_t validator_count);

}  // namespace furrow::sim
