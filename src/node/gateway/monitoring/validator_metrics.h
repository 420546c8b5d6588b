#pragma once

#include "gateway/monitoring/pipeline_monitor.h"

namespace furrow::gateway {

// Prometheus text with series for each validator. They are not in the node's registry, because names and versions
// change.
[[nodiscard]] std::string render_validator_metrics(std::span<const PeerHealth> validators);

}  // namespace furrow::gateway
