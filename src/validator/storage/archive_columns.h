#pragma once

#include <map>

#include "protocol/request.h"

// The columns of an ArchivedRun, and how requests are split among them.
namespace furrow::storage {

// Indexes into ArchivedRun::zstd_frames.
enum Column : std::uint8_t {
  block_column,
  request_count_column,
  literal_column,  // New keys, and signatures.
  key_index_column,
  nonce_column,
  expiry_column,
  action_column,
  receipt_column,
  event_column,
};
inline constexpr std::size_t kColumnCount = event_column + 1;

// An encoded SignedRequest, with its actions left encoded. They need not be valid.
struct RequestParts {
  PublicKey signer;
  std::optional<PublicKey> owner;
  std::uint64_t nonce = 0;
  UnixTimeMs expiry_ms = 0;
  ByteView actions;
  ByteView signature;
};

[[nodiscard]] std::optional<RequestParts> split_request(ByteView request);

class ColumnWriter {
 public:
  [[nodiscard]] Writer& get_column(Column column) { return columns_.at(column); }
  // Moves the longest prefix of a BatchContent::requests that consists of requests into the columns.
  void extract_requests(Bytes& requests);
  [[nodiscard]] std::vector<Bytes> compress_columns(std::size_t max_column_bytes) const;

 private:
  void write_key(const PublicKey& key);

  std::array<Writer, kColumnCount> columns_;
  std::map<PublicKey, std::size_t> key_indexes_;  // Ordered, because a batch's author chooses the keys.
  RequestParts previous_;
};

class ColumnReader {
 public:
  // `columns` has kColumnCount elements, and outlives this object.
  explicit ColumnReader(std::span<const Bytes> columns) : columns_{columns.begin(), columns.end()} {}

  [[nodiscard]] Reader& get_column(Column column) { return columns_.at(column); }
  // Undoes ColumnWriter::extract_requests().
  void restore_requests(Bytes& requests);
  [[nodiscard]] bool has_failed() const { return std::ranges::any_of(columns_, &Reader::has_failed); }

 private:
  [[nodiscard]] PublicKey read_key();

  std::vector<Reader> columns_;
  std::vector<PublicKey> keys_;
  RequestParts parts_;
};

}  // namespace furrow::storage
