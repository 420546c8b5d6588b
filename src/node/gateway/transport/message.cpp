#include "gateway/transport/message.h"

#include <boost/algorithm/hex.hpp>
#include <map>
#include <mutex>

namespace furrow::gateway {

SharedBuffer intern_buffer(ByteView content) {
  static std::mutex mutex;
  // Each key points into its buffer.
  static std::map<std::string_view, std::weak_ptr<const std::string>> buffers;
  const auto delete_buffer = [](const std::string* text) {
    const std::unique_ptr<const std::string> owner{text};
    const std::lock_guard lock{mutex};
    const auto entry = buffers.find(*text);
    if (entry != buffers.end() && entry->first.data() == text->data()) buffers.erase(entry);
  };
  const std::string_view text{reinterpret_cast<const char*>(content.data()), content.size()};
  const std::lock_guard lock{mutex};
  if (const auto entry = buffers.find(text); entry != buffers.end()) {
    if (SharedBuffer existing = entry->second.lock()) return existing;
    buffers.erase(entry);  // Another thread is about to delete it.
  }
  SharedBuffer buffer{new std::string{text}, delete_buffer};
  buffers.emplace(*buffer, buffer);
  return buffer;
}

std::size_t render_verbatim(std::string_view input, std::size_t max_bytes, std::string& output) {
  input = input.substr(0, max_bytes);
  output += input;
  return input.size();
}

std::size_t render_hexadecimal(std::string_view input, std::size_t max_bytes, std::string& output) {
  input = input.substr(0, max_bytes / 2 + 1);
  const std::size_t offset = output.size();
  output.resize(offset + 2 * input.size());
  boost::algorithm::hex_lower(input.begin(), input.end(), output.data() + offset);
  return input.size();
}

std::string Message::render_whole() const {
  return MessageReader{*this}.read_piece(std::numeric_limits<std::size_t>::max());
}

std::string MessageReader::read_piece(std::size_t max_bytes) {
  const std::vector<Message::Insertion>& insertions = message_->insertions;
  const std::string_view text = message_->text;
  std::string piece;
  while (piece.size() < max_bytes && !is_finished()) {
    const std::size_t free_bytes = max_bytes - piece.size();
    const std::size_t text_end =
        insertion_index_ == insertions.size() ? text.size() : insertions[insertion_index_].text_offset;
    if (text_offset_ < text_end) {
      text_offset_ += render_verbatim(text.substr(text_offset_, text_end - text_offset_), free_bytes, piece);
      continue;
    }
    const Message::Insertion& insertion = insertions[insertion_index_];
    buffer_offset_ += insertion.render(std::string_view{*insertion.buffer}.substr(buffer_offset_), free_bytes, piece);
    if (buffer_offset_ < insertion.buffer->size()) continue;
    buffer_offset_ = 0;
    ++insertion_index_;
  }
  return piece;
}

}  // namespace furrow::gateway
