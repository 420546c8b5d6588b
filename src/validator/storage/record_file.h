#pragma once

#include "storage/file_system.h"
#include "storage/records.h"

// The framing of every file in a data directory: a file header, stored twice, and then checksummed records.
namespace furrow::storage {

inline constexpr std::uint64_t kFileHeaderBytes = 60;
inline constexpr std::uint64_t kFirstRecordOffset = 2 * kFileHeaderBytes;
inline constexpr std::uint64_t kFrameBytes = 18;

[[nodiscard]] inline std::uint64_t get_end_offset(RecordLocation location) {
  return location.offset + kFrameBytes + location.size;
}

struct ByteRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

struct ScannedRecord {
  std::uint8_t type = 0;
  RecordLocation location;
};

struct FileScan {
  std::vector<ScannedRecord> records;     // Every valid record.
  std::vector<ByteRange> damaged_ranges;  // The invalid bytes before `intact_size`.
  // No valid record follows this offset.
  std::uint64_t intact_size = kFirstRecordOffset;
  // The first invalid byte that no later record shows to have been fsynced, or `intact_size`. From here on, damage
  // cannot be distinguished from a write that a power loss interrupted.
  std::uint64_t torn_offset = 0;
  std::uint64_t file_size = 0;
  // Where the zeros at the end of the file begin that belong to no record.
  std::uint64_t used_size = kFirstRecordOffset;
  // The first failed read. Its bytes count as damaged, but a later scan may find records in them.
  std::optional<Error> read_error;
};

// Thread-safe and cheap to copy.
class RecordReader {
 public:
  // Returns nothing if both copies of the file header are torn or damaged, or if reading them fails and `read_error`
  // receives that error. Fails if the file cannot be opened, or has another format version or chain id.
  [[nodiscard]] static Result<std::optional<RecordReader>> open(FileSystem& file_system, const std::string& name,
                                                                const Hash& chain_id,
                                                                std::optional<Error>* read_error = nullptr);

  template <typename T>
  [[nodiscard]] Result<T> read_record(RecordLocation location) const {
    const auto framed = read_framed_payload(kRecordType<T>, location);
    if (!framed) return framed.error();
    auto record = decode<T>(ByteView{*framed}.subspan(kFrameBytes));
    if (!record) return describe_damage(location.offset);
    return std::move(*record);
  }

  // Reads the record at `offset` and advances `offset` past it.
  template <typename T>
  [[nodiscard]] Result<T> read_next_record(std::uint64_t& offset) const {
    const auto frame = read_frame(offset);
    if (!frame) return frame.error();
    offset = get_end_offset(frame->location);
    return read_record<T>(frame->location);
  }

  [[nodiscard]] Result<Bytes> read_payload(ScannedRecord record) const;

  // The payload is not verified.
  [[nodiscard]] Result<ScannedRecord> read_frame(std::uint64_t offset) const;

  // Whether the record at `offset` has type T. Its payload is not verified.
  template <typename T>
  [[nodiscard]] bool has_record(std::uint64_t offset) const {
    const auto frame = read_frame(offset);
    return frame && frame->type == kRecordType<T>;
  }

  // Decodes the start of a record that scan_records() has verified.
  template <typename Prefix>
  [[nodiscard]] Result<Prefix> read_scanned_prefix(RecordLocation location) const {
    Bytes bytes(std::min(location.size, Prefix::kMaxEncodedBytes));
    FURROW_RETURN_IF_ERROR(file_->read_at(location.offset + kFrameBytes, bytes));
    Reader reader{bytes};
    Prefix prefix;
    read_value(reader, prefix);
    if (reader.has_failed()) return describe_damage(location.offset);
    return prefix;
  }

  // Verifies the whole file. Fails only if its size cannot be read.
  [[nodiscard]] Result<FileScan> scan_records() const;

  [[nodiscard]] File& get_file() const { return *file_; }
  [[nodiscard]] const std::string& get_name() const { return name_; }

 private:
  friend class RecordWriter;
  RecordReader(std::shared_ptr<File> file, std::string name, std::uint64_t salt)
      : file_{std::move(file)}, name_{std::move(name)}, salt_{salt} {}

  [[nodiscard]] Result<Bytes> read_framed_payload(std::uint8_t type, RecordLocation location) const;
  [[nodiscard]] Error describe_damage(std::uint64_t offset) const;

  std::shared_ptr<File> file_;
  std::string name_;
  std::uint64_t salt_;
};

// Appends records to a new file. After a failure, every later flush() and sync() returns the same error.
class RecordWriter {
 public:
  // `salt` seeds the checksums. It must be secret, or a client could embed a valid record in a request. Whatever
  // `file` holds is overwritten, and its records must have another salt.
  [[nodiscard]] static Result<RecordWriter> create(std::shared_ptr<File> file, const std::string& name,
                                                   const Hash& chain_id, std::uint64_t salt);

  // Buffers a record of type T whose encoding is that of `parts`.
  template <typename T, typename... Parts>
  RecordLocation append_parts(const Parts&... parts) {
    const std::size_t payload_begin = payloads_.size();
    (write_value(payloads_, parts), ...);
    return finish_record(kRecordType<T>, payload_begin);
  }
  template <typename T>
  RecordLocation append_record(const T& record) {
    return append_parts<T>(record);
  }

  // Makes the buffered records readable and starts their write-back.
  [[nodiscard]] Result<void> flush();
  [[nodiscard]] Result<void> sync();
  // Otherwise flush() evicts all but the end of the file.
  void keep_in_page_cache() { evicts_pages_ = false; }

  // Whether another process has cut written bytes from the file. The next write then fails, because it would leave a
  // hole that only a read finds.
  [[nodiscard]] bool is_truncated() const;
  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  // The size of the file before its header was written.
  [[nodiscard]] std::uint64_t get_allocated_size() const { return allocated_size_; }
  [[nodiscard]] const RecordReader& get_reader() const { return reader_; }

 private:
  struct BufferedRecord {
    std::array<std::uint8_t, kFrameBytes> frame;
    std::size_t payload_size;
  };

  RecordWriter(RecordReader reader, std::uint64_t allocated_size)
      : reader_{std::move(reader)}, allocated_size_{allocated_size} {}
  RecordLocation finish_record(std::uint8_t type, std::size_t payload_begin);
  void append_padding();
  void write_buffered_records();
  void start_write_back();

  RecordReader reader_;
  std::uint64_t allocated_size_;
  Writer payloads_;
  std::vector<BufferedRecord> buffered_records_;
  Result<void> status_;
  std::uint64_t size_ = kFirstRecordOffset;
  std::uint64_t written_size_ = kFirstRecordOffset;
  std::uint64_t synced_size_ = 0;
  std::uint64_t write_back_offset_ = 0;
  std::uint64_t evicted_size_ = 0;
  bool evicts_pages_ = true;
};

}  // namespace furrow::storage
