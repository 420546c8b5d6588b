#include "load/preload.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "client/blocking_client.h"
#include "common/clock.h"
#include "common/log.h"
#include "common/thread.h"

namespace furrow::load {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProgressInterval = 2s;
constexpr unsigned kDepositIndexBits = std::bit_width(exchange::kMaxLimit);
constexpr std::array kRepetitionRejects{
    exchange::RejectReason::duplicate_client_order_id, exchange::RejectReason::already_cancelled,
    exchange::RejectReason::duplicate_trade_key, exchange::RejectReason::post_only_would_cross};

Result<void> check_rejects(ByteView encoded_events) {
  for (const exchange::Event& event : client::decode_events(encoded_events)) {
    const auto* reject = std::get_if<exchange::ActionRejected>(&event);
    if (reject == nullptr || std::ranges::count(kRepetitionRejects, reject->reason) > 0) continue;
    return make_error("an action was rejected: {}", boost::describe::enum_to_string(reject->reason, ""));
  }
  return {};
}

std::vector<exchange::Deposit> make_deposits(const workload::Population& population, workload::AccountKeys& keys) {
  constexpr std::size_t kChunkSize = 1'024;
  const std::vector<workload::AccountIndex> accounts = population.list_accounts();
  std::vector<exchange::Deposit> deposits(accounts.size());
  boost::asio::thread_pool pool{count_available_cores()};
  for (std::size_t begin = 0; begin < accounts.size(); begin += kChunkSize) {
    boost::asio::post(pool, [&, begin] {
      for (std::size_t index = begin; index < std::min(begin + kChunkSize, accounts.size()); ++index) {
        const workload::AccountIndex account = accounts[index];
        deposits[index] = {keys.get_signer(account).get_public_key(), population.get_deposit_amount(account)};
      }
    });
  }
  pool.join();
  return deposits;
}

}  // namespace

std::vector<SignerActions> attach_signers(std::vector<workload::PlannedRequest> requests, workload::AccountKeys& keys) {
  std::vector<SignerActions> result;
  result.reserve(requests.size());
  for (workload::PlannedRequest& request : requests) {
    result.push_back({&keys.get_signer(request.account), std::move(request.actions)});
  }
  return result;
}

Result<void> commit_in_bulk(Cluster& cluster, const std::vector<SignerActions>& requests, std::string_view label,
                            const PreloadOptions& options) {
  std::size_t action_count = 0;
  for (const SignerActions& request : requests) action_count += request.actions.size();
  if (action_count == 0) return {};
  // The load saturates the validators, so slow answers are expected and resends would only add to it.
  const Duration lifetime =
      std::chrono::milliseconds{cluster.get_chain().get_genesis().max_request_lifetime_ms} * 3 / 4;
  const client::ClientOptions client_options{.endpoints = cluster.endpoints,
                                             .response_timeout = lifetime / 2,
                                             .min_resend_timeout = lifetime / 2,
                                             .resend_timeout = lifetime / 2,
                                             .retry_policy = client::RetryPolicy::all,
                                             .history = options.history};
  client::RequestSequence sequence{requests.size(), 1 + options.window_action_count * requests.size() / action_count};
  sequence.make_submission = [&](std::size_t index) {
    const SignerActions& request = requests[index];
    return client::Submission{client::sign_actions(cluster.get_chain(), *request.signer, request.actions, lifetime),
                              static_cast<std::uint32_t>(index)};
  };
  std::size_t committed_count = 0;
  MonotonicTime progress_time = read_monotonic_time() + kProgressInterval;
  sequence.on_committed = [&](std::size_t index, const client::Outcome& outcome) -> Result<void> {
    if (options.is_cancelled != nullptr && *options.is_cancelled) return make_error("interrupted");
    committed_count += requests[index].actions.size();
    if (committed_count == action_count || read_monotonic_time() >= progress_time) {
      log_message(LogLevel::info, "committed {} of {} {}", committed_count, action_count, label);
      progress_time = read_monotonic_time() + kProgressInterval;
    }
    return check_rejects(outcome.encoded_events);
  };
  const auto log_first_wrong_answer = [&](const Error& error) {
    if (cluster.verifier->get_wrong_answer_count() == 1)
      log_message(LogLevel::error, "wrong answer from {}", error.message);
  };
  const auto result =
      client::commit_requests(*cluster.verifier, client_options, sequence, {.on_wrong_answer = log_first_wrong_answer});
  if (!result) return make_error("cannot commit the {}: {}", label, result.error().message);
  return {};
}

Result<void> commit_deposits(Cluster& cluster, const std::vector<exchange::Deposit>& deposits,
                             const PreloadOptions& options) {
  if (deposits.empty()) return {};
  if (!cluster.bridge_signer) return make_error("deposits require --bridge-key or --localnet");
  // Random high bits keep the ids of concurrent runs apart.
  const std::uint64_t first_id = std::uint64_t{std::random_device{}()} << kDepositIndexBits;
  std::vector<SignerActions> requests;
  for (std::size_t index = 0; index < deposits.size(); ++index) {
    if (index % exchange::kMaxActionsPerRequest == 0) requests.push_back({&*cluster.bridge_signer});
    requests.back().actions.emplace_back(
        exchange::DepositOnce{deposits[index].recipient, deposits[index].amount, first_id + index});
  }
  return commit_in_bulk(cluster, requests, "deposits", options);
}

Result<void> add_trade_keys(Cluster& cluster, const workload::Population& population, workload::AccountKeys& keys,
                            const PreloadOptions& options) {
  std::vector<SignerActions> requests;
  for (const workload::AccountIndex account : population.list_accounts()) {
    if (!population.has_trade_key(account)) continue;
    requests.push_back(
        {&keys.get_signer(account), {exchange::AddTradeKey{keys.get_trade_signer(account).get_public_key()}}});
  }
  return commit_in_bulk(cluster, requests, "trade keys", options);
}

Result<void> preload_population(Cluster& cluster, workload::Population& population, workload::AccountKeys& keys,
                                std::uint64_t seed, const PreloadOptions& options) {
  FURROW_RETURN_IF_ERROR(commit_deposits(cluster, make_deposits(population, keys), options));
  FURROW_RETURN_IF_ERROR(add_trade_keys(cluster, population, keys, options));
  workload::Generator generator{population, {.seed = seed}};
  return commit_in_bulk(cluster, attach_signers(generator.generate_preload(), keys), "resting orders", options);
}

}  // namespace furrow::load
