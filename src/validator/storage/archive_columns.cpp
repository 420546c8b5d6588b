#include "storage/archive_columns.h"

#include "common/assert.h"
#include "storage/compression.h"

namespace furrow::storage {
namespace {

// See journal/background-work.md.
constexpr int kCompressionLevel = 2;

template <typename T>
T read_next(Reader& reader) {
  T value{};
  read_value(reader, value);
  return value;
}

}  // namespace

std::optional<RequestParts> split_request(ByteView request) {
  Reader reader{request};
  RequestParts parts{read_next<PublicKey>(reader), read_next<std::optional<PublicKey>>(reader), reader.read_varint(),
                     reader.read_varint()};
  if (reader.get_remaining_size() < Signature::size()) return std::nullopt;
  parts.actions = reader.read_bytes(reader.get_remaining_size() - Signature::size());
  parts.signature = reader.read_bytes(Signature::size());
  return parts;
}

void ColumnWriter::extract_requests(Bytes& requests) {
  Reader reader{requests};
  std::size_t request_count = 0;
  std::size_t remaining_size = requests.size();
  while (const auto parts = split_request(read_next<ByteView>(reader))) {
    write_key(parts->signer);
    write_value(columns_[action_column], parts->owner.has_value());
    if (parts->owner) write_key(*parts->owner);
    write_value(columns_[nonce_column], static_cast<std::int64_t>(parts->nonce - previous_.nonce));
    write_value(columns_[expiry_column], static_cast<std::int64_t>(parts->expiry_ms - previous_.expiry_ms));
    write_value(columns_[action_column], parts->actions);
    columns_[literal_column].write_bytes(parts->signature);
    previous_ = {.nonce = parts->nonce, .expiry_ms = parts->expiry_ms};
    remaining_size = reader.get_remaining_size();
    ++request_count;
  }
  columns_[request_count_column].write_varint(request_count);
  requests.erase(requests.begin(), requests.end() - static_cast<std::ptrdiff_t>(remaining_size));
}

void ColumnWriter::write_key(const PublicKey& key) {
  const auto [entry, is_new] = key_indexes_.try_emplace(key, key_indexes_.size() + 1);
  columns_[key_index_column].write_varint(is_new ? 0 : entry->second);
  if (is_new) write_value(columns_[literal_column], key);
}

std::vector<Bytes> ColumnWriter::compress_columns(std::size_t max_column_bytes) const {
  std::vector<Bytes> frames;
  for (const Writer& column : columns_) {
    FURROW_ASSERT(column.size() <= max_column_bytes, "column {} has {} bytes", frames.size(), column.size());
    frames.push_back(compress_bytes(column.get_view(), kCompressionLevel));
  }
  return frames;
}

void ColumnReader::restore_requests(Bytes& requests) {
  Writer restored;
  Writer request;
  Reader& signatures = columns_[literal_column];
  for (std::uint64_t count = columns_[request_count_column].read_varint(); count > 0 && !signatures.has_failed();
       --count) {
    request.clear();
    write_value(request, read_key());
    write_value(request, read_next<bool>(columns_[action_column]) ? std::optional{read_key()} : std::nullopt);
    parts_.nonce += static_cast<std::uint64_t>(read_next<std::int64_t>(columns_[nonce_column]));
    parts_.expiry_ms += static_cast<std::uint64_t>(read_next<std::int64_t>(columns_[expiry_column]));
    request.write_varint(parts_.nonce);
    request.write_varint(parts_.expiry_ms);
    request.write_bytes(read_next<ByteView>(columns_[action_column]));
    request.write_bytes(signatures.read_bytes(Signature::size()));
    write_value(restored, request.get_view());
  }
  restored.write_bytes(requests);
  requests.assign(restored.get_view().begin(), restored.get_view().end());
}

PublicKey ColumnReader::read_key() {
  const std::uint64_t index = columns_[key_index_column].read_varint(keys_.size());
  return index == 0 ? keys_.emplace_back(read_next<PublicKey>(columns_[literal_column])) : keys_[index - 1];
}

}  // namespace furrow::storage
