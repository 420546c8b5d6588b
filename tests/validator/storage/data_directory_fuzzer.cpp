// The input is a list of files, each a list of records, and of byte patches. The records get valid frames, so that
// they reach the decoders; the patches then damage the framing. Recovery and every read must return without a fault.

#include "common/assert.h"
#include "inspect/export.h"
#include "inspect/replay.h"
#include "inspect/verification.h"
#include "storage_support/test_node.h"

extern "C" std::size_t LLVMFuzzerMutate(std::uint8_t* data, std::size_t size, std::size_t max_size);

namespace furrow::storage {
namespace {

struct FuzzedRecord {
  std::uint8_t type = 0;
  Bytes payload;
  FURROW_RECORD(FuzzedRecord, type, payload)
};

struct Patch {
  std::uint32_t offset = 0;
  std::uint8_t mask = 0;  // Zero cuts the file at `offset`.
  FURROW_RECORD(Patch, offset, mask)
};

struct FuzzedFile {
  std::string name;
  std::vector<FuzzedRecord> records;
  std::vector<Patch> patches;
  FURROW_RECORD(FuzzedFile, name, records, patches)
};
using FuzzedFiles = std::vector<FuzzedFile>;

struct RawPayload {
  ByteView bytes;
};

}  // namespace
}  // namespace furrow::storage

template <>
struct furrow::Codec<furrow::storage::RawPayload> {
  static void write(Writer& writer, const storage::RawPayload& payload) { writer.write_bytes(payload.bytes); }
};

