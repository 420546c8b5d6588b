#include "gateway/result_lookup.h"

#include "gateway/committed_frames.h"

namespace furrow::gateway {

ResultLookup::ResultLookup(std::shared_ptr<ResultsReader> reader, std::uint32_t max_request_lifetime_ms,
                           std::vector<DecidedRequest> requests)
    : reader_{std::move(reader)}, max_request_lifetime_ms_{max_request_lifetime_ms}, requests_{std::move(requests)} {
  std::ranges::sort(requests_, {}, [](const DecidedRequest& request) {
    return std::tuple{!request.height, request.height, get_expiry_ms(request.id)};
  });
  for (const DecidedRequest& request : requests_) unresolved_ids_.insert(request.id);
}

std::vector<ServerFrame> ResultLookup::read_next_blocks() {
  std::vector<ServerFrame> frames;
  ExpiredFrame expired;
  UnknownFrame unknown;
  const auto resolve_as = [&](auto& frame, const RequestId& request_id) {
    if (unresolved_ids_.erase(request_id) != 0) frame.request_ids.push_back(request_id);
  };
  for (ReadBudget budget; !is_finished() && !budget.is_exhausted();) {
    const DecidedRequest& request = requests_[next_index_];
    if (!unresolved_ids_.contains(request.id)) {
      ++next_index_;
    } else if (!request.height && scan_time_ms_ > get_expiry_ms(request.id)) {
      resolve_as(expired, request.id);
    } else if (const Result<ProvenResults> block = read_block_of(request)) {
      budget.charge_block(*block);
      collect_receipts(*block, frames);
      if (request.height) resolve_as(unknown, request.id);
    } else {
      budget.charge_failure();
      resolve_as(unknown, request.id);
    }
  }
  if (!expired.request_ids.empty()) frames.emplace_back(std::move(expired));
  if (!unknown.request_ids.empty()) frames.emplace_back(std::move(unknown));
  return frames;
}

Result<ProvenResults> ResultLookup::read_block_of(const DecidedRequest& request) {
  if (request.height) return reader_->read_results(*request.height);
  const UnixTimeMs expiry_ms = get_expiry_ms(request.id);
  const UnixTimeMs earliest_time_ms = expiry_ms - std::min<UnixTimeMs>(expiry_ms, max_request_lifetime_ms_);
  if (scan_time_ms_ < earliest_time_ms) {
    const Result<Height> earliest_height = reader_->get_history().find_height_at_time(earliest_time_ms);
    if (!earliest_height) return earliest_height.error();
    scan_height_ = std::max(scan_height_, *earliest_height);
  }
  Result<ProvenResults> block = reader_->read_results(scan_height_);
  if (block) {
    scan_height_ = block->header.height + 1;
    scan_time_ms_ = block->header.time_ms;
  }
  return block;
}

void ResultLookup::collect_receipts(const ProvenResults& block, std::vector<ServerFrame>& frames) {
  CommittedFrameBuilder builder;
  for_each_receipt(block.results->pages, [&](const Receipt& receipt, std::uint32_t page_index) {
    if (receipt.request_id && unresolved_ids_.erase(*receipt.request_id) != 0) {
      builder.add_receipt(block, *receipt.request_id, page_index);
    }
  });
  std::ranges::move(builder.take_frames(), std::back_inserter(frames));
}

}  // namespace furrow::gateway
