#include "storage/record_file.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <bit>
#include <boost/endian/buffers.hpp>
#include <boost/endian/conversion.hpp>

#include "common/assert.h"

namespace furrow::storage {
namespace {

using boost::endian::little_uint32_buf_t;
using boost::endian::little_uint64_buf_t;

constexpr std::array<char, 8> kMagic{'F', 'U', 'R', 'R', 'O', 'W', 'D', 'B'};
// Buffered records are written once they reach this size.
constexpr std::size_t kWriteBufferBytes = 1 * kMebibyte;
constexpr std::size_t kScanWindowBytes = 1 * kMebibyte;
// The end of a file that is being written stays cached for queries and peers; earlier pages are evicted in steps.
constexpr std::uint64_t kCachedTailBytes = 16 * kMebibyte;
constexpr std::uint64_t kEvictionStepBytes = 4 * kMebibyte;
constexpr std::uint64_t kPageBytes = 4 * kKibibyte;
constexpr std::array<std::uint8_t, kPageBytes> kZeroPage{};

// Its layout is the same in every format version.
struct FileHeader {
  std::array<char, 8> magic;
  little_uint32_buf_t format_version;
  std::array<std::uint8_t, Hash::size()> chain_id;
  little_uint64_buf_t salt;
  little_uint64_buf_t checksum;
};
static_assert(sizeof(FileHeader) == kFileHeaderBytes);

struct Frame {
  little_uint32_buf_t payload_size;
  std::uint8_t type;
  std::uint8_t follows_sync;  // 1 if all bytes before this record were durable when it was written.
  little_uint64_buf_t payload_checksum;
  little_uint32_buf_t checksum;
};
static_assert(sizeof(Frame) == kFrameBytes);

std::uint64_t compute_checksum(const FileHeader& header) {
  return XXH3_64bits(&header, offsetof(FileHeader, checksum));
}

// It depends on `offset`, so a record that is written to the wrong position is invalid.
std::uint32_t compute_checksum(const Frame& frame, std::uint64_t salt, std::uint64_t offset) {
  return static_cast<std::uint32_t>(XXH3_64bits_withSeed(&frame, offsetof(Frame, checksum), salt + offset));
}

std::uint64_t compute_checksum(ByteView payload, std::uint64_t salt) {
  return XXH3_64bits_withSeed(payload.data(), payload.size(), salt);
}

// `bytes` holds at least kFrameBytes.
std::optional<Frame> parse_frame(ByteView bytes, std::uint64_t salt, std::uint64_t offset) {
  Frame frame{};
  std::memcpy(&frame, bytes.data(), sizeof frame);
  if (frame.checksum.value() != compute_checksum(frame, salt, offset)) return std::nullopt;
  return frame;
}

// Spares the checksum at nearly all offsets of a recycled or zeroed file. `bytes` holds at least kFrameBytes.
bool may_be_frame(ByteView bytes) {
  return bytes[offsetof(Frame, follows_sync)] <= 1 &&
         bytes[offsetof(Frame, type)] < boost::mp11::mp_size<RecordTypes>::value &&
         boost::endian::load_little_u64(&bytes[offsetof(Frame, payload_checksum)]) != 0;
}

// Serves mostly ascending reads from large reads of the file. A page that cannot be read appears as zeros.
class ScanWindow {
 public:
  ScanWindow(const File& file, std::uint64_t file_size) : file_{file}, file_size_{file_size} {}

  // The range must lie within the file. The view is valid until the next call.
  ByteView read_range(std::uint64_t offset, std::uint64_t size) {
    if (offset < begin_ || offset + size > begin_ + buffer_.size()) {
      begin_ = offset;
      buffer_.resize(std::min(std::max<std::uint64_t>(size, kScanWindowBytes), file_size_ - offset));
      if (!file_.read_at(begin_, buffer_)) read_each_page();
    }
    return ByteView{buffer_}.subspan(offset - begin_, size);
  }

