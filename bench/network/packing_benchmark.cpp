// The bytes and the processor time per order of the batches on one of 100 validators' links.

#include <benchmark/benchmark.h>

#include "network/frame_compression.h"
#include "network/request_packing.h"
#include "protocol/request.h"
#include "workload/generator.h"

namespace furrow::network {
namespace {

constexpr std::size_t kOrderCount = 200'000;
constexpr std::size_t kOrdersPerMs = 10;

// The arguments are the orders per batch and per request. Any account may use this validator.
std::vector<PeerMessage> generate_messages(const benchmark::State& state) {
  exchange::ExchangeConfig config;
  config.markets.resize(400, {.initial_price = {100'000}});
  workload::Population population{workload::make_realistic({1'000'000, 2'000'000}), config};
  const auto orders_per_request = static_cast<std::size_t>(state.range(1));
  workload::Generator generator{population, {.actions_per_request = orders_per_request}};
  std::vector<PeerMessage> messages;
  Writer requests;
  for (std::size_t count = orders_per_request; count <= kOrderCount; count += orders_per_request) {
    const UnixTimeMs time_ms = 1'800'000'000'000 + (count / kOrdersPerMs);
    const workload::PlannedRequest planned = generator.generate_request(time_ms);
    const PublicKey signer{hash_values(Domain::request, planned.account).bytes};
    write_value(requests, encode(exchange::RequestBody{signer, {}, 10 * count, time_ms, planned.actions},
                                 hash_values(Domain::batch, count), hash_values(Domain::block, count)));
    if (count % state.range(0) == 0) messages.emplace_back(BatchMessage{Batch{{.requests = requests.take_bytes()}}});
  }
  return messages;
}

// transfer_frame(frame) does one recipient's work and returns the size on the wire.
template <typename Prepare, typename Transfer>
void transfer_messages(benchmark::State& state, Prepare prepare_frame, Transfer transfer_frame) {
  std::vector<Bytes> frames;
  for (const PeerMessage& message : generate_messages(state)) {
    Bytes frame = encode_frame(FrameType::message, message);
    state.counters["encoded_bytes"] += static_cast<double>(frame.size()) / kOrderCount;
    frames.push_back(prepare_frame(message, std::move(frame)));
  }
  std::size_t wire_bytes = 0;
  while (state.KeepRunningBatch(kOrderCount)) {
    for (const Bytes& frame : frames) wire_bytes += transfer_frame(frame);
  }
  state.counters["wire_bytes"] = {static_cast<double>(wire_bytes), benchmark::Counter::kAvgIterations};
}

void transfer_packed(benchmark::State& state) {
  KeyDictionary sender;
  KeyDictionary receiver;
  transfer_messages(state, pack_frame, [&](ByteView shared_frame) {
    const Bytes frame = sender.replace_keys(shared_frame);
    if (!receiver.unpack_message(ByteView{frame}.subspan(kFrameHeaderBytes))) state.SkipWithError("malformed frame");
    return frame.size();
  });
}
BENCHMARK(transfer_packed)->ArgNames({"per_batch", "per_request"})->ArgsProduct({{50, 200, 1000}, {1, 10}});

void transfer_compressed(benchmark::State& state) {
  const auto prepare_frame = [](const PeerMessage& /*message*/, Bytes frame) {
    return compress_frame(std::move(frame));
  };
  transfer_messages(state, prepare_frame, [](ByteView frame) {
    if (get_frame_type(frame) == FrameType::compressed_message)
      benchmark::DoNotOptimize(decompress_message(frame.subspan(kFrameHeaderBytes)));
    return frame.size();
  });
}
BENCHMARK(transfer_compressed)->ArgNames({"per_batch", "per_request"})->ArgsProduct({{50, 200, 1000}, {1, 10}});

}  // namespace
}  // namespace furrow::network
