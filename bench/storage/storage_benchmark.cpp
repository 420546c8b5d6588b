// Runs on real files in the temporary directory, which TMPDIR selects.

#include <benchmark/benchmark.h>
#include <unistd.h>

#include "component_support/component_driver.h"
#include "storage/posix_file_system.h"
#include "storage/recovery.h"
#include "storage/segment_writer.h"
#include "storage/storage.h"

namespace furrow::storage {
namespace {

struct ScratchDirectory {
  explicit ScratchDirectory(int index)
      : path{std::filesystem::temp_directory_path() / fmt::format("furrow-storage-{}-{}", getpid(), index)} {}
  ScratchDirectory(const ScratchDirectory&) = delete;
  ScratchDirectory& operator=(const ScratchDirectory&) = delete;
  ~ScratchDirectory() { std::filesystem::remove_all(path); }

  std::filesystem::path path;
  std::shared_ptr<FileSystem> file_system = *open_posix_file_system(path);
};

// Each thread is one validator that writes 100 batches of range(0) bytes and then persists a vote, without pause.
void write_batches_and_vote(benchmark::State& state) {
  constexpr std::uint64_t kBatchCount = 100;
  static const TestNetwork network{4};
  const ScratchDirectory directory{state.thread_index()};
  ComponentDriver<StorageInput> driver{network, 0, [&](const ComponentContext& context) {
                                         return std::move(open_storage(context, directory.file_system, {})->log_writer);
                                       }};
  const Bytes requests(state.range(0), 1);
  std::uint64_t sequence = 0;
  for ([[maybe_unused]] const auto iteration : state) {
    state.PauseTiming();
    std::vector<Batch> batches;
    while (batches.size() < kBatchCount)
      batches.emplace_back(BatchContent{.expiry_ms = ++sequence, .requests = requests});
    state.ResumeTiming();
    for (const Batch& batch : batches) driver.deliver_message(StoreBatch{batch});
    driver.deliver_message(PersistSafety{sequence});
  }
  state.SetBytesProcessed(static_cast<std::int64_t>(sequence * requests.size()));
}
BENCHMARK(write_batches_and_vote)->Arg(6'250)->Threads(1)->Threads(100)->Iterations(20)->UseRealTime();
BENCHMARK(write_batches_and_vote)->Arg(125'000)->Threads(1)->Threads(3)->Iterations(20)->UseRealTime();

// A start with range(0) sealed segments whose index files are not in the page cache.
void recover_sealed_segments(benchmark::State& state) {
  const ScratchDirectory scratch{0};
  const DataDirectory directory{scratch.file_system};
  Catalog catalog{directory};
  for (std::uint64_t number = 1; std::cmp_less_equal(number, state.range(0)); ++number) {
    const SegmentNumber segment = SegmentWriter::create(catalog, Stream::results)->get_number();
    catalog.add_entries(segment, {IndexEntry{.heights = {{number - 1}, {number}}, .first_segment = segment}}, 0);
    if (!catalog.seal_segment(segment)) return state.SkipWithError("cannot write an index file");
  }
  const std::vector<std::string> names = *scratch.file_system->list_files();
  for ([[maybe_unused]] const auto iteration : state) {
    state.PauseTiming();
    for (const std::string& name : names) (*scratch.file_system->open_file(name))->evict_from_page_cache(0, kMebibyte);
    state.ResumeTiming();
    benchmark::DoNotOptimize(recover_directory(directory, RecoveryMode::repair));
  }
}
BENCHMARK(recover_sealed_segments)->Arg(10'000)->Iterations(3)->UseRealTime()->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace furrow::storage
