#include "sim/liveness_checker.h"

#include <boost/describe/enum_to_string.hpp>
#include <set>

namespace furrow::sim {
namespace {

constexpr Duration kProbeInterval = 150ms;
constexpr Duration kPollInterval = 5ms;
constexpr Duration kCommitSpreadTime = 500ms;
constexpr std::ptrdiff_t kMaxExcusedTermCount = 10;

}  // namespace

// A restarted validator abstains for two terms. Byzantine voters then decide whether an honest leader succeeds.
bool LivenessChecker::needs_byzantine_votes(const std::vector<Host*>& hosts) const {
  const std::size_t abstaining_count = std::ranges::count_if(hosts, [](const Host* host) {
    return host->is_running() && !host->get_view().consensus.is_recovering && !host->get_view().consensus.is_voting;
  });
  return abstaining_count > 0 && hosts.size() - abstaining_count < chain_.get_quorum_size() &&
         std::ranges::any_of(hosts_, &Host::is_byzantine);
}

Duration LivenessChecker::wait_for_order(std::string_view description, const std::vector<Host*>& hosts,
                                         const std::function<bool()>& has_order_committed) {
  const MonotonicTime start_time = simulator_.get_time();
  std::set<Term> byzantine_terms;
  while (!simulator_.get_violation() && !has_order_committed()) {
    ConsensusStatus highest;
    for (const Host* host : hosts) {
      if (host->is_running() && host->get_view().consensus.current_height > highest.current_height)
        highest = host->get_view().consensus;
    }
    if (highest.current_height > Height{} && (hosts_[highest.leader]->is_byzantine() || needs_byzantine_votes(hosts)))
      byzantine_terms.insert(chain_.get_term(highest.current_height));
    const Duration timeout =
        std::max(kResumeTimeout,
                 kResumeTimeout / 2 + std::min(std::ssize(byzantine_terms), kMaxExcusedTermCount) * max_term_duration_);
    if (simulator_.get_time() - start_time >= timeout) {
      simulator_.report_violation("liveness: {} took over {} ms, with {} terms that Byzantine validators controlled",
                                  description, timeout / 1ms, byzantine_terms.size());
    }
    // Validators must refuse orders once nothing has committed for this long.
    if (simulator_.get_time() - start_time >= kResumeTimeout)
      miss_end_time_ = simulator_.get_time() + kCommitSpreadTime;
    simulator_.run_for(kPollInterval);
  }
  if (simulator_.get_time() - start_time > kResumeTimeout) ++statistics_.late_orders;
  return simulator_.get_time() - start_time;
}

void LivenessChecker::expect_new_order(const std::vector<Host*>& hosts) {
  simulator_.write_trace("waiting for the commit of a new order");
  probes_.clear();
  wait_for_order("the commit of a new order", hosts, [&] {
    // A client that is refused fails over to another validator.
    std::vector<Host*> ready_hosts = hosts;
    std::erase_if(ready_hosts, [](const Host* host) {
      return !host->is_running() || host->get_view().refusal || host->get_view().sync.is_syncing;
    });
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
    const Duration gap = wait_for_order("the next order commit on a stable network", hosts, has_order_committed);
    raise_maximum(statistics_.max_order_gap_ms, gap / 1ms);
    if (gap > kResumeTimeout) ++statistics_.order_gaps_over_5_s;
  }
}

bool LivenessChecker::check_failed_probe(const Probe& probe) {
  const auto& [host, request_id, submit_time] = probe;
  if (clients_.is_refused(request_id)) {
    ++statistics_.refused_probes;
    if (simulator_.get_time() < miss_end_time_) return true;
    // The host's own 5 s without a commit can end a little before those of the wait for an order.
    if (max_term_duration_ > 0us && std::ranges::any_of(hosts_, &Host::is_byzantine) &&
        simulator_.get_time() >= host->get_view().commit_time + kResumeTimeout) {
      ++statistics_.late_orders;
      return true;
    }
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
