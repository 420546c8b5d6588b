#include "storage/data_directory.h"

#include "messages/component.h"

namespace furrow::storage {

Result<RecordWriter> DataDirectory::create_writer(const std::string& name) const {
  const auto file = file_system->create_file(name);
  return file ? RecordWriter::create(*file, name, chain_id, derive_secret(secret_seed, name)) : file.error();
}

Result<RecordWriter> DataDirectory::create_writer_from_spare(const std::string& name) const {
  const auto open_writer = [&](const std::string& file_name) -> Result<RecordWriter> {
    const auto file = file_system->open_file(file_name);
    return file ? RecordWriter::create(*file, name, chain_id, derive_secret(secret_seed, name)) : file.error();
  };
  // The header is durable first. After a crash, a segment without one could not be told from a damaged one.
  auto spare = open_writer(kSpareSegmentFileName);
  if (!spare) return spare;
  FURROW_RETURN_IF_ERROR(spare->sync());
  FURROW_RETURN_IF_ERROR(file_system->rename_file(kSpareSegmentFileName, name));
  return open_writer(name);
}

Result<RecordReader> DataDirectory::open_reader(const std::string& name) const {
  auto reader = RecordReader::open(*file_system, name, chain_id);
  if (!reader) return reader.error();
  if (!*reader) return make_error("the file header of {} is damaged", name);
  return std::move(**reader);
}

}  // namespace furrow::storage
