#include "client/state_query.h"

#include <future>
#include <set>

#include "client/answer_tally.h"
#include "client/proof_verifier.h"
#include "client/route.h"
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
// The delay between rounds doubles from the first value to the second.
constexpr Duration kInitialRetryDelay = 5ms;
constexpr Duration kRetryDelay = 250ms;
// State counts as changing too fast for an agreement after this many rounds.
constexpr int kMinRoundCount = 6;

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
  // A validator with old state and no quorum answers only if the validators that it has no link to are no quorum
  // either.
  bool reports_halt = false;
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

Result<StateReport> query_endpoint(const Chain& chain, const Endpoint& endpoint, const std::string& path,
                                   Duration lookup_timeout) {
  const auto status = fetch_json(endpoint, "/v1/status", kStatusTimeout, lookup_timeout);
  const auto mismatch = compare_chain_ids(chain, endpoint, status);
  if (!mismatch) return mismatch.error();
  if (*mismatch) return Error{**mismatch};
  const auto node = read_record<NodeStatus>(status);
  if (!node) return node.error();
  const UnixTimeMs age_ms =
      std::max(node->time_ms - std::min(node->time_ms, node->committed_time_ms), node->last_commit_age_ms.value_or(0));
  const bool is_old = age_ms > kMaxLagMs + kCommitIntervalCount * chain.get_genesis().block_interval_ms;
  const bool has_quorum = node->refusal != ErrorCode::no_quorum;
  const bool is_current = has_quorum && !is_old;
  std::string target = path;
  if (!is_current &&
      (path.starts_with("/v1/accounts/") || path.starts_with("/v1/orders/") || path.starts_with("/v1/markets"))) {
    target += path.find('?') == std::string::npos ? "?allow_stalled=true" : "&allow_stalled=true";
  }
  auto document = find_json(endpoint, target);
  if (!document) return document.error();
  if (*document && !(*document)->is_object()) return make_error("{} gave no JSON object", endpoint.get_url());
  return StateReport{endpoint,
                     node->is_follower ? std::nullopt : std::optional{node->validator},
                     node->committed_height,
                     age_ms,
                     is_current,
                     is_old && !has_quorum && !node->is_follower,
                     *std::move(document)};
}

std::size_t count_distinct_urls(std::span<const Endpoint> endpoints) {
  std::set<std::string> urls;
  for (const Endpoint& endpoint : endpoints) urls.insert(endpoint.get_url());
  return urls.size();
}

// Asks the first f + 1 endpoints, and then all of them in each further round.
class StateQuery {
 public:
  StateQuery(const Chain& chain, std::span<const Endpoint> endpoints, std::string path, Duration lookup_timeout)
      : chain_{chain},
        endpoints_{endpoints},
        path_{std::move(path)},
        lookup_timeout_{lookup_timeout},
        required_count_{std::min<std::size_t>(chain.get_max_faulty_count() + 1, count_distinct_urls(endpoints))},
        tally_{required_count_} {}

  Result<std::optional<QueryAnswer>> find_answer() {
    const MonotonicTime deadline = read_monotonic_time() + kCatchUpTimeout;
    Duration delay = kInitialRetryDelay;
    for (int round_count = 1;; ++round_count) {
      ask_endpoints(round_count == 1 ? endpoints_.first(required_count_) : endpoints_);
      for (const QueryAnswer& answer : answers_) {
        if (auto document = tally_.confirm_answer(answer.document)) {
          return std::optional{QueryAnswer{answer.endpoint, *std::move(document)}};
        }
      }
      if (absence_urls_.size() >= required_count_) return std::optional<QueryAnswer>{};
      // The first endpoint reported the previous command's result, so the others must not agree on an earlier state.
      if (round_count == 1 && !answers_.empty()) min_height_ = fetch_proven_height(answers_.front().endpoint);
      const bool needs_stale_endpoint = !stale_reports_.empty() && answers_.size() < 2 * required_count_ - 1;
      if (round_count >= kMinRoundCount && !needs_stale_endpoint) break;
      if (round_count > 1 && read_monotonic_time() >= deadline) break;
      std::this_thread::sleep_for(delay);
      delay = std::min(2 * delay, kRetryDelay);
    }
    if (answers_.empty()) return find_answer_of_halted_chain();
    return select_unconfirmed_answer();
  }

