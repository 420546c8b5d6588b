#include "history_index/index.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <bit>
#include <numeric>

#include "common/log.h"

namespace furrow::history_index {
namespace {

// A run in memory ends with the block that reaches either limit.
constexpr std::size_t kMemoryRunEntryCount = 128 * kKibibyte;
constexpr std::uint64_t kMemoryRunHeightCount = 2'048;
// Reached only while files cannot be written. Indexing then pauses.
constexpr std::size_t kMaxMemoryRunCount = 48;
constexpr std::size_t kMergeInputCount = 16;
constexpr std::uint64_t kMaxLevel = 3;
// The work of one update.
constexpr std::size_t kMaxNewRunCount = 4;
constexpr std::size_t kMaxPagesPerMerge = 2'048;
// Set in the fingerprints of positions, and in no others.
constexpr Entry kPositionBit = kHeightOffsetMask + 1;
constexpr unsigned kMarketShift = std::bit_width(kPositionBit);
constexpr Entry kMarketMask = (std::bit_ceil(exchange::kMaxMarketCount) - 1) << kMarketShift;
constexpr unsigned kAccountShift = std::bit_width(kMarketMask);

bool has_stored_height(const CommittedHistory& history, const RunHeader& header) {
  return history.find_stored_height(header.last_height) >= header.first_height;
}

bool matches_history(const CommittedHistory& history, const RunHeader& header) {
  // The header of a restored snapshot stays readable after its block has been pruned.
  if (!has_stored_height(history, header)) return false;
  const Result<ExecutionHeader> block = history.read_header(header.last_height);
  return block && block->block_id.get_prefix() == header.block_id_prefix;
}

// A stable radix sort. It takes a third of the time of Boost's pdqsort and spreadsort (journal/history-index.md).
void sort_by_fingerprint(std::vector<Entry>& entries) {
  constexpr unsigned kDigitBits = 10;
  constexpr std::size_t kDigitCount = std::size_t{1} << kDigitBits;
  std::vector<Entry> sorted(entries.size());
  for (unsigned shift = std::bit_width(kHeightOffsetMask); shift < 8 * sizeof(Entry); shift += kDigitBits) {
    std::array<std::size_t, kDigitCount> offsets{};
    for (const Entry entry : entries) ++offsets[(entry >> shift) % kDigitCount];
    std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), std::size_t{0});
    for (const Entry entry : entries) sorted[offsets[(entry >> shift) % kDigitCount]++] = entry;
    entries.swap(sorted);
  }
}

}  // namespace

Index::Index(std::shared_ptr<storage::FileSystem> directory, std::uint64_t min_free_bytes, std::uint64_t random_seed,
             MetricRegistry& metrics, unsigned hash_bit_count)
    : directory_{std::move(directory)},
      min_free_bytes_{min_free_bytes},
      hash_mask_{~Entry{} << (64 - hash_bit_count)},
      fingerprint_seed_{random_seed},
      file_bytes_{metrics.get_gauge("history_index_bytes", "The size of the index files.")},
      indexed_height_count_{metrics.get_gauge("history_index_heights", "Heights that the index covers.")},
      failure_count_{
          metrics.get_counter("history_index_failures_total", "Index files that could not be read or written.")} {}

