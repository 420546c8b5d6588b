#include "execution/results_builder.h"

namespace furrow::execution {
namespace {

// With its fields inlined, each integer's length has its own entry in the branch predictor.
template <typename T>
[[gnu::flatten]] bool try_write_event(Writer& writer, const exchange::Event& event) {
  const T* const alternative = std::get_if<T>(&event);
  if (alternative == nullptr) return false;
  static_assert(boost::mp11::mp_find<exchange::Event, T>::value < Codec<exchange::Event>::kFirstDelimitedIndex);
  writer.write_varint(event.index());
  write_value(writer, *alternative);
  return true;
}

template <typename... FrequentEvents>
void write_event(Writer& writer, const exchange::Event& event) {
  if (!(try_write_event<FrequentEvents>(writer, event) || ...)) write_value(writer, event);
}

}  // namespace

std::size_t ResultsBuilder::get_open_page_size() const {
  return pages_.size() - (page_end_offsets_.empty() ? 0 : page_end_offsets_.back());
}

void ResultsBuilder::add_receipt(const std::optional<RequestId>& request_id, std::span<const exchange::Event> events) {
  events_.clear();
  for (const exchange::Event& event : events) {
    write_event<exchange::OrderPlaced, exchange::OrderCancelled, exchange::Fill, exchange::OrderReplaced>(events_,
                                                                                                          event);
  }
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
