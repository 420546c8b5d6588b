#pragma once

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
      frames_.back().pages.push_back(page);
    }
    frames_.back().request_ids.push_back(request_id);
  }

  [[nodiscard]] std::vector<CommittedFrame> take_frames() { return std::exchange(frames_, {}); }

 private:
  std::vector<CommittedFrame> frames_;
};

}  // namespace furrow::gateway