Entry Index::compute_fingerprint(const Key& key) const {
  if (key.kind == Key::Kind::position) {
    // An odd factor permutes the ids below 2^27, so no two positions collide, and spreads them evenly. The market
    // follows, so the entries of one account's positions are adjacent.
    constexpr Entry kGoldenRatioFactor = (0x9e37'79b9'7f4a'7c15 >> kAccountShift) | 1U;
    const Entry account = ((key.first_value + fingerprint_seed_) * kGoldenRatioFactor) << kAccountShift;
    return (account & hash_mask_) | (key.second_value << kMarketShift) | kPositionBit;
  }
  const std::array words{static_cast<std::uint64_t>(key.kind), key.first_value, key.second_value};
  const Entry hash = XXH3_64bits_withSeed(&words, sizeof words, fingerprint_seed_);
  return hash & hash_mask_ & ~(kPositionBit | kHeightOffsetMask);
}

bool Index::is_indexed(Height height) const {
  const std::shared_lock lock{mutex_};
  return find_run(height) != nullptr;
}

const Run* Index::find_run(Height height) const {
  const auto above = runs_.upper_bound(height);
  if (above == runs_.begin()) return nullptr;
  const Run& run = std::prev(above)->second;
  return run.header.last_height < height || run.is_damaged ? nullptr : &run;
}

std::optional<Height> Index::find_candidate(const Key& key, Height min_height, Height max_height) const {
  min_height = std::max(min_height, Height{1});
  while (max_height >= min_height) {
    const std::shared_lock lock{mutex_};
    const Run* run = find_run(max_height);
    if (run == nullptr) return max_height;
    const Height first_height = run->header.first_height;
    const Entry fingerprint = compute_fingerprint(key);
    const auto entries =
        RunReader{*directory_, *run}.find_neighbors(fingerprint | (max_height.value - first_height.value));
    if (!entries) return max_height;
    if (const std::optional<Entry> entry = entries->at_or_below; entry && *entry >= fingerprint) {
      const Height height = first_height + (*entry & kHeightOffsetMask);
      return height >= min_height ? std::optional{height} : std::nullopt;
    }
    max_height = first_height - 1;
  }
  return std::nullopt;
}

std::optional<Height> Index::find_first_candidate(const Key& key, Height min_height, Height max_height) const {
  min_height = std::max(min_height, Height{1});
  while (min_height <= max_height) {
    const std::shared_lock lock{mutex_};
    const Run* run = find_run(min_height);
    if (run == nullptr) return min_height;
    const Entry target = compute_fingerprint(key) | (min_height.value - run->header.first_height.value);
    const auto entries = RunReader{*directory_, *run}.find_neighbors(target);
    if (!entries || entries->at_or_below == target) return min_height;
    if (const std::optional<Entry> entry = entries->above; entry && *entry <= (target | kHeightOffsetMask)) {
      const Height height = run->header.first_height + (*entry & kHeightOffsetMask);
      return height <= max_height ? std::optional{height} : std::nullopt;
    }
    min_height = run->header.last_height + 1;
  }
  return std::nullopt;
}

MarketSearch Index::find_traded_market(exchange::AccountId account, exchange::MarketId max_market,
                                       HeightRange heights) const {
  MarketSearch search;
  while (heights.last > heights.after && search.market != max_market) {
    const std::shared_lock lock{mutex_};
    const Run* run = find_run(heights.last);
    if (run == nullptr) return {search.market, heights.last};
    RunReader reader{*directory_, *run};
    const Entry fingerprint = compute_fingerprint(make_position_key(account, max_market));
    for (Entry target = fingerprint | kHeightOffsetMask;;) {
      const auto entries = reader.find_neighbors(target);
      if (!entries) return {search.market, heights.last};
      const std::optional<Entry> entry = entries->at_or_below;
      if (!entry || *entry < (fingerprint & ~kMarketMask)) break;
      // The entries of another kind of key can lie between those of two markets.
      target = (*entry & ~kHeightOffsetMask) - 1;
      if ((*entry & kPositionBit) == 0) continue;
      const exchange::MarketId market{static_cast<std::uint16_t>((*entry & kMarketMask) >> kMarketShift)};
      search.market = std::max(search.market.value_or(market), market);
      break;
    }
    heights.last = run->header.first_height - 1;
  }
  return search;
}

void Index::update_runs(const CommittedHistory& history, Height committed_height) {
  if (!is_loaded_) load_runs(history);
  remove_unusable_runs(history);
  const std::size_t memory_run_count =
      std::ranges::count(runs_, 0U, [](const auto& run) { return run.second.header.level; });
  const std::size_t max_new_count = std::min(kMaxNewRunCount, kMaxMemoryRunCount - memory_run_count);
  std::size_t new_count = 0;
  while (new_count < max_new_count && index_highest_gap(history, committed_height)) ++new_count;
  is_catching_up_ = new_count == kMaxNewRunCount;
  for (std::uint64_t level = 0; level < kMaxLevel; ++level) start_merges(level, !is_catching_up_);
  mergers_.remove_if([this](RunMerger& merger) { return continue_merge(merger); });
  publish_metrics();
}

void Index::load_runs(const CommittedHistory& history) {
  is_loaded_ = true;
  const auto names = directory_->list_files();
  if (!names) return;
  std::vector<RunHeader> headers;
  for (const std::string& name : *names) {
    if (!name.ends_with(".run")) continue;
    const Result<RunHeader> header = read_run_header(*directory_, name);
    if (header && matches_history(history, *header)) {
      headers.push_back(*header);
    } else {
      std::ignore = directory_->remove_file(name);
    }
  }
  // A crash can leave the inputs of a merge beside its output, which then comes first.
  std::ranges::sort(headers, {}, [](const RunHeader& header) { return std::pair{header.first_height, ~header.level}; });
  const std::unique_lock lock{mutex_};
  if (!headers.empty()) fingerprint_seed_ = headers.front().fingerprint_seed;
  Height last_height;
  for (const RunHeader& header : headers) {
    if (header.first_height <= last_height || header.fingerprint_seed != fingerprint_seed_) {
      remove_file(header);
      continue;
    }
    add_run(header);
    last_height = header.last_height;
  }
}

void Index::remove_unusable_runs(const CommittedHistory& history) {
  for (auto entry = runs_.begin(); entry != runs_.end();) {
    const Run& run = entry->second;
    const RunHeader header = run.header;
    const bool is_pruned =
        entry == runs_.begin() ? !matches_history(history, header) : !has_stored_height(history, header);
    if (run.is_merging || !(run.is_damaged || is_pruned)) {
      ++entry;
      continue;
    }
    if (run.is_damaged) {
      failure_count_.add();
      log_message(LogLevel::warning, "the index file {} cannot be read and is built again", header.get_file_name());
    }
    {
      const std::unique_lock lock{mutex_};
      entry = runs_.erase(entry);
    }
    remove_file(header);
  }
}

bool Index::index_highest_gap(const CommittedHistory& history, Height committed_height) {
  Height max_height = committed_height;
  for (auto run = runs_.rbegin(); run != runs_.rend(); ++run) {
    if (index_blocks(history, run->second.header.last_height + 1, max_height)) return true;
    max_height = std::min(max_height, run->first - 1);
  }
  return index_blocks(history, Height{1}, max_height);
}

bool Index::index_blocks(const CommittedHistory& history, Height min_height, Height max_height) {
  max_height = history.find_stored_height(max_height);
  if (max_height < min_height) return false;
  const Result<ExecutionHeader> last_block = history.read_header(max_height);
  if (!last_block) return false;
  min_height = max_height - std::min(max_height.value - min_height.value, kMemoryRunHeightCount - 1);
  std::vector<Entry> entries;
  std::vector<MarketRecord> records;
  UnixTimeMs first_time_ms = last_block->time_ms;
  Height height = max_height;
  for (; height >= min_height && entries.size() < kMemoryRunEntryCount; height = height - 1) {
    const Result<ProvenResults> block = history.read_results(height);
    if (!block) break;
    if (block->header.height != height) continue;
    const IndexedBlock indexed = index_block(block->header, block->results->pages);
    records.insert(records.end(), indexed.records.rbegin(), indexed.records.rend());
    first_time_ms = block->header.time_ms;
    for (const Key& key : indexed.keys) {
      entries.push_back(compute_fingerprint(key) | (height.value - min_height.value));
    }
  }
  if (height == max_height) return false;
  const Height first_height = height + 1;
  for (Entry& entry : entries) entry -= first_height.value - min_height.value;
  std::ranges::reverse(entries);  // Into ascending height.
  sort_by_fingerprint(entries);
  entries.erase(std::ranges::unique(entries).begin(), entries.end());
  entries.shrink_to_fit();
  std::ranges::reverse(records);
  combine_records(records);
  const RunHeader header{.fingerprint_seed = fingerprint_seed_,
                         .first_height = first_height,
                         .last_height = max_height,
                         .block_id_prefix = last_block->block_id.get_prefix(),
                         .entry_count = entries.size(),
                         .record_count = records.size(),
                         .first_time_ms = first_time_ms};
  const std::unique_lock lock{mutex_};
  add_run(header, std::move(entries), std::move(records));
  return true;
}

// A merge takes kMergeInputCount runs of `level`, and the runs of lower levels that a restart has left between them.
void Index::start_merges(std::uint64_t level, bool is_backfill_finished) {
  std::vector<Run*> inputs;
  const auto start_merge = [&] {
    for (Run* input : inputs) input->is_merging = true;
    mergers_.emplace_back(*directory_, std::exchange(inputs, {}), level + 1);
  };
  for (auto& [first_height, run] : runs_) {
    const bool is_eligible = run.header.level <= level && !run.is_merging;
    const bool ends_sequence =
        !inputs.empty() && (!is_eligible || inputs.back()->header.last_height + 1 != first_height ||
                            run.header.last_height >= inputs.front()->header.first_height + kHeightOffsetMask);
    // Runs in memory that no further run will join go to a file as they are.
    if (ends_sequence && level == 0 && is_backfill_finished) start_merge();
    if (ends_sequence) inputs.clear();
    if (!is_eligible) continue;
    inputs.push_back(&run);
    const std::size_t count = std::ranges::count(inputs, level, [](const Run* input) { return input->header.level; });
    if (count == kMergeInputCount) start_merge();
  }
}

bool Index::continue_merge(RunMerger& merger) {
  const RunHeader& header = merger.get_header();
  const Result<std::uint64_t> free_bytes = directory_->get_free_bytes();
  const bool has_space = free_bytes && *free_bytes >= min_free_bytes_ + header.get_file_bytes();
  const Result<bool> is_complete =
      has_space ? merger.write_pages(kMaxPagesPerMerge) : Result<bool>{make_error("the disk is nearly full")};
  if (!is_complete) {
    failure_count_.add();
    if (!has_reported_failure_) {
      log_message(LogLevel::warning, "cannot write the index file {}: {}", header.get_file_name(),
                  is_complete.error().message);
    }
    has_reported_failure_ = true;
    for (Run* input : merger.get_inputs()) input->is_merging = false;
    remove_file(header);
    return true;
  }
  if (!*is_complete) return false;
  has_reported_failure_ = false;
  std::vector<RunHeader> input_headers;
  {
    const std::unique_lock lock{mutex_};
    for (const Run* input : merger.get_inputs()) runs_.erase(input_headers.emplace_back(input->header).first_height);
    add_run(header);
  }
  for (const RunHeader& input_header : input_headers) remove_file(input_header);
  return true;
}

void Index::add_run(const RunHeader& header, std::vector<Entry> entries, std::vector<MarketRecord> records) {
  Run& run = runs_[header.first_height];
  run.header = header;
  run.entries = std::move(entries);
  run.records = std::move(records);
}

void Index::remove_file(const RunHeader& header) {
  // A file that remains is removed at the next start.
  if (header.level != 0) std::ignore = directory_->remove_file(header.get_file_name());
}

void Index::publish_metrics() {
  std::uint64_t file_bytes = 0;
  std::uint64_t height_count = 0;
  for (const auto& [first_height, run] : runs_) {
    file_bytes += run.header.get_file_bytes();
    height_count += run.header.last_height.value - first_height.value + 1;
  }
  file_bytes_.set(static_cast<std::int64_t>(file_bytes));
  indexed_height_count_.set(static_cast<std::int64_t>(height_count));
}

}  // namespace furrow::history_index
