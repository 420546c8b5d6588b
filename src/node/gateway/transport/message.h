#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/bytes.h"

// A WebSocket message or an HTTP body of any size. Its large fields stay in their binary encoding, are stored once
// however many messages contain them, and take their final form only as the socket accepts them.
namespace furrow::gateway {

using SharedBuffer = std::shared_ptr<const std::string>;

// Returns the existing buffer with this content, or else a new one. Thread-safe.
[[nodiscard]] SharedBuffer intern_buffer(ByteView content);

// Appends the final form of a non-empty prefix of `input`, about `max_bytes` of it, and returns the prefix's size.
using Renderer = std::size_t (*)(std::string_view input, std::size_t max_bytes, std::string& output);

std::size_t render_verbatim(std::string_view input, std::size_t max_bytes, std::string& output);
std::size_t render_hexadecimal(std::string_view input, std::size_t max_bytes, std::string& output);

struct Message {
  struct Insertion {
    std::size_t text_offset = 0;
    SharedBuffer buffer;  // Not empty.
    Renderer render = nullptr;
  };

  Message() = default;
  // NOLINTNEXTLINE(google-explicit-constructor): most HTTP bodies are plain text.
  Message(std::string whole_text) : text{std::move(whole_text)} {}

  [[nodiscard]] std::size_t get_size() const { return text.size() + inserted_bytes; }
  [[nodiscard]] std::string render_whole() const;

  std::string text;
  std::vector<Insertion> insertions;  // In ascending order of text_offset.
  std::size_t inserted_bytes = 0;     // In their final form.
  bool is_size_exact = true;
};
using SharedMessage = std::shared_ptr<const Message>;

// Renders a message, which must outlive it, piece by piece.
class MessageReader {
 public:
  explicit MessageReader(const Message& message) : message_{&message} {}

  // The piece can exceed `max_bytes` by one list element.
  [[nodiscard]] std::string read_piece(std::size_t max_bytes);
  [[nodiscard]] bool is_finished() const {
    return text_offset_ == message_->text.size() && insertion_index_ == message_->insertions.size();
  }

 private:
  const Message* message_;
  std::size_t text_offset_ = 0;
  std::size_t insertion_index_ = 0;
  std::size_t buffer_offset_ = 0;
};

}  // namespace furrow::gateway
