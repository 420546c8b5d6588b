#pragma once

#include "load/lane.h"

namespace furrow::load {

struct LoadObserver {
  // Called once, when the warm-up ends.
  std::function<void()> on_measurement_start;
  // Called once, when the last request is due.
  std::function<void()> on_measurement_end;
};

// Offers the load and blocks until every request has its outcome. Cancellation ends the schedule early.
[[nodiscard]] Result<Measurement> offer_load(const LoadContext& context, const LoadObserver& observer);

}  // namespace furrow::load
