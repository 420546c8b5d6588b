#include "gateway/transport/message_writer.h"

namespace furrow::gateway {

// Every client that has a result in a block gets the same certificate, which is most of a frame.
void JsonMessageWriter::write_finality(const FinalityProof& finality) {
  if (finality.certificate.signatures.empty()) return write_value(finality);
  thread_local std::pair<FinalityProof, std::string> cache;
  if (cache.second.empty() || cache.first != finality) cache = {finality, json::format_record(finality)};
  write_raw(cache.second);
}

void JsonMessageWriter::write_byte_string(ByteView bytes) {
  if (bytes.size() < kMinInsertedBytes) return write_value(bytes);
  write_raw("\"");
  insert_bytes(bytes, render_hexadecimal, 2 * bytes.size());
  write_raw("\"");
}

void JsonMessageWriter::insert_bytes(ByteView bytes, Renderer render, std::size_t rendered_bytes) {
  flush_text();
  message_.insertions.push_back({message_.text.size(), intern_buffer(bytes), render});
  message_.inserted_bytes += rendered_bytes;
}

void JsonMessageWriter::flush_text() {
  if (message_.text.empty()) {
    message_.text = take_text();
  } else {
    message_.text += take_text();
  }
}

}  // namespace furrow::gateway
