#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "gateway/results_reader.h"
#include "protocol/client_frames.h"

namespace furrow::gateway {

// A request whose outcome is already decided: it executed at `height`, or the committed time has passed its expiry.
struct DecidedRequest {
  RequestId id;
  std::optional<Height> height;
};

// Finds the outcome of decided requests in the committed history. A request without a height is `expired` only if every
// block of its lifetime was read; if one cannot be read, it is `unknown`.
class ResultLookup {
 public:
  ResultLookup(std::shared_ptr<ResultsReader> reader, std::uint32_t max_request_lifetime_ms,
               std::vector<DecidedRequest> requests);

  // Reads for one ReadBudget and returns the frames for the requests that this resolved. Blocks on the disk.
  [[nodiscard]] std::vector<ServerFrame> read_next_blocks();
  [[nodiscard]] bool is_finished() const { return unresolved_ids_.empty(); }

 private:
  [[nodiscard]] Result<ProvenResults> read_block_of(const DecidedRequest& request);
  void collect_receipts(const ProvenResults& block, std::vector<ServerFrame>& frames);

  std::shared_ptr<ResultsReader> reader_;
  std::uint32_t max_request_lifetime_ms_;
  // Ordered by height and then by expiry, and resolved in that order.
  std::vector<DecidedRequest> requests_;
  std::size_t next_index_ = 0;
  boost::unordered_flat_set<RequestId> unresolved_ids_;
  // Each block below it was searched, or precedes the lifetime of every unresolved request without a height.
  Height scan_height_{1};
  // The time of the last block searched for requests without a height.
  UnixTimeMs scan_time_ms_ = 0;
};

}  // namespace furrow::gateway
