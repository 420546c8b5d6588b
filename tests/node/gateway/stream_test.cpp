#include <list>

#include "gateway_test_fixture.h"

namespace furrow::gateway {
namespace {

using exchange::Side;

class StreamTest : public GatewayTest {
 protected:
  using GatewayTest::GatewayTest;

  Height subscribe_client(const SubscribeFrame& frame) {
    client.send_frame(frame);
    return client.receive_frame<SubscribedFrame>().from_height;
  }

  Stream account_stream = AccountStream{trader_key};
};

TEST_F(StreamTest, SendsAnAccountsEventsWithProofs) {
  validator.commit_block({{{}, {make_placed(kTrader, 1)}}});
  EXPECT_EQ(subscribe_client({account_stream}), Height{2});
  validator.commit_block({{{}, {make_placed(AccountId{9}, 1)}}});
  validator.commit_block({{{}, {make_placed(AccountId{9}, 2)}}, {{}, {make_fill(2)}}});
  const auto frame = client.receive_frame<StreamFrame>();
  EXPECT_EQ(frame.from_height, Height{2});
  EXPECT_EQ(frame.account, kTrader);
  EXPECT_THAT(frame.events, ElementsAre(make_fill(2)));
  EXPECT_EQ(verify_proof(frame.proof.value()), frame.height);
  EXPECT_EQ(frame.proof->pages.size(), 1);
}

TEST_F(StreamTest, ResumesFromACursorWithoutGapOrRepeatWhileBlocksCommit) {
  constexpr std::uint64_t kEventCount = 400;
  std::uint64_t last_sequence = 0;
  const auto commit_event = [&] {
    validator.append_block({}, last_sequence % 3);
    return validator.commit_block({{{}, {make_placed(kTrader, ++last_sequence)}}}).height;
  };
  Height cursor = commit_event() + 1;
  while (last_sequence < kEventCount / 2) commit_event();
  client.send_frame(SubscribeFrame{account_stream, cursor});
  while (last_sequence < kEventCount) commit_event();

  EXPECT_EQ(client.receive_frame<SubscribedFrame>().from_height, cursor);
  for (std::uint64_t expected_sequence = 2; expected_sequence <= kEventCount;) {
    const auto frame = client.receive_frame<StreamFrame>();
    ASSERT_EQ(frame.from_height, cursor);
    cursor = frame.height + 1;
    for (const Event& event : frame.events) ASSERT_EQ(event, make_placed(kTrader, expected_sequence++));
  }
  client.expect_no_frame();
}

TEST_F(StreamTest, SharesOneScanAmongSubscriptionsThatResumeTogether) {
  constexpr std::uint64_t kBlockCount = 200;
  constexpr std::uint64_t kClientCount = 50;
  for (std::uint64_t height = 1; height <= kBlockCount; ++height)
    validator.append_block({{{}, {make_placed(kTrader, height)}}});
  validator.announce_commit();
  std::list<TestWebSocket> clients;
  auto history_lock = validator.block_history();
  while (clients.size() < kClientCount) {
    TestWebSocket& subscriber = clients.emplace_back(port);
    const Height cursor{3 * clients.size()};
    subscriber.send_frame(SubscribeFrame{account_stream, cursor});
    EXPECT_EQ(subscriber.receive_frame<SubscribedFrame>().from_height, cursor);
  }
  history_lock.unlock();
  std::uint64_t first_height = 0;
  for (TestWebSocket& subscriber : clients) {
    for (std::uint64_t height = first_height += 3; height <= kBlockCount; ++height) {
      const auto frame = subscriber.receive_frame<StreamFrame>();
      ASSERT_EQ(frame.from_height, Height{height});
      ASSERT_THAT(frame.events, ElementsAre(make_placed(kTrader, height)));
    }
  }
  // A scan for each subscription would read over 6,000 blocks.
  EXPECT_LT(validator.get_history_read_count(), 10 * kBlockCount);
}

TEST_F(StreamTest, BecomesLiveAlthoughBlocksCommitDuringItsLastScan) {
  validator.update_index();
  validator.append_block({{{}, {make_placed(kTrader, 1)}}});
  validator.announce_restored_state();
  auto read_lock = validator.block_result_reads();
  subscribe_client({account_stream, Height{2}});
  client.expect_no_frame();
  validator.commit_block({{{}, {make_placed(kTrader, 2)}}});
  validator.commit_block({});
  read_lock.unlock();
  // A further scan would end with an empty frame.
  for (std::uint64_t sequence = 1; sequence <= 3; ++sequence) {
    if (sequence == 3) validator.commit_block({{{}, {make_placed(kTrader, sequence)}}});
    EXPECT_THAT(client.receive_frame<StreamFrame>().events, ElementsAre(make_placed(kTrader, sequence)));
  }
}

TEST_F(StreamTest, ShowsTheAgeOfResumedContentInItsFinalityFrames) {
  const ExecutionHeader old_header = validator.commit_block({{{}, {make_placed(kTrader, 1)}}});
  validator.advance_block_time(5'000);
  const ExecutionHeader new_header = validator.commit_block({});
  const auto receive_header = [&] { return *verify_header_chain(client.receive_frame<FinalityFrame>().finality); };
  client.send_frame(ConfigureFrame{.finality_interval_ms = 250});
  EXPECT_EQ(receive_header(), new_header);
  subscribe_client({account_stream, Height{1}});
  for (const ExecutionHeader& header : {old_header, new_header}) {
    EXPECT_EQ(receive_header(), header);
    EXPECT_EQ(client.receive_frame<StreamFrame>().height, header.height);
  }
}

TEST_F(StreamTest, RepeatsTheAgeOfAResumedStreamAfterAnotherStreamsProof) {
  // More than one scan and the socket buffers hold, so the resumed stream stays behind until the client reads.
  constexpr std::uint64_t kOldBlockCount = 120;
  for (std::uint64_t index = 0; index < kOldBlockCount; ++index)
    validator.commit_block({{{}, {4'000, make_fill(index + 1)}}});
  validator.advance_block_time(2'000);
  validator.commit_block({});
  client.send_frame(ConfigureFrame{.finality_interval_ms = 250});
  std::ignore = client.receive_frame<FinalityFrame>();
  subscribe_client({PriceStream{}});
  subscribe_client({account_stream, Height{1}});
  const auto get_height = [](const FinalityFrame& frame) { return verify_header_chain(frame.finality)->height; };
  Height proven_height = get_height(client.receive_frame<FinalityFrame>());
  validator.advance_block_time(2'000);
  validator.commit_block({});
  std::size_t heartbeat_count = 0;
  for (Height height; height < Height{kOldBlockCount};) {
    const ServerFrame frame = client.receive_any_frame();
    if (const auto* finality = std::get_if<FinalityFrame>(&frame)) {
      proven_height = get_height(*finality);
    } else if (const auto& content = std::get<StreamFrame>(frame); content.events.empty()) {
      ++heartbeat_count;
      EXPECT_LE(content.height, proven_height);
      EXPECT_EQ(get_height(client.receive_frame<FinalityFrame>()), height);
    } else {
      height = content.height;
    }
  }
  EXPECT_EQ(heartbeat_count, 1);
}

TEST_F(StreamTest, WaitsForACursorAboveTheCommittedHeight) {
  subscribe_client({account_stream, Height{2}});
  validator.commit_block({{{}, {make_placed(kTrader, 1)}}});
  validator.commit_block({{{}, {make_placed(kTrader, 2)}}});
  EXPECT_THAT(client.receive_frame<StreamFrame>().events, ElementsAre(make_placed(kTrader, 2)));
}

TEST_F(StreamTest, FollowsAnAccountThatIsCreatedLater) {
  validator.commit_block({});
  subscribe_client({AccountStream{PublicKey{{5}}}, Height{1}});
  validator.add_account(PublicKey{{5}}, AccountId{20});
  validator.commit_block({{{}, {make_placed(AccountId{20}, 1)}}});
  auto frame = client.receive_frame<StreamFrame>();
  EXPECT_EQ(frame.from_height, Height{1});
  EXPECT_THAT(frame.events, ElementsAre(make_placed(AccountId{20}, 1)));
}

TEST_F(StreamTest, AdvancesTheCursorOfAnIdleStream) {
  validator.commit_block({});
  subscribe_client({account_stream});
  validator.commit_block({});
  validator.advance_block_time(2'000);
  validator.commit_block({});
  const auto frame = client.receive_frame<StreamFrame>();
  EXPECT_EQ(frame.from_height, Height{2});
  EXPECT_EQ(frame.height, Height{3});
  EXPECT_TRUE(frame.events.empty());
}

TEST_F(StreamTest, SendsABookSnapshotAndThenNetChanges) {
  client.send_frame(SubscribeFrame{BookStream{}});
  EXPECT_EQ(client.receive_frame<SubscribedFrame>().book->bids.size(), 1);
  const Event cancelled = exchange::OrderCancelled{.price = {90}, .cancelled_quantity = {5}};
  validator.commit_block({{{}, {make_placed(kTrader, 1, 90), make_placed(kTrader, 2), make_placed(kTrader, 3, 100, 1)}},
                          {{}, {make_fill(1), cancelled}}});
  const auto frame = client.receive_frame<StreamFrame>();
  EXPECT_THAT(frame.book_changes, ElementsAre(BookChange{Side::buy, {100}, 3}));
  EXPECT_FALSE(frame.proof);
}

TEST_F(StreamTest, SendsTheTradesOfOneMarketOrOfAll) {
  subscribe_client({TradeStream{exchange::MarketId{1}}});
  subscribe_client({.stream = TradeStream{}, .send_proofs = true});
  validator.commit_block({{{}, {make_fill(1), make_fill(2, {}, 1)}}});
  EXPECT_THAT(client.receive_frame<StreamFrame>().events, ElementsAre(make_fill(2, {}, 1)));
  const auto all_trades = client.receive_frame<StreamFrame>();
  EXPECT_EQ(all_trades.events.size(), 2);
  EXPECT_EQ(verify_proof(all_trades.proof.value()), Height{1});
}

TEST_F(StreamTest, ProvesThatAMarketStreamIsComplete) {
  using enum exchange::MarketStreamKind;
  const exchange::MarketId market{1};
  const auto list_page_indexes = [](const EventProof& proof) {
    std::vector<std::uint32_t> indexes;
    std::ranges::transform(proof.pages, std::back_inserter(indexes), &PageProof::page_index);
    return indexes;
  };
  const std::vector<Stream> streams{TradeStream{market}, TradeStream{}, PriceStream{market}};
  for (const Stream& stream : streams) subscribe_client({.stream = stream, .send_proofs = true});
  validator.commit_block({{{}, {make_fill(1, {}, 1), exchange::FundingApplied{market}}},
                          {{}, {exchange::MarketStreamAdvanced{trades, market, 1}}},
                          {{}, {exchange::MarketStreamAdvanced{trades, std::nullopt, 1}}},
                          {{}, {exchange::MarketStreamAdvanced{prices, market, 1}}}});
  for (std::uint32_t page_index = 1; page_index <= streams.size(); ++page_index) {
    const auto frame = client.receive_frame<StreamFrame>();
    EXPECT_EQ(frame.events.size(), 1);
    EXPECT_THAT(list_page_indexes(frame.proof.value()), ElementsAre(0, page_index));
  }
  const std::string proof = send_get(port, "/v1/markets/1/funding?proofs=true").get_field("/blocks/0/proof");
  EXPECT_THAT(list_page_indexes(*json::parse_record<EventProof>(proof)), ElementsAre(0, 3));
}

TEST_F(StreamTest, SendsPendingEventsOnlyOnRequestAndRetractsThem) {
  subscribe_client({TradeStream{}});
  subscribe_client({.stream = account_stream, .send_pending_results = true});
  validator.execute_shadow_block(Height{1}, Hash{{1}}, {{{}, {make_fill(4)}}});
  EXPECT_EQ(client.receive_frame<PendingStreamFrame>(),
            (PendingStreamFrame{account_stream, Height{1}, Hash{{1}}, {make_fill(0)}}));
  // A block that is discarded before the subscriber has been served yields neither frame.
  validator.deliver_message(ShadowDiscarded{Height{1}, Hash{{1}}});
  EXPECT_EQ(client.receive_frame<RetractedFrame>().block_id, Hash{{1}});
}

TEST_F(StreamTest, ReadsTheBlocksThatASnapshotSkipped) {
  subscribe_client({account_stream});
  validator.append_block({{{}, {make_placed(kTrader, 1)}}});
  validator.announce_restored_state();
  EXPECT_THAT(client.receive_frame<StreamFrame>().events, ElementsAre(make_placed(kTrader, 1)));
}

TEST_F(StreamTest, EndsWithTheCursorInsteadOfSkippingMissingHistory) {
  subscribe_client({account_stream});
  validator.append_block({{{}, {make_placed(kTrader, 1)}}});
  validator.prune_history_below(Height{2});
  validator.announce_restored_state();
  validator.commit_block({{{}, {make_placed(kTrader, 2)}}});
  const auto ended = client.receive_frame<UnsubscribedFrame>();
  EXPECT_EQ(ended.code, ErrorCode::history_unavailable);
  EXPECT_EQ(ended.from_height, Height{1});
}

TEST_F(StreamTest, EndsWithATemporaryCodeWhileTheHistoryIsBackfilled) {
  subscribe_client({account_stream});
  validator.deliver_message(SyncStatus{.is_syncing = false, .is_backfilling = true});
  validator.append_block({{{}, {make_placed(kTrader, 1)}}});
  validator.prune_history_below(Height{2});
  validator.announce_restored_state();
  const auto ended = client.receive_frame<UnsubscribedFrame>();
  EXPECT_EQ(ended.code, ErrorCode::syncing);
  EXPECT_EQ(ended.from_height, Height{1});
}

TEST_F(StreamTest, StopsAfterUnsubscribe) {
  subscribe_client({account_stream});
  client.send_frame(UnsubscribeFrame{account_stream});
  EXPECT_EQ(client.receive_frame<UnsubscribedFrame>(), (UnsubscribedFrame{account_stream, Height{1}}));
  validator.commit_block({{{}, {make_placed(kTrader, 1)}}});
  client.expect_no_frame();
}

TEST_F(StreamTest, RefusesAnUnknownMarketAndTheCurrentStateWhileSyncing) {
  client.send_frame(SubscribeFrame{BookStream{{FakeValidator::kMarketCount}}});
  EXPECT_EQ(client.receive_frame<UnsubscribedFrame>().code, ErrorCode::not_found);
  validator.deliver_message(SyncStatus{});
  client.send_frame(SubscribeFrame{BookStream{}});
  EXPECT_EQ(client.receive_frame<UnsubscribedFrame>().code, ErrorCode::syncing);
  EXPECT_EQ(subscribe_client({BookStream{}, Height{1}}), Height{1});
}

TEST_F(StreamTest, SendsTheMarkPricesAndFundingOfOneMarketOrOfAll) {
  subscribe_client({PriceStream{exchange::MarketId{1}}});
  subscribe_client({PriceStream{}});
  const std::vector<Event> events{exchange::MarkPriceUpdated{{0}}, exchange::MarkPriceUpdated{{1}},
                                  exchange::FundingApplied{{1}}};
  validator.commit_block({{{}, events}, {{}, {make_fill(1, {}, 1)}}});
  EXPECT_THAT(client.receive_frame<StreamFrame>().events, ElementsAre(events[1], events[2]));
  EXPECT_EQ(client.receive_frame<StreamFrame>().events, events);
}

TEST_F(StreamTest, MissesNoEventOfANewAccountAmongManyThatDoNotExist) {
  validator.commit_block({});
  for (std::uint8_t index = 1; index <= 200; ++index) subscribe_client({AccountStream{PublicKey{{index}}}});
  validator.add_account(PublicKey{{200}}, AccountId{20});
  for (std::uint64_t sequence = 1; sequence <= 8; ++sequence)
    validator.commit_block({{{}, {make_placed(AccountId{20}, sequence)}}});
  for (std::uint64_t sequence = 1; sequence <= 8; ++sequence) {
    EXPECT_THAT(client.receive_frame<StreamFrame>().events, ElementsAre(make_placed(AccountId{20}, sequence)));
  }
}

TEST_F(StreamTest, SendsEachBlockOfALongCommit) {
  constexpr std::uint64_t kBlockCount = 150;
  subscribe_client({account_stream});
  for (std::uint64_t height = 1; height <= kBlockCount; ++height)
    validator.append_block({{{}, {make_placed(kTrader, height)}}});
  validator.announce_commit();
  for (std::uint64_t height = 1; height <= kBlockCount; ++height) {
    ASSERT_THAT(client.receive_frame<StreamFrame>().events, ElementsAre(make_placed(kTrader, height)));
  }
}

TEST_F(StreamTest, ProvesEachHeightThatMovesACursorWithoutContent) {
  const auto receive_proven_height = [&] {
    const auto header = verify_finality(validator.get_chain(), validator.get_verifier(),
                                        client.receive_frame<FinalityFrame>().finality);
    return header ? header->height : Height{};
  };
  validator.commit_block({});
  client.send_frame(ConfigureFrame{.finality_interval_ms = 1'000});
  EXPECT_EQ(receive_proven_height(), Height{1});
  validator.commit_block({});
  EXPECT_EQ(receive_proven_height(), Height{2});
  validator.commit_block({});
  client.expect_no_frame();

  client.send_frame(SubscribeFrame{account_stream});
  EXPECT_EQ(receive_proven_height(), Height{3});
  EXPECT_EQ(client.receive_frame<SubscribedFrame>().from_height, Height{4});
  validator.advance_block_time(2'000);
  validator.commit_block({});
  EXPECT_EQ(receive_proven_height(), Height{4});
  EXPECT_EQ(client.receive_frame<StreamFrame>().height, Height{4});

  validator.commit_block({});
  subscribe_client({TradeStream{}, Height{1}});
  EXPECT_EQ(receive_proven_height(), Height{5});
  EXPECT_EQ(client.receive_frame<StreamFrame>().height, Height{5});
}

TEST_F(StreamTest, SendsTheSignaturesOfACertificateOnceOnRequest) {
  TestWebSocket plain_client{port};
  plain_client.send_frame(SubscribeFrame{account_stream});
  EXPECT_EQ(plain_client.receive_frame<SubscribedFrame>().from_height, Height{1});
  client.send_frame(ConfigureFrame{.omit_repeated_signatures = true});
  subscribe_client({account_stream});
  for (std::uint64_t sequence = 1; sequence <= 2; ++sequence) {
    validator.commit_block({{submit_accepted_request().id, {make_placed(kTrader, sequence)}}});
    const auto committed = client.receive_frame<CommittedFrame>();
    auto frame = client.receive_frame<StreamFrame>();
    EXPECT_TRUE(frame.proof.value().finality.certificate.signatures.empty());
    frame.proof->finality.certificate.signatures = committed.finality.certificate.signatures;
    EXPECT_EQ(verify_proof(*frame.proof), Height{sequence});
    EXPECT_EQ(plain_client.receive_frame<StreamFrame>(), frame);
  }
}

TEST_F(StreamTest, ConflatesBookChangesAndSendsTheLastOnesWithoutAFurtherBlock) {
  constexpr std::int64_t kBlockCount = 50;
  client.send_frame(ConfigureFrame{.book_interval_ms = 50});
  Height cursor = subscribe_client({BookStream{}});
  for (std::int64_t height = 1; height <= kBlockCount; ++height) {
    validator.append_block({{{}, {make_placed(kTrader, height), make_fill(height)}}});
    if (height % 5 == 0) validator.announce_commit();
  }
  std::int64_t quantity = 0;
  std::int64_t frame_count = 0;
  for (; cursor.value <= kBlockCount; ++frame_count) {
    const auto frame = client.receive_frame<StreamFrame>();
    ASSERT_EQ(frame.from_height, cursor);
    ASSERT_EQ(frame.book_changes.size(), 1);
    quantity += frame.book_changes[0].quantity_change;
    EXPECT_EQ(quantity, 3 * frame.height.value);
    cursor = frame.height + 1;
  }
  EXPECT_LT(frame_count, kBlockCount);
}

// So many connections congest the I/O thread, whose writes then go to other threads.
TEST_F(StreamTest, SendsEveryBookChangeToManyConnectionsWhileOthersClose) {
  constexpr std::size_t kClientCount = 450;
  constexpr std::uint64_t kBlockCount = 40;
  std::list<TestWebSocket> clients;
  while (clients.size() < kClientCount) {
    clients.emplace_back(port).send_frame(SubscribeFrame{BookStream{}, Height{1}});
    std::ignore = clients.back().receive_frame<SubscribedFrame>();
  }
  for (std::uint64_t height = 1; height <= kBlockCount; ++height) {
    validator.commit_block({{{}, {make_placed(kTrader, height)}}});
    clients.pop_front();
  }
  for (TestWebSocket& subscriber : clients) {
    for (Height cursor{1}; cursor.value <= kBlockCount;) {
      const auto frame = subscriber.receive_frame<StreamFrame>();
      ASSERT_EQ(frame.from_height, cursor);
      ASSERT_EQ(frame.book_changes.at(0).quantity_change, 5 * (frame.height.value + 1 - cursor.value));
      cursor = frame.height + 1;
    }
  }
}

class ScarceOutputTest : public StreamTest {
 protected:
  static constexpr std::size_t kMaxOutputBytes = 8 * kMebibyte;
  ScarceOutputTest() : StreamTest{make_options()} {}

  static Options make_options() {
    Options options{.max_total_output_bytes = kMaxOutputBytes};
    options.trusted_proxies = {*AddressRange::parse_text("127.0.0.1")};
    return options;
  }
};

TEST_F(ScarceOutputTest, KeepsTheScanSizeOfOtherClientsDespiteAStalledReader) {
  constexpr std::uint64_t kBlockCount = 8;
  for (std::uint64_t index = 0; index < kBlockCount; ++index)
    validator.commit_block({{{}, {1'000, make_placed(kTrader, index + 1)}}});
  validator.advance_block_time(5'000);
  subscribe_client({TradeStream{}});
  while (read_metric("output_bytes") < kMaxOutputBytes / 2) validator.commit_block({{{}, {1'000, make_fill(1)}}});
  TestWebSocket resumed{port, true, "192.0.2.1"};
  resumed.send_frame(ConfigureFrame{.finality_interval_ms = 250});
  std::ignore = resumed.receive_frame<FinalityFrame>();
  resumed.send_frame(SubscribeFrame{account_stream, Height{1}});
  std::ignore = resumed.receive_frame<SubscribedFrame>();
  // Each scan of old blocks starts with a finality frame.
  std::ignore = resumed.receive_frame<FinalityFrame>();
  for (std::uint64_t height = 1; height <= kBlockCount; ++height)
    EXPECT_EQ(resumed.receive_frame<StreamFrame>().height, Height{height});
}

TEST_F(ScarceOutputTest, SharesAScanAmongAllConnectionsDespiteAStalledReader) {
  constexpr std::size_t kClientCount = 40;
  subscribe_client({TradeStream{}});
  while (read_metric("output_bytes") < kMaxOutputBytes / 2) validator.commit_block({{{}, {1'000, make_fill(1)}}});
  validator.update_index();
  // A read that starts at a skipped height is not cached, so each scan reads the history.
  const Height cursor = validator.append_block({{{}, {500, make_placed(kTrader, 1)}}}, 1).height - 1;
  validator.announce_restored_state();
  const std::size_t read_count = validator.get_history_read_count();
  auto read_lock = validator.block_result_reads();
  std::list<TestWebSocket> clients;
  while (clients.size() < kClientCount) {
    clients.emplace_back(port).send_frame(SubscribeFrame{account_stream, cursor});
    std::ignore = clients.back().receive_frame<SubscribedFrame>();
  }
  read_lock.unlock();
  for (TestWebSocket& resumed : clients) EXPECT_EQ(resumed.receive_frame<StreamFrame>().events.size(), 500);
  EXPECT_LT(validator.get_history_read_count() - read_count, kClientCount / 4);
}

class SlowReaderTest : public StreamTest {
 protected:
  SlowReaderTest() : StreamTest{{.max_connection_output_bytes = kMebibyte}} {}

  // Commits far more than the socket buffers hold.
  void commit_large_blocks() {
    for (std::uint64_t index = 0; index < kBlockCount; ++index)
      validator.commit_block({{{}, {4'000, make_fill(index + 1)}}});
  }

  static constexpr std::uint64_t kBlockCount = 120;
};

TEST_F(SlowReaderTest, ClosesTheConnectionWithACursorThatResumesExactly) {
  Height cursor = subscribe_client({account_stream});
  commit_large_blocks();
  ServerFrame frame = client.receive_any_frame();
  for (; std::holds_alternative<StreamFrame>(frame); frame = client.receive_any_frame()) {
    ASSERT_EQ(std::get<StreamFrame>(frame).height, cursor);
    cursor = cursor + 1;
  }
  EXPECT_EQ(std::get<UnsubscribedFrame>(frame).code, ErrorCode::slow_reader);
  EXPECT_EQ(std::get<UnsubscribedFrame>(frame).from_height, cursor);
  EXPECT_FALSE(client.receive_message());
}

TEST_F(SlowReaderTest, ConflatesABookStreamInsteadOfClosingIt) {
  constexpr std::uint32_t kLevelCount = 4'000;
  constexpr std::uint64_t kBookBlockCount = 600;
  std::vector<Event> events;
  while (events.size() < kLevelCount) events.push_back(make_placed(kTrader, 1, 500'000'000 + events.size()));
  subscribe_client({BookStream{}});
  for (std::uint64_t index = 0; index < kBookBlockCount; ++index) {
    validator.commit_block({{{}, events}});
    // The client reads no ping, and under a sanitizer this loop outlasts the gateway's idle timeout.
    client.send_frame(ConfigureFrame{});
  }
  for (std::uint64_t quantity = 0; quantity < 5 * kBookBlockCount;) {
    const auto frame = client.receive_frame<StreamFrame>();
    quantity += frame.book_changes.at(kLevelCount - 1).quantity_change;
    ASSERT_EQ(quantity, 5 * frame.height.value);
  }
}

}  // namespace
}  // namespace furrow::gateway
