#include "node/tracer.h"

#include <gtest/gtest.h>

namespace furrow::node {
namespace {

using namespace std::chrono_literals;

TEST(TracerTest, DropsAndCountsEventsBeyondItsCapacity) {
  MetricRegistry metrics;
  Tracer tracer{3, metrics};
  const Envelope envelope{GatewayInput{ShadowExecuted{Height{9}}}};
  for (std::size_t count = 0; count < Tracer::kEventCapacity + 2; ++count) tracer.trace_envelope(envelope, {});
  EXPECT_EQ(std::ranges::count(tracer.take_lines({}), '\n'), Tracer::kEventCapacity);
  EXPECT_EQ(metrics.get_counter("trace_dropped_events_total", "").get(), 2);

  tracer.trace_envelope(envelope, MonotonicTime{1250us});
  EXPECT_EQ(tracer.take_lines(1s), "1001.25 3 executed 9 0 0\n");
}

}  // namespace
}  // namespace furrow::node
