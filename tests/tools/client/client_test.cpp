#include "client/client.h"

#include <gmock/gmock.h>

#include <deque>

#include "client/blocking_client.h"
#include "client_fixture/scripted_server.h"
#include "client_fixture/test_chain.h"

namespace furrow::client {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::uint32_t kRetryAfterMs = 700;

template <typename Frame>
Reply make_reply(Frame frame) {
  return {{encode(ServerFrame{std::move(frame)})}};
}

// Adds the number of signatures that it checks to `check_count`.
class CountingVerifier final : public crypto::Verifier {
 public:
  explicit CountingVerifier(std::size_t& check_count) : check_count_{check_count} {}

  void verify_signatures(std::span<crypto::SignatureCheck> checks) const override {
    check_count_ += checks.size();
    verifier_->verify_signatures(checks);
  }

 private:
  std::size_t& check_count_;
  std::unique_ptr<crypto::Verifier> verifier_ = crypto::make_ed25519_verifier();
};

class ClientTest : public testing::Test {
 protected:
  // A block at `height` that holds the request's receipt, certified by validators 0 to 2.
  [[nodiscard]] CommittedFrame make_commit(Height height = {5}, UnixTimeMs time_ms = 1, ByteView events = {},
                                           const std::optional<RequestId>& id = {}) const {
    const Bytes page = encode(Receipt{id.value_or(request_.id), events});
    const BlockResults results{{page, {static_cast<std::uint32_t>(page.size())}}};
    QuorumCertificate certificate{{.height = height + 2}};
    certificate.data.committed_header = {
        .height = height, .time_ms = time_ms, .results_root = results.tree.get_root(), .result_page_count = 1};
    const Hash digest = hash_vote(verifier_.get_chain(), certificate.data);
    for (std::uint8_t index = 0; index < 3; ++index) {
      certificate.signatures.push_back({index, make_signer(index).sign_message(digest.get_view())});
    }
    return {{.certificate = certificate}, {make_page_proof(results, 0)}};
  }

  [[nodiscard]] Reply make_refusal(ErrorCode code) const {
    return make_reply(RefusedFrame{{request_.id}, code, kRetryAfterMs});
  }
  [[nodiscard]] EncodedRequest make_request(Duration lifetime,
                                            const exchange::Action& action = exchange::PlaceOrder{}) const {
    return sign_actions(verifier_.get_chain(), make_signer(9), {action}, lifetime);
  }

  // The server gives the replies in order and then repeats the last. The first server gets the request first.
  void add_server(std::vector<Reply> replies) {
    servers_.emplace_back([replies = std::move(replies), index = std::size_t{0}](const Bytes&) mutable {
      return replies[std::min(index++, replies.size() - 1)];
    });
    options_.endpoints.push_back(servers_.back().get_endpoint());
  }

  // The server executes requests by the session rule, but refuses those for which `find_refusal` gives a code.
  void add_session_server(std::function<std::optional<ErrorCode>(const exchange::RequestBody&)> find_refusal) {
    servers_.emplace_back([this, find_refusal = std::move(find_refusal)](const Bytes& bytes) {
      if (bytes.empty()) return Reply{};
      const exchange::RequestBody body = decode<SignedRequest>(bytes)->body;
      const RequestId id =
          make_request_id(compute_request_digest(verifier_.get_chain().get_id(), bytes), body.expiry_ms);
      if (const auto code = find_refusal(body)) return make_reply(RefusedFrame{{id}, *code, kRetryAfterMs});
      const std::scoped_lock lock{mutex_};
      const auto [number, after] = *exchange::find_sequence(body);
      if (current_number_ < after || current_number_ >= number) return make_reply(AcceptedFrame{{id}});
      std::ranges::copy(exchange::get_payload_actions(body), std::back_inserter(executed_actions_));
      const exchange::Event event = exchange::SessionAdvanced{std::exchange(current_number_, number)};
      return make_reply(make_commit({number}, read_unix_time_ms(), encode(event), id));
    });
    options_.endpoints.push_back(servers_.back().get_endpoint());
  }

  // The server executes nothing. `make_answer` gets the number of each request, and the ids of all so far.
  void add_claiming_server(std::function<Reply(std::uint64_t, const std::vector<RequestId>&)> make_answer) {
    servers_.emplace_back([this, make_answer, ids = std::vector<RequestId>{}](const Bytes& bytes) mutable {
      if (bytes.empty()) return Reply{};
      const exchange::RequestBody body = decode<SignedRequest>(bytes)->body;
      ids.push_back(make_request_id(compute_request_digest(verifier_.get_chain().get_id(), bytes), body.expiry_ms));
      return make_answer(exchange::find_sequence(body)->number, ids);
    });
    options_.endpoints.push_back(servers_.back().get_endpoint());
  }

  void add_order_refusing_server(ErrorCode code) {
    add_session_server(
        [code](const auto& body) { return contains_order(body.actions) ? std::optional{code} : std::nullopt; });
  }

