#include "gateway/transport/output_queue.h"

namespace furrow::gateway {
namespace {

// A control block, and the entries in the tables that find the allocation.
constexpr std::size_t kAllocationOverheadBytes = 160;

}  // namespace

bool MessageMemory::update_allocation(const void* address, std::size_t size_bytes, int change) {
  const std::int64_t count = reference_counts_[address] += change;
  if (count == 0) {
    reference_counts_.erase(address);
    total_bytes_ -= size_bytes;
  } else if (count == change) {
    total_bytes_ += size_bytes;
  }
  return count == 0 || count == change;
}

void MessageMemory::update_references(const Message& message, int change) {
  std::size_t size_bytes = kAllocationOverheadBytes + message.text.size() + std::span{message.insertions}.size_bytes();
  if (!update_allocation(&message, size_bytes, change)) return;
  for (const Message::Insertion& insertion : message.insertions) {
    const std::size_t buffer_bytes = kAllocationOverheadBytes + insertion.buffer->size();
    update_allocation(insertion.buffer.get(), buffer_bytes, change);
    size_bytes += buffer_bytes;
  }
  if (size_bytes > max_total_bytes_ / 8 * 7) {
    const std::size_t excess_bytes = size_bytes - max_total_bytes_ / 2;
    change > 0 ? excess_sizes_.insert(excess_bytes) : excess_sizes_.erase(excess_sizes_.find(excess_bytes));
  }
  const std::size_t uncounted_bytes = excess_sizes_.empty() ? 0 : *excess_sizes_.rbegin();
  reservation_.set_amount(total_bytes_ - std::min(total_bytes_, uncounted_bytes));
}

void OutputQueue::push_message(SharedMessage message) {
  memory_.update_references(*message, 1);
  counted_bytes_ += kEntryBytes + std::min(message->get_size(), max_counted_bytes_);
  entries_.push_back({std::move(message)});
}

OutputQueue::Piece OutputQueue::take_piece(std::size_t max_bytes) {
  MessageReader& reader = entries_.front().reader;
  Piece piece{reader.read_piece(max_bytes), reader.is_finished()};
  if (piece.is_last) pop_message();
  return piece;
}

void OutputQueue::clear_messages() {
  while (!is_empty()) pop_message();
}

void OutputQueue::pop_message() {
  const Message& message = *entries_.front().message;
  memory_.update_references(message, -1);
  counted_bytes_ -= kEntryBytes + std::min(message.get_size(), max_counted_bytes_);
  entries_.pop_front();
}

}  // namespace furrow::gateway
