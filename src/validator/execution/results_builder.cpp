#include "execution/results_builder.h"

namespace furrow::execution {

void ReceiptBuffer::add_receipt(const std::optional<RequestId>& request_id, std::span<const exchange::Event> events) {
  events_.clear();
  for (const exchange::Event& event : events) write_value(events_, event);
  write_value(receipts_, Receipt{request_id, events_.get_view()});
  end_offsets_.push_back(static_cast<std::uint32_t>(receipts_.size()));
}

std::size_t ResultsBuilder::get_open_page_offset() const {
  return page_end_offsets_.empty() ? 0 : page_end_offsets_.back();
}

void ResultsBuilder::add_receipts(ReceiptBuffer& buffer) {
  move_receipts(pending_);
  move_receipts(buffer);
}

void ResultsBuilder::move_receipts(ReceiptBuffer& buffer) {
  for (const std::uint32_t buffer_offset : buffer.end_offsets_) {
    const auto end_offset = static_cast<std::uint32_t>(pages_.size() + buffer_offset);
    if (end_offset - get_open_page_offset() >= kResultPageTargetBytes) page_end_offsets_.push_back(end_offset);
  }
  pages_.write_bytes(buffer.receipts_.get_view());
  buffer.receipts_.clear();
  buffer.end_offsets_.clear();
}

// The copy has no spare capacity, and the buffer serves the next block without growing again.
ResultPages ResultsBuilder::take_pages() {
  move_receipts(pending_);
  if (pages_.size() > get_open_page_offset()) page_end_offsets_.push_back(static_cast<std::uint32_t>(pages_.size()));
  const ByteView bytes = pages_.get_view();
  ResultPages pages{{bytes.begin(), bytes.end()}, page_end_offsets_};
  clear_pages();
  return pages;
}

void ResultsBuilder::clear_pages() {
  move_receipts(pending_);
  pages_.clear();
  page_end_offsets_.clear();
}

}  // namespace furrow::execution