  // The offset of the first valid frame from `offset` on, or the file size.
  std::uint64_t find_frame(std::uint64_t offset, std::uint64_t salt) {
    while (offset + kFrameBytes <= file_size_) {
      for (ByteView bytes = read_range(offset, std::min(kPageBytes, file_size_ - offset)); bytes.size() >= kFrameBytes;
           bytes = bytes.subspan(1), ++offset) {
        if (may_be_frame(bytes) && parse_frame(bytes, salt, offset)) return offset;
      }
    }
    return file_size_;
  }

  // Where the zeros at the end of the file begin, but at least `min_offset`.
  std::uint64_t find_trailing_zeros(std::uint64_t min_offset) {
    std::uint64_t offset = file_size_;
    while (offset > min_offset) {
      const std::uint64_t size = std::min<std::uint64_t>(kScanWindowBytes, offset - min_offset);
      const ByteView bytes = read_range(offset - size, size);
      const auto nonzero = std::find_if(bytes.rbegin(), bytes.rend(), [](std::uint8_t byte) { return byte != 0; });
      offset -= nonzero - bytes.rbegin();
      if (nonzero != bytes.rend()) break;
    }
    return offset;
  }

  [[nodiscard]] const std::optional<Error>& get_read_error() const { return read_error_; }

 private:
  void read_each_page() {
    std::uint64_t offset = begin_;
    for (std::span<std::uint8_t> remaining{buffer_}; !remaining.empty();) {
      const auto page = remaining.first(std::min<std::uint64_t>(kPageBytes - offset % kPageBytes, remaining.size()));
      if (const Result<void> result = file_.read_at(offset, page); !result) {
        std::ranges::fill(page, 0);
        if (!read_error_) read_error_ = result.error();
      }
      offset += page.size();
      remaining = remaining.subspan(page.size());
    }
  }