namespace furrow::storage {
namespace {

const TestChain& get_chain() {
  static const auto chain = [] {
    auto created = std::make_unique<TestChain>();
    created->append_varied_commits(5);
    return created;
  }();
  return *chain;
}

// A valid directory with sealed, unsealed and archive segments and a snapshot.
FuzzedFiles make_valid_files() {
  const TestChain& chain = get_chain();
  sim::SimulatedDisk disk;
  const auto file_system = disk.open_file_system();
  TestNode node{chain.network,
                0,
                file_system,
                {.storage = {.segment_bytes = 2000, .snapshot_interval_blocks = 8}},
                TestNode::Parts::storage};
  node.state_source = &chain;
  node.send<StorageInput>(PersistSafety{});
  node.send<StorageInput>(StoreEquivocation{});
  for (const StoreCommit& commit : chain.commits) {
    node.send<StorageInput>(StoreBlock{commit.blocks[0].committed.full_block});
    node.process_message<StorageInput>(commit);
    node.run_for(std::chrono::seconds{1});
  }
  FuzzedFiles files;
  for (const auto& [name, content] : disk.copy_image()) {
    FuzzedFile& file = files.emplace_back(FuzzedFile{name});
    const auto scan = (*RecordReader::open(*file_system, name, chain.network.chain.get_id()))->scan_records();
    for (const auto& [type, location] : scan->records) {
      const ByteView payload = ByteView{content}.subspan(location.offset + kFrameBytes, location.size);
      file.records.push_back({type, {payload.begin(), payload.end()}});
    }
  }
  return files;
}

sim::SimulatedDisk::Image make_image(const FuzzedFiles& files) {
  constexpr std::size_t kTypeCount = boost::mp11::mp_size<RecordTypes>::value;
  sim::SimulatedDisk disk;
  const DataDirectory directory{disk.open_file_system(), get_chain().network.chain.get_id()};
  for (const FuzzedFile& file : files) {
    RecordWriter writer = *directory.create_writer(file.name);
    for (const FuzzedRecord& record : file.records) {
      boost::mp11::mp_with_index<kTypeCount>(record.type % kTypeCount, [&](auto index) {
        writer.append_parts<boost::mp11::mp_at<RecordTypes, decltype(index)>>(RawPayload{record.payload});
      });
      FURROW_ASSERT(writer.sync(), "cannot write {}", file.name);
    }
  }
  auto image = disk.copy_image();
  for (const FuzzedFile& file : files) {
    Bytes& content = image.at(file.name);
    for (const auto& [offset, mask] : file.patches) {
      if (offset >= content.size()) continue;
      content[offset] ^= mask;
      if (mask == 0) content.resize(offset);
    }
  }
  return image;
}

void mutate_files(FuzzedFiles& files, sim::Random& random) {
  const auto draw_index = [&](std::size_t size) { return random.draw_below(size); };
  FuzzedFile& file = files[draw_index(files.size())];
  if (file.records.empty() || random.draw_chance(15)) {
    file.patches.push_back({static_cast<std::uint32_t>(draw_index(3000)), static_cast<std::uint8_t>(draw_index(3))});
  } else if (random.draw_chance(5)) {
    file.name = files[draw_index(files.size())].name;
  } else if (random.draw_chance(10)) {
    const FuzzedRecord record = file.records[draw_index(file.records.size())];
    files[draw_index(files.size())].records.push_back(record);
  } else {
    Bytes& payload = file.records[draw_index(file.records.size())].payload;
    const std::size_t size = payload.size();
    payload.resize(size + (size == 0 || random.draw_chance(20) ? 16 : 0));
    payload.resize(LLVMFuzzerMutate(payload.data(), size, payload.size()));
  }
}

void read_directory(const FuzzedFiles& files) {
  const TestChain& chain = get_chain();
  sim::SimulatedDisk disk;
  disk.restore_image(make_image(files));
  const Chain& genesis = chain.network.chain;
  if (auto directory = recover_directory({disk.open_file_system(), genesis.get_id()}, RecoveryMode::read_only)) {
    directory->snapshot.reset();  // Restoring a state would take most of the time.
    const auto discard_line = [](const json::Value&) {};
    static_cast<void>(inspect::verify_directory(genesis, *directory));
    inspect::export_blocks(genesis, *directory, inspect::kAllHeights, inspect::BlockDetail::with_requests,
                           discard_line);
    static_cast<void>(inspect::export_statements(*directory, inspect::kAllHeights, discard_line));
  }
  TestNode node{chain.network, 0, disk.open_file_system(), {}, TestNode::Parts::storage};
  node.send<StorageInput>(chain.genesis_state);
  for (std::uint32_t index = 0; index < 3; ++index) node.send<HistoryReaderInput>(ReadStoredSnapshotChunk{index});
  node.send<HistoryReaderInput>(ReadStoredBlocks{{}, kMebibyte});
  node.send<HistoryReaderInput>(ServeHistory{HeadersRequest{inspect::kAllHeights}, kMebibyte});
  node.send<HistoryReaderInput>(FindMissingHistory{chain.commits.back().get_header()});
  node.run_for(std::chrono::seconds{1});
  if (node.stop_error) return;
  for (Height height; height <= chain.get_height(); height = height + 1) {
    static_cast<void>(node.get_history()->read_header(height));
    static_cast<void>(node.get_history()->read_results(height));
    static_cast<void>(node.get_history()->find_heights_at_time(TestChain::kStartTimeMs + 250 * height.value));
  }
}

}  // namespace

extern "C" std::size_t LLVMFuzzerCustomMutator(std::uint8_t* data, std::size_t size, std::size_t max_size,
                                               unsigned seed) {
  static const FuzzedFiles valid_files = make_valid_files();
  sim::Random random{seed};
  const auto decoded = decode<FuzzedFiles>({data, size});
  FuzzedFiles files = decoded && !decoded->empty() ? *decoded : valid_files;
  mutate_files(files, random);
  const Bytes encoded = encode(files);
  if (encoded.size() > max_size) return size;
  std::ranges::copy(encoded, data);
  return encoded.size();
}

extern "C" int LLVMFuzzerInitialize(int* argument_count, char*** arguments) {
  // libFuzzer's default limit of 4096 bytes is below the size of the valid directory.
  static std::string max_length_option = "-max_len=100000";
  static std::vector<char*> extended{*arguments, *arguments + *argument_count};
  extended.insert(extended.begin() + 1, max_length_option.data());
  *arguments = extended.data();
  ++*argument_count;
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (const auto files = decode<FuzzedFiles>({data, size})) read_directory(*files);
  return 0;
}

}  // namespace furrow::storage
