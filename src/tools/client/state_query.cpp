#include "client/state_query.h"

#include <deque>
#include <future>

#include "client/endpoint_race.h"
#include "client/epoch_download.h"
#include "client/node_status.h"
#include "client/proof_verifier.h"
#include "common/clock.h"
#include "common/log.h"
#include "protocol/state_proof.h"

namespace furrow::client {
namespace {

using enum QueryError::Kind;

// A new process has no verified height to pass as `min_height`.
constexpr std::string_view kLatestParameters = "latest=true&allow_stalled=true";
constexpr Duration kFurtherPartsTimeout = std::chrono::minutes{2};

// Downloads the further parts of a proof ahead of their use. With a round trip for each, a large account's proof would
// be too old when it is complete. Concurrent parts share the link, so `first_part_duration` limits their count.
class PartDownloads {
 public:
  PartDownloads(const Endpoint& endpoint, std::string target, Duration first_part_duration,
                const std::stop_token& stop_token)
      : endpoint_{endpoint},
        target_{std::move(target)},
        concurrency_{
            static_cast<std::size_t>(kMaxConcurrentPartsDuration /
                                     std::clamp(first_part_duration, kMaxConcurrentPartsDuration / kMaxConcurrentParts,
                                                kMaxConcurrentPartsDuration))},
        stop_callback_{stop_token, [this] { stop_source_.request_stop(); }} {}
  PartDownloads(const PartDownloads&) = delete;
  PartDownloads& operator=(const PartDownloads&) = delete;
  ~PartDownloads() { stop_source_.request_stop(); }

  // `index` is below `part_count`, and grows by one with each call.
  [[nodiscard]] Result<json::Value> take_part(std::size_t index, std::size_t part_count) {
    while (documents_.size() < std::min(concurrency_, part_count - index)) {
      const std::string target = fmt::format("{}&part_index={}", target_, index + documents_.size());
      documents_.push_back(std::async(std::launch::async, [this, target] {
        return fetch_json(endpoint_, target, kDefaultHttpTimeout, kDefaultLookupTimeout, stop_source_.get_token());
      }));
    }
    Result<json::Value> document = documents_.front().get();
    documents_.pop_front();
    return document;
  }

 private:
  static constexpr int kMaxConcurrentParts = 16;
  // A node drops a proof after 10 s without a request for it.
  static constexpr Duration kMaxConcurrentPartsDuration = std::chrono::seconds{5};

  const Endpoint& endpoint_;
  std::string target_;
  std::size_t concurrency_;
  std::stop_source stop_source_;
  std::stop_callback<std::function<void()>> stop_callback_;
  std::deque<std::future<Result<json::Value>>> documents_;  // Their destructors wait, so they are the last member.
};

// Parameters can be appended to the result.
std::string format_proof_path(const exchange::StateQuery& state_query) {
  using namespace exchange;
  const Overloaded format_resource{
      [](const AccountQuery& query) {
        return fmt::format("accounts/{}?include_orders={}&", query.key, query.include_orders);
      },
      [](const OrderQuery& query) { return fmt::format("orders/{}?", query.order_id); },
      [](const ClientOrderQuery& query) {
        return fmt::format("accounts/{}/orders/{}?", query.key, query.client_order_id);
      },
      [](const MarketQuery& query) { return query.market ? fmt::format("markets/{}?", *query.market) : "markets?"; },
      [](const BookQuery& query) { return fmt::format("markets/{}/book?", query.market); },
      [](const TotalsQuery& /*query*/) { return std::string{"totals?"}; }};
  return "/v1/proofs/" + std::visit(format_resource, state_query);
}

std::vector<Endpoint> list_distinct_endpoints(std::span<const Endpoint> endpoints) {
  std::vector<Endpoint> distinct_endpoints;
  for (const Endpoint& endpoint : endpoints) {
    if (std::ranges::count(distinct_endpoints, endpoint) == 0) distinct_endpoints.push_back(endpoint);
  }
  return distinct_endpoints;
}

QueryError make_false_answer_error(const Endpoint& endpoint, const Error& cause) {
  return {false_answer, fmt::format("{} gave a false answer: {}", endpoint.get_url(), cause.message)};
}

class ProofQuery {
 public:
  ProofQuery(ProofVerifier& verifier, std::span<const Endpoint> endpoints, const exchange::StateQuery& query,
             UnixTimeMs max_age_ms)
      : finality_verifier_{verifier},
        query_{query},
        max_age_ms_{max_age_ms},
        endpoints_{list_distinct_endpoints(endpoints)} {}

