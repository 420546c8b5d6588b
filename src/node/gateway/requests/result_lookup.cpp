#include "gateway/requests/result_lookup.h"

#include "gateway/committed_frames.h"

namespace furrow::gateway {

namespace {

// Lifetimes are widened to multiples of this, so that requests share the searches for their first and last heights.
constexpr UnixTimeMs kTimeResolutionMs = 1'000;
constexpr std::size_t kReadsPerTimeSearch = 32;

}  // namespace

ResultLookup::ResultLookup(std::shared_ptr<ResultsReader> reader, const ExecutionHeader& committed_header,
                           std::uint32_t max_request_lifetime_ms, std::vector<DecidedRequest> requests,
                           RequestIdHash hash)
    : reader_{std::move(reader)},
      committed_header_{committed_header},
      max_request_lifetime_ms_{max_request_lifetime_ms},
      requests_{std::move(requests)},
      unresolved_ids_{2 * requests_.size(), hash},
      search_height_{committed_header.height} {
  std::ranges::sort(requests_, std::greater{}, [](const DecidedRequest& request) { return get_expiry_ms(request.id); });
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
      search_height_ = committed_header_.height;
      has_skipped_gap_ = false;
      continue;
    }
    budget.charge_reads();
    const std::optional<Height> height = find_next_height(request, budget);
    if (!height) {
      has_skipped_gap_ ? resolve_as(unknown, request.id) : resolve_as(expired, request.id);
      continue;
    }
    if (const Result<ProvenResults> block = reader_->read_results(*height)) {
      budget.charge_block(*block);
      collect_receipts(*block, frames);
      if (*height + 1 != first_read_height_) last_read_height_ = *height;
      first_read_height_ = *height;
      search_height_ = *height - 1;
    } else {
      has_skipped_gap_ = true;
      search_height_ = reader_->get_history().find_stored_height(*height - 1);
    }
    if (request.height) resolve_as(unknown, request.id);
  }
  if (!expired.request_ids.empty()) frames.emplace_back(std::move(expired));
  if (!unknown.request_ids.empty()) frames.emplace_back(std::move(unknown));
  return frames;
}

std::optional<Height> ResultLookup::find_next_height(const DecidedRequest& request, ReadBudget& budget) {
  if (request.height) return request.height;
  const auto round_down = [](UnixTimeMs time_ms) { return time_ms - time_ms % kTimeResolutionMs; };
  const UnixTimeMs expiry_ms = get_expiry_ms(request.id);
  if (const UnixTimeMs end_ms = round_down(expiry_ms) + kTimeResolutionMs; end_ms <= committed_header_.time_ms) {
    search_height_ = std::min(search_height_, find_heights_at_time(end_ms, budget).last);
  }
  const UnixTimeMs start_ms = round_down(expiry_ms - std::min<UnixTimeMs>(expiry_ms, max_request_lifetime_ms_));
  const Height start_height = find_heights_at_time(start_ms, budget).after + 1;
  const auto find_candidate = [&] {
    return reader_->get_index().find_candidate(history_index::make_request_key(request.id), start_height,
                                               search_height_);
  };
  const std::optional<Height> height = find_candidate();
  if (!height || *height < first_read_height_ || *height > last_read_height_) return height;
  search_height_ = first_read_height_ - 1;
  return find_candidate();
}

HeightRange ResultLookup::find_heights_at_time(UnixTimeMs time_ms, ReadBudget& budget) {
  if (!heights_by_time_.contains(time_ms)) {
    budget.charge_reads(kReadsPerTimeSearch);
    heights_by_time_.emplace(time_ms, reader_->get_history().find_heights_at_time(time_ms));
  }
  return heights_by_time_.at(time_ms);
}

void ResultLookup::collect_receipts(const ProvenResults& block, std::vector<ServerFrame>& frames) {
  CommittedFrameBuilder builder;
  for_each_receipt(block.results->pages, [&](const Receipt& receipt, std::uint32_t page_index) {
    if (receipt.request_id && unresolved_ids_.erase(*receipt.request_id) != 0) {
      builder.add_receipt(block.finality, *receipt.request_id, make_page_proof(*block.results, page_index));
    }
  });
  std::ranges::move(builder.take_frames(), std::back_inserter(frames));
}

}  // namespace furrow::gateway
