#include "history_index/run.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <bit>

#include "storage/file_names.h"

namespace furrow::history_index {
namespace {

static_assert(sizeof(Page) == 4 * kKibibyte && std::endian::native == std::endian::little);

// Fingerprints are uniform, so interpolation usually finds the page in two reads. Bisection bounds the other cases.
constexpr std::size_t kMaxInterpolationCount = 4;
constexpr std::size_t kPagesPerWrite = 64;
constexpr Entry kMaxEntry = std::numeric_limits<Entry>::max();

using RecordWords = std::array<Entry, sizeof(MarketRecord) / sizeof(Entry)>;
using HeaderWords = std::array<Entry, sizeof(RunHeader) / sizeof(Entry)>;

std::uint64_t count_pages(const RunHeader& header) {
  return (header.entry_count + Page::kEntryCount - 1) / Page::kEntryCount;
}

std::uint64_t count_record_pages(const RunHeader& header) {
  return (header.record_count + Page::kRecordCount - 1) / Page::kRecordCount;
}

// It depends on the run and on `file_page_index`, so a page from another file or position is invalid.
std::uint64_t compute_checksum(const RunHeader& header, std::uint64_t file_page_index, const Page& page) {
  return XXH3_64bits_withSeed(&page.entries, sizeof page.entries,
                              XXH3_64bits(&header, sizeof header) + file_page_index);
}

Result<void> read_file_page(const storage::File& file, std::uint64_t file_page_index, Page& page) {
  return file.read_at(file_page_index * sizeof page, {reinterpret_cast<std::uint8_t*>(&page), sizeof page});
}

}  // namespace

std::string RunHeader::get_file_name() const { return storage::format_run_name(first_height, last_height, level); }

std::uint64_t RunHeader::get_file_bytes() const {
  return level == 0 ? 0 : (1 + count_pages(*this) + count_record_pages(*this)) * sizeof(Page);
}

Result<RunHeader> read_run_header(storage::FileSystem& directory, const std::string& name) {
  const auto file = directory.open_file(name);
  if (!file) return file.error();
  Page page;
  FURROW_RETURN_IF_ERROR(read_file_page(**file, 0, page));
  HeaderWords words{};
  std::copy_n(page.entries.begin(), words.size(), words.begin());
  const auto header = std::bit_cast<RunHeader>(words);
  const Result<std::uint64_t> size_bytes = (*file)->get_size();
  if (page.checksum != compute_checksum(header, 0, page) || header.format_version != kFormatVersion ||
      header.get_file_name() != name || !size_bytes || *size_bytes != header.get_file_bytes()) {
    return make_error("{} is not a complete index file of version {}", name, kFormatVersion);
  }
  return header;
}

Result<void> RunReader::read_checked_page(std::uint64_t page_index) {
  if (!file_) {
    auto file = directory_.open_file(run_.header.get_file_name());
    if (!file) return file.error();
    file_ = *std::move(file);
    page_ = std::make_unique<Page>();
  }
  FURROW_RETURN_IF_ERROR(read_file_page(*file_, 1 + page_index, *page_));
  if (page_->checksum == compute_checksum(run_.header, 1 + page_index, *page_)) return {};
  return make_error("page {} of {} has a wrong checksum", 1 + page_index, run_.header.get_file_name());
}

Result<void> RunReader::load_page(std::uint64_t page_index) {
  if (loaded_page_index_ == page_index) return {};
  Result<void> result = read_checked_page(page_index);
  loaded_page_index_ = result ? std::optional{page_index} : std::nullopt;
  if (!result) run_.is_damaged = true;
  return result;
}

Result<std::span<const Entry>> RunReader::read_page(std::uint64_t page_index) {
  if (page_index >= count_pages(run_.header)) return std::span<const Entry>{};
  const std::size_t first_index = page_index * Page::kEntryCount;
  const std::size_t entry_count = std::min(Page::kEntryCount, run_.header.entry_count - first_index);
  if (run_.header.level == 0) return std::span{run_.entries}.subspan(first_index, entry_count);
  FURROW_RETURN_IF_ERROR(load_page(page_index));
  return std::span<const Entry>{page_->entries}.first(entry_count);
}

Result<MarketRecord> RunReader::read_record(std::uint64_t index) {
  if (run_.header.level == 0) return run_.records[index];
  FURROW_RETURN_IF_ERROR(load_page(count_pages(run_.header) + (index / Page::kRecordCount)));
  RecordWords words{};
  std::copy_n(&page_->entries[index % Page::kRecordCount * words.size()], words.size(), words.begin());
  return std::bit_cast<MarketRecord>(words);
}

Result<std::uint64_t> RunReader::seek_record(std::uint64_t begin, const RecordKey& key) {
  std::uint64_t end = run_.header.record_count;
  // The next market's records are near, so a search that continues is exponential.
  for (std::uint64_t step = begin == 0 ? end : 0; begin < end; step = std::min(end, (2 * step) + 1)) {
    const std::uint64_t index = begin + std::min(step, (end - begin) / 2);
    const Result<MarketRecord> record = read_record(index);
    if (!record) return record.error();
    if (record->key < key) {
      begin = index + 1;
    } else {
      end = index;
    }
  }
  return begin;
}

Result<std::vector<MarketRecord>> RunReader::read_records(const RecordRange& range) {
  std::vector<MarketRecord> records;
  RecordKey min_key{range.series, range.first_market, range.start_ms};
  for (std::uint64_t index = 0; index < run_.header.record_count && min_key.market < range.end_market;) {
    const Result<MarketRecord> record = read_record(index);
    if (!record) return record.error();
    const RecordKey& key = record->key;
    if (key < min_key) {
      const Result<std::uint64_t> next_index = seek_record(index, min_key);
      if (!next_index) return next_index.error();
      index = *next_index;
    } else if (key.series != range.series) {
      break;
    } else if (key.market != min_key.market) {
      min_key.market = key.market;
    } else if (key.time_ms >= range.end_ms) {
      ++min_key.market;
    } else {
      records.push_back(*record);
      ++index;
    }
  }
  return records;
}

Result<std::uint64_t> RunReader::sum_reduced_lots(exchange::OrderId order_id, HeightRange heights) {
  const auto make_key = [&](Height height) {
    return RecordKey{.series = Series::order_reductions, .order_id = order_id, .height = height};
  };
  const Result<std::uint64_t> first_index = seek_record(0, make_key(heights.after + 1));
  if (!first_index) return first_index.error();
  std::uint64_t lots = 0;
  for (std::uint64_t index = *first_index; index < run_.header.record_count; ++index) {
    const Result<MarketRecord> record = read_record(index);
    if (!record) return record.error();
    if (record->key > make_key(heights.last)) break;
    lots += record->get_reduced_lots();
  }
  return lots;
}

Result<RunReader::Neighbors> RunReader::find_neighbors(Entry target) {
  std::optional<Entry> entry_below;  // The highest one read that is at most `target`.
  std::optional<Entry> entry_above;
  for (std::uint64_t begin = 0, end = count_pages(run_.header), read_count = 0; begin < end; ++read_count) {
    const Entry base = entry_below.value_or(0);
    const double fraction =
        read_count < kMaxInterpolationCount
            ? static_cast<double>(target - base) / static_cast<double>(entry_above.value_or(kMaxEntry) - base)
            : 0.5;
    const auto page_index =
        std::min(end - 1, begin + static_cast<std::uint64_t>(fraction * static_cast<double>(end - begin)));
    const auto entries = read_page(page_index);
    if (!entries) return entries.error();
    const auto above = std::ranges::upper_bound(*entries, target);
    if (above != entries->begin()) {
      entry_below = *std::prev(above);
      begin = page_index + 1;
    }
    if (above != entries->end()) {
      entry_above = *above;
      end = page_index;
    }
  }
  return Neighbors{entry_below, entry_above};
}

RunMerger::RunMerger(storage::FileSystem& directory, std::vector<Run*> inputs, std::uint64_t level)
    : directory_{directory},
      inputs_{std::move(inputs)},
      header_{inputs_.back()->header},
      tournament_(2 * inputs_.size()) {
  header_.first_height = inputs_.front()->header.first_height;
  header_.first_time_ms = inputs_.front()->header.first_time_ms;
  header_.level = level;
  header_.record_count = 0;
  header_.entry_count = 0;
  for (const Run* input : inputs_) {
    header_.entry_count += input->header.entry_count;
    cursors_.push_back({{directory, *input}, input->header.first_height.value - header_.first_height.value});
  }
}

inline Result<void> RunMerger::advance_cursor(std::size_t index) {
  Cursor& cursor = cursors_[index];
  if (cursor.entries.size() > 1) [[likely]] {
    cursor.entries = cursor.entries.subspan(1);
  } else {
    const auto entries = cursor.reader.read_page(cursor.next_page_index++);
    if (!entries) return entries.error();
    cursor.entries = *entries;
  }
  Entry entry = cursor.entries.empty() ? kMaxEntry : cursor.entries.front() + cursor.height_offset;
  std::size_t node = cursors_.size() + index;
  for (; node > 1; node /= 2) {
    tournament_[node] = {entry, index};
    // Without a branch, which random entries would mispredict half of the time.
    const Candidate& sibling = tournament_[node ^ 1U];
    index += static_cast<std::size_t>(sibling.entry < entry) * (sibling.cursor_index - index);
    entry = std::min(entry, sibling.entry);
  }
  tournament_[node] = {entry, index};
  return {};
}

Result<void> RunMerger::merge_records(const std::function<Result<void>(const MarketRecord&)>& visit) {
  std::vector<RunReader> readers;
  readers.reserve(inputs_.size());
  std::vector<std::uint64_t> read_counts(inputs_.size());
  std::map<std::pair<RecordKey, std::size_t>, MarketRecord> next_records;  // By key, then by input index.
  const auto read_next_record = [&](std::size_t index) -> Result<void> {
    if (read_counts[index] == inputs_[index]->header.record_count) return {};
    const Result<MarketRecord> record = readers[index].read_record(read_counts[index]++);
    if (!record) return record.error();
    next_records.emplace(std::pair{record->key, index}, *record);
    return {};
  };
  for (const Run* input : inputs_) {
    readers.emplace_back(directory_, *input);
    FURROW_RETURN_IF_ERROR(read_next_record(readers.size() - 1));
  }
  while (!next_records.empty()) {
    auto lowest = next_records.extract(next_records.begin());
    FURROW_RETURN_IF_ERROR(read_next_record(lowest.key().second));
    if (const auto next = next_records.begin(); next != next_records.end() && next->second.key == lowest.mapped().key) {
      lowest.mapped().merge_record(next->second);
      next->second = lowest.mapped();
    } else {
      FURROW_RETURN_IF_ERROR(visit(lowest.mapped()));
    }
  }
  return {};
}

Result<void> RunMerger::write_records() {
  std::vector<Page> pages;
  std::uint64_t record_count = 0;
  return merge_records([&](const MarketRecord& record) -> Result<void> {
    const std::uint64_t page_index = count_pages(header_) + (record_count / Page::kRecordCount);
    const std::size_t slot = record_count++ % Page::kRecordCount;
    Page& page = slot == 0 ? pages.emplace_back() : pages.back();
    const auto words = std::bit_cast<RecordWords>(record);
    std::ranges::copy(words, &page.entries[slot * words.size()]);
    const bool is_last = record_count == header_.record_count;
    if (!is_last && slot + 1 < Page::kRecordCount) return {};
    page.checksum = compute_checksum(header_, 1 + page_index, page);
    if (!is_last && pages.size() < kPagesPerWrite) return {};
    return append_pages(std::exchange(pages, {}));
  });
}

Result<void> RunMerger::start_file() {
  // Each page's checksum depends on the header, so the records are counted first.
  FURROW_RETURN_IF_ERROR(merge_records([this](const MarketRecord& /*record*/) {
    ++header_.record_count;
    return Result<void>{};
  }));
  auto file = directory_.create_file(header_.get_file_name());
  if (!file) return file.error();
  file_ = *std::move(file);
  for (std::size_t index = 0; index < cursors_.size(); ++index) FURROW_RETURN_IF_ERROR(advance_cursor(index));
  Page page;
  std::ranges::copy(std::bit_cast<HeaderWords>(header_), page.entries.begin());
  page.checksum = compute_checksum(header_, 0, page);
  return append_pages({&page, 1});
}

Result<void> RunMerger::fill_page(Page& page) {
  const std::size_t entry_count = std::min(Page::kEntryCount, header_.entry_count - written_entry_count_);
  for (Entry& entry : std::span{page.entries}.first(entry_count)) {
    entry = tournament_[1].entry;
    FURROW_RETURN_IF_ERROR(advance_cursor(tournament_[1].cursor_index));
  }
  page.checksum = compute_checksum(header_, 1 + written_entry_count_ / Page::kEntryCount, page);
  written_entry_count_ += entry_count;
  return {};
}

Result<void> RunMerger::append_pages(std::span<const Page> pages) {
  const ByteView bytes{reinterpret_cast<const std::uint8_t*>(pages.data()), pages.size_bytes()};
  FURROW_RETURN_IF_ERROR(file_->append({&bytes, 1}));
  // Dirty pages that accumulate would delay a later fsync of the log.
  file_->start_write_back(written_bytes_, bytes.size());
  written_bytes_ += bytes.size();
  return {};
}

Result<bool> RunMerger::write_pages(std::size_t max_page_count) {
  if (!file_) FURROW_RETURN_IF_ERROR(start_file());
  const auto is_complete = [&] { return written_entry_count_ == header_.entry_count; };
  std::vector<Page> pages;
  for (std::size_t page_count = 0; page_count < max_page_count && !is_complete(); page_count += pages.size()) {
    pages.clear();
    while (pages.size() < kPagesPerWrite && !is_complete()) FURROW_RETURN_IF_ERROR(fill_page(pages.emplace_back()));
    FURROW_RETURN_IF_ERROR(append_pages(pages));
  }
  if (is_complete()) FURROW_RETURN_IF_ERROR(write_records());
  return is_complete();
}

}  // namespace furrow::history_index