  // The endpoints race until one has delivered all parts, and only then is the age of its block checked.
  Result<std::optional<VerifiedAnswer>, QueryError> find_answer() {
    std::optional<VerifiedAnswer> highest;
    std::size_t proof_count = 0;
    std::size_t absence_count = 0;
    UnixTimeMs age_ms = 0;
    const auto consume_response = [&](const Endpoint& /*endpoint*/, Response response) {
      if (!response) {
        record_error(response.error());
        return false;
      }
      if (!*response) return ++absence_count > chain_.get_max_faulty_count();
      ++proof_count;
      if (!highest || (*response)->header.height > highest->header.height) highest = *std::move(response);
      age_ms = compute_clock_distance_ms(*highest);
      return highest->is_recent = age_ms <= max_age_ms_;
    };
    race_endpoints(endpoints_, 1, std::bind_front(&ProofQuery::download_answer, this), consume_response);
    if (highest) {
      if (highest->is_recent) return highest;
      const std::string description =
          fmt::format("the block time of height {} is {} ms from this machine's clock", highest->header.height, age_ms);
      if (proof_count > chain_.get_max_faulty_count() && absence_count == 0) {
        log_message(LogLevel::warning, "the chain has halted, or the clock is wrong: {}", description);
        return highest;
      }
      record_error({unconfirmed, fmt::format("{} is behind, the chain has halted, or the clock is wrong: {}, and "
                                             "max_age_ms is {}",
                                             highest->endpoint.get_url(), description, max_age_ms_)});
    }
    if (absence_count != 0) return std::optional<VerifiedAnswer>{};
    return QueryError{error_.kind, "no endpoint proves a current answer; " + error_.message};
  }

 private:
  // A proof whose first part is verified.
  struct Download {
    Endpoint endpoint;
    ExecutionHeader header;
    StateProofVerifier verifier;
  };
  // Nothing stands for an order that is not open.
  using Response = Result<std::optional<VerifiedAnswer>, QueryError>;

  // A block from the future shows a clock by which an old one would seem current.
  [[nodiscard]] UnixTimeMs compute_clock_distance_ms(const VerifiedAnswer& verified) const {
    const UnixTimeMs now_ms = read_clocks().unix_ms;
    const UnixTimeMs block_time_ms = verified.header.time_ms;
    return std::max(now_ms, block_time_ms) - std::min(now_ms, block_time_ms);
  }

  // Many orders take long to download. They are still current if the account has had no event since.
  [[nodiscard]] VerifiedAnswer advance_orders(VerifiedAnswer verified, const std::stop_token& stop_token) const {
    auto* const answer = std::get_if<exchange::AccountAnswer>(&verified.answer);
    if (answer == nullptr || !answer->account || answer->orders.empty() ||
        compute_clock_distance_ms(verified) <= max_age_ms_)
      return verified;
    const exchange::StateQuery account_query =
        exchange::AccountQuery{std::get<exchange::AccountQuery>(query_).key, false};
    Response later =
        ProofQuery{finality_verifier_, {}, account_query, max_age_ms_}.download_answer(verified.endpoint, stop_token);
    if (!later || !*later) return verified;
    auto& later_answer = std::get<exchange::AccountAnswer>((*later)->answer);
    if (!later_answer.account || later_answer.account->last_sequence != answer->account->last_sequence) return verified;
    later_answer.orders = std::move(answer->orders);
    return **std::move(later);
  }