  // Submits `requests` in one session, and returns their statuses.
  std::vector<FinalStatus> run_session(const std::vector<std::vector<exchange::Action>>& requests) {
    EXPECT_TRUE(verifier_.verify_finality(make_commit({1'000}, read_unix_time_ms()).finality));
    std::vector<FinalStatus> statuses(requests.size());
    const auto record_status = [&](const Submission& submission, const Outcome& outcome) {
      statuses[submission.tag] = outcome.status;
    };
    const crypto::Ed25519Signer signer = make_signer(9);
    SessionSigner session{verifier_.get_chain(), signer};
    Client client{verifier_, options_, {.on_outcome = record_status}};
    EXPECT_TRUE(client.connect_endpoints());
    for (std::size_t index = 0; index < requests.size(); ++index) {
      Submission submission = session.sign_submission(requests[index], 50s);
      submission.tag = index;
      client.submit_request(std::move(submission));
    }
    while (client.get_open_request_count() > 0) client.get_io_context().run_one();
    return statuses;
  }

  std::vector<exchange::Action> get_executed_actions() {
    const std::scoped_lock lock{mutex_};
    return executed_actions_;
  }

  // Submits `requests` on one route, and returns the first outcome.
  FinalStatus run_requests(const std::vector<EncodedRequest>& requests) {
    outcome_.reset();
    Client client{
        verifier_,
        options_,
        {.on_outcome = [&](const Submission&, const Outcome& outcome) { outcome_ = outcome_.value_or(outcome); },
         .on_wrong_answer = [&](const Error& error) { wrong_answers_.push_back(error.message); }}};
    EXPECT_TRUE(client.connect_endpoints());
    for (const EncodedRequest& request : requests) {
      client.submit_request({request});
      client.get_io_context().run_for(submission_interval_);
    }
    while (!outcome_) client.get_io_context().run_one();
    return outcome_->status;
  }

  FinalStatus run_request() { return run_requests({request_}); }

  void expect_rejection_then_commit(Reply wrong_reply, const std::string& expected_message) {
    add_server({std::move(wrong_reply)});
    add_server({make_reply(make_commit())});
    EXPECT_EQ(run_request(), FinalStatus::committed);
    EXPECT_THAT(wrong_answers_, ElementsAre(HasSubstr(expected_message)));
  }

  ProofVerifier verifier_{make_chain()};
  EncodedRequest request_ = make_request(1h);
  ClientOptions options_{.response_timeout = 1h, .min_resend_timeout = 1h, .resend_timeout = 1h};
  Duration submission_interval_{};
  std::optional<Outcome> outcome_;
  std::mutex mutex_;  // Guards the next two.
  std::uint64_t current_number_ = 0;
  std::vector<exchange::Action> executed_actions_;
  std::deque<ScriptedServer> servers_;
  std::vector<std::string> wrong_answers_;
};

TEST_F(ClientTest, RejectsCertificateWithoutQuorum) {
  CommittedFrame frame = make_commit();
  frame.finality.certificate.signatures.pop_back();
  expect_rejection_then_commit(make_reply(frame), "sign");
}

TEST_F(ClientTest, RejectsEditedHeaderAtVerifiedHeight) {
  CommittedFrame frame = make_commit();
  ASSERT_TRUE(verifier_.verify_finality(frame.finality));
  ++frame.finality.certificate.data.committed_header->time_ms;
  expect_rejection_then_commit(make_reply(frame), "sign");
  EXPECT_FALSE(verifier_.get_conflicting_height());
}

TEST_F(ClientTest, RejectsEditedResultPage) {
  CommittedFrame frame = make_commit();
  frame.pages[0].page = encode(Receipt{request_.id, as_byte_view("other events")});
  expect_rejection_then_commit(make_reply(frame), "is not in the results root");
}

TEST_F(ClientTest, RejectsMalformedFrame) { expect_rejection_then_commit({{Bytes{0x7F}}}, "malformed frame"); }

TEST_F(ClientTest, RejectsExpiredStatusBeforeExpiry) {
  options_.max_faulty_endpoints = 0;
  expect_rejection_then_commit(make_reply(ExpiredFrame{{request_.id}}), "expired too early");
}

TEST_F(ClientTest, ReportsTwoCertifiedHeadersAtOneHeight) {
  ASSERT_TRUE(verifier_.verify_finality(make_commit({5}, 1).finality));
  EXPECT_FALSE(verifier_.verify_finality(make_commit({5}, 2).finality));
  EXPECT_EQ(verifier_.get_conflicting_height(), Height{5});
}

TEST_F(ClientTest, RejectsACachedVoteWithInvalidSignatures) {
  const FinalityProof proof = make_commit({1}).finality;
  ASSERT_TRUE(verifier_.verify_finality(proof));
  FinalityProof changed_proof = proof;
  std::vector<ValidatorSignature>& signatures = changed_proof.certificate.signatures;
  signatures.back().signature = signatures.front().signature;
  EXPECT_FALSE(verifier_.verify_finality(changed_proof));
  signatures.back() = signatures.front();
  EXPECT_FALSE(verifier_.verify_finality(changed_proof));
  signatures.clear();
  EXPECT_FALSE(verifier_.verify_finality(changed_proof));
  EXPECT_TRUE(verifier_.verify_finality(proof));
}

TEST_F(ClientTest, ChecksSignaturesAgainOnlyForTheEvictedLowestHeight) {
  std::size_t check_count = 0;
  ProofVerifier verifier{verifier_.get_chain(), std::nullopt, std::make_unique<CountingVerifier>(check_count)};
  const auto count_checks = [&](std::uint64_t height) {
    check_count = 0;
    EXPECT_TRUE(verifier.verify_finality(make_commit({height}).finality)) << height;
    return check_count;
  };
  // Height 1 is neither the first nor the last one to be inserted or used.
  EXPECT_EQ(count_checks(2), 3);
  EXPECT_EQ(count_checks(1), 3);
  for (std::uint64_t height = 3; height <= ProofVerifier::kMaxCachedHeights; ++height)
    ASSERT_EQ(count_checks(height), 3);
  EXPECT_EQ(count_checks(1), 0);
  EXPECT_EQ(count_checks(ProofVerifier::kMaxCachedHeights + 1), 3);
  EXPECT_EQ(count_checks(2), 0);
  EXPECT_EQ(count_checks(ProofVerifier::kMaxCachedHeights + 1), 0);
  EXPECT_EQ(count_checks(1), 3);
}

TEST_F(ClientTest, EvictsTheLowestHeightFromAFullCache) {
  for (std::uint64_t height = 1; height <= ProofVerifier::kMaxCachedHeights + 1; ++height) {
    ASSERT_TRUE(verifier_.verify_finality(make_commit({height}).finality));
    ASSERT_EQ(verifier_.get_cached_height_count(), std::min(height, ProofVerifier::kMaxCachedHeights));
  }
  FinalityProof evicted_proof = make_commit({1}).finality;
  EXPECT_TRUE(verifier_.verify_finality(evicted_proof));
  evicted_proof.certificate.signatures.clear();
  EXPECT_FALSE(verifier_.verify_finality(evicted_proof));
  EXPECT_EQ(verifier_.get_cached_height_count(), ProofVerifier::kMaxCachedHeights);
  EXPECT_EQ(verifier_.find_highest_proven_header().value_or(ExecutionHeader{}).height,
            Height{ProofVerifier::kMaxCachedHeights + 1});
}

TEST_F(ClientTest, ResendsSameBytesAfterDisconnect) {
  add_server({{.closes_connection = true}});
  add_server({make_reply(make_commit())});
  EXPECT_EQ(run_request(), FinalStatus::committed);
  for (const ScriptedServer& server : servers_)
    EXPECT_THAT(server.get_received_requests(), ElementsAre(request_.bytes));
}

TEST_F(ClientTest, ReconnectsToPausedValidatorAfterResponseTimeout) {
  options_.response_timeout = 1s;
  add_server({{.stops_reading = true}, make_reply(make_commit())});
  EXPECT_EQ(run_request(), FinalStatus::committed);
}

TEST_F(ClientTest, ResendsElsewhereAfterResendTimeout) {
  options_.resend_timeout = 50ms;
  add_server({make_reply(AcceptedFrame{{request_.id}})});
  add_server({make_reply(make_commit())});
  EXPECT_EQ(run_request(), FinalStatus::committed);
}

class FailoverTest : public ClientTest, public testing::WithParamInterface<Reply> {};

// Only the measured timeouts can move the requests, because resend_timeout is an hour.
TEST_P(FailoverTest, MovesRouteTogetherAndInOrder) {
  options_.min_resend_timeout = 100ms;
  submission_interval_ = 30ms;
  std::vector<EncodedRequest> requests;
  requests.reserve(11);
  for (std::uint64_t id = 0; id < 10; ++id)
    requests.push_back(make_request(1h, exchange::PlaceOrder{.client_order_id = {id}}));
  requests.push_back(request_);
  add_server({GetParam()});
  servers_.emplace_back(
      [this](const Bytes& bytes) { return bytes == request_.bytes ? make_reply(make_commit()) : Reply{}; });
  options_.endpoints.push_back(servers_.back().get_endpoint());
  EXPECT_EQ(run_requests(requests), FinalStatus::committed);

  // Each attempt starts again with the oldest request.
  std::size_t next_index = 0;
  for (const Bytes& bytes : servers_[1].get_received_requests()) {
    if (bytes == requests[0].bytes) next_index = 0;
    ASSERT_EQ(bytes, requests.at(next_index++).bytes);
  }
}

INSTANTIATE_TEST_SUITE_P(PausedKilledAndCensoring, FailoverTest,
                         testing::Values(Reply{.stops_reading = true}, Reply{.closes_connection = true}, Reply{}));

TEST_F(ClientTest, RefusedOrderDoesNotExecuteBehindAcceptedCancelAll) {
  options_.retry_policy = RetryPolicy::all;
  add_order_refusing_server(ErrorCode::overloaded);
  add_session_server([](const auto&) { return std::nullopt; });
  EXPECT_THAT(run_session({{exchange::PlaceOrder{}}, {exchange::CancelAll{}}}),
              ElementsAre(FinalStatus::refused, FinalStatus::committed));
  EXPECT_THAT(get_executed_actions(), ElementsAre(exchange::CancelAll{}));
}

TEST_F(ClientTest, NoOpProvesTheRefusalOfTheOnlyEndpoint) {
  add_order_refusing_server(ErrorCode::rate_limited);
  EXPECT_THAT(run_session({{exchange::PlaceOrder{}}}), ElementsAre(FinalStatus::refused));
  EXPECT_THAT(get_executed_actions(), testing::IsEmpty());
}

TEST_F(ClientTest, OrderIsUnknownIfTheOnlyEndpointRefusesItsNoOpToo) {
  add_session_server([](const auto&) { return ErrorCode::malformed; });
  EXPECT_THAT(run_session({{exchange::PlaceOrder{}}}), ElementsAre(FinalStatus::unknown));
}

TEST_F(ClientTest, CancelOfARefusedRequoteTakesEffectBeforeItsSuccessors) {
  add_order_refusing_server(ErrorCode::overloaded);
  const exchange::Action cancel = exchange::CancelOrder{{1}};
  EXPECT_THAT(run_session({{cancel, exchange::PlaceOrder{}}, {exchange::CancelOrder{{2}}}, {exchange::Withdraw{1}}}),
              ElementsAre(FinalStatus::refused, FinalStatus::committed, FinalStatus::committed));
  EXPECT_THAT(get_executed_actions(), ElementsAre(cancel, exchange::CancelOrder{{2}}, exchange::Withdraw{1}));
}

// Only a third of the endpoints can be demoted, and resend_timeout is an hour.
TEST_F(ClientTest, SessionLeavesEachEndpointAfterTheMeasuredTimeout) {
  options_.min_resend_timeout = 100ms;
  for (int index = 0; index < 2; ++index) add_server({{}});
  add_session_server([](const auto&) { return std::nullopt; });
  EXPECT_THAT(run_session({{exchange::PlaceOrder{}}, {exchange::Withdraw{1}}}), testing::Each(FinalStatus::committed));
}

TEST_F(ClientTest, SuccessorOfADroppedCancelIsSignedAgain) {
  options_.retry_policy = RetryPolicy::none;
  options_.max_faulty_endpoints = 0;
  add_order_refusing_server(ErrorCode::overloaded);
  EXPECT_THAT(run_session({{exchange::CancelOrder{{1}}, exchange::PlaceOrder{}}, {exchange::CancelOrder{{2}}}}),
              ElementsAre(FinalStatus::refused, FinalStatus::committed));
}

// No timeout can expire in these tests.
class SkipTest : public ClientTest, public testing::WithParamInterface<RetryPolicy> {
 protected:
  SkipTest() { options_.retry_policy = GetParam(); }

  const std::vector<std::vector<exchange::Action>> requests_{{exchange::PlaceOrder{}}, {exchange::CancelAll{}}};
};

TEST_P(SkipTest, SkippedRequestsAreResentAtOnce) {
  add_claiming_server([](std::uint64_t, const auto& ids) {
    return Reply{{encode(ServerFrame{AcceptedFrame{{ids.back()}}}), encode(ServerFrame{SkippedFrame{{ids.back()}}})}};
  });
  add_session_server([](const auto&) { return std::nullopt; });
  EXPECT_THAT(run_session(requests_), testing::Each(FinalStatus::committed));
}

TEST_P(SkipTest, AcceptedOrderMovesAheadOfItsRefusedSuccessor) {
  add_claiming_server([](std::uint64_t number, const auto& ids) {
    return number == 1 ? make_reply(AcceptedFrame{{ids.back()}})
                       : make_reply(RefusedFrame{{ids.back()}, ErrorCode::no_quorum});
  });
  add_session_server([](const auto&) { return std::nullopt; });
  EXPECT_THAT(run_session(requests_), testing::Each(FinalStatus::committed));
}

INSTANTIATE_TEST_SUITE_P(OpenLoopAndRetrying, SkipTest,
                         testing::Values(RetryPolicy::none, RetryPolicy::all_but_orders));

TEST_F(ClientTest, OpenLoopSessionResendsOnlyOnceItsAcceptedRequestsAreDecided) {
  options_.retry_policy = RetryPolicy::none;
  add_claiming_server([this](std::uint64_t number, const auto& ids) {
    if (number == 1) return Reply{};
    const exchange::Event event = exchange::SessionAdvanced{0};
    return Reply{{encode(ServerFrame{AcceptedFrame{ids}}), encode(ServerFrame{SkippedFrame{{ids[1]}}}),
                  encode(ServerFrame{make_commit({1}, read_unix_time_ms(), encode(event), ids[0])})}};
  });
  add_session_server([](const auto&) { return std::nullopt; });
  EXPECT_THAT(run_session({{exchange::PlaceOrder{}}, {exchange::CancelAll{}}}), testing::Each(FinalStatus::committed));
  EXPECT_THAT(get_executed_actions(), ElementsAre(exchange::CancelAll{}));
}

// Without the pause, each new request would wait for one in flight that is about to be refused.
TEST_F(ClientTest, OpenLoopSessionPausesAfterARefusedCancelUntilItsRequestsInFlightAreAnswered) {
  options_.retry_policy = RetryPolicy::none;
  options_.max_faulty_endpoints = 0;
  options_.resend_timeout = options_.response_timeout = 1min;
  add_claiming_server([](std::uint64_t number, const auto& ids) {
    return number == 1 ? make_reply(RefusedFrame{{ids.front()}, ErrorCode::overloaded}) : Reply{};
  });
  ASSERT_TRUE(verifier_.verify_finality(make_commit({1'000}, read_unix_time_ms()).finality));
  const crypto::Ed25519Signer signer = make_signer(9);
  SessionSigner session{verifier_.get_chain(), signer};
  Client client{verifier_, options_, {.on_outcome = [](const Submission&, const Outcome&) {}}};
  ASSERT_TRUE(client.connect_endpoints());
  const auto submit_cancel = [&](std::uint64_t id) {
    client.submit_request(session.sign_submission({exchange::CancelOrder{{id}}}, 50s));
  };
  submit_cancel(1);
  submit_cancel(2);
  while (client.get_open_request_count() == 2 || servers_[0].get_received_requests().size() < 2)
    client.get_io_context().run_for(20ms);
  submit_cancel(3);
  client.get_io_context().run_for(200ms);
  EXPECT_EQ(servers_[0].get_received_requests().size(), 2);
}

TEST_F(ClientTest, OpenLoopSessionContinuesAtItsEndpointOnceTheSuccessorsOfARefusedCancelAreRefused) {
  options_.retry_policy = RetryPolicy::none;
  options_.max_faulty_endpoints = 0;
  add_session_server([](const exchange::RequestBody& body) {
    const auto [number, after] = *exchange::find_sequence(body);
    return number == 1 || after == 1 ? std::optional{ErrorCode::overloaded} : std::nullopt;
  });
  ASSERT_TRUE(verifier_.verify_finality(make_commit({1'000}, read_unix_time_ms()).finality));
  const crypto::Ed25519Signer signer = make_signer(9);
  SessionSigner session{verifier_.get_chain(), signer};
  std::vector<FinalStatus> statuses;
  Client client{verifier_, options_, {.on_outcome = [&](const Submission&, const Outcome& outcome) {
                  statuses.push_back(outcome.status);
                }}};
  ASSERT_TRUE(client.connect_endpoints());
  for (std::uint64_t id = 1; id <= 3; ++id) {
    while (id == 3 && statuses.empty()) client.get_io_context().run_one();
    client.submit_request(session.sign_submission({exchange::CancelOrder{{id}}}, 50s));
  }
  while (client.get_open_request_count() > 0) client.get_io_context().run_one();
  EXPECT_THAT(statuses, ElementsAre(FinalStatus::refused, FinalStatus::refused, FinalStatus::committed));
  EXPECT_EQ(client.get_counters().resend_count, 0);
}

// A validator of release 0.5.0 accepts the requests that wait for a refused cancel.
TEST_F(ClientTest, RefusedCancelMakesAnOpenLoopSessionResendItsRequestsInFlightOnce) {
  options_.retry_policy = RetryPolicy::none;
  options_.max_faulty_endpoints = 0;
  constexpr std::size_t kRequestCount = 100;
  add_claiming_server([](std::uint64_t, const auto& ids) {
    if (ids.size() != kRequestCount) return Reply{};
    const std::vector<RequestId> successors{ids.begin() + 1, ids.end()};
    return Reply{{encode(ServerFrame{RefusedFrame{{ids.front()}, ErrorCode::overloaded}}),
                  encode(ServerFrame{AcceptedFrame{successors}}), encode(ServerFrame{SkippedFrame{successors}})}};
  });
  ASSERT_TRUE(verifier_.verify_finality(make_commit({1'000}, read_unix_time_ms()).finality));
  const crypto::Ed25519Signer signer = make_signer(9);
  SessionSigner session{verifier_.get_chain(), signer};
  Client client{verifier_, options_, {.on_outcome = [](const Submission&, const Outcome&) {}}};
  ASSERT_TRUE(client.connect_endpoints());
  for (std::uint64_t id = 0; id < kRequestCount; ++id)
    client.submit_request(session.sign_submission({exchange::CancelOrder{{id}}}, 50s));
  while (client.get_counters().resend_count == 0) client.get_io_context().run_one();
  client.get_io_context().run_for(200ms);
  EXPECT_EQ(client.get_counters().resend_count, kRequestCount - 1);
}

TEST_F(ClientTest, SessionSendsItsBacklogOnlyAsTheEndpointAnswers) {
  constexpr std::size_t kRequestCount = Route::kMaxAwaitedCount + 10;
  add_claiming_server([](std::uint64_t number, const auto& ids) {
    return number == Route::kMaxAwaitedCount ? make_reply(AcceptedFrame{{ids.front()}}) : Reply{};
  });
  const crypto::Ed25519Signer signer = make_signer(9);
  SessionSigner session{verifier_.get_chain(), signer};
  Client client{verifier_, options_, {.on_outcome = [](const Submission&, const Outcome&) {}}};
  ASSERT_TRUE(client.connect_endpoints());
  for (std::size_t index = 0; index < kRequestCount; ++index)
    client.submit_request(session.sign_submission({exchange::PlaceOrder{}}, 50s));
  while (servers_[0].get_received_requests().size() <= Route::kMaxAwaitedCount) client.get_io_context().run_for(20ms);
  client.get_io_context().run_for(200ms);
  EXPECT_EQ(servers_[0].get_received_requests().size(), Route::kMaxAwaitedCount + 1);
}

// The first endpoint commits one request and refuses one. The second commits a later request.
TEST_F(ClientTest, BulkTrafficStaysAtASlowEndpointThatCommitsDuringAnOverload) {
  constexpr std::uint32_t kRequestCount = 100;
  options_.retry_policy = RetryPolicy::none;
  options_.max_faulty_endpoints = 0;
  options_.resend_timeout = options_.response_timeout = 1min;
  options_.min_resend_timeout = 2s;
  std::vector<EncodedRequest> requests;
  std::vector<Reply> slow_replies;
  for (std::uint64_t id = 0; id <= kRequestCount; ++id) {
    requests.push_back(make_request(50s, exchange::CancelOrder{{id}}));
    slow_replies.push_back(make_reply(AcceptedFrame{{requests.back().id}}));
  }
  slow_replies[0].messages.push_back(encode(ServerFrame{make_commit({1}, 1, {}, requests[0].id)}));
  slow_replies[1] = make_reply(RefusedFrame{{requests[1].id}, ErrorCode::overloaded});
  add_server(slow_replies);
  add_server({make_reply(make_commit({2}, 1, {}, requests.back().id))});
  std::size_t outcome_count = 0;
  Client client{verifier_, options_, {.on_outcome = [&](const Submission&, const Outcome&) { ++outcome_count; }}};
  ASSERT_TRUE(client.connect_endpoints());
  for (std::uint32_t index = 0; index < kRequestCount; ++index)
    client.submit_request({.request = requests[index], .route_key = 2 * index});
  while (outcome_count < 2) client.get_io_context().run_one();
  client.get_io_context().run_for(1'200ms);
  client.submit_request({.request = requests.back(), .route_key = 1});
  client.get_io_context().run_for(1'500ms);
  EXPECT_EQ(client.get_counters().resend_count, 0);
}

// Both endpoints claim an overload. The first commits one request and holds the others, and the second commits all.
TEST_F(ClientTest, NewRoutesAvoidASlowEndpointDuringAnOverloadAndAcceptedRequestsStay) {
  constexpr std::uint32_t kHeldCount = 100;
  constexpr std::uint32_t kMaxProbeCount = 200;
  options_.retry_policy = RetryPolicy::none;
  options_.max_faulty_endpoints = 0;
  options_.resend_timeout = options_.response_timeout = 2min;
  std::vector<EncodedRequest> requests;
  std::map<Bytes, Reply> slow_replies;
  std::map<Bytes, Reply> fast_replies;
  for (std::uint64_t id = 0; id < kHeldCount + 3 * kMaxProbeCount; ++id) {
    const EncodedRequest& request = requests.emplace_back(make_request(1h, exchange::CancelOrder{{id}}));
    const bool is_refused = id == 1 || (id >= kHeldCount && (id - kHeldCount) % 3 == 2);
    const Reply refusal = make_reply(RefusedFrame{{request.id}, ErrorCode::overloaded});
    const Reply commit = make_reply(make_commit({id + 1}, 1, {}, request.id));
    slow_replies[request.bytes] = is_refused ? refusal : id == 0 ? commit : make_reply(AcceptedFrame{{request.id}});
    fast_replies[request.bytes] = is_refused ? refusal : commit;
  }
  for (const auto& replies : {slow_replies, fast_replies}) {
    servers_.emplace_back([replies](const Bytes& request) { return replies.at(request); });
    options_.endpoints.push_back(servers_.back().get_endpoint());
  }
  std::size_t outcome_count = 0;
  bool has_avoided_slow_endpoint = false;
  const auto record_outcome = [&](const Submission& submission, const Outcome& outcome) {
    ++outcome_count;
    has_avoided_slow_endpoint |= submission.tag == 1 && outcome.status == FinalStatus::committed;
  };
  Client client{verifier_, options_, {.on_outcome = record_outcome}};
  ASSERT_TRUE(client.connect_endpoints());
  for (std::uint32_t index = 0; index < kHeldCount; ++index)
    client.submit_request({.request = requests[index], .route_key = 2 * index});
  while (outcome_count < 2) client.get_io_context().run_one();
  client.get_io_context().run_for(150ms);
  for (std::uint32_t index = kHeldCount; index < requests.size() && !has_avoided_slow_endpoint; index += 3) {
    client.submit_request({.request = requests[index], .route_key = 2 * index, .tag = 1});
    client.submit_request({.request = requests[index + 1], .route_key = 2 * index + 1});
    client.submit_request({.request = requests[index + 2], .route_key = 2 * index + 3});
    client.get_io_context().run_for(75ms);
  }
  EXPECT_TRUE(has_avoided_slow_endpoint);
  EXPECT_EQ(client.get_counters().resend_count, 0);
}

// Each request commits after a longer delay than the one before it, as in a chain that is late as a whole.
TEST_F(ClientTest, BulkTrafficIsNotResentWhileRequestsCommitInOrder) {
  constexpr std::size_t kRequestCount = 100;
  constexpr std::size_t kSlowCommitCount = 30;
  options_.resend_timeout = 1s;
  std::vector<EncodedRequest> requests;
  std::vector<Reply> replies;
  for (std::uint64_t id = 0; id < kRequestCount; ++id) {
    requests.push_back(make_request(1h, exchange::PlaceOrder{.client_order_id = {id}}));
    replies.push_back(make_reply(make_commit({id + 1}, 1, {}, requests.back().id)));
  }
  servers_.emplace_back([replies, index = std::size_t{0}](const Bytes&) mutable {
    if (index == kSlowCommitCount) return Reply{};
    std::this_thread::sleep_for(50ms);
    return replies[index++];
  });
  options_.endpoints.push_back(servers_.back().get_endpoint());
  add_server({{}});
  Client client{verifier_, options_, {.on_outcome = [](const Submission&, const Outcome&) {}}};
  ASSERT_TRUE(client.connect_endpoints());
  for (const EncodedRequest& request : requests) client.submit_request({request});
  while (client.get_open_request_count() > kRequestCount - kSlowCommitCount) client.get_io_context().run_one();
  EXPECT_EQ(client.get_counters().resend_count, 0U);
}

TEST_F(ClientTest, ResendsRefusedOrderBehindIndependentOrder) {
  options_.retry_policy = RetryPolicy::all;
  request_ = make_request(1h, exchange::PlaceOrder{.client_order_id = {1}});
  const EncodedRequest other = make_request(1h, exchange::PlaceOrder{.client_order_id = {2}});
  add_server({make_refusal(ErrorCode::overloaded), make_reply(AcceptedFrame{{other.id}})});
  add_server({make_reply(make_commit())});
  EXPECT_EQ(run_requests({request_, other}), FinalStatus::committed);
}

TEST_F(ClientTest, SendsTemporarilyRefusedOrderToOneEndpointAtATime) {
  options_.max_faulty_endpoints = 3;
  for (int index = 0; index < 2; ++index) add_server({make_refusal(ErrorCode::rate_limited)});
  for (int index = 0; index < 2; ++index) add_server({make_reply(make_commit())});
  Client client{verifier_, options_, {.on_outcome = [](const Submission&, const Outcome&) {}}};
  ASSERT_TRUE(client.connect_endpoints());
  client.submit_request({request_});
  while (client.get_open_request_count() > 0) client.get_io_context().run_one();
  EXPECT_EQ(client.get_counters().resend_count, 2U) << "each accepted copy costs its validator";
}

TEST_F(ClientTest, BelievesNoClaimOfOneValidator) {
  for (const Reply& lie : {make_refusal(ErrorCode::unknown_account), make_refusal(ErrorCode::invalid_signature),
                           make_refusal(ErrorCode::overloaded), make_reply(ExpiredFrame{{request_.id}}),
                           make_reply(UnknownFrame{{request_.id}}),
                           make_reply(RefusedFrame{{RequestId{}}, ErrorCode::invalid_signature})}) {
    options_.endpoints.clear();
    add_server({{{lie.messages[0], lie.messages[0]}}});
    add_server({make_reply(make_commit())});
    EXPECT_EQ(run_request(), FinalStatus::committed);
  }
}

TEST_F(ClientTest, ReportsConfirmedInvalidityBeforeExpiry) {
  options_.max_faulty_endpoints = 4;
  for (const Reply& refusal : {make_refusal(ErrorCode::malformed), make_refusal(ErrorCode::too_large),
                               make_reply(RefusedFrame{{RequestId{}}, ErrorCode::invalid_signature})}) {
    options_.endpoints.clear();
    for (int index = 0; index < 6; ++index) add_server({refusal});
    EXPECT_EQ(run_request(), FinalStatus::refused);
  }
}

TEST_F(ClientTest, RequestWithADistantExpiryIsUnknownAtOnce) {
  for (int index = 0; index < 2; ++index) add_server({make_refusal(ErrorCode::expiry_too_late)});
  EXPECT_EQ(run_request(), FinalStatus::unknown);
  EXPECT_EQ(outcome_->refusal_code, ErrorCode::expiry_too_late);
}

TEST_F(ClientTest, EndpointsOfAnotherChainDoNotRefuseACopyThatWentElsewhere) {
  add_server({{.closes_connection = true}});
  for (int index = 0; index < 2; ++index)
    add_server({make_reply(RefusedFrame{{RequestId{}}, ErrorCode::invalid_signature})});
  EXPECT_EQ(run_request(), FinalStatus::unknown);
}

TEST_F(ClientTest, CancelPassesEveryEndpointWithoutAQuorum) {
  options_.max_faulty_endpoints = 33;
  request_ = make_request(20s, exchange::CancelAll{});
  for (int index = 0; index < 33; ++index) add_server({make_refusal(ErrorCode::no_quorum)});
  add_server({make_reply(make_commit())});
  EXPECT_EQ(run_request(), FinalStatus::committed);
  EXPECT_THAT(servers_.back().get_received_requests(), ElementsAre(request_.bytes));
}

TEST_F(ClientTest, CancelPassesEveryEndpointThatDropsIt) {
  options_.max_faulty_endpoints = 33;
  options_.min_resend_timeout = options_.resend_timeout = 1s;
  for (int index = 0; index < 33; ++index) add_server({{}});
  request_ = make_request(20s, exchange::CancelAll{});
  add_server({make_reply(make_commit())});
  EXPECT_EQ(run_request(), FinalStatus::committed);
  EXPECT_THAT(servers_.back().get_received_requests(), testing::Contains(request_.bytes));
}

TEST_F(ClientTest, ResendsRefusedCancelBehindAcceptedCancel) {
  request_ = make_request(1h, exchange::CancelOrder{{1}});
  const EncodedRequest other = make_request(1h, exchange::CancelAllInMarket{});
  add_server({make_refusal(ErrorCode::rate_limited), make_reply(AcceptedFrame{{other.id}})});
  add_server({make_reply(make_commit())});
  EXPECT_EQ(run_requests({request_, other}), FinalStatus::committed);
}

TEST_F(ClientTest, ReceivesLargeResultOnceACorrectEndpointHasSentIt) {
  const Reply reply = make_reply(make_commit({5}, 1, Bytes(Connection::kMaxReceivedMessageBytes)));
  for (int index = 0; index < 2; ++index) add_server({reply, reply, reply, make_reply(ExpiredFrame{{request_.id}})});
  EXPECT_EQ(run_request(), FinalStatus::committed);
}

TEST_F(ClientTest, RejectsStreamFrameWithoutDecodingIt) {
  expect_rejection_then_commit(make_reply(StreamFrame{}), "unexpected or malformed frame");
}

TEST_F(ClientTest, LeavesValidatorThatSendsOversizedMessage) {
  add_server({{{Bytes(Connection::kMaxReceivedMessageBytes + 1)}}});
  add_server({make_reply(make_commit())});
  EXPECT_EQ(run_request(), FinalStatus::committed);
  EXPECT_THAT(wrong_answers_, testing::IsEmpty()) << "the message must not reach the decoder";
}

TEST_F(ClientTest, FailsOverFromRecoveringValidator) {
  add_server({make_refusal(ErrorCode::recovering)});
  add_server({make_refusal(ErrorCode::syncing)});
  add_server({make_reply(make_commit())});
  EXPECT_EQ(run_request(), FinalStatus::committed);
  EXPECT_EQ(outcome_->first_refusal_code, ErrorCode::recovering);
}

TEST_F(ClientTest, RefusalNeedsTheReportsOfTheExpiry) {
  for (int index = 0; index < 2; ++index)
    add_server({make_refusal(ErrorCode::no_quorum), make_reply(ExpiredFrame{{request_.id}})});
  EXPECT_EQ(run_request(), FinalStatus::refused);
  EXPECT_THAT(outcome_->retry_after_ms, testing::AllOf(testing::Gt(0), testing::Le(kRetryAfterMs)));

  request_ = make_request(2s);
  options_.expiry_grace = 0s;
  options_.endpoints.clear();
  for (int index = 0; index < 2; ++index) add_server({make_refusal(ErrorCode::no_quorum)});
  EXPECT_EQ(run_request(), FinalStatus::unknown);
}

TEST_F(ClientTest, RefusedOrderDoesNotWaitForUnreachableEndpoints) {
  options_.max_faulty_endpoints = 0;
  add_server({make_refusal(ErrorCode::no_quorum)});
  add_server({{}});
  servers_.pop_back();
  EXPECT_EQ(run_request(), FinalStatus::refused);
}

TEST_F(ClientTest, RetriesCancelUnlessDisabled) {
  request_ = make_request(1h, exchange::CancelAll{});
  const Reply refusal = make_refusal(ErrorCode::rate_limited);
  add_server({refusal, refusal, make_reply(make_commit()), refusal});
  EXPECT_EQ(run_request(), FinalStatus::committed);
  options_.retry_policy = RetryPolicy::none;
  EXPECT_EQ(run_request(), FinalStatus::unknown);
}

TEST_F(ClientTest, CancelWaitsNeitherForRetryDelayNorForCapacity) {
  options_.retry_policy = RetryPolicy::all;
  options_.max_open_requests = 1;
  add_server({make_refusal(ErrorCode::rate_limited)});
  std::uint64_t refusal_count = 0;
  Client client{verifier_,
                options_,
                {.on_outcome = [](const Submission&, const Outcome&) { ADD_FAILURE() << "unexpected outcome"; },
                 .on_refusal = [&](const Endpoint&, const RefusedFrame&) { ++refusal_count; }}};
  ASSERT_TRUE(client.connect_endpoints());
  client.submit_request({request_});
  // A refusal without a resend starts the retry delay.
  while (refusal_count <= client.get_counters().resend_count) client.get_io_context().run_one();
  client.submit_request({make_request(1h, exchange::CancelAll{})});
  EXPECT_EQ(client.get_counters().resend_count, refusal_count) << "the cancel must start an attempt at once";
}

TEST_F(ClientTest, RetriesOrderOnlyIfEnabled) {
  const Reply refusal = make_refusal(ErrorCode::overloaded);
  add_server({refusal, refusal, make_reply(make_commit())});
  EXPECT_EQ(run_request(), FinalStatus::unknown);
  options_.retry_policy = RetryPolicy::all;
  EXPECT_EQ(run_request(), FinalStatus::committed);
}

TEST_F(ClientTest, NeverReportsRefusalOfRequestThatMayHaveExecuted) {
  request_ = make_request(500ms);
  options_.expiry_grace = 0s;
  add_server({{.closes_connection = true}, make_refusal(ErrorCode::expiry_too_soon)});
  add_server({make_refusal(ErrorCode::expiry_too_soon)});
  EXPECT_EQ(run_request(), FinalStatus::unanswered);
}

TEST_F(ClientTest, ExpiryNeedsMoreReportsThanThereCanBeLiars) {
  request_ = make_request(0s);
  options_.expiry_grace = 500ms;
  add_server({make_reply(ExpiredFrame{{request_.id}})});
  EXPECT_EQ(run_request(), FinalStatus::unanswered);
  options_.expiry_grace = 1h;
  add_server({make_reply(ExpiredFrame{{request_.id}})});
  EXPECT_EQ(run_request(), FinalStatus::expired);
}

TEST_F(ClientTest, RefusesSubmissionBeyondOpenRequestLimit) {
  options_.max_open_requests = 0;
  add_server({make_reply(make_commit())});
  EXPECT_EQ(run_request(), FinalStatus::refused);
}

TEST_F(ClientTest, ClosesConnectionWhoseQueueOverflows) {
  add_server({{}});
  boost::asio::io_context io_context;
  std::shared_ptr<Connection> connection;
  std::optional<Error> cause;
  const auto fill_queue = [&] {
    for (std::size_t size = 0; size <= Connection::kMaxQueuedBytes; size += kMaxRequestBytes) {
      connection->send_request(Bytes(kMaxRequestBytes), false);
    }
  };
  connection = open_connection(io_context, options_.endpoints[0], 1h,
                               {.on_open = fill_queue, .on_close = [&](const Error& error) { cause = error; }});
  while (!cause) io_context.run_one();
  EXPECT_THAT(cause->message, HasSubstr("unsent"));
}

}  // namespace
}  // namespace furrow::client