  [[nodiscard]] bool needs_longer_lookups() const {
    return has_lookup_timed_out_ && lookup_timeout_ < kDefaultLookupTimeout;
  }

  [[nodiscard]] const std::set<std::string>& get_silent_urls() const { return silent_urls_; }

 private:
  void ask_endpoints(std::span<const Endpoint> endpoints) {
    std::vector<std::pair<std::string, std::future<std::pair<Result<StateReport>, Duration>>>> responses;
    for (const Endpoint& endpoint : endpoints) {
      if (silent_urls_.contains(endpoint.get_url())) continue;
      const auto ask_endpoint = [this, &endpoint, start_time = read_monotonic_time()] {
        return std::pair{query_endpoint(chain_, endpoint, path_, lookup_timeout_),
                         Duration{read_monotonic_time() - start_time}};
      };
      responses.emplace_back(endpoint.get_url(), std::async(std::launch::async, ask_endpoint));
    }
    answers_.clear();
    stale_reports_.clear();
    for (auto& [url, response] : responses) {
      auto [report, duration] = response.get();
      if (!report) {
        last_error_ = report.error();
        if (is_lookup_timeout(last_error_)) has_lookup_timed_out_ = true;
        if (duration >= kStatusTimeout) silent_urls_.insert(url);
      } else if (!report->is_current || report->height < min_height_) {
        last_error_ = make_error("{} may be behind the chain: its state at height {} is {} ms old", url, report->height,
                                 report->age_ms);
        stale_reports_.push_back(*std::move(report));
      } else if (report->document) {
        tally_.add_answer(url, *report->document);
        answers_.push_back({report->endpoint, *std::move(report->document)});
      } else {
        absence_urls_.insert(url);
      }
    }
  }

  // Returns height 0 without a valid proof.
  [[nodiscard]] Height fetch_proven_height(const Endpoint& endpoint) const {
    const auto proof = read_record<FinalityProof>(fetch_json(endpoint, "/v1/finality", kStatusTimeout));
    if (!proof) return {};
    const auto header = ProofVerifier{chain_}.verify_finality(*proof);
    return header ? header->height : Height{};
  }

  [[nodiscard]] Result<std::optional<QueryAnswer>> select_unconfirmed_answer() const {
    if (needs_longer_lookups() && answers_.size() < 2 * required_count_ - 1) return make_failure();
    // Any false endpoint could win a selection by content, by omitting members or copying those of other answers.
    const QueryAnswer& answer = answers_.front();
    std::vector<std::string> names = tally_.list_unconfirmed_members(answer.document);
    names.emplace_back("height");
    log_message(LogLevel::warning, "fewer than {} endpoints confirm these values of {}: {:.300}", required_count_,
                answer.endpoint.get_url(), json::format_compact(json::to_json(names)));
    return std::optional{answer};
  }

