#pragma once

#include "gateway/transport/message.h"
#include "messages/committed_history.h"
#include "protocol/client_frames.h"

namespace furrow::gateway {

// Calls visit(const Receipt&, page_index) for each receipt, in order.
template <typename Visitor>
void for_each_receipt(const ResultPages& pages, Visitor&& visit) {
  for (std::uint32_t page_index = 0; page_index < pages.get_page_count(); ++page_index) {
    for_each_encoded<Receipt>(pages.get_page(page_index), [&](const Receipt& receipt) { visit(receipt, page_index); });
  }
}

// Calls visit(const exchange::Event&, page_index) for each event, in order.
template <typename Visitor>
void for_each_event(const ResultPages& pages, Visitor&& visit) {
  for_each_receipt(pages, [&](const Receipt& receipt, std::uint32_t page_index) {
    for_each_encoded<exchange::Event>(receipt.encoded_events,
                                      [&](const exchange::Event& event) { visit(event, page_index); });
  });
}

// Builds one client's CommittedFrame values for one block.
class CommittedFrameBuilder {
 public:
  // A frame is full at this page count, so that a client can verify one while the next is in transit.
  static constexpr std::size_t kMaxPageCount = 256;

  // Receipts must be added in page order.
  void add_receipt(const FinalityProof& finality, const RequestId& request_id, const PageProof& page) {
    if (frames_.empty() || frames_.back().pages.back().page_index != page.page_index) {
      if (frames_.empty() || frames_.back().pages.size() == kMaxPageCount) frames_.push_back({finality});
      const bool is_large = page.page.size() >= kMinSharedPageBytes;
      if (is_large) large_pages_.push_back(intern_buffer(page.page));
      frames_.back().pages.push_back({page.page_index, is_large ? Bytes{} : page.page, page.path});
    }
    frames_.back().request_ids.push_back(request_id);
  }

  [[nodiscard]] std::vector<CommittedFrame> take_frames() {
    const std::vector<SharedBuffer> large_pages = std::exchange(large_pages_, {});
    auto next_page = large_pages.begin();
    for (CommittedFrame& frame : frames_) {
      for (PageProof& proof : frame.pages) {
        if (!proof.page.empty()) continue;
        const ByteView content = as_byte_view(**next_page++);
        proof.page.assign(content.begin(), content.end());
      }
    }
    return std::exchange(frames_, {});
  }

 private:
  // The builders of all waiting clients exist at the same time, so they share pages of this size.
  static constexpr std::size_t kMinSharedPageBytes = 32 * kKibibyte;

  std::vector<CommittedFrame> frames_;  // Their empty pages stand for large_pages_, in order.
  std::vector<SharedBuffer> large_pages_;
};

}  // namespace furrow::gateway
