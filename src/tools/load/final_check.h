#pragma once

#include "load/cluster.h"
#include "load/measurement.h"

namespace furrow::load {

// What the endpoints say about one height, by URL.
struct StateHashCheck {
  Height height;
  Hash certified_state_hash;
  std::size_t agreeing_count = 0;
  std::vector<std::string> disagreeing;
  std::vector<std::string> lagging;  // Reachable, but without that height by the timeout.
  std::vector<std::string> unreachable;
  FURROW_RECORD(StateHashCheck, height, certified_state_hash, agreeing_count, disagreeing, lagging, unreachable)

  [[nodiscard]] bool is_agreeing(const client::Endpoint& endpoint) const;
};

// Compares each endpoint's state hash at the height of `certified_header` with the certified one.
[[nodiscard]] StateHashCheck check_state_hashes(const std::vector<client::Endpoint>& endpoints,
                                                const ExecutionHeader& certified_header, Duration catch_up_timeout);

// Adds the blocks that lie between observed ones and held none of the generator's requests. Each gets the time of the
// block before it.
void add_unobserved_blocks(const std::vector<client::Endpoint>& endpoints, Measurement& measurement);

}  // namespace furrow::load
