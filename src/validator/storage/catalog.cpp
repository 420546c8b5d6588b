#include "storage/catalog.h"

#include <boost/range/adaptor/reversed.hpp>

#include "common/assert.h"
#include "common/log.h"
#include "storage/segment_scan.h"

namespace furrow::storage {

void Catalog::add_unsealed_segment(SegmentId id, RecordReader reader) {
  updates_.push_update(SegmentAdded{id, std::move(reader)});
}

void Catalog::add_entries(SegmentNumber segment, std::vector<IndexEntry> entries, std::uint64_t size_bytes) {
  updates_.push_update(EntriesAdded{segment, std::move(entries), size_bytes});
}

Catalog::Lock Catalog::lock_and_update() {
  Lock lock{mutex_};
  for (auto& update : updates_.take_updates()) std::visit([this](auto& content) { apply_update(content); }, update);
  return lock;
}

void Catalog::apply_update(SegmentAdded& update) {
  table_.set_segment({update.id});
  open_segments_[update.id.number] = {std::move(update.reader), std::vector<IndexEntry>{}};
}

void Catalog::apply_update(const EntriesAdded& update) {
  SegmentDescription segment = segments_.at(update.segment);
  FURROW_ASSERT(!segment.is_sealed && update.size_bytes >= segment.summary.size_bytes,
                "segment={} is_sealed={} size_bytes={}", update.segment, segment.is_sealed, update.size_bytes);
  if (segment.id.stream == Stream::log) logged_bytes_ += update.size_bytes - segment.summary.size_bytes;
  segment.summary.size_bytes = update.size_bytes;
  for (const IndexEntry& entry : update.entries) segment.summary.add_entry(entry, update.segment);
  std::ranges::copy(update.entries, std::back_inserter(*find_entries(update.segment)));
  table_.set_segment(std::move(segment));
}

void Catalog::add_sealed_segment(SegmentId id, SegmentSummary summary) {
  const Lock lock = lock_and_update();
  table_.set_segment({id, std::move(summary), true});
}

void Catalog::drop_commits_orphaned_by_gaps() {
  for (const HeightRange& range : get_ranges(EntryKind::commit)) {
    Lock lock = lock_and_update();
    load_segment_with(EntryKind::commit, range.after + 1, lock);
  }
}

Result<void> Catalog::write_index(SegmentNumber segment) {
  Lock lock = lock_and_update();
  const SegmentDescription description = segments_.at(segment);
  const SegmentIndex index{*find_entries(segment)};
  lock.unlock();
  auto writer = directory_.create_writer(format_index_name(description.id));
  if (!writer) return writer.error();
  writer->append_record(description.summary);
  writer->append_record(index);
  FURROW_RETURN_IF_ERROR(writer->sync());
  return directory_.file_system->sync_directory();
}

Result<void> Catalog::seal_segment(SegmentNumber segment) {
  Lock lock = lock_and_update();
  const std::uint64_t used_size = std::max(segments_.at(segment).summary.size_bytes, kFirstRecordOffset);
  const RecordReader reader = *open_segments_.at(segment).reader;
  lock.unlock();

  File& file = reader.get_file();
  const auto file_size = file.get_size();
  if (!file_size) return file_size.error();
  if (*file_size > used_size) FURROW_RETURN_IF_ERROR(file.truncate(used_size));
  FURROW_RETURN_IF_ERROR(file.sync_data());
  file.evict_from_page_cache(0, 0);
  FURROW_RETURN_IF_ERROR(write_index(segment));

  lock.lock();
  SegmentDescription sealed = segments_.at(segment);
  sealed.is_sealed = true;
  table_.set_segment(std::move(sealed));
  retain_open_segment(segment);
  return {};
}

Result<void> Catalog::sync_results_segments() {
  std::vector<RecordReader> readers;
  for (const Lock lock = lock_and_update(); const auto& [number, open] : open_segments_) {
    const SegmentDescription& segment = segments_.at(number);
    if (!segment.is_sealed && segment.id.stream == Stream::results) readers.push_back(*open.reader);
  }
  for (const RecordReader& reader : readers) FURROW_RETURN_IF_ERROR(reader.get_file().sync_data());
  return directory_.file_system->sync_directory();
}

Result<void> Catalog::remove_segment(SegmentId id, Height needed_height) {
  forget_segment(id.number, needed_height);
  FURROW_RETURN_IF_ERROR(directory_.file_system->remove_file(format_segment_name(id)));
  return directory_.file_system->remove_file(format_index_name(id));
}

Result<void> Catalog::recycle_segment(SegmentId id) {
  forget_segment(id.number, Height{});
  FURROW_RETURN_IF_ERROR(directory_.file_system->rename_file(format_segment_name(id), kRecycledSegmentFileName));
  return directory_.file_system->remove_file(format_index_name(id));
}

void Catalog::forget_segment(SegmentNumber segment, Height needed_height) {
  const Lock lock = lock_and_update();
  table_.remove_segment(segment);
  open_segments_.erase(segment);
  pruned_height_ = std::max(pruned_height_, needed_height);
}

std::optional<LocatedEntry> Catalog::load_entry(EntryKind kind, Height height) {
  Lock lock = lock_and_update();
  while (const auto segment = load_segment_with(kind, height, lock)) {
    for (const IndexEntry& entry : boost::adaptors::reverse(*find_entries(*segment))) {
      if (entry.kind == kind && entry.heights.contains(height)) return LocatedEntry{*segment, entry};
    }
    update_summary(*segment, false);  // It disagrees with the entries.
  }
  return std::nullopt;
}

std::optional<SegmentNumber> Catalog::load_segment_with(EntryKind kind, Height height, Lock& lock) {
  while (const auto segment = table_.get_heights(kind).find_newest_segment(height)) {
    if (find_entries(*segment) == nullptr) {
      const SegmentId id = segments_.at(*segment).id;
      lock.unlock();
      load_index(id);
      lock.lock();
    } else if (!drop_orphaned_commits(*segment)) {
      return segment;
    }
  }
  return std::nullopt;
}

std::vector<IndexEntry>* Catalog::find_entries(SegmentNumber segment) {
  const auto open = open_segments_.find(segment);
  return open == open_segments_.end() || !open->second.entries ? nullptr : &*open->second.entries;
}

bool Catalog::drop_orphaned_commits(SegmentNumber segment) {
  const SegmentSummary& summary = segments_.at(segment).summary;
  if (summary.last_referring_height == Height{} || segments_.contains(summary.first_referred_segment)) return false;
  std::vector<IndexEntry>& entries = *find_entries(segment);
  Height orphaned_height;
  for (const IndexEntry& entry : entries) {
    if (!segments_.contains(entry.first_segment)) orphaned_height = std::max(orphaned_height, entry.heights.last);
  }
  std::erase_if(entries, [&](const IndexEntry& entry) { return entry.heights.last <= orphaned_height; });
  update_summary(segment, false);
  return true;
}

Result<std::vector<IndexEntry>> Catalog::read_index(SegmentId id) const {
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
  const bool is_rebuilt = !entries;
  if (is_rebuilt) {
    const auto reader = open_segment(id.number);
    if (reader) log_message(LogLevel::warning, "rebuilding an index: {}", entries.error().message);
    auto scan = reader ? scan_segment(*reader, id.number) : reader.error();
    entries = scan ? std::move(scan->entries) : std::vector<IndexEntry>{};
  }
  const Lock lock = lock_and_update();
  if (!segments_.contains(id.number) || find_entries(id.number) != nullptr) return;
  open_segments_[id.number].entries = std::move(*entries);
  is_rebuilt ? update_summary(id.number, true) : retain_open_segment(id.number);
}

Result<RecordReader> Catalog::open_segment(SegmentNumber segment) {
  Lock lock = lock_and_update();
  const auto open = open_segments_.find(segment);
  if (open != open_segments_.end() && open->second.reader) return *open->second.reader;
  if (segments_.contains(segment)) {
    const SegmentId id = segments_.at(segment).id;
    lock.unlock();
    auto reader = directory_.open_reader(format_segment_name(id));
    if (!reader) return reader;
    lock.lock();
    if (segments_.contains(segment)) {  // Otherwise its file may already belong to another segment.
      open_segments_[segment].reader = *reader;
      retain_open_segment(segment);
      return reader;
    }
  }
  return make_error("segment {} is pruned or missing", segment);
}

void Catalog::discard_entry(const LocatedEntry& located, const Error& cause) {
  const Lock lock = lock_and_update();
  std::vector<IndexEntry>* const entries = find_entries(located.segment);
  // If the index was evicted meanwhile, the caller's next attempt loads it and fails again.
  if (entries == nullptr) return;
  // A read that compaction or pruning overtook has found no damage.
  drop_orphaned_commits(located.segment);
  if (std::erase(*entries, located.entry) == 0) return;
  update_summary(located.segment, true);
  if (located.entry.heights.last <= pruned_height_) return;
  log_message(LogLevel::warning, "stored heights {} to {} are unreadable: {}", located.entry.heights.after + 1,
              located.entry.heights.last, cause.message);
}

std::vector<HeightRange> Catalog::get_ranges(EntryKind kind) {
  const Lock lock = lock_and_update();
  return table_.get_heights(kind).get_ranges();
}

bool Catalog::contains_range(EntryKind kind, HeightRange heights) {
  const auto range = find_height_range(get_ranges(kind), heights.last);
  return range && range->after <= heights.after;
}

Height Catalog::get_last_commit_height() {
  const auto ranges = get_ranges(EntryKind::commit);
  return ranges.empty() ? Height{} : ranges.back().last;
}

Height Catalog::get_pruned_height() {
  const Lock lock = lock_and_update();
  return pruned_height_;
}

std::uint64_t Catalog::get_total_bytes() {
  const Lock lock = lock_and_update();
  return table_.get_total_bytes();
}

std::uint64_t Catalog::get_logged_bytes() {
  const Lock lock = lock_and_update();
  return logged_bytes_;
}

std::uint64_t Catalog::estimate_log_bytes(HeightRange heights) {
  // A longer range is extrapolated from its end.
  constexpr std::uint64_t kMaxSampledHeightCount = std::uint64_t{1} << 20U;
  if (heights.last <= heights.after) return 0;
  const std::uint64_t height_count = count_heights({heights});
  const HeightRange sample{heights.last - std::min(height_count, kMaxSampledHeightCount), heights.last};
  const auto divide = [](std::uint64_t part, std::uint64_t whole) {
    return static_cast<double>(part) / static_cast<double>(whole);
  };
  double sample_bytes = 0;
  for (const SegmentDescription& segment : list_segments_with(EntryKind::commit, sample)) {
    const std::vector<HeightRange>& ranges = segment.summary.commit_ranges;
    sample_bytes += divide(count_heights(intersect_height_ranges(ranges, sample)), count_heights(ranges)) *
                    static_cast<double>(segment.summary.size_bytes);
  }
  return static_cast<std::uint64_t>(sample_bytes * divide(height_count, count_heights({sample})));
}

std::vector<SegmentDescription> Catalog::list_segments(SegmentNumber first_number) {
  const Lock lock = lock_and_update();
  std::vector<SegmentDescription> descriptions;
  for (auto segment = segments_.lower_bound(first_number); segment != segments_.end(); ++segment) {
    descriptions.push_back(segment->second);
  }
  return descriptions;
}

std::vector<SegmentDescription> Catalog::list_segments_with(EntryKind kind, HeightRange heights) {
  const Lock lock = lock_and_update();
  std::vector<SegmentDescription> descriptions;
  for (const SegmentNumber number : table_.get_heights(kind).list_segments(heights)) {
    descriptions.push_back(segments_.at(number));
  }
  return descriptions;
}

std::optional<SegmentDescription> Catalog::find_oldest_segment(
    const std::function<bool(const SegmentDescription&)>& predicate) {
  const Lock lock = lock_and_update();
  for (const auto& [needed_height, number] : table_.get_pruning_order()) {
    if (predicate(segments_.at(number))) return segments_.at(number);
  }
  return std::nullopt;
}

void Catalog::update_summary(SegmentNumber segment, bool has_modified_entries) {
  SegmentDescription updated = segments_.at(segment);
  updated.has_modified_entries |= has_modified_entries;
  updated.summary.commit_ranges.clear();
  updated.summary.results_ranges.clear();
  updated.summary.last_referring_height = {};
  for (const IndexEntry& entry : *find_entries(segment)) updated.summary.add_entry(entry, segment);
  table_.set_segment(std::move(updated));
}

void Catalog::retain_open_segment(SegmentNumber segment) {
  if (std::ranges::find(eviction_order_, segment) != eviction_order_.end()) return;
  const auto oldest = eviction_order_.full() ? open_segments_.find(eviction_order_.front()) : open_segments_.end();
  if (oldest != open_segments_.end()) {
    oldest->second.reader.reset();
    if (!segments_.at(oldest->first).has_modified_entries) open_segments_.erase(oldest);
  }
  eviction_order_.push_back(segment);
}

}  // namespace furrow::storage
