#include "gateway/receipts/receipt_fetcher.h"

#include <gmock/gmock.h>

#include <set>

#include "component_support/component_driver.h"
#include "gateway_fixture/fake_validator.h"

namespace furrow::gateway {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

// Gives the fetcher the driver's clock. Each message is a function to call.
using Step = std::function<void(ReceiptFetcher&)>;

class DrivenFetcher final : public Component<Step> {
 public:
  DrivenFetcher(const ComponentContext& context, const std::set<RequestId>& awaited_ids)
      : fetcher_{context, [&](const RequestId& request_id) { return awaited_ids.contains(request_id); }} {}

  void handle_message(Step step, Instant /*now*/) override { step(fetcher_); }
  std::optional<MonotonicTime> advance(Instant now) override {
    NextDeadline deadline{now.monotonic};
    fetcher_.advance(30ms, now.unix_ms, deadline);
    return deadline.get_earliest();
  }

 private:
  ReceiptFetcher fetcher_;
};

class ReceiptFetcherTest : public testing::Test {
 protected:
  static constexpr PeerIndex kValidatorCount = 10;
  static constexpr Duration kRetryTimeout = 120ms;

  ReceiptFetcherTest() {
    for (PeerIndex peer = 1; peer < kValidatorCount; ++peer) set_link(peer, true);
  }

  void set_link(PeerIndex peer, bool is_up) {
    driver.deliver_message([&](ReceiptFetcher& fetcher) { fetcher.handle_link_change({peer, is_up}); });
  }

