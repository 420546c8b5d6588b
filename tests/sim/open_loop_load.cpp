#include "sim/open_loop_load.h"

namespace furrow::sim {

OpenLoopLoad::OpenLoopLoad(Cluster& cluster) : cluster_{cluster} {
  cluster.add_observer(*this);
  cluster.expect_new_commit(cluster.list_honest_hosts());
}

void OpenLoopLoad::observe_envelope(Host& host, const Envelope& envelope) {
  const auto* commit = find_message<GatewayInput, StoreCommit>(envelope);
  if (commit == nullptr || host.is_byzantine()) return;
  const Height height = commit->get_header().height;
  if (commit_times_.lower_bound(height) == commit_times_.end())
    commit_times_[height] = cluster_.get_simulator().get_time();
}

OpenLoopLoad::Interval OpenLoopLoad::run_phase(std::size_t orders_per_s, Duration duration, std::vector<Host*> hosts) {
  if (hosts.empty()) hosts = cluster_.list_honest_hosts();
  std::erase_if(hosts, [](const Host* host) { return !host->is_running() || host->is_paused(); });
  Simulator& simulator = cluster_.get_simulator();
  const MonotonicTime start_time = simulator.get_time();
  std::size_t order_count = 0;
  for (std::size_t elapsed_ms = 1; elapsed_ms * 1ms <= duration && !simulator.get_violation(); ++elapsed_ms) {
    for (; order_count < orders_per_s * elapsed_ms / 1000; ++order_count) {
      Host* const host = simulator.get_random().draw_element(hosts);
      orders_.push_back({cluster_.get_clients().submit_probe_order(*host), host, simulator.get_time()});
    }
    simulator.run_for(1ms);
  }
  return {start_time, start_time + duration};
}

bool OpenLoopLoad::is_during_stall(MonotonicTime time) const {
  constexpr Duration kMinStallDuration = 1s;
  const auto contains_time = [&](const auto& previous, const auto& next) {
    return previous.second <= time && time <= next.second && next.second - previous.second >= kMinStallDuration;
  };
  return std::ranges::adjacent_find(commit_times_, contains_time) != commit_times_.end();
}

OpenLoopLoad::Report OpenLoopLoad::compute_report(Interval interval, const Host* host) const {
  const auto is_within = [&](MonotonicTime time) { return time >= interval.start_time && time < interval.end_time; };
  const Clients& clients = cluster_.get_clients();
  Report report;
  std::vector<std::int64_t> latencies_ms;
  std::map<MonotonicTime, std::size_t> commit_order_counts;
  for (const Order& order : orders_) {
    if (host != nullptr && order.host != host) continue;
    const auto height = clients.find_height(order.request_id);
    const auto commit = height ? commit_times_.lower_bound(*height) : commit_times_.end();
    if (commit != commit_times_.end()) ++commit_order_counts[commit->second];
    if (!is_within(order.submit_time)) continue;
    ++report.submitted_count;
    if (commit != commit_times_.end()) {
      latencies_ms.push_back((commit->second - order.submit_time) / 1ms);
    } else {
      ++(clients.is_refused(order.request_id) ? report.refused_count : report.uncommitted_count);
      if (clients.is_refused(order.request_id) && is_during_stall(order.submit_time)) ++report.stall_refused_count;
    }
  }
  // From the last commit before the interval to the first one after it, so that no block counts only in part.
  const auto first = commit_order_counts.lower_bound(interval.start_time);
  auto end = commit_order_counts.lower_bound(interval.end_time);
  const MonotonicTime start_time = first == commit_order_counts.begin() ? interval.start_time : std::prev(first)->first;
  const MonotonicTime end_time = end == commit_order_counts.end() ? interval.end_time : (end++)->first;
  MonotonicTime previous_time = interval.start_time;
  const auto record_gap = [&](MonotonicTime time) {
    report.max_commit_gap_ms = std::max(report.max_commit_gap_ms, (time - std::exchange(previous_time, time)) / 1ms);
  };
  for (const auto& [time, order_count] : std::ranges::subrange{first, end}) {
    report.committed_per_s += static_cast<double>(order_count);
    record_gap(time);
  }
  record_gap(end_time);
  report.committed_per_s /= std::chrono::duration<double>{end_time - start_time}.count();
  std::ranges::sort(latencies_ms);
  if (!latencies_ms.empty()) {
    report.p50_ms = latencies_ms[latencies_ms.size() / 2];
    report.p99_ms = latencies_ms[latencies_ms.size() * 99 / 100];
    report.max_latency_ms = latencies_ms.back();
  }
  return report;
}

OpenLoopLoad::Report OpenLoopLoad::make_report(Interval interval, const Host* host) const {
  const Report report = compute_report(interval, host);
  fmt::print("{}\n", format_report(report));
  return report;
}

std::string format_report(const OpenLoopLoad::Report& report) {
  return fmt::format(
      "submitted {}, refused {}, uncommitted {}, committed {:.0f}/s, p50 {} ms, p99 {} ms, max {} ms, longest gap {} "
      "ms",
      report.submitted_count, report.refused_count, report.uncommitted_count, report.committed_per_s, report.p50_ms,
      report.p99_ms, report.max_latency_ms, report.max_commit_gap_ms);
}

}  // namespace furrow::sim
