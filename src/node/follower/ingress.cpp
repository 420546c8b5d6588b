#include "common/token_bucket.h"
#include "follower/follower.h"
#include "gateway/requests/admission_policy.h"

namespace furrow::follower {
namespace {

constexpr double kBurstSeconds = 2;

// Only the follower's gateway has checked that a cancel has a target and that its sender is within its limit.
void limit_priorities(std::span<const std::uint32_t> priority_indexes, std::span<SubmitRequests::Entry> entries) {
  for (std::size_t index = 0; index < entries.size(); ++index) {
    if (!priority_indexes.empty() && priority_indexes.front() == index) {
      priority_indexes = priority_indexes.subspan(1);
    } else {
      entries[index].priority = RequestPriority::normal;
    }
  }
}

class Ingress final : public Component<IngressInput> {
 public:
  Ingress(const ComponentContext& context, const Options& options)
      : context_{context}, bytes_per_s_{static_cast<double>(options.forwarded_bytes_per_s)} {}

  void handle_message(IngressInput input, Instant now) override {
    std::vector<Bytes>& requests = input.message.requests;
    if (context_.chain.is_validator(input.peer) || requests.size() > ForwardedRequests::kMaxCount) return;
    TokenBucket& limit = limits_.try_emplace(input.peer, bytes_per_s_, kBurstSeconds * bytes_per_s_).first->second;
    SubmitRequests submission{input.message.forwarding_id, {}, input.peer};
    submission.entries.resize(requests.size());
    std::vector<gateway::Submission> parsed_requests;
    for (std::size_t index = 0; index < requests.size(); ++index) {
      auto parsed = parse_request(std::move(requests[index]), limit, now);
      if (parsed) {
        parsed_requests.push_back(*std::move(parsed));
      } else {
        submission.entries[index].refusal = parsed.error();
      }
    }
    verify_requests(parsed_requests, submission.entries);
    limit_priorities(input.message.priority_indexes, submission.entries);
    for (const SubmitRequests::Entry& entry : submission.entries) (entry.refusal ? refused_ : submitted_).add();
    context_.outbox.send<MempoolInput>(std::move(submission));
  }

 private:
  [[nodiscard]] Result<gateway::Submission, ErrorCode> parse_request(Bytes request, TokenBucket& limit,
                                                                     Instant now) const {
    if (!limit.take_tokens(request.size(), now.monotonic)) return ErrorCode::overloaded;
    auto parsed = gateway::parse_submission(context_.chain.get_id(), std::move(request));
    if (!parsed) return parsed.error().code;
    if (gateway::is_expiry_too_late_everywhere(context_.chain.get_genesis(), parsed->body.expiry_ms, now.unix_ms)) {
      return ErrorCode::expiry_too_late;
    }
    return *std::move(parsed);
  }

  // `parsed_requests` belong, in order, to the entries without a refusal.
  void verify_requests(std::span<gateway::Submission> parsed_requests, std::span<SubmitRequests::Entry> entries) const {
    gateway::verify_submissions(context_.verifier, parsed_requests);
    auto parsed = parsed_requests.begin();
    for (SubmitRequests::Entry& entry : entries) {
      if (entry.refusal) continue;
      entry.request = std::move(parsed->request);
      entry.priority = gateway::get_max_priority(context_.chain.get_genesis().exchange, parsed->body);
      if (parsed->is_signature_valid == false) entry.refusal = ErrorCode::invalid_signature;
      ++parsed;
    }
  }

  [[nodiscard]] Metric& get_request_counter(std::string_view labels) const {
    return context_.metrics.get_counter("ingress_requests_total", "Requests that followers forwarded.", labels);
  }

  const ComponentContext context_;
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