  // Runs on several threads at once.
  [[nodiscard]] Response download_answer(const Endpoint& endpoint, const std::stop_token& stop_token) {
    std::string target = path_ + std::string{kLatestParameters};
    if (min_height_ != Height{}) target += fmt::format("&min_height={}", min_height_);
    const MonotonicTime start_time = read_monotonic_time();
    const auto document = find_json(endpoint, target, kDefaultHttpTimeout, kDefaultLookupTimeout, stop_token);
    const Duration first_part_duration = read_monotonic_time() - start_time;
    if (!document) return QueryError{unavailable, document.error().message};
    if (!*document) {
      if (std::holds_alternative<exchange::OrderQuery>(query_) ||
          std::holds_alternative<exchange::ClientOrderQuery>(query_))
        return std::optional<VerifiedAnswer>{};
      return QueryError{unavailable, fmt::format("{} has no proof of this query; upgrade the node if its release is "
                                                 "older than this client's",
                                                 endpoint.get_url())};
    }
    Result<Download> download = verify_first_part(endpoint, **document, stop_token);
    // The epoch proofs decide, because this program may be unable to decode the answer.
    const RulesVersion version = finality_verifier_.get_epochs()->get_latest_chain().get_epoch().rules_version;
    if (const auto support = check_rules_support(version, get_max_rules_version()); !support)
      return QueryError{unsupported_rules, support.error().message};
    if (download) {
      auto answer = finish_download(*download, first_part_duration, stop_token);
      if (!answer) return answer.error();
      return advance_orders({endpoint, download->header, *std::move(answer)}, stop_token);
    }
    if (const auto mismatch = find_chain_mismatch(chain_, endpoint, stop_token); mismatch && *mismatch)
      return QueryError{unavailable, **mismatch};
    return make_false_answer_error(endpoint, download.error());
  }

  [[nodiscard]] Result<Download> verify_first_part(const Endpoint& endpoint, const Result<json::Value>& document,
                                                   const std::stop_token& stop_token) {
    const auto finality = read_field<FinalityProof>(document, "/finality");
    FURROW_RETURN_IF_ERROR(finality);
    download_epochs_of_certificate(finality_verifier_, endpoint, finality->certificate, stop_token);
    const auto header = finality_verifier_.verify_finality(*finality);
    FURROW_RETURN_IF_ERROR(header);
    if (header->height < min_height_)
      return make_error("the proof is of height {}, below the verified height {}", header->height, min_height_);
    Download download{endpoint, *header, StateProofVerifier{header->state_hash}};
    FURROW_RETURN_IF_ERROR(add_part(download.verifier, document));
    return download;
  }

  [[nodiscard]] static Result<void> add_part(StateProofVerifier& verifier, const Result<json::Value>& document) {
    auto part = read_field<StateProof>(document, "/proof");
    FURROW_RETURN_IF_ERROR(part);
    return verifier.add_part(*std::move(part));
  }

  [[nodiscard]] Result<exchange::StateAnswer, QueryError> finish_download(Download& download,
                                                                          Duration first_part_duration,
                                                                          const std::stop_token& stop_token) const {
    auto& [endpoint, header, verifier] = download;
    PartDownloads downloads{endpoint, fmt::format("{}known_height={}", path_, header.height), first_part_duration,
                            stop_token};
    for (const MonotonicTime deadline = read_monotonic_time() + kFurtherPartsTimeout; !verifier.is_complete();) {
      const std::uint32_t index = verifier.get_next_part_index();
      const auto document = downloads.take_part(index, verifier.get_part_count());
      if (!document) return QueryError{unavailable, document.error().message};
      // A node that no longer has the height sends part 0 of another one.
      const auto received_index = read_field<std::uint32_t>(document, "/proof/part_index");
      if ((received_index && *received_index == 0) || read_monotonic_time() >= deadline) {
        return QueryError{unavailable, fmt::format("{} did not deliver part {} of its proof for height {} in time",
                                                   endpoint.get_url(), index, header.height)};
      }
      if (const auto result = add_part(verifier, document); !result)
        return make_false_answer_error(endpoint, result.error());
    }
    const Chain& chain = finality_verifier_.get_epochs()->find_chain(header.height);
    auto answer = exchange::evaluate_query(chain.get_genesis().exchange, verifier.get_pages(), query_);
    if (!answer) return make_false_answer_error(endpoint, answer.error());
    return *std::move(answer);
  }

  void record_error(const QueryError& error) {
    if (error.kind == false_answer) log_message(LogLevel::warning, "{}", error.message);
    if (error.kind >= error_.kind) error_ = error;
  }