  RequestId add_request() {
    const RequestId request_id =
        make_request_id(hash_values(Domain::request, ++request_count), driver.now.unix_ms + 30'000);
    awaited_ids.insert(request_id);
    driver.deliver_message([&](ReceiptFetcher& fetcher) { fetcher.add_requests({&request_id, 1}); });
    return request_id;
  }

  auto take_requests() { return driver.take_peer_messages<GatewayPeerMessage, ReceiptRequest>(); }

  // Expects one message, for `request_id`, within `duration`. Returns its receiver.
  PeerIndex expect_request(const RequestId& request_id, Duration duration = 10ms) {
    driver.advance_time(duration);
    const auto requests = take_requests();
    EXPECT_EQ(requests.size(), 1);
    EXPECT_THAT(requests.at(0).message.request_ids, ElementsAre(request_id));
    return requests.at(0).peers.at(0);
  }

  ReceiptResponse make_response(const RequestId& request_id) const {
    const BlockResults results{make_pages({{}, {request_id}})};
    const ExecutionHeader header{.height = {7}, .results_root = results.tree.get_root(), .result_page_count = 2};
    const ExecutionHeader child{.height = {8}, .previous_header_hash = hash_header(header)};
    return {{header}, network.certify_vote({.height = {10}, .committed_header = child}), {make_page_proof(results, 1)}};
  }

  bool deliver_response(PeerIndex peer, const ReceiptResponse& response, const RequestId& request_id) {
    bool is_proven = false;
    driver.deliver_message([&](ReceiptFetcher& fetcher) {
      is_proven = fetcher.verify_response(peer, response, driver.now.monotonic).has_value();
      if (is_proven) awaited_ids.erase(request_id);
    });
    return is_proven;
  }

  bool prove_request(PeerIndex peer, const RequestId& request_id) {
    return deliver_response(peer, make_response(request_id), request_id);
  }

  TestNetwork network{kValidatorCount};
  std::set<RequestId> awaited_ids;
  std::uint64_t request_count = 0;
  ComponentDriver<Step> driver{network, 0, [this](const ComponentContext& context) {
                                 return std::make_unique<DrivenFetcher>(context, awaited_ids);
                               }};
};

TEST_F(ReceiptFetcherTest, AsksOnePeerAndCombinesRequestsIntoMessages) {
  const RequestId first = add_request();
  const PeerIndex primary = expect_request(first, 0ms);
  const std::vector later{add_request(), add_request()};
  driver.advance_time(10ms);
  const auto requests = take_requests();
  ASSERT_EQ(requests.size(), 1);
  EXPECT_THAT(requests[0].peers, ElementsAre(primary));
  EXPECT_EQ(requests[0].message.request_ids, later);
  for (const RequestId& request_id : {first, later[0], later[1]}) EXPECT_TRUE(prove_request(primary, request_id));
  driver.advance_time(10s);
  EXPECT_THAT(take_requests(), IsEmpty());
}

TEST_F(ReceiptFetcherTest, RejectsEachForgeryAndAsksAnotherPeerAtOnce) {
  const RequestId request_id = add_request();
  const std::vector<std::function<void(ReceiptResponse&)>> forgeries{
      [&](ReceiptResponse& response) { response.pages[0].page = make_pages({{request_id, {exchange::Fill{}}}}).bytes; },
      [](ReceiptResponse& response) { response.pages.push_back(response.pages[0]); },
      [](ReceiptResponse& response) { response.pages.insert(response.pages.begin(), PageProof{}); },
      [](ReceiptResponse& response) { response.headers[0].height = {6}; },
      [](ReceiptResponse& response) { response.certificate.signatures.back().signature.bytes[0] ^= 1U; },
      [](ReceiptResponse& response) { response.certificate.signatures.pop_back(); },
      [&](ReceiptResponse& response) { response.certificate = make_genesis_certificate(network.chain); }};
  std::set<PeerIndex> liars;
  for (const auto& forge : forgeries) {
    const PeerIndex peer = expect_request(request_id);
    EXPECT_TRUE(liars.insert(peer).second);
    ReceiptResponse response = make_response(request_id);
    forge(response);
    EXPECT_FALSE(deliver_response(peer, response, request_id));
    EXPECT_FALSE(prove_request(peer, request_id));
  }
  EXPECT_TRUE(prove_request(expect_request(request_id), request_id));
}

TEST_F(ReceiptFetcherTest, ReplacesASilentPrimaryWithTheBackupThatAnswers) {
  const RequestId request_id = add_request();
  const PeerIndex silent_peer = expect_request(request_id);
  const PeerIndex backup = expect_request(request_id, kRetryTimeout);
  EXPECT_NE(backup, silent_peer);
  EXPECT_TRUE(prove_request(backup, request_id));
  EXPECT_EQ(expect_request(add_request()), backup);
}

TEST_F(ReceiptFetcherTest, ReplacesAPrimaryOnlyIfItClearlyLosesARace) {
  for (const Duration lead : {5ms, 50ms}) {
    PeerIndex primary = 0;
    for (int index = 0; index < 8; ++index) {
      const RequestId request_id = add_request();
      primary = expect_request(request_id);
      EXPECT_TRUE(prove_request(primary, request_id));
    }
    driver.advance_time(1s);
    const RequestId raced_id = add_request();
    const auto requests = take_requests();
    ASSERT_EQ(requests.size(), 2);
    const PeerIndex challenger = requests[0].peers.at(0);
    EXPECT_TRUE(prove_request(challenger, raced_id));
    ReceiptResponse irrelevant = make_response(raced_id);
    irrelevant.pages = {make_page_proof(BlockResults{make_pages({{}, {raced_id}})}, 0)};
    EXPECT_FALSE(deliver_response(primary, irrelevant, raced_id));
    driver.advance_time(lead);
    EXPECT_FALSE(prove_request(primary, raced_id));
    EXPECT_EQ(expect_request(add_request()), lead == 5ms ? primary : challenger);
    awaited_ids.clear();
  }
}

TEST_F(ReceiptFetcherTest, KeepsThePrimaryAndBacksOffForARequestThatNeverExecutes) {
  const PeerIndex primary = expect_request(add_request());
  driver.advance_time(10min);
  EXPECT_EQ(take_requests().size(), 8);
  EXPECT_EQ(expect_request(add_request()), primary);
}

TEST_F(ReceiptFetcherTest, MovesAtOnceAfterARefusalOrALostLink) {
  const RequestId request_id = add_request();
  const PeerIndex first = expect_request(request_id);
  driver.deliver_message([&](ReceiptFetcher& fetcher) { fetcher.handle_refusal(first, driver.now.monotonic); });
  const PeerIndex second = expect_request(request_id);
  set_link(second, false);
  EXPECT_EQ((std::set{first, second, expect_request(request_id)}.size()), 3);
}

TEST_F(ReceiptFetcherTest, SendsLittleWhileEveryPeerRefuses) {
  add_request();
  std::size_t message_count = 0;
  for (int step = 0; step < 1'000; ++step) {
    driver.advance_time(10ms);
    for (const auto& request : take_requests()) {
      ++message_count;
      driver.deliver_message(
          [&](ReceiptFetcher& fetcher) { fetcher.handle_refusal(request.peers[0], driver.now.monotonic); });
    }
  }
  EXPECT_THAT(message_count, testing::AllOf(testing::Gt(10), testing::Lt(60)));
}

TEST_F(ReceiptFetcherTest, AsksTheFirstPeerThatConnects) {
  for (PeerIndex peer = 1; peer < kValidatorCount; ++peer) set_link(peer, false);
  const RequestId request_id = add_request();
  driver.advance_time(5s);
  set_link(4, true);
  EXPECT_EQ(expect_request(request_id), 4);
}

TEST_F(ReceiptFetcherTest, IgnoresPeersThatWereNotAskedOrSendUselessResponses) {
  const RequestId request_id = add_request();
  const PeerIndex primary = expect_request(request_id);
  EXPECT_FALSE(prove_request(primary == 1 ? 2 : 1, request_id));
  EXPECT_FALSE(prove_request(kValidatorCount, request_id));
  EXPECT_FALSE(deliver_response(primary, {.pages = {PageProof{.page = Bytes(2 * kMebibyte)}}}, request_id));
  EXPECT_FALSE(prove_request(primary, request_id));
  EXPECT_TRUE(prove_request(expect_request(request_id, kRetryTimeout), request_id));
}

}  // namespace
}  // namespace furrow::gateway
