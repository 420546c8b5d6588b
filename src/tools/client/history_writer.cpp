#include "client/history_writer.h"

#include <boost/endian/buffers.hpp>

#include "common/types.h"

namespace furrow::client {
namespace {

constexpr std::string_view kFileHeader = "furrow.history.v1\n";

struct RecordHeader {
  HistoryRecordKind kind;
  boost::endian::little_uint16_buf_t endpoint_index;
  boost::endian::little_int64_buf_t unix_time_us;
  boost::endian::little_uint32_buf_t payload_size;
};
static_assert(sizeof(RecordHeader) == 15);

}  // namespace

Result<std::unique_ptr<HistoryWriter>> HistoryWriter::create_file(const std::filesystem::path& path) {
  std::unique_ptr<HistoryWriter> writer{new HistoryWriter{path}};
  writer->file_ << kFileHeader;
  FURROW_RETURN_IF_ERROR(writer->flush_records());
  return writer;
}

void HistoryWriter::write_record(HistoryRecordKind kind, std::uint16_t endpoint_index, ByteView payload) {
  RecordHeader header{.kind = kind};
  header.endpoint_index = endpoint_index;
  header.payload_size = static_cast<std::uint32_t>(payload.size());
  const std::scoped_lock lock{mutex_};
  header.unix_time_us = std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch()).count();
  file_.write(reinterpret_cast<const char*>(&header), sizeof header);
  file_.write(reinterpret_cast<const char*>(payload.data()), static_cast<std::streamsize>(payload.size()));
}

Result<void> HistoryWriter::flush_records() {
  const std::scoped_lock lock{mutex_};
  if (file_.flush()) return {};
  return make_error("cannot write the history file {}", path_.string());
}

}  // namespace furrow::client
