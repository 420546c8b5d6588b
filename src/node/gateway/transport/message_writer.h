#pragma once

#include "gateway/transport/message.h"
#include "json/writer.h"
#include "protocol/client_frames.h"

// Encode records as a Message, which renders to the same bytes as encode() or json::format_record().
namespace furrow::gateway {

// A byte string or a list of at least this size becomes an insertion.
inline constexpr std::size_t kMinInsertedBytes = 8 * kKibibyte;
inline constexpr std::size_t kMinInsertedElementCount = 1'024;
// Each account that a page names gets that page, so from this count the pages of an EventProof become insertions too.
inline constexpr std::size_t kMinInsertedPageCount = 3;

namespace detail {

template <typename T>
concept ByteString = std::same_as<T, Bytes> || std::same_as<T, ByteView>;
template <typename T>
concept BoundedValue = std::is_trivially_copyable_v<T> && !ByteString<T>;
template <typename T>
concept List = json::detail::kIsInstance<T, std::vector> && !ByteString<T>;
template <typename T>
concept UnboundedOptional = json::detail::kIsInstance<T, std::optional> && !BoundedValue<T>;
template <typename T>
concept UnboundedRecord = Record<T> && !BoundedValue<T>;

template <typename T>
[[nodiscard]] Bytes encode_elements(std::span<const T> elements) {
  Writer writer;
  for (const T& element : elements) write_value(writer, element);
  return writer.take_bytes();
}

// Each element is preceded by a comma.
template <typename T>
std::size_t render_json_elements(std::string_view input, std::size_t max_bytes, std::string& output) {
  Reader reader{as_byte_view(input)};
  const std::size_t offset = output.size();
  for (T element{}; reader.get_remaining_size() > 0 && output.size() - offset < max_bytes;) {
    read_value(reader, element);
    output += ',';
    output += json::format_record(element);
  }
  return input.size() - reader.get_remaining_size();
}

// Whether `element`, of a list with `element_count` elements in a `Parent`, becomes an insertion as a whole.
template <typename Parent, typename T>
[[nodiscard]] bool is_shared_element(const T& element, std::size_t element_count) {
  if constexpr (std::same_as<Parent, EventProof>) {
    return element_count >= kMinInsertedPageCount && element.page.size() < kMinInsertedBytes;
  }
  return false;
}

}  // namespace detail

class BinaryMessageWriter {
 public:
  template <typename Parent = void, typename T>
  void write_value(const T& value) {
    if constexpr (detail::ByteString<T>) {
      writer_.write_varint(value.size());
      value.size() < kMinInsertedBytes ? writer_.write_bytes(value) : insert_bytes(value);
    } else if constexpr (detail::List<T>) {
      write_list<Parent>(std::span{value});
    } else if constexpr (detail::UnboundedOptional<T>) {
      write_value(value.has_value());
      if (value) write_value(*value);
    } else if constexpr (detail::UnboundedRecord<T>) {
      for_each_member(value, [this](const char* /*name*/, const auto& member) { this->write_value<T>(member); });
    } else {
      furrow::write_value(writer_, value);
    }
  }

  [[nodiscard]] Message take_message() {
    message_.text.assign(reinterpret_cast<const char*>(writer_.get_view().data()), writer_.size());
    return std::move(message_);
  }

 private:
  template <typename Parent, typename T>
  void write_list(std::span<const T> elements) {
    writer_.write_varint(elements.size());
    if (detail::BoundedValue<T> && elements.size() >= kMinInsertedElementCount) {
      return insert_bytes(detail::encode_elements(elements));
    }
    for (const T& element : elements) {
      detail::is_shared_element<Parent>(element, elements.size()) ? insert_bytes(encode(element))
                                                                  : write_value(element);
    }
  }

  void insert_bytes(ByteView bytes) {
    message_.insertions.push_back({writer_.size(), intern_buffer(bytes), render_verbatim});
    message_.inserted_bytes += bytes.size();
  }

  Writer writer_;
  Message message_;
};

class JsonMessageWriter : private json::TextWriter {
 public:
  using TextWriter::write_object;

  template <typename Parent = void, typename T>
  void write_field(std::string_view name, const T& value) {
    write_name(name);
    write_field_value<Parent>(value);
  }

  template <Record T>
  void write_fields(const T& record) {
    for_each_member(record, [this](const char* name, const auto& member) { this->write_field<T>(name, member); });
  }

  [[nodiscard]] Message take_message() {
    flush_text();
    return std::move(message_);
  }

 private:
  template <typename Parent = void, typename T>
  void write_field_value(const T& value) {
    if constexpr (std::same_as<T, FinalityProof>) {
      write_finality(value);
    } else if constexpr (detail::ByteString<T>) {
      write_byte_string(value);
    } else if constexpr (detail::List<T>) {
      write_array([&] { write_elements<Parent>(std::span{value}); });
    } else if constexpr (detail::UnboundedOptional<T>) {
      value ? write_field_value(*value) : write_raw("null");
    } else if constexpr (detail::UnboundedRecord<T>) {
      write_object([&] { write_fields(value); });
    } else {
      write_value(value);
    }
  }

  template <typename Parent, typename T>
  void write_elements(std::span<const T> elements) {
    if constexpr (detail::BoundedValue<T>) {
      if (elements.size() >= kMinInsertedElementCount) return insert_elements(elements);
    }
    for (const T& element : elements) {
      if (&element != elements.data()) write_raw(",");
      if (detail::is_shared_element<Parent>(element, elements.size())) {
        const std::string text = json::format_record(element);
        insert_bytes(as_byte_view(text), render_verbatim, text.size());
      } else {
        write_field_value(element);
      }
    }
  }

  template <typename T>
  void insert_elements(std::span<const T> elements) {
    const std::string first_text = json::format_record(elements.front());
    write_raw(first_text);
    insert_bytes(detail::encode_elements(elements.subspan(1)), detail::render_json_elements<T>,
                 elements.size() * first_text.size());
    message_.is_size_exact = false;
  }

  void write_finality(const FinalityProof& finality);
  void write_byte_string(ByteView bytes);
  void insert_bytes(ByteView bytes, Renderer render, std::size_t rendered_bytes);
  void flush_text();

  Message message_;
};

// Returns one JSON object with the fields of all `records`.
template <typename... Records>
[[nodiscard]] Message encode_json_message(const Records&... records) {
  JsonMessageWriter writer;
  writer.write_object([&] { (writer.write_fields(records), ...); });
  return writer.take_message();
}

}  // namespace furrow::gateway
