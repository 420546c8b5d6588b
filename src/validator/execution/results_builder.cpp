#include "execution/results_builder.h"

namespace furrow::execution {

std::size_t ResultsBuilder::get_open_page_size() const {
  return pages_.size() - (page_end_offsets_.empty() ? 0 : page_end_offsets_.back());
}

void ResultsBuilder::add_receipt(const std::optional<RequestId>& request_id, std::span<const exchange::Event> events) {
  events_.clear();
  for (const exchange::Event& event : events) write_value(events_, event);
  add_encoded_receipt(request_id, events_.get_view());
}

void ResultsBuilder::add_encoded_receipt(const std::optional<RequestId>& request_id, ByteView encoded_events) {
  write_value(pages_, Receipt{request_id, encoded_events});
  if (get_open_page_size() >= kResultPageTargetBytes) {
    page_end_offsets_.push_back(static_cast<std::uint32_t>(pages_.size()));
  }
}

// The copy has no spare capacity, and the buffer serves the next block without growing again.
ResultPages ResultsBuilder::take_pages() {
  if (get_open_page_size() > 0) page_end_offsets_.push_back(static_cast<std::uint32_t>(pages_.size()));
  const ByteView bytes = pages_.get_view();
  ResultPages pages{{bytes.begin(), bytes.end()}, page_end_offsets_};
  clear_pages();
  return pages;
}

void ResultsBuilder::clear_pages() {
  pages_.clear();
  page_end_offsets_.clear();
}

}  // namespace furrow::execution
