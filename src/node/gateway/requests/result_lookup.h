#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "gateway/queries/results_reader.h"
#include "gateway/requests/request_id_hash.h"
#include "protocol/client_frames.h"

namespace furrow::gateway {

// A request whose outcome is already decided: it executed at `height`, or the committed time has passed its expiry.
struct DecidedRequest {
  RequestId id;
  std::optional<Height> height;
};

// Finds the outcome of decided requests in the committed history. A request without a height is `expired` only if each
// block of its lifetime was read or is excluded by the index; otherwise it is `unknown`.
class ResultLookup {
 public:
  // The state with `committed_header` has decided `requests`.
  ResultLookup(std::shared_ptr<ResultsReader> reader, const ExecutionHeader& committed_header,
               std::uint32_t max_request_lifetime_ms, std::vector<DecidedRequest> requests, RequestIdHash hash);

  // Reads for one ReadBudget and returns the frames for the requests that this resolved. Blocks on the disk.
  [[nodiscard]] std::vector<ServerFrame> read_next_blocks();
  [[nodiscard]] bool is_finished() const { return unresolved_ids_.empty(); }

 private:
  // Returns nothing if no unread block can have the request's receipt.
  [[nodiscard]] std::optional<Height> find_next_height(const DecidedRequest& request, ReadBudget& budget);
  [[nodiscard]] HeightRange find_heights_at_time(UnixTimeMs time_ms, ReadBudget& budget);
  void collect_receipts(const ProvenResults& block, std::vector<ServerFrame>& frames);

  std::shared_ptr<ResultsReader> reader_;
  ExecutionHeader committed_header_;
  std::uint32_t max_request_lifetime_ms_;
  // In descending order of expiry, and resolved in that order.
  std::vector<DecidedRequest> requests_;
  std::size_t next_index_ = 0;
  boost::unordered_flat_set<RequestId, RequestIdHash> unresolved_ids_;
  std::map<UnixTimeMs, HeightRange> heights_by_time_;
  // The search for requests_[next_index_] continues here and goes downwards.
  Height search_height_;
  bool has_skipped_gap_ = false;
  // The latest series of consecutive heights that was read. Without an index, it spares later requests a second read.
  Height first_read_height_;
  Height last_read_height_;
};

}  // namespace furrow::gateway
