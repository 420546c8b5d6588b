// What a gateway spends on each order of other validators' clients.

#include <benchmark/benchmark.h>

#include <boost/unordered/unordered_flat_set.hpp>
#include <random>

#include "gateway/committed_frames.h"
#include "gateway/requests/request_id_hash.h"
#include "gateway/streams/event_filter.h"

namespace furrow::gateway {
namespace {

constexpr std::uint32_t kAccountCount = 1'000'000;
constexpr std::size_t kReceiptCount = 50'000;
constexpr UnixTimeMs kExpiryMs = 1'800'000'000'000;

// Half of the requests place an order, of which a seventh fill, and the others cancel one.
ResultPages make_pages() {
  std::mt19937_64 generator{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto draw_number = [&](std::uint32_t limit) { return static_cast<std::uint32_t>(1 + generator() % limit); };
  const auto draw_stamp = [&] { return exchange::AccountStamp{{draw_number(kAccountCount)}, {draw_number(300)}}; };
  Writer writer;
  for (std::uint64_t index = 0; index < kReceiptCount; ++index) {
    const exchange::MarketId market{static_cast<std::uint16_t>(draw_number(400))};
    const exchange::OrderId order_id{10'000'000 + index};
    const exchange::Price price{draw_number(200'000)};
    const exchange::Quantity quantity{draw_number(300)};
    const std::uint32_t kind = draw_number(14);
    Writer events;
    if (kind == 1)
      write_value(events, exchange::Event{exchange::Fill{.market = market,
                                                         .price = price,
                                                         .quantity = quantity,
                                                         .maker = {draw_stamp()},
                                                         .taker = {draw_stamp()}}});
    write_value(events,
                kind <= 7 ? exchange::Event{exchange::OrderPlaced{
                                0, draw_stamp(), order_id, {index}, market, {}, price, {}, quantity}}
                          : exchange::OrderCancelled{0, draw_stamp(), order_id, {index}, market, {}, price, quantity});
    write_value(writer, Receipt{make_request_id(hash_values(Domain::request, index), kExpiryMs), events.get_view()});
  }
  const auto size_bytes = static_cast<std::uint32_t>(writer.size());
  return {writer.take_bytes(), {size_bytes}};
}

// As the tracker does, for a shadow block and again for a committed one.
void search_receipts(benchmark::State& state) {
  const ResultPages pages = make_pages();
  boost::unordered_flat_set<RequestId, RequestIdHash> tracked_ids;
  for (std::uint64_t index = 0; tracked_ids.size() < 5'000; index += 100) {
    tracked_ids.insert(make_request_id(hash_values(Domain::request, index), kExpiryMs));
  }
  while (state.KeepRunningBatch(kReceiptCount)) {
    std::size_t found_count = 0;
    for_each_receipt(pages, [&](const Receipt& receipt, std::uint32_t /*page_index*/) {
      found_count += tracked_ids.count(*receipt.request_id);
    });
    benchmark::DoNotOptimize(found_count);
  }
}
BENCHMARK(search_receipts);

void filter_account_streams(benchmark::State& state) {
  const ResultPages pages = make_pages();
  StreamKeySet keys;
  for (std::uint32_t account = 1; account <= state.range(0); ++account)
    keys.insert({StreamKey::Kind::account, account});
  while (state.KeepRunningBatch(kReceiptCount)) benchmark::DoNotOptimize(filter_events(pages, keys));
}
BENCHMARK(filter_account_streams)->Arg(100)->Arg(10'000);

void decode_events(benchmark::State& state) {
  const ResultPages pages = make_pages();
  while (state.KeepRunningBatch(kReceiptCount)) {
    for_each_event(
        pages, [](const exchange::Event& event, std::uint32_t /*page_index*/) { benchmark::DoNotOptimize(&event); });
  }
}
BENCHMARK(decode_events);

}  // namespace
}  // namespace furrow::gateway