  // No quorum can commit without f + 1 validators, so that many stale ones show a halt and not their own isolation.
  Result<std::optional<QueryAnswer>> find_answer_of_halted_chain() {
    std::set<std::uint32_t> validators;
    std::size_t absence_count = 0;
    for (const StateReport& report : stale_reports_) {
      if (report.validator) validators.insert(*report.validator);
      if (report.document) tally_.add_answer(report.endpoint.get_url(), *report.document);
      absence_count += report.document ? 0 : 1;
    }
    const bool has_halted = validators.size() > chain_.get_max_faulty_count() ||
                            std::ranges::any_of(stale_reports_, &StateReport::reports_halt);
    if (!absence_urls_.empty() || !has_halted) return make_failure();
    const StateReport& report = select_stale_report(absence_count >= required_count_);
    if (!report.document && absence_count < required_count_) return make_failure();
    log_message(LogLevel::warning, "the chain has halted: the answer is from height {}, which is {} ms old",
                report.height, report.age_ms);
    if (!report.document) return std::optional<QueryAnswer>{};
    if (auto document = tally_.confirm_answer(*report.document)) {
      return std::optional{QueryAnswer{report.endpoint, *std::move(document)}};
    }
    answers_ = {{report.endpoint, *report.document}};
    return select_unconfirmed_answer();
  }

  // Returns the highest confirmed report. A higher one needs a proof of its height, as when the last commit before the
  // halt has reached only a few nodes.
  const StateReport& select_stale_report(bool is_absence_confirmed) {
    std::ranges::stable_sort(stale_reports_, std::greater{}, &StateReport::height);
    const auto confirmed = std::ranges::find_if(stale_reports_, [&](const StateReport& report) {
      return report.document ? tally_.confirm_answer(*report.document).has_value() : is_absence_confirmed;
    });
    if (confirmed == stale_reports_.end()) return stale_reports_.front();
    return *std::find_if(stale_reports_.begin(), confirmed, [&](const StateReport& report) {
      return report.height > confirmed->height && fetch_proven_height(report.endpoint) == report.height;
    });
  }

  [[nodiscard]] Error make_failure() const {
    return make_error("none of {} endpoints has a current answer; {}", endpoints_.size(), last_error_.message);
  }

  const Chain& chain_;
  std::span<const Endpoint> endpoints_;
  std::string path_;
  Duration lookup_timeout_;
  bool has_lookup_timed_out_ = false;
  std::size_t required_count_;
  AnswerTally tally_;
  Height min_height_;
  std::set<std::string> absence_urls_;  // Of current endpoints.
  std::set<std::string> silent_urls_;   // They have timed out, and are not asked again.
  // Of the latest round.
  std::vector<QueryAnswer> answers_;
  std::vector<StateReport> stale_reports_;
  Error last_error_;
};

}  // namespace

Result<std::optional<std::string>> find_chain_mismatch(const Chain& chain, const Endpoint& endpoint) {
  return compare_chain_ids(chain, endpoint, fetch_json(endpoint, "/v1/status", kStatusTimeout));
}

std::optional<ErrorCode> find_stall_refusal(const Chain& chain, std::span<const Endpoint> endpoints, Duration timeout) {
  const MonotonicTime deadline = read_monotonic_time() + timeout;
  std::optional<ErrorCode> code;
  for (const Endpoint& endpoint : endpoints) {
    const Duration remaining_time = deadline - read_monotonic_time();
    const auto status = fetch_json(endpoint, "/v1/status", remaining_time, remaining_time);
    if (read_monotonic_time() >= deadline) return std::nullopt;
    const auto node = read_record<NodeStatus>(status);
    const auto mismatch = compare_chain_ids(chain, endpoint, status);
    if (!node || !mismatch) continue;
    if (*mismatch || !node->refusal || !is_stall_refusal(*node->refusal)) return std::nullopt;
    code = node->refusal;
  }
  return code;
}

Result<std::optional<QueryAnswer>> query_state(const Chain& chain, std::span<const Endpoint> endpoints,
                                               const std::string& path) {
  StateQuery query{chain, endpoints, path, kStatusTimeout};
  auto answer = query.find_answer();
  if (answer && *answer) (*answer)->silent_urls = query.get_silent_urls();
  if (answer || !query.needs_longer_lookups()) return answer;
  // Every lookup is slow while this machine's first name server is down.
  return StateQuery{chain, endpoints, path, kDefaultLookupTimeout}.find_answer();
}

}  // namespace furrow::client
