#include "storage/catalog.h"

#include <boost/range/adaptor/reversed.hpp>

#include "common/log.h"
#include "messages/component.h"
#include "storage/segment_scan.h"

namespace furrow::storage {

Result<RecordWriter> DataDirectory::create_writer(const std::string& name) const {
  const auto file = file_system->create_file(name);
  return file ? RecordWriter::create(*file, name, chain_id, derive_secret(secret_seed, name)) : file.error();
}

Result<RecordWriter> DataDirectory::create_writer_from_spare(const std::string& name) const {
  FURROW_RETURN_IF_ERROR(file_system->rename_file(kSpareSegmentFileName, name));
  const auto file = file_system->open_file(name);
  return file ? RecordWriter::create(*file, name, chain_id, derive_secret(secret_seed, name)) : file.error();
}

Result<RecordReader> DataDirectory::open_reader(const std::string& name) const {
  auto reader = RecordReader::open(*file_system, name, chain_id);
  if (!reader) return reader.error();
  if (!*reader) return make_error("the file header of {} is damaged", name);
  return std::move(**reader);
}

SegmentId Catalog::allocate_segment_id(Stream stream) {
  const std::lock_guard lock{mutex_};
  return {stream, next_segment_number_++};
}

void Catalog::add_sealed_segment(SegmentId id, SegmentSummary summary) {
  const std::lock_guard lock{mutex_};
  next_segment_number_ = std::max(next_segment_number_, id.number + 1);
  add_ranges(summary);
  segments_[id.number] = Segment{{id, std::move(summary), true}};
}

void Catalog::add_unsealed_segment(SegmentId id, RecordReader reader) {
  const std::lock_guard lock{mutex_};
  next_segment_number_ = std::max(next_segment_number_, id.number + 1);
  segments_[id.number] = Segment{{id}, std::move(reader), std::vector<IndexEntry>{}};
}

void Catalog::add_entries(SegmentNumber segment, std::span<const IndexEntry> entries, std::uint64_t size_bytes) {
  const std::lock_guard lock{mutex_};
  Segment& unsealed = segments_.at(segment);
  unsealed.summary.size_bytes = size_bytes;
  for (const IndexEntry& entry : entries) {
    unsealed.entries->push_back(entry);
    unsealed.summary.add_entry(entry, segment);
  }
  add_ranges(unsealed.summary);
}

Result<void> Catalog::seal_segment(SegmentNumber segment) {
  std::unique_lock lock{mutex_};
  const Segment unsealed = segments_.at(segment);
  lock.unlock();

  File& file = unsealed.reader->get_file();
  const auto file_size = file.get_size();
  if (!file_size) return file_size.error();
  const std::uint64_t used_size = std::max(unsealed.summary.size_bytes, kFirstRecordOffset);
  if (*file_size > used_size) FURROW_RETURN_IF_ERROR(file.truncate(used_size));
  FURROW_RETURN_IF_ERROR(file.sync_data());
  file.evict_from_page_cache(0, unsealed.summary.size_bytes);
  auto writer = directory_.create_writer(format_index_name(unsealed.id));
  if (!writer) return writer.error();
  writer->append_record(unsealed.summary);
  writer->append_parts<SegmentIndex>(*unsealed.entries);
  FURROW_RETURN_IF_ERROR(writer->sync());
  FURROW_RETURN_IF_ERROR(directory_.file_system->sync_directory());

  lock.lock();
  segments_.at(segment).is_sealed = true;
  retain_open_segment(segment);
  return {};
}

Result<void> Catalog::sync_results_segments() {
  for (const SegmentDescription& segment : list_segments()) {
    if (segment.is_sealed || segment.id.stream != Stream::results) continue;
    const auto reader = open_segment(segment.id.number);
    if (!reader) return reader.error();
    FURROW_RETURN_IF_ERROR(reader->get_file().sync_data());
  }
  return {};
}

Result<void> Catalog::remove_segment(SegmentId id, Height needed_height) {
  std::unique_lock lock{mutex_};
  const auto removed = segments_.extract(id.number);  // Its file is closed after the mutex is released.
  pruned_height_ = std::max(pruned_height_, needed_height);
  rebuild_ranges();
  lock.unlock();
  FURROW_RETURN_IF_ERROR(directory_.file_system->remove_file(format_segment_name(id)));
  return directory_.file_system->remove_file(format_index_name(id));
}

std::optional<LocatedEntry> Catalog::find_entry(EntryKind kind, Height height) {
  while (true) {
    std::unique_lock lock{mutex_};
    if (!find_height_range(ranges_by_kind_.at(static_cast<std::size_t>(kind)), height)) return std::nullopt;
    Segment& segment = find_segment(kind, height);
    if (!segment.entries) {
      const SegmentId id = segment.id;
      lock.unlock();
      load_index(id);
      continue;
    }
    if (drop_orphaned_commits(segment)) continue;
    for (const IndexEntry& entry : boost::adaptors::reverse(*segment.entries)) {
      if (entry.kind == kind && entry.heights.contains(height)) return LocatedEntry{segment.id.number, entry};
    }
    replace_entries(segment, *segment.entries);  // The summary disagrees with the entries.
  }
}

bool Catalog::drop_orphaned_commits(Segment& segment) {
  const SegmentSummary& summary = segment.summary;
  if (summary.last_referring_height == Height{} || segments_.contains(summary.first_referred_segment)) return false;
  std::vector<IndexEntry> entries = std::move(*segment.entries);
  Height orphaned_height;
  for (const IndexEntry& entry : entries) {
    if (!segments_.contains(entry.first_segment)) orphaned_height = std::max(orphaned_height, entry.heights.last);
  }
  std::erase_if(entries, [&](const IndexEntry& entry) { return entry.heights.last <= orphaned_height; });
  replace_entries(segment, std::move(entries));
  return true;
}

// Reads are mostly recent or sequential, so the open segments are tried first and then the newest.
Catalog::Segment& Catalog::find_segment(EntryKind kind, Height height) {
  const auto has_height = [&](const auto& numbered) {
    return find_height_range(numbered.second.summary.get_ranges(kind), height).has_value();
  };
  for (const SegmentNumber number : open_segments_) {
    if (const auto found = segments_.find(number); found != segments_.end() && has_height(*found)) return found->second;
  }
  return std::find_if(segments_.rbegin(), segments_.rend(), has_height)->second;
}

Result<std::vector<IndexEntry>> Catalog::read_index(SegmentId id) {
  const auto reader = directory_.open_reader(format_index_name(id));
  if (!reader) return reader.error();
  std::uint64_t offset = kFirstRecordOffset;
  FURROW_RETURN_IF_ERROR(reader->read_next_record<SegmentSummary>(offset));
  auto index = reader->read_next_record<SegmentIndex>(offset);
  if (!index) return index.error();
  return std::move(index->entries);
}

void Catalog::load_index(SegmentId id) {
  auto entries = read_index(id);
  std::vector<IndexEntry> scanned_entries;
  if (!entries) {
    log_message(LogLevel::warning, "rebuilding an index: {}", entries.error().message);
    const auto reader = open_segment(id.number);
    auto scan = reader ? scan_segment(*reader, id.number) : reader.error();
    if (scan) scanned_entries = std::move(scan->entries);
  }
  const std::lock_guard lock{mutex_};
  const auto found = segments_.find(id.number);
  if (found == segments_.end() || found->second.entries) return;
  if (entries) {
    found->second.entries = std::move(*entries);
    retain_open_segment(id.number);
  } else {
    found->second.has_modified_entries = true;
    replace_entries(found->second, std::move(scanned_entries));
  }
}

Result<RecordReader> Catalog::open_segment(SegmentNumber segment) {
  std::unique_lock lock{mutex_};
  auto found = segments_.find(segment);
  if (found == segments_.end()) return make_error("segment {} is pruned or missing", segment);
  if (found->second.reader) return *found->second.reader;
  const SegmentId id = found->second.id;
  lock.unlock();
  auto reader = directory_.open_reader(format_segment_name(id));
  lock.lock();
  found = segments_.find(segment);
  if (reader && found != segments_.end()) {
    found->second.reader = *reader;
    retain_open_segment(segment);
  }
  return reader;
}

void Catalog::discard_entry(const LocatedEntry& located, const Error& cause) {
  const std::lock_guard lock{mutex_};
  const auto found = segments_.find(located.segment);
  // If the index was evicted meanwhile, the caller's next attempt loads it and fails again.
  if (found == segments_.end() || !found->second.entries) return;
  if (located.entry.heights.last > pruned_height_) {
    log_message(LogLevel::warning, "stored heights {} to {} are unreadable: {}", located.entry.heights.after + 1,
                located.entry.heights.last, cause.message);
  }
  std::vector<IndexEntry> entries = *found->second.entries;
  std::erase(entries, located.entry);
  found->second.has_modified_entries = true;
  replace_entries(found->second, std::move(entries));
}

std::vector<HeightRange> Catalog::get_ranges(EntryKind kind) const {
  const std::lock_guard lock{mutex_};
  return ranges_by_kind_.at(static_cast<std::size_t>(kind));
}

bool Catalog::contains_range(EntryKind kind, HeightRange heights) const {
  const auto range = find_height_range(get_ranges(kind), heights.last);
  return range && range->after <= heights.after;
}

Height Catalog::get_last_commit_height() const {
  const auto ranges = get_ranges(EntryKind::commit);
  return ranges.empty() ? Height{} : ranges.back().last;
}

Height Catalog::get_pruned_height() const {
  const std::lock_guard lock{mutex_};
  return pruned_height_;
}

std::uint64_t Catalog::get_total_bytes() const {
  const std::lock_guard lock{mutex_};
  std::uint64_t total = 0;
  for (const auto& [number, segment] : segments_) total += segment.summary.size_bytes;
  return total;
}

std::uint64_t Catalog::estimate_log_bytes(HeightRange heights) const {
  const std::lock_guard lock{mutex_};
  double total = 0;
  for (const auto& [number, segment] : segments_) {
    std::uint64_t height_count = 0;
    std::uint64_t overlap_count = 0;
    for (const HeightRange& range : segment.summary.commit_ranges) {
      height_count += range.last.value - range.after.value;
      const HeightRange overlap{std::max(range.after, heights.after), std::min(range.last, heights.last)};
      if (overlap.after < overlap.last) overlap_count += overlap.last.value - overlap.after.value;
    }
    if (overlap_count == 0) continue;
    const double fraction = static_cast<double>(overlap_count) / static_cast<double>(height_count);
    total += fraction * static_cast<double>(segment.summary.size_bytes);
  }
  return static_cast<std::uint64_t>(total);
}

std::vector<SegmentDescription> Catalog::list_segments() const {
  const std::lock_guard lock{mutex_};
  std::vector<SegmentDescription> descriptions;
  descriptions.reserve(segments_.size());
  for (const auto& [number, segment] : segments_) descriptions.push_back(segment);
  return descriptions;
}

void Catalog::replace_entries(Segment& segment, std::vector<IndexEntry> entries) {
  segment.summary.commit_ranges.clear();
  segment.summary.results_ranges.clear();
  segment.summary.last_referring_height = {};
  for (const IndexEntry& entry : entries) segment.summary.add_entry(entry, segment.id.number);
  segment.entries = std::move(entries);
  rebuild_ranges();
}

void Catalog::retain_open_segment(SegmentNumber segment) {
  if (std::ranges::find(open_segments_, segment) != open_segments_.end()) return;
  if (open_segments_.full()) {
    if (const auto oldest = segments_.find(open_segments_.front()); oldest != segments_.end()) {
      oldest->second.reader.reset();
      if (!oldest->second.has_modified_entries) oldest->second.entries.reset();
    }
  }
  open_segments_.push_back(segment);
}

void Catalog::add_ranges(const SegmentSummary& summary) {
  for (const EntryKind kind : {EntryKind::commit, EntryKind::results}) {
    std::vector<HeightRange>& ranges = ranges_by_kind_.at(static_cast<std::size_t>(kind));
    for (const HeightRange& range : summary.get_ranges(kind)) add_height_range(ranges, range);
  }
}

void Catalog::rebuild_ranges() {
  ranges_by_kind_ = {};
  for (const auto& [number, segment] : segments_) add_ranges(segment.summary);
}

}  // namespace furrow::storage
