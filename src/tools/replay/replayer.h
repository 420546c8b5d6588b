#pragma once

#include "load/cluster.h"
#include "replay/action_file.h"

namespace furrow::replay {

struct ReplayOptions {
  exchange::Amount deposit_amount = 1'000'000'000'000'000;  // For each account.
  std::size_t window_size = 4'096;                          // Requests in flight.
};

struct ReplayResult {
  std::size_t fill_count = 0;
  std::size_t unfinished_cancel_line = 0;            // Of the first cancel_all whose orders may still be in the book.
  std::map<std::string, std::size_t> reject_counts;  // By reason.
};

// Funds a new key for each account name, holds each mark price at the median order price, sends the rows in order
// through the first endpoint, and writes each verified fill to `fills_output` as CSV. Fails if the cluster executes the
// rows in another order.
[[nodiscard]] Result<ReplayResult> replay_actions(load::Cluster& cluster, const std::vector<ActionRow>& rows,
                                                  const ReplayOptions& options, std::ostream& fills_output);

}  // namespace furrow::replay
