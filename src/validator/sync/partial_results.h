#pragma once

#include "sync/download_context.h"
#include "sync/size_limit.h"

namespace furrow::sync {

// Assembles one block's results from slices. Whole pages are verified on arrival, so they can come from any peer, and
// their total needs no limit. The slices of a page that exceeds one response come from one peer.
class PartialResults {
 public:
  // A page ends with a whole receipt, and the largest receipt of any rules version is about a tenth of this.
  static constexpr std::size_t kMaxPageBytes = 256 * kMebibyte;

  // Unless `request_id` is awaited, asks the source of the open page, or else one of `peers`, for the next slice.
  void request_slice(const DownloadContext& context, Height height, std::span<const PeerIndex> peers,
                     std::optional<SyncRequestId>& request_id, NextDeadline& deadline);
  // Ignores a slice that does not continue the received bytes.
  [[nodiscard]] ResponseQuality add_slice(PeerIndex peer, const ExecutionHeader& header, const ResultsRequest& request,
                                          const ResultsResponse& response);
  void discard_open_page();

  [[nodiscard]] std::size_t get_received_bytes() const { return pages_.bytes.size(); }
  [[nodiscard]] std::size_t get_verified_bytes() const {
    return pages_.page_end_offsets.empty() ? 0 : pages_.page_end_offsets.back();
  }
  [[nodiscard]] std::size_t get_page_count() const { return pages_.get_page_count(); }
  // The peer that has sent the start of the next page.
  [[nodiscard]] std::optional<PeerIndex> get_open_page_source() const { return open_page_source_; }
  [[nodiscard]] ResultPages take_pages() { return std::exchange(pages_, {}); }

 private:
  [[nodiscard]] bool verify_new_pages(const ExecutionHeader& header, const ResultsResponse& response) const;

  ResultPages pages_;
  std::optional<PeerIndex> open_page_source_;
  SizeLimit page_limit_;
};

}  // namespace furrow::sync
