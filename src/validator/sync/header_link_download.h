#pragma once

#include "protocol/linked_headers.h"
#include "sync/download_context.h"

namespace furrow::sync {

// Follows the header chain from a checkpoint down to one header, which retired keys have certified.
class HeaderLinkDownload {
 public:
  // After this many responses in a row without progress, it gives up: a false header can be below all true ones.
  static constexpr std::size_t kMaxUselessResponses = 24;

  // `linked_headers` has a checkpoint at or above `header`, and outlives this object.
  HeaderLinkDownload(LinkedHeaders& linked_headers, const ExecutionHeader& header, PeerIndex source);

  [[nodiscard]] HeadersRequest make_request() const;
  [[nodiscard]] bool is_awaited(const HeadersRequest& request) const { return request.heights.last == lowest_height_; }
  // `response` answers an awaited request, and is null if it is an UnavailableResponse.
  [[nodiscard]] ResponseQuality add_response(const HeadersResponse* response);

  [[nodiscard]] bool is_finished() const { return is_decided_ || useless_count_ >= kMaxUselessResponses; }
  // The source of the header, if the finished download shows that the header is false.
  [[nodiscard]] std::optional<PeerIndex> find_faulty_source() const;

 private:
  void start_page();
  void add_headers(std::span<const ExecutionHeader> descending_headers);

  LinkedHeaders& linked_headers_;
  ExecutionHeader header_;
  PeerIndex source_;
  LinkedHeaders::PageRequest page_request_;
  std::vector<ExecutionHeader> page_;  // Descending.
  // Of the last header of page_, or of the checkpoint. Each response must end with that header.
  Height lowest_height_;
  Hash lowest_hash_;
  // A peer answers from the start of a range, up to a size. So this shrinks until a response reaches the end.
  std::uint64_t height_count_ = LinkedHeaders::kMinPageLength;
  std::size_t useless_count_ = 0;
  bool is_decided_ = false;
};

}  // namespace furrow::sync