  ProofVerifier& finality_verifier_;
  const Chain& chain_ = finality_verifier_.get_chain();
  const exchange::StateQuery& query_;
  UnixTimeMs max_age_ms_;
  std::string path_ = format_proof_path(query_);
  std::vector<Endpoint> endpoints_;
  Height min_height_ = finality_verifier_.find_highest_proven_header().value_or(ExecutionHeader{}).height;
  QueryError error_;
};

// Counts equal answers. An answer is a JSON object with a `height`, or nothing for `not_found`.
class AnswerCounter {
 public:
  struct Group {
    std::optional<json::Object> content;  // Without the height.
    Endpoint first_endpoint;
    Height lowest_height;  // A false endpoint cannot raise it.
    std::size_t answer_count = 0;
  };

  // Returns the group of `document`, which is valid until the next call.
  Result<const Group*> add_answer(const Endpoint& endpoint, const std::optional<json::Value>& document) {
    Group answer{.first_endpoint = endpoint};
    if (document) {
      const auto height = read_field<Height>(*document, "/height");
      if (!height) return make_error("the answer of {} has no valid height", endpoint.get_url());
      answer.lowest_height = *height;
      answer.content.emplace(document->get_object()).erase("height");
    }
    auto group = std::ranges::find(groups_, answer.content, &Group::content);
    if (group == groups_.end()) group = groups_.insert(group, answer);
    group->lowest_height = std::min(group->lowest_height, answer.lowest_height);
    ++group->answer_count;
    return &*group;
  }

  [[nodiscard]] std::span<const Group> get_groups() const { return groups_; }

 private:
  std::vector<Group> groups_;
};

std::optional<UnverifiedAnswer> make_unverified_answer(AnswerCounter::Group group, bool is_confirmed) {
  if (!group.content) return std::nullopt;
  (*group.content)["height"] = json::to_json(group.lowest_height);
  return UnverifiedAnswer{group.first_endpoint, *std::move(group.content), is_confirmed};
}

}  // namespace

UnixTimeMs get_default_max_age_ms(const Genesis& genesis) {
  constexpr UnixTimeMs kMaxLagMs = 3'000;
  constexpr UnixTimeMs kCommitIntervalCount = 4;  // An idle chain takes this many block intervals to commit.
  return kMaxLagMs + (kCommitIntervalCount * genesis.block_interval_ms);
}

Result<std::optional<VerifiedAnswer>, QueryError> query_state(ProofVerifier& verifier,
                                                              std::span<const Endpoint> endpoints,
                                                              const exchange::StateQuery& query,
                                                              UnixTimeMs max_age_ms) {
  return ProofQuery{verifier, endpoints, query, max_age_ms}.find_answer();
}

Result<std::optional<UnverifiedAnswer>, QueryError> query_history(const Chain& chain,
                                                                  std::span<const Endpoint> endpoints,
                                                                  const std::string& path) {
  const std::size_t required_count = chain.get_max_faulty_count() + 1;
  const std::string target = fmt::format("{}?{}", path, kLatestParameters);
  AnswerCounter counter;
  const AnswerCounter::Group* confirmed_group = nullptr;
  Error last_error;
  race_endpoints(
      list_distinct_endpoints(endpoints), required_count,
      [&](const Endpoint& endpoint, const std::stop_token& stop_token) -> Result<std::optional<json::Value>> {
        const auto mismatch = find_chain_mismatch(chain, endpoint, stop_token);
        FURROW_RETURN_IF_ERROR(mismatch);
        if (*mismatch) return Error{**mismatch};
        return find_json(endpoint, target, kDefaultHttpTimeout, kDefaultLookupTimeout, stop_token);
      },
      [&](const Endpoint& endpoint, const Result<std::optional<json::Value>>& document) {
        const auto group = document ? counter.add_answer(endpoint, *document) : document.error();
        if (!group) last_error = group.error();
        if (group && (*group)->answer_count == required_count) confirmed_group = *group;
        return confirmed_group != nullptr;
      });
  if (confirmed_group != nullptr) return make_unverified_answer(*confirmed_group, true);

  const std::span<const AnswerCounter::Group> groups = counter.get_groups();
  if (groups.empty()) return QueryError{unavailable, "no endpoint has a current answer; " + last_error.message};
  if (groups.size() == 1 && groups.front().content) return make_unverified_answer(groups.front(), false);
  return QueryError{unconfirmed, fmt::format("the answer has no proof, and fewer than the required {} endpoints {}",
                                             required_count, groups.size() == 1 ? "report not_found" : "agree on it")};
}

}  // namespace furrow::client
