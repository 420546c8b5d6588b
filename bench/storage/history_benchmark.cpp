// The bytes of history per order at 20,000 orders/s, one per request, from 100 validators. Storage and execution are
// the real components, on a simulated disk and clock.

#include <benchmark/benchmark.h>

#include "common/assert.h"
#include "execution_harness/block_factory.h"
#include "storage/recovery.h"
#include "storage_support/test_node.h"

namespace furrow::storage {
namespace {

constexpr PeerIndex kQuorumSize = 67;
constexpr std::size_t kOrdersPerSecond = 20'000;
constexpr std::size_t kDurationS = 20;
constexpr UnixTimeMs kOracleIntervalMs = 1'000;

// Signatures are random bytes, so that they compress no better than real ones.
class AcceptingVerifier final : public crypto::Verifier {
 public:
  void verify_signatures(std::span<crypto::SignatureCheck> checks) const override {
    for (crypto::SignatureCheck& check : checks) check.is_valid = true;
  }
};

class RoundSource {
 public:
  RoundSource(std::uint32_t block_interval_ms, std::size_t batch_count)
      : factory_{{.workload = {.account_count = 1'000'000, .resting_order_count = 100'000},
                  .market_count = 400,
                  .actions_per_request = 1,
                  .block_interval_ms = block_interval_ms}},
        order_count_{kOrdersPerSecond * block_interval_ms / 1000},
        last_digests_(batch_count) {
    const auto requests = factory_.generate_setup(factory_.get_child_time({}) + 60'000);
    const std::size_t block_size = requests.size() / 100 + 1;
    for (std::size_t begin = 0; begin < requests.size(); begin += block_size) {
      commit_block(
          factory_.make_block(tip_, std::span{requests}.subspan(begin, std::min(block_size, requests.size() - begin))));
    }
  }

  [[nodiscard]] const Chain& get_chain() const { return factory_.get_chain(); }

  StoreCommit commit_next_block() {
    std::vector<Writer> writers(last_digests_.size());
    std::size_t request_index = 0;
    const UnixTimeMs time_ms = factory_.get_child_time(tip_);
    std::vector<EncodedRequest> requests = factory_.generate_flow(time_ms, order_count_);
    if (time_ms % kOracleIntervalMs != 0) requests.erase(requests.begin());  // The oracle update.
    for (EncodedRequest& request : requests) {
      std::ranges::copy(draw_signature().bytes, request.bytes.end() - Signature::size());
      write_value(writers[request_index++ % writers.size()], request.bytes);
    }
    std::vector<Batch> batches;
    for (Hash& last_digest : last_digests_) {
      const auto author = static_cast<PeerIndex>(batches.size());
      batches.emplace_back(
          BatchContent{author, last_digest, tip_->time_ms + random_.draw_below(50), writers[author].take_bytes()});
      last_digest = batches.back().get_digest();
    }
    return commit_block(factory_.make_block_of_batches(tip_, std::move(batches)));
  }

 private:
  Signature draw_signature() {
    Signature signature;
    std::ranges::generate(signature.bytes, [this] { return static_cast<std::uint8_t>(random_.draw_bits()); });
    return signature;
  }

  StoreCommit commit_block(const FullBlock& full_block) {
    tip_ = full_block.block;
    QuorumCertificate certificate{
        {.height = tip_->height + 2, .committed_header = execution_.execute_block(full_block)}};
    for (PeerIndex signer = 0; signer < kQuorumSize; ++signer) {
      certificate.signatures.push_back({signer, draw_signature()});
    }
    execution_.process_message(CommitBlock{std::make_shared<const QuorumCertificate>(std::move(certificate))});
    StoreCommit commit = execution_.list_messages<StorageInput, StoreCommit>().back();
    execution_.sent.clear();
    return commit;
  }

  AcceptingVerifier verifier_;
  execution::BlockFactory factory_;
  execution::Harness execution_{factory_.get_chain(), verifier_};
  sim::Random random_{1};
  std::size_t order_count_;
  std::vector<Hash> last_digests_;
  Block tip_;
};

// The mean over the sealed segments of `stream`, or 0 if there are none.
double compute_bytes_per_block(const std::vector<SegmentDescription>& segments, Stream stream) {
  std::uint64_t byte_count = 0;
  std::uint64_t block_count = 0;
  for (const SegmentDescription& segment : segments) {
    if (segment.id.stream != stream || !segment.is_sealed()) continue;
    byte_count += segment.summary.size_bytes;
    for (const HeightRange& range :
         segment.summary.get_ranges(stream == Stream::results ? EntryKind::results : EntryKind::commit)) {
      block_count += range.last.value - range.after.value;
    }
  }
  return static_cast<double>(byte_count) / static_cast<double>(std::max<std::uint64_t>(block_count, 1));
}

void measure_history_bytes(benchmark::State& state) {
  const auto interval_ms = static_cast<std::uint32_t>(state.range(0));
  RoundSource source{interval_ms, static_cast<std::size_t>(state.range(1))};
  TestNetwork network{kMinValidatorCount};
  network.chain = source.get_chain();
  const Options options{.segment_bytes = 16 * kMebibyte};
  sim::SimulatedDisk disk;
  TestNode node{network, 0, disk.open_file_system(), {.storage = options}, TestNode::Parts::storage};
  for ([[maybe_unused]] const auto iteration : state) {
    for (std::size_t index = 0; index < kDurationS * 1000 / interval_ms; ++index) {
      const StoreCommit commit = source.commit_next_block();
      const QuorumCertificate& certificate = *commit.certificate;
      node.send<StorageInput>(StoreBlock{commit.blocks[0].committed.full_block});
      node.send<StorageInput>(
          PersistSafety{index, {.certificates = {certificate}, .statement = Vote{certificate.data}}});
      node.process_message<StorageInput>(commit);
      node.run_for(std::chrono::milliseconds{interval_ms});
      FURROW_ASSERT(!node.stop_error, "{}", node.stop_error->message);
    }
  }
  const auto directory = recover_directory({disk.open_file_system(), network.chain.get_id()}, RecoveryMode::read_only);
  const std::vector<SegmentDescription> segments = directory->history->get_view()->list_segments();
  const double orders_per_block = static_cast<double>(kOrdersPerSecond * interval_ms) / 1000;
  for (const auto& [name, stream] : {std::pair{"log_bytes_per_order", Stream::log},
                                     {"result_bytes_per_order", Stream::results},
                                     {"archive_bytes_per_order", Stream::archive}}) {
    state.counters[name] = compute_bytes_per_block(segments, stream) / orders_per_block;
  }
}
BENCHMARK(measure_history_bytes)
    ->ArgNames({"interval_ms", "batches"})
    ->Args({250, 100})
    ->ArgsProduct({{10, 5}, {1, 100}})
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace furrow::storage