  const File& file_;
  std::uint64_t file_size_;
  std::uint64_t begin_ = 0;
  Bytes buffer_;
  std::optional<Error> read_error_;
};

void add_damaged_range(FileScan& scan, ByteRange range) {
  if (!scan.damaged_ranges.empty() && scan.damaged_ranges.back().end == range.begin) {
    scan.damaged_ranges.back().end = range.end;
  } else {
    scan.damaged_ranges.push_back(range);
  }
}

}  // namespace

Result<std::optional<RecordReader>> RecordReader::open(FileSystem& file_system, const std::string& name,
                                                       const Hash& chain_id, std::optional<Error>* read_error) {
  const auto file = file_system.open_file(name);
  if (!file) return file.error();
  const auto size = (*file)->get_size();
  if (!size) return size.error();
  if (*size < kFirstRecordOffset) return std::optional<RecordReader>{};
  std::array<std::uint8_t, kFirstRecordOffset> bytes{};
  if (const Result<void> result = (*file)->read_at(0, bytes); !result) {
    if (read_error == nullptr) return result.error();
    *read_error = result.error();
    return std::optional<RecordReader>{};
  }
  for (const FileHeader& header : std::bit_cast<std::array<FileHeader, 2>>(bytes)) {
    if (header.magic != kMagic || header.checksum.value() != compute_checksum(header)) continue;
    if (const std::uint32_t version = header.format_version.value(); version == 0 || version > kDiskFormatVersion) {
      return make_error("{} has disk format version {}, expected 1 to {}", name, version, kDiskFormatVersion);
    }
    if (header.chain_id != chain_id.bytes) {
      return make_error("{} belongs to chain {}, but the genesis file has chain id {}", name, Hash{header.chain_id},
                        chain_id);
    }
    return std::optional{RecordReader{*file, name, header.salt.value()}};
  }
  return std::optional<RecordReader>{};
}

Result<FileScan> RecordReader::scan_records() const {
  const auto file_size = file_->get_size();
  if (!file_size) return file_size.error();
  FileScan scan{.file_size = *file_size};
  ScanWindow window{*file_, *file_size};
  std::uint64_t synced_size = 0;
  std::uint64_t offset = kFirstRecordOffset;
  while (offset + kFrameBytes <= *file_size) {
    const auto frame = parse_frame(window.read_range(offset, kFrameBytes), salt_, offset);
    const RecordLocation location{offset, frame ? frame->payload_size.value() : 0};
    if (frame && get_end_offset(location) <= *file_size &&
        frame->payload_checksum.value() ==
            compute_checksum(window.read_range(offset, kFrameBytes + location.size).subspan(kFrameBytes), salt_)) {
      if (frame->follows_sync != 0) synced_size = offset;
      scan.records.push_back({frame->type, location});
      offset = get_end_offset(location);
      scan.intact_size = offset;
      continue;
    }
    const std::uint64_t next_offset = window.find_frame(offset + 1, salt_);
    add_damaged_range(scan, {offset, next_offset});
    offset = next_offset;
  }
  if (offset < *file_size) add_damaged_range(scan, {offset, *file_size});
  scan.read_error = window.get_read_error();
  if (scan.read_error) scan.intact_size = *file_size;
  scan.used_size = window.find_trailing_zeros(scan.intact_size);
  std::erase_if(scan.damaged_ranges, [&](ByteRange range) { return range.begin >= scan.intact_size; });
  const auto torn = std::ranges::lower_bound(scan.damaged_ranges, synced_size, {}, &ByteRange::begin);
  scan.torn_offset = torn == scan.damaged_ranges.end() ? scan.intact_size : torn->begin;
  return scan;
}

Result<ScannedRecord> RecordReader::read_frame(std::uint64_t offset) const {
  std::array<std::uint8_t, kFrameBytes> bytes{};
  FURROW_RETURN_IF_ERROR(file_->read_at(offset, bytes));
  const auto frame = parse_frame(bytes, salt_, offset);
  if (!frame) return describe_damage(offset);
  return ScannedRecord{frame->type, {offset, frame->payload_size.value()}};
}

Result<Bytes> RecordReader::read_framed_payload(std::uint8_t type, RecordLocation location) const {
  if (location.size > kScanWindowBytes) {  // A large size is checked before memory is allocated for it.
    const auto file_size = file_->get_size();
    if (!file_size || location.size > *file_size) return describe_damage(location.offset);
  }
  Bytes framed(kFrameBytes + location.size);
  FURROW_RETURN_IF_ERROR(file_->read_at(location.offset, framed));
  const auto frame = parse_frame(framed, salt_, location.offset);
  if (!frame || frame->type != type || frame->payload_size.value() != location.size ||
      frame->payload_checksum.value() != compute_checksum(ByteView{framed}.subspan(kFrameBytes), salt_)) {
    return describe_damage(location.offset);
  }
  return framed;
}

Result<Bytes> RecordReader::read_payload(ScannedRecord record) const {
  auto bytes = read_framed_payload(record.type, record.location);
  if (bytes) bytes->erase(bytes->begin(), bytes->begin() + kFrameBytes);
  return bytes;
}

Error RecordReader::describe_damage(std::uint64_t offset) const {
  return make_error("the record at offset {} of {} is damaged", offset, name_);
}

Result<RecordWriter> RecordWriter::create(std::shared_ptr<File> file, const std::string& name, const Hash& chain_id,
                                          std::uint64_t salt) {
  const auto allocated_size = file->get_size();
  if (!allocated_size) return allocated_size.error();
  FileHeader header{kMagic, little_uint32_buf_t{kDiskFormatVersion}, chain_id.bytes, little_uint64_buf_t{salt}};
  header.checksum = compute_checksum(header);
  const auto bytes = std::bit_cast<std::array<std::uint8_t, kFileHeaderBytes>>(header);
  FURROW_RETURN_IF_ERROR(file->write_at(0, std::array<ByteView, 2>{bytes, bytes}));
  return RecordWriter{RecordReader{std::move(file), name, salt}, *allocated_size};
}

RecordLocation RecordWriter::finish_record(std::uint8_t type, std::size_t payload_begin) {
  const ByteView payload = payloads_.get_view().subspan(payload_begin);
  FURROW_ASSERT(std::in_range<std::uint32_t>(payload.size()), "record of type {} has {} bytes", type, payload.size());
  const RecordLocation location{size_, static_cast<std::uint32_t>(payload.size())};
  Frame frame{little_uint32_buf_t{location.size}, type, static_cast<std::uint8_t>(size_ == synced_size_),
              little_uint64_buf_t{compute_checksum(payload, reader_.salt_)}};
  frame.checksum = compute_checksum(frame, reader_.salt_, location.offset);
  buffered_records_.push_back({std::bit_cast<std::array<std::uint8_t, kFrameBytes>>(frame), payload.size()});
  size_ = get_end_offset(location);
  if (payloads_.size() >= kWriteBufferBytes) {
    write_buffered_records();
    start_write_back();
  }
  return location;
}

bool RecordWriter::is_truncated() const {
  const auto file_size = reader_.file_->get_size();
  return file_size && *file_size < written_size_;
}

void RecordWriter::write_buffered_records() {
  std::vector<ByteView> buffers;
  ByteView payloads = payloads_.get_view();
  for (const auto& [frame, payload_size] : buffered_records_) {
    buffers.insert(buffers.end(), {ByteView{frame}, payloads.first(payload_size)});
    payloads = payloads.subspan(payload_size);
  }
  if (buffers.empty()) return;
  // The kernel would read a page from the device before it overwrites only a part of it.
  if (size_ + kPageBytes <= allocated_size_)
    buffers.push_back(ByteView{kZeroPage}.subspan((size_ - 1) % kPageBytes + 1));
  if (status_ && is_truncated()) status_ = make_error("{} was truncated while it was in use", reader_.name_);
  if (status_) status_ = reader_.file_->write_at(written_size_, buffers);
  if (status_) written_size_ = size_;
  buffered_records_.clear();
  payloads_.clear();
}

void RecordWriter::start_write_back() {
  // The partly filled last page is left dirty, because the next append would have to wait for it and write it again.
  constexpr std::uint64_t kMinWriteBackBytes = 128 * kKibibyte;
  const std::uint64_t end = size_ / kPageBytes * kPageBytes;
  if (end < write_back_offset_ + kMinWriteBackBytes) return;
  reader_.file_->start_write_back(write_back_offset_, end - write_back_offset_);
  write_back_offset_ = end;
}

Result<void> RecordWriter::flush() {
  write_buffered_records();
  start_write_back();
  for (; evicts_pages_ && evicted_size_ + kEvictionStepBytes + kCachedTailBytes <= size_;
       evicted_size_ += kEvictionStepBytes) {
    reader_.file_->evict_from_page_cache(evicted_size_, kEvictionStepBytes);
  }
  return status_;
}

void RecordWriter::append_padding() {
  // Smaller groups share their pages, because padding would multiply their size.
  constexpr std::uint64_t kMinGroupBytes = 3 * kPageBytes;
  const std::uint64_t free_bytes = (kPageBytes - (size_ % kPageBytes)) % kPageBytes;
  if (size_ < synced_size_ + kMinGroupBytes || free_bytes <= kFrameBytes || size_ + free_bytes > allocated_size_)
    return;
  const std::size_t payload_begin = payloads_.size();
  payloads_.write_bytes(ByteView{kZeroPage}.first(free_bytes - kFrameBytes));
  finish_record(kRecordType<Padding>, payload_begin);
}

Result<void> RecordWriter::sync() {
  append_padding();
  write_buffered_records();
  if (status_ && synced_size_ != size_) status_ = reader_.file_->sync_data();
  synced_size_ = size_;
  write_back_offset_ = size_ / kPageBytes * kPageBytes;
  return status_;
}

}  // namespace furrow::storage
