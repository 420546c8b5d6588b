#pragma once

#include <gmock/gmock.h>

#include "gateway_fixture/fake_validator.h"
#include "gateway_fixture/test_client.h"

namespace furrow::gateway {

using exchange::AccountId;
using exchange::Event;
using testing::ElementsAre;
using testing::HasSubstr;

inline constexpr AccountId kTrader = FakeValidator::kTrader;

inline Event make_placed(AccountId account, std::uint64_t sequence, std::uint32_t price = 100,
                         std::uint16_t market = 0) {
  return exchange::OrderPlaced{.account = {account, {sequence}},
                               .order_id = {sequence},
                               .market = {market},
                               .price = {price},
                               .resting_quantity = {5}};
}

// kTrader's bid is hit by account 8.
inline Event make_fill(std::uint64_t trade_id, Height previous_fill_height = {}, std::uint16_t market = 0) {
  return exchange::Fill{.trade_id = {trade_id},
                        .market = {market},
                        .taker_side = exchange::Side::sell,
                        .price = {100},
                        .quantity = {2},
                        .maker = {.account = {kTrader, {trade_id}}, .previous_fill_height = previous_fill_height},
                        .taker = {.account = {{8}, {trade_id}}}};
}

class GatewayTest : public testing::Test {
 protected:
  explicit GatewayTest(const Options& options = {}) : validator{options} {}

  // Verifies the proof from the genesis alone, and returns the proven height.
  template <typename Proof>
  Height verify_proof(const Proof& proof) {
    const Result<ExecutionHeader> header =
        verify_finality(validator.get_chain(), validator.get_verifier(), proof.finality);
    if (!header) throw std::runtime_error{header.error().message};
    EXPECT_FALSE(proof.pages.empty());
    for (const PageProof& page : proof.pages) EXPECT_TRUE(verify_page(*header, page));
    return header->height;
  }

  EncodedRequest submit_accepted_request(bool send_pending_results = false) {
    EncodedRequest request = validator.make_request();
    client.send_frame(SubmitFrame{{request.bytes}, send_pending_results});
    EXPECT_THAT(client.receive_frame<AcceptedFrame>().request_ids, ElementsAre(request.id));
    return request;
  }

  ErrorCode submit_refused_request(const Bytes& request) {
    client.send_frame(SubmitFrame{{request}});
    return client.receive_frame<RefusedFrame>().code;
  }

  // Returns a metric of the client listener.
  std::size_t read_metric(std::string_view name) const {
    const std::string text = send_get(*validator.get_gateway().get_admin_port(), "/metrics").body;
    const std::string series = fmt::format(R"(gateway_{}{{listener="api"}})", name);
    return std::stoull(text.substr(text.find(series)).substr(series.size()));
  }

  FakeValidator validator;
  std::uint16_t port = validator.get_gateway().get_listen_port();
  TestWebSocket client{port};
  PublicKey trader_key = get_test_signer(FakeValidator::kTraderIndex).get_public_key();
};

}  // namespace furrow::gateway
