#pragma once

#include "sim/host.h"

namespace furrow::sim {

// quota: the process runs for 10 to 40 ms of every 100, as under a cgroup's limit.
// backlog: the same, and its executor falls behind by up to 2 s.
// lag: it runs for 5 to 20 ms and stops for 100 to 600 ms, so it learns of each height late.
// steal: it runs for 50 to 1,000 ms and stops for 20 to 500 ms, as on an overloaded hypervisor.
BOOST_DEFINE_ENUM_CLASS(Starvation, quota, backlog, lag, steal)

// Preempts `host` repeatedly, until the simulation ends.
void starve_host(Simulator& simulator, Host& host, Starvation starvation);

}  // namespace furrow::sim
