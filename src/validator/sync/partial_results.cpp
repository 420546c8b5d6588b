#include "sync/partial_results.h"

namespace furrow::sync {
namespace {

constexpr std::uint64_t kExpectedMaxPageBytes = 256 * kKibibyte;

}  // namespace

void PartialResults::request_slice(const DownloadContext& context, Height height, std::span<const PeerIndex> peers,
                                   std::optional<SyncRequestId>& request_id, NextDeadline& deadline) {
  RequestPool& pool = context.pool;
  const bool has_failed = request_id && !pool.is_awaited(request_id);
  if (const auto peer = open_page_source_;
      peer && (has_failed || !context.links.is_up(*peer) || pool.is_banned(*peer, deadline.get_now()))) {
    discard_open_page();
  }
  // Each slice costs a round trip, so their size doubles.
  const auto size_bytes = static_cast<std::uint32_t>(
      std::clamp<std::size_t>(get_received_bytes(), pool.scale_response_bytes(get_response_bytes(context.options)),
                              pool.scale_response_bytes(kMaxSyncResponseBytes)));
  pool.ensure_request(request_id, ResultsRequest{height, get_received_bytes(), size_bytes},
                      open_page_source_ ? std::span<const PeerIndex>{&*open_page_source_, 1} : peers, deadline);
}

ResponseQuality PartialResults::add_slice(PeerIndex peer, const ExecutionHeader& header, const ResultsRequest& request,
                                          const ResultsResponse& response) {
  const ResponseQuality quality =
      request.offset == get_verified_bytes() ? ResponseQuality::useful : ResponseQuality::continuation;
  if (request.offset != get_received_bytes() || open_page_source_.value_or(peer) != peer) return quality;
  pages_.bytes.insert(pages_.bytes.end(), response.bytes.begin(), response.bytes.end());
  if (verify_new_pages(header, response)) {
    std::ranges::copy(response.page_end_offsets, std::back_inserter(pages_.page_end_offsets));
    open_page_source_.reset();
    return quality;
  }
  const std::size_t open_bytes = get_received_bytes() - get_verified_bytes();
  const bool is_valid =
      response.page_end_offsets.empty() && response.bytes.size() == request.size && open_bytes < kMaxPageBytes;
  if (is_valid && page_limit_.admit_size(open_bytes, kExpectedMaxPageBytes)) {
    open_page_source_ = peer;
    return quality;
  }
  discard_open_page();
  return is_valid ? ResponseQuality::oversized : ResponseQuality::invalid;
}

void PartialResults::discard_open_page() {
  pages_.bytes.resize(get_verified_bytes());
  if (pages_.bytes.capacity() / 2 > pages_.bytes.size()) pages_.bytes.shrink_to_fit();
  open_page_source_.reset();
}

bool PartialResults::verify_new_pages(const ExecutionHeader& header, const ResultsResponse& response) const {
  const std::vector<std::uint32_t>& end_offsets = response.page_end_offsets;
  if (end_offsets.empty() || end_offsets.size() > header.result_page_count || !std::ranges::is_sorted(end_offsets) ||
      end_offsets.front() < get_verified_bytes() || end_offsets.back() != get_received_bytes()) {
    return false;
  }
  std::vector<ByteView> pages;
  pages.reserve(end_offsets.size());
  for (std::size_t offset = get_verified_bytes(); const std::uint32_t end_offset : end_offsets) {
    pages.push_back(ByteView{pages_.bytes}.first(end_offset).subspan(std::exchange(offset, end_offset)));
  }
  return crypto::compute_merkle_range_root(pages, get_page_count(), header.result_page_count, response.path) ==
         header.results_root;
}

}  // namespace furrow::sync
