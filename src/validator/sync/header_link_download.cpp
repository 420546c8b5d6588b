#include "sync/header_link_download.h"

#include "common/assert.h"

namespace furrow::sync {
namespace {

// The known header and one before it.
constexpr std::uint64_t kMinHeightCount = 2;

}  // namespace

HeaderLinkDownload::HeaderLinkDownload(LinkedHeaders& linked_headers, const ExecutionHeader& header, PeerIndex source)
    : linked_headers_{linked_headers}, header_{header}, source_{source} {
  start_page();
}

void HeaderLinkDownload::start_page() {
  page_request_ = linked_headers_.find_next_page(header_.height).value();
  page_.clear();
  lowest_height_ = page_request_.height;
  lowest_hash_ = page_request_.header_hash;
  is_decided_ = lowest_height_ == header_.height;
}

HeadersRequest HeaderLinkDownload::make_request() const {
  return {{lowest_height_ - std::min(height_count_, lowest_height_.value), lowest_height_}};
}

ResponseQuality HeaderLinkDownload::add_response(const HeadersResponse* response) {
  ++useless_count_;
  std::vector<ExecutionHeader> headers;
  if (response != nullptr) {
    for (const FinalityProof& proof : response->proofs) {
      if (!proof.certificate.data.committed_header) return ResponseQuality::invalid;
      headers.insert(headers.end(), proof.headers.begin(), proof.headers.end());
      headers.push_back(*proof.certificate.data.committed_header);
    }
  }
  const auto lowest = std::ranges::find(headers, lowest_height_, &ExecutionHeader::height);
  if (lowest == headers.end()) {
    height_count_ = std::max(height_count_ / 2, kMinHeightCount);
    return ResponseQuality::unavailable;
  }
  headers.erase(std::next(lowest), headers.end());
  std::ranges::reverse(headers);
  Hash expected_hash = lowest_hash_;
  for (const ExecutionHeader& header : headers) {
    if (hash_header(header) != std::exchange(expected_hash, header.previous_header_hash))
      return ResponseQuality::invalid;
  }
  if (headers.size() == 1) {  // View changes may have skipped all other heights of the range.
    height_count_ = std::min(2 * height_count_, lowest_height_.value);
    return ResponseQuality::unavailable;
  }
  height_count_ = std::min<std::uint64_t>(2 * height_count_, LinkedHeaders::kMaxPageLength);
  useless_count_ = 0;
  add_headers(std::span{headers}.subspan(page_.empty() ? 0 : 1));
  return ResponseQuality::useful;
}

void HeaderLinkDownload::add_headers(std::span<const ExecutionHeader> descending_headers) {
  const std::size_t count = std::min(descending_headers.size(), page_request_.header_count - page_.size());
  page_.insert(page_.end(), descending_headers.begin(),
               descending_headers.begin() + static_cast<std::ptrdiff_t>(count));
  lowest_height_ = page_.back().height;
  lowest_hash_ = hash_header(page_.back());
  if (page_.size() < page_request_.header_count && lowest_height_ > header_.height) return;
  const Result<bool> is_reached = linked_headers_.add_page(page_request_, page_, header_.height);
  FURROW_ASSERT(is_reached.has_value(), "{}", is_reached.error().message);
  is_decided_ = *is_reached;
  if (!is_decided_) start_page();
}

std::optional<PeerIndex> HeaderLinkDownload::find_faulty_source() const {
  return is_decided_ && !linked_headers_.contains(header_) ? std::optional{source_} : std::nullopt;
}

}  // namespace furrow::sync
