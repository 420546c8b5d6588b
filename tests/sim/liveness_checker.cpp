#include "sim/liveness_checker.h"

#include <boost/describe/enum_to_string.hpp>

namespace furrow::sim {
namespace {

constexpr Duration kProbeInterval = 150ms;
constexpr Duration kPollInterval = 5ms;

}  // namespace

Duration LivenessChecker::wait_for_order(std::string_view description,
                                         const std::function<bool()>& has_order_committed) {
  const MonotonicTime start_time = simulator_.get_time();
  while (!simulator_.get_violation() && !has_order_committed()) {
    if (simulator_.get_time() >= start_time + kResumeTimeout)
      simulator_.report_violation("liveness: {} took over {} ms", description, kResumeTimeout / 1ms);
    simulator_.run_for(kPollInterval);
  }
  return simulator_.get_time() - start_time;
}

void LivenessChecker::expect_new_order(const std::vector<Host*>& hosts) {
  simulator_.write_trace("waiting for the commit of a new order");
  probes_.clear();
  wait_for_order("the commit of a new order", [&] {
    // A client that is refused fails over to another validator.
    std::vector<Host*> ready_hosts = hosts;
    std::erase_if(ready_hosts, [](const Host* host) { return !host->is_running() || host->get_view().refusal; });
    submit_probe(ready_hosts);
    return remove_committed_probes().has_value();
  });
}

void LivenessChecker::expect_continuous_commits(const std::vector<Host*>& hosts, Duration duration) {
  const MonotonicTime end_time = simulator_.get_time() + duration;
  probes_.clear();
  const auto has_order_committed = [&] {
    if (simulator_.get_time() < end_time) submit_probe(hosts);
    std::erase_if(probes_, [&](const Probe& probe) { return check_failed_probe(probe); });
    const std::optional<Duration> latency = remove_committed_probes();
    if (latency) raise_maximum(statistics_.max_order_latency_ms, *latency / 1ms);
    return latency || (probes_.empty() && simulator_.get_time() >= end_time);
  };
  while (!simulator_.get_violation() && (simulator_.get_time() < end_time || !probes_.empty())) {
    const Duration gap = wait_for_order("the next order commit on a stable network", has_order_committed);
    raise_maximum(statistics_.max_order_gap_ms, gap / 1ms);
  }
}

bool LivenessChecker::check_failed_probe(const Probe& probe) {
  const auto& [host, request_id, submit_time] = probe;
  if (clients_.is_refused(request_id)) {
    const std::optional<ErrorCode> refusal = host->get_view().refusal;
    simulator_.report_violation("liveness: host {} refused an order ({}) on a stable network", host->get_index(),
                                refusal ? boost::describe::enum_to_string(*refusal, "") : "transient");
    return true;
  }
  if (clients_.find_height(request_id) || host->read_clock().unix_ms <= get_expiry_ms(request_id)) return false;
  simulator_.report_violation("liveness: an order that host {} accepted at {} ms expired", host->get_index(),
                              submit_time.time_since_epoch() / 1ms);
  return true;
}

void LivenessChecker::submit_probe(const std::vector<Host*>& hosts) {
  if (hosts.empty() || simulator_.get_time() < next_probe_time_) return;
  next_probe_time_ = simulator_.get_time() + kProbeInterval;
  Host* const host = simulator_.get_random().draw_element(hosts);
  probes_.push_back({host, clients_.submit_probe_order(*host), simulator_.get_time()});
}

std::optional<Duration> LivenessChecker::remove_committed_probes() {
  std::optional<Duration> max_latency;
  std::erase_if(probes_, [&](const Probe& probe) {
    const std::optional<Height> height = clients_.find_height(probe.request_id);
    if (!height || !probe.host->is_running() || probe.host->get_view().reported_height < *height) return false;
    max_latency = std::max(max_latency.value_or(0us), simulator_.get_time() - probe.submit_time);
    return true;
  });
  return max_latency;
}

}  // namespace furrow::sim
