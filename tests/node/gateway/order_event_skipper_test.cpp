#include "gateway/streams/order_event_skipper.h"

#include <gtest/gtest.h>

#include <random>

namespace furrow::gateway {
namespace {

// Each integer gets a random encoded length.
template <typename T>
void randomize_value(T& value, std::mt19937_64& generator) {
  if constexpr (std::integral<T>) {
    const std::uint64_t shift = generator() % 64;
    value = static_cast<T>(generator() >> shift);
  } else if constexpr (Record<T>) {
    for_each_member(value, [&](const char* /*name*/, auto& member) { randomize_value(member, generator); });
  } else if constexpr (requires { value.emplace(); }) {
    if (generator() % 2 == 0) randomize_value(value.emplace(), generator);
  } else if constexpr (!std::is_enum_v<T>) {
    randomize_value(value.value, generator);
  }
}

template <typename OrderEvent>
class OrderEventSkipperTest : public testing::Test {};
using OrderEvents = testing::Types<exchange::OrderPlaced, exchange::OrderCancelled, exchange::OrderReplaced>;
TYPED_TEST_SUITE(OrderEventSkipperTest, OrderEvents);

TYPED_TEST(OrderEventSkipperTest, AgreesWithTheEncodingWhateverFollowsTheEvent) {
  for (std::uint64_t seed = 0; seed < 5'000; ++seed) {
    std::mt19937_64 generator{seed};
    TypeParam event;
    randomize_value(event, generator);
    Bytes bytes = encode(exchange::Event{event});
    const std::size_t size_bytes = bytes.size();
    bytes.resize(size_bytes + seed % 10, static_cast<std::uint8_t>(generator()));
    const OrderEventSummary summary = summarize_order_event(bytes).value();
    ASSERT_EQ(std::tie(summary.account, summary.market, summary.size_bytes),
              std::tie(event.account.id, event.market, size_bytes))
        << "seed " << seed;
  }
}

}  // namespace
}  // namespace furrow::gateway
