#include "common/token_bucket.h"
#include "follower/follower.h"
#include "gateway/requests/admission_policy.h"

namespace furrow::follower {
namespace {

// In seconds of a follower's rate: the burst of orders, and what each RequestPriority must leave for the higher ones.
constexpr double kBurstSeconds = 2;
constexpr std::array kReservedSeconds{1.0, 1.0, 0.25, 0.0};
constexpr double kSmallClientReservedSeconds = 0.75;

// Only the follower's gateway has checked that a cancel has a target and that its sender is within its limit. Parsing a
// request can lower its claimed priority, or show that it is an unmatched cancel, which has no claim.
std::vector<SubmitRequests::Entry> make_claimed_entries(const exchange::ExchangeConfig& config,
                                                        const ForwardedRequests& message) {
  std::vector<SubmitRequests::Entry> entries(message.requests.size());
  for (const std::uint32_t index : message.priority_indexes) {
    if (index >= entries.size()) continue;
    const bool is_oracle = std::ranges::count(config.oracle_keys, read_signer(message.requests[index])) > 0;
    entries[index].priority = is_oracle ? RequestPriority::oracle : RequestPriority::cancel;
  }
  for (const std::uint32_t index : message.small_client_indexes) {
    if (index < entries.size()) entries[index].is_from_small_client = true;
  }
  for (std::size_t index = 0; index < std::min(entries.size(), message.funded_action_counts.size()); ++index) {
    entries[index].is_optimistic = !message.funded_action_counts[index];
    entries[index].funded_action_count = message.funded_action_counts[index].value_or(0);
  }
  return entries;
}

class Ingress final : public Component<IngressInput> {
 public:
  Ingress(const ComponentContext& context, const Options& options)
      : context_{context}, bytes_per_s_{static_cast<double>(options.forwarded_bytes_per_s)} {}

  void handle_message(IngressInput message, Instant now) override {
    if (const auto* started = std::get_if<EpochStarted>(&message)) {
      config_ = started->epochs->get_latest_chain().get_genesis().exchange;
      return;
    }
    auto& input = std::get<FromPeer<ForwardedRequests>>(message);
    std::vector<Bytes>& requests = input.message.requests;
    if (context_.chain.is_validator(input.peer) || requests.size() > ForwardedRequests::kMaxCount) return;
    TokenBucket& limit =
        limits_.try_emplace(input.peer, bytes_per_s_, (kBurstSeconds + kReservedSeconds.front()) * bytes_per_s_)
            .first->second;
    SubmitRequests submission{input.message.forwarding_id, make_claimed_entries(config_, input.message), input.peer};
    std::vector<gateway::Submission> parsed_requests;
    for (std::size_t index = 0; index < requests.size(); ++index) {
      SubmitRequests::Entry& entry = submission.entries[index];
      if (!take_tokens(limit, entry, requests[index].size(), now.monotonic)) {
        // The mempool also refuses the requests of its session that wait for it.
        entry.request.bytes = std::move(requests[index]);
        entry.refusal = ErrorCode::overloaded;
        continue;
      }
      auto parsed = parse_request(std::move(requests[index]), now);
      if (parsed) {
        parsed_requests.push_back(*std::move(parsed));
      } else {
        entry.refusal = parsed.error();
      }
    }
    verify_requests(parsed_requests, submission.entries);
    for (const SubmitRequests::Entry& entry : submission.entries) (entry.refusal ? refused_ : submitted_).add();
    context_.outbox.send<MempoolInput>(std::move(submission));
  }

 private:
  [[nodiscard]] bool take_tokens(TokenBucket& limit, const SubmitRequests::Entry& entry, std::size_t size_bytes,
                                 MonotonicTime now) const {
    double reserved_seconds = kReservedSeconds.at(static_cast<std::size_t>(entry.priority));
    if (entry.is_from_small_client) reserved_seconds = std::min(reserved_seconds, kSmallClientReservedSeconds);
    if (limit.get_balance(now) < static_cast<double>(size_bytes) + reserved_seconds * bytes_per_s_) return false;
    limit.charge_tokens(size_bytes, now);
    return true;
  }

  [[nodiscard]] Result<gateway::Submission, ErrorCode> parse_request(Bytes request, Instant now) const {
    auto parsed = gateway::parse_submission(context_.chain.get_id(), std::move(request));
    if (!parsed) return parsed.error().code;
    if (gateway::is_expiry_too_late_everywhere(context_.chain.get_genesis(), parsed->body.expiry_ms, now.unix_ms)) {
      return ErrorCode::expiry_too_late;
    }
    // It has waited too long, usually for a failover. A follower would blame any permanent code on this validator.
    if (parsed->body.expiry_ms < now.unix_ms) return ErrorCode::overloaded;
    return *std::move(parsed);
  }

  // `parsed_requests` belong, in order, to the entries without a refusal.
  void verify_requests(std::span<gateway::Submission> parsed_requests, std::span<SubmitRequests::Entry> entries) const {
    gateway::verify_submissions(context_.verifier, parsed_requests);
    auto parsed = parsed_requests.begin();
    for (SubmitRequests::Entry& entry : entries) {
      if (entry.refusal) continue;
      entry.request = std::move(parsed->request);
      const RequestPriority max_priority = gateway::get_max_priority(config_, parsed->body);
      entry.priority = std::min(entry.priority, max_priority);
      if (max_priority == RequestPriority::cancel && !entry.is_optimistic)
        entry.priority = std::max(entry.priority, RequestPriority::unmatched_cancel);
      if (parsed->is_signature_valid == false) entry.refusal = ErrorCode::invalid_signature;
      ++parsed;
    }
  }

  [[nodiscard]] Metric& get_request_counter(std::string_view labels) const {
    return context_.metrics.get_counter("ingress_requests_total", "Requests that followers forwarded.", labels);
  }

  const ComponentContext context_;
  exchange::ExchangeConfig config_ = context_.chain.get_genesis().exchange;
  double bytes_per_s_;
  // At most one entry for each of network.follower_keys.
  std::map<PeerIndex, TokenBucket> limits_;
  Metric& submitted_ = get_request_counter(R"(outcome="submitted")");
  Metric& refused_ = get_request_counter(R"(outcome="refused")");
};

}  // namespace

std::unique_ptr<Component<IngressInput>> make_ingress(const ComponentContext& context, const Options& options) {
  return std::make_unique<Ingress>(context, options);
}

}  // namespace furrow::follower
