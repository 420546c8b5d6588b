#include "client/state_query.h"

#include <future>
#include <set>

#include "common/clock.h"
#include "common/log.h"
#include "protocol/client_frames.h"

namespace furrow::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStatusTimeout = 2s;
// A committed block of a current node is at most this old, plus the block intervals that an idle chain takes to commit.
constexpr UnixTimeMs kMaxLagMs = 3'000;
constexpr UnixTimeMs kCommitIntervalCount = 4;
// How long a query waits for an endpoint that is behind, if it needs that endpoint.
constexpr Duration kCatchUpTimeout = 3s;
constexpr Duration kRetryDelay = 250ms;

// The members of /v1/status that show whether a node is current.
struct NodeStatus {
  std::uint32_t validator = 0;
  bool is_follower = false;
  UnixTimeMs time_ms = 0;
  Height committed_height;
  UnixTimeMs committed_time_ms = 0;
  std::optional<UnixTimeMs> last_commit_age_ms;
  std::optional<ErrorCode> refusal;
  FURROW_RECORD(NodeStatus, validator, is_follower, time_ms, committed_height, committed_time_ms, last_commit_age_ms,
                refusal)
};

struct StateReport {
  Endpoint endpoint;
  std::optional<std::uint32_t> validator;  // Nothing for a follower.
  Height height;
  UnixTimeMs age_ms = 0;  // By the node's clock, because this machine's may be wrong.
  bool is_current = false;
  std::optional<json::Value> document;  // Nothing for `not_found`.
};

Result<std::optional<std::string>> compare_chain_ids(const Chain& chain, const Endpoint& endpoint,
                                                     const Result<json::Value>& status) {
  const auto chain_id = read_field<Hash>(status, "/chain_id");
  if (!chain_id) return chain_id.error();
  if (*chain_id == chain.get_id()) return std::optional<std::string>{};
  return std::optional{fmt::format("{} reports chain_id {}, but the genesis file has chain_id {}", endpoint.get_url(),
                                   *chain_id, chain.get_id())};
}

Result<StateReport> query_endpoint(const Chain& chain, const Endpoint& endpoint, const std::string& path) {
  const auto status = fetch_json(endpoint, "/v1/status", kStatusTimeout);
  const auto mismatch = compare_chain_ids(chain, endpoint, status);
  if (!mismatch) return mismatch.error();
  if (*mismatch) return Error{**mismatch};
  const auto node = read_record<NodeStatus>(status);
  if (!node) return node.error();
  auto document = find_json(endpoint, path);
  if (!document) return document.error();
  const UnixTimeMs age_ms =
      std::max(node->time_ms - std::min(node->time_ms, node->committed_time_ms), node->last_commit_age_ms.value_or(0));
  const bool is_current = node->refusal != ErrorCode::no_quorum &&
                          age_ms <= kMaxLagMs + kCommitIntervalCount * chain.get_genesis().block_interval_ms;
  return StateReport{endpoint,
                     node->is_follower ? std::nullopt : std::optional{node->validator},
                     node->committed_height,
                     age_ms,
                     is_current,
                     *std::move(document)};
}

// One pass over the endpoints.
class StateQuery {
 public:
  StateQuery(const Chain& chain, std::span<const Endpoint> endpoints) : chain_{chain}, endpoints_{endpoints} {}

  [[nodiscard]] bool has_stale_endpoint() const { return !stale_reports_.empty(); }

  Result<std::optional<QueryAnswer>> find_current_answer(const std::string& path) {
    for (std::size_t start = 0; start < endpoints_.size(); start = 2 * start + 1) {
      std::vector<std::future<Result<StateReport>>> responses;
      for (const Endpoint& endpoint : endpoints_.subspan(start, std::min(start + 1, endpoints_.size() - start))) {
        responses.push_back(std::async(std::launch::async, [&] { return query_endpoint(chain_, endpoint, path); }));
      }
      for (auto& response : responses) {
        Result<StateReport> report = response.get();
        if (!report) {
          last_error_ = report.error();
        } else if (!report->is_current) {
          last_error_ = make_error("{} may be behind the chain: its state at height {} is {} ms old",
                                   report->endpoint.get_url(), report->height, report->age_ms);
          stale_reports_.push_back(*std::move(report));
        } else if (report->document) {
          return std::optional{QueryAnswer{report->endpoint, *std::move(report->document)}};
        } else {
          ++not_found_count_;
        }
      }
      if (confirms_absence(not_found_count_)) return std::optional<QueryAnswer>{};
    }
    return make_failure();
  }

  // No quorum can commit without f + 1 validators, so that many stale ones show a halt and not their own isolation.
  Result<std::optional<QueryAnswer>> find_answer_of_halted_chain() {
    std::set<std::uint32_t> validators;
    std::size_t absence_count = 0;
    for (const StateReport& report : stale_reports_) {
      if (report.validator) validators.insert(*report.validator);
      absence_count += report.document ? 0 : 1;
    }
    if (not_found_count_ > 0 || validators.size() <= chain_.get_max_faulty_count()) return make_failure();
    StateReport& highest = *std::ranges::max_element(stale_reports_, {}, &StateReport::height);
    if (!highest.document && !confirms_absence(absence_count)) return make_failure();
    log_message(LogLevel::warning, "the chain has halted: the answer is from height {}, which is {} ms old",
                highest.height, highest.age_ms);
    if (!highest.document) return std::optional<QueryAnswer>{};
    return std::optional{QueryAnswer{highest.endpoint, *std::move(highest.document)}};
  }

 private:
  [[nodiscard]] bool confirms_absence(std::size_t report_count) const {
    return report_count > chain_.get_max_faulty_count() || report_count == endpoints_.size();
  }

  [[nodiscard]] Error make_failure() const {
    return make_error("none of {} endpoints has a current answer; {}", endpoints_.size(), last_error_.message);
  }

  const Chain& chain_;
  std::span<const Endpoint> endpoints_;
  std::vector<StateReport> stale_reports_;
  std::size_t not_found_count_ = 0;  // Of current endpoints.
  Error last_error_;
};

}  // namespace

Result<std::optional<std::string>> find_chain_mismatch(const Chain& chain, const Endpoint& endpoint) {
  return compare_chain_ids(chain, endpoint, fetch_json(endpoint, "/v1/status", kStatusTimeout));
}

Result<std::optional<QueryAnswer>> query_state(const Chain& chain, std::span<const Endpoint> endpoints,
                                               const std::string& path) {
  const MonotonicTime deadline = read_monotonic_time() + kCatchUpTimeout;
  while (true) {
    StateQuery query{chain, endpoints};
    auto answer = query.find_current_answer(path);
    if (answer || !query.has_stale_endpoint()) return answer;
    if (read_monotonic_time() >= deadline) return query.find_answer_of_halted_chain();
    std::this_thread::sleep_for(kRetryDelay);
  }
}

}  // namespace furrow::client
