#include "sim/starvation.h"

namespace furrow::sim {
namespace {

constexpr Duration kQuotaPeriod = 100ms;

struct Cycle {
  Duration stop_time;
  Duration run_time;
};

Cycle draw_cycle(Random& random, Starvation starvation) {
  if (starvation == Starvation::steal) return {random.draw_duration(20ms, 500ms), random.draw_duration(50ms, 1s)};
  if (starvation == Starvation::lag) return {random.draw_duration(100ms, 600ms), random.draw_duration(5ms, 20ms)};
  const Duration run_time = random.draw_duration(10ms, 40ms);
  return {kQuotaPeriod - run_time, run_time};
}

void run_cycle(Simulator& simulator, Host& host, Starvation starvation) {
  Random& random = simulator.get_random();
  const Cycle cycle = draw_cycle(random, starvation);
  host.preempt_process(cycle.stop_time);
  if (starvation == Starvation::backlog && random.draw_chance(10)) {
    host.stall_component(boost::mp11::mp_find<Envelope, ExecutionInput>::value,
                         simulator.get_time() + random.draw_duration(0s, 2s));
  }
  simulator.schedule_after(cycle.stop_time + cycle.run_time,
                           [&simulator, &host, starvation] { run_cycle(simulator, host, starvation); });
}

}  // namespace

void starve_host(Simulator& simulator, Host& host, Starvation starvation) {
  simulator.schedule_after(simulator.get_random().draw_duration(0us, kQuotaPeriod),
                           [&simulator, &host, starvation] { run_cycle(simulator, host, starvation); });
}

}  // namespace furrow::sim
