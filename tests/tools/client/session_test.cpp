#include "client/session.h"

#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "client_fixture/test_chain.h"

namespace furrow::client {
namespace {

using exchange::Action;
using exchange::CancelAll;
using exchange::CancelOrder;
using exchange::PlaceOrder;
using exchange::ScheduleCancelAll;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr UnixTimeMs kStartTimeMs = 1'000'000;
constexpr UnixTimeMs kMaxLifetimeMs = 60'000;
constexpr std::size_t kOwner = 0;
constexpr std::size_t kTradeKey = 1;

// No test verifies a signature.
class StubSigner final : public crypto::Signer {
 public:
  explicit StubSigner(std::uint8_t index) : key_{{index}} {}
  [[nodiscard]] const PublicKey& get_public_key() const override { return key_; }
  [[nodiscard]] Signature sign_message(ByteView /*message*/) const override { return {}; }

 private:
  PublicKey key_;
};

struct TestRequest : VersionedRequest {
  std::size_t key_index = 0;
  bool is_open = true;
  bool is_lost = true;
  bool is_disproved = false;
  bool has_executed = false;
  std::vector<Action> pending_cancels;  // Those that have not yet taken effect.
};

exchange::RequestBody decode_body(const RequestVersion& version) {
  return decode<SignedRequest>(version.request.bytes)->body;
}

// An account with an owner key and a trade key. A request's number is its index plus 1.
struct TestAccount {
  TestRequest& submit_actions(std::vector<Action> actions, std::size_t key_index = kOwner,
                              UnixTimeMs lifetime_ms = 3'000) {
    TestRequest& request = requests.emplace_back();
    request.key_index = key_index;
    std::ranges::copy_if(actions, std::back_inserter(request.pending_cancels), is_cancel_or_revocation);
    actions.emplace_back(exchange::Sequence{requests.size(), 0});
    const crypto::Signer& signer = signers.at(key_index);
    const exchange::RequestBody body{signer.get_public_key(), signers[kOwner].get_public_key(), 7,
                                     time.now_ms + lifetime_ms, std::move(actions)};
    request.versions.push_back({sign_request(chain.get_id(), body, signer)});
    sessions.add_request(request, body, signer, time);
    return request;
  }

  SendStep prepare_send(TestRequest& request, bool is_lost = false) {
    const SendStep step = sessions.prepare_send(request, time, is_lost);
    request.versions.back().may_be_accepted |= step == SendStep::send;
    return step;
  }

  TestRequest& send_actions(std::vector<Action> actions, std::size_t key_index = kOwner,
                            UnixTimeMs lifetime_ms = 3'000) {
    TestRequest& request = submit_actions(std::move(actions), key_index, lifetime_ms);
    EXPECT_EQ(prepare_send(request), SendStep::send);
    return request;
  }

  bool signs_substitutes = true;
  Chain chain = make_chain();
  std::array<StubSigner, 2> signers{StubSigner{1}, StubSigner{2}};
  exchange::RevokeTradeKey revocation{signers[kTradeKey].get_public_key()};
  exchange::AddTradeKey addition{signers[kTradeKey].get_public_key()};
  ClientTime time{kStartTimeMs, kStartTimeMs};
  std::deque<TestRequest> requests;
  AccountSessions sessions{chain, signs_substitutes};
};

class SessionTest : public testing::Test, protected TestAccount {};

TEST_F(SessionTest, RequestWaitsForTheLatestCancelThatItDoesNotRepeat) {
  const auto get_after = [&](std::vector<Action> actions) {
    return exchange::find_sequence(decode_body(send_actions(std::move(actions)).versions.back()))->after;
  };
  EXPECT_EQ(get_after({exchange::ScheduleCancelAll{5}}), 0);
  EXPECT_EQ(get_after({CancelOrder{{1}}}), 1);
  EXPECT_EQ(get_after({PlaceOrder{}}), 2);
  EXPECT_EQ(get_after({CancelOrder{{1}}, PlaceOrder{}}), 1);
  EXPECT_EQ(get_after({PlaceOrder{}, CancelAll{}}), 4);
  EXPECT_EQ(get_after({CancelAll{}, PlaceOrder{}}), 1);
  EXPECT_EQ(get_after({CancelAll{}, exchange::ScheduleCancelAll{0}}), 0);
}

TEST_F(SessionTest, ResendGivesNewBytesOnlyToTheRequestsThatWait) {
  TestRequest& cancel = send_actions({CancelOrder{{1}}});
  TestRequest& order = send_actions({PlaceOrder{}});
  TestRequest& payment = send_actions({exchange::Withdraw{1}});
  TestRequest& cancel_all = send_actions({CancelAll{}});
  EXPECT_EQ(prepare_send(order), SendStep::keep);
  EXPECT_EQ(prepare_send(cancel, true), SendStep::send);
  EXPECT_EQ(prepare_send(order), SendStep::send);
  EXPECT_EQ(prepare_send(payment), SendStep::send);
  EXPECT_EQ(prepare_send(cancel_all), SendStep::keep);
  EXPECT_THAT((std::array{cancel.versions.size(), order.versions.size(), payment.versions.size()}),
              ElementsAre(1, 2, 1));
  EXPECT_NE(order.versions[0].request.id, order.versions[1].request.id);
}

TEST_F(SessionTest, OnlyTheNewestRequestGetsANoOpAndOneIsInFlight) {
  TestRequest& first = send_actions({PlaceOrder{}});
  TestRequest& second = send_actions({PlaceOrder{}});
  first.is_abandoned = second.is_abandoned = true;
  EXPECT_EQ(prepare_send(first), SendStep::stop);
  EXPECT_EQ(prepare_send(second), SendStep::send);
  EXPECT_THAT(decode_body(second.versions.back()).actions, ElementsAre(Action{exchange::Sequence{2, 0}}));
  TestRequest& third = send_actions({PlaceOrder{}});
  third.is_abandoned = true;
  EXPECT_EQ(prepare_send(third), SendStep::wait);
  EXPECT_THAT(sessions.apply_receipt(second, VersionKind::no_op, 0, time.now_ms), ElementsAre(&first));
  AccountSessions::remove_request(second, true);
  EXPECT_EQ(prepare_send(third), SendStep::send);
}

TEST_F(SessionTest, ExpiredRequoteKeepsItsCancelUntilTheDeadline) {
  TestRequest& requote = send_actions({CancelAll{}, PlaceOrder{}});
  for (const UnixTimeMs elapsed_ms : {3'000, 40'000}) {
    time.now_ms = kStartTimeMs + elapsed_ms;
    ASSERT_EQ(prepare_send(requote), SendStep::send);
    const exchange::RequestBody body = decode_body(requote.versions.back());
    EXPECT_THAT(body.actions, ElementsAre(Action{CancelAll{}}, Action{exchange::Sequence{1, 0}}));
    EXPECT_GT(body.expiry_ms, time.now_ms);
    EXPECT_LE(body.expiry_ms, kStartTimeMs + kMaxLifetimeMs);
  }
  time.now_ms = kStartTimeMs + kMaxLifetimeMs;
  EXPECT_EQ(prepare_send(requote), SendStep::stop);
}

TEST_F(SessionTest, CancelOfAnotherKeyWaitsForNoRetryOfAnOrder) {
  TestRequest& order = send_actions({PlaceOrder{}}, kTradeKey);
  TestRequest& cancel_all = submit_actions({CancelAll{}});
  EXPECT_EQ(prepare_send(cancel_all), SendStep::wait);
  EXPECT_EQ(prepare_send(order), SendStep::keep);
  EXPECT_EQ(prepare_send(order, true), SendStep::send);
  EXPECT_EQ(order.versions.back().kind, VersionKind::no_op);
  EXPECT_THAT(sessions.apply_receipt(order, VersionKind::no_op, 0, time.now_ms), IsEmpty());
  EXPECT_EQ(prepare_send(cancel_all), SendStep::send);
}

TEST_F(SessionTest, RevocationWithCancelAllDoesNotWaitForTheRevokedKey) {
  send_actions({CancelOrder{{1}}}, kTradeKey);
  TestRequest& revoking_request = send_actions({revocation, CancelAll{}});
  EXPECT_THAT(sessions.apply_receipt(revoking_request, VersionKind::full, 0, time.now_ms), IsEmpty());
  send_actions({PlaceOrder{}});
  EXPECT_EQ(prepare_send(submit_actions({addition})), SendStep::wait);
}

TEST_F(SessionTest, CancelOfAReusedIdStaysBeforeALaterOrderWhileAllAreRefused) {
  send_actions({CancelOrder{{2}}, PlaceOrder{}}).is_abandoned = true;
  send_actions({PlaceOrder{.client_order_id = {1}}}).is_abandoned = true;
  TestRequest& cancel = send_actions({CancelOrder{{1}}});
  EXPECT_EQ(prepare_send(cancel, true), SendStep::send);
  EXPECT_THAT(decode_body(cancel.versions.back()).actions,
              ElementsAre(Action{CancelOrder{{1}}}, Action{exchange::Sequence{3, 1}}));
  EXPECT_EQ(send_actions({PlaceOrder{}}).versions.back().after, 3);
}

TEST_F(SessionTest, CancelAllRepeatsTheLatestPendingSchedule) {
  for (const std::uint64_t index : {1U, 2U})
    send_actions({ScheduleCancelAll{index}, CancelOrder{{index}}, PlaceOrder{}});
  EXPECT_THAT(decode_body(send_actions({CancelAll{}}).versions.back()).actions,
              ElementsAre(Action{CancelAll{}}, Action{ScheduleCancelAll{2}}, Action{exchange::Sequence{3, 0}}));
}

TEST_F(SessionTest, OnlyACancelAllPassesTheCancelsOfAnotherKey) {
  send_actions({CancelOrder{{1}}}, kTradeKey);
  send_actions({CancelAll{}});
  EXPECT_EQ(prepare_send(submit_actions({CancelOrder{{2}}})), SendStep::wait);
  EXPECT_EQ(prepare_send(submit_actions({PlaceOrder{}})), SendStep::wait);
}

TEST_F(SessionTest, RevocationPassesACancelThatWaitsForTheRevokedKey) {
  send_actions({CancelOrder{{1}}}, kTradeKey);
  TestRequest& trigger_cancel = submit_actions({exchange::CancelTriggerOrder{{7}}});
  TestRequest& payment = submit_actions({exchange::Withdraw{1}});
  TestRequest& revoking_request = send_actions({revocation, CancelAll{}});
  TestRequest& order = submit_actions({PlaceOrder{}});
  EXPECT_THAT(sessions.apply_receipt(revoking_request, VersionKind::full, 0, time.now_ms), IsEmpty());
  EXPECT_EQ(prepare_send(trigger_cancel), SendStep::send);
  EXPECT_EQ(prepare_send(payment), SendStep::stop);
  EXPECT_EQ(prepare_send(order), SendStep::send);
  EXPECT_EQ(order.versions.back().after, trigger_cancel.number);
}

TEST_F(SessionTest, WithoutARecentBlockTheCancelsOfARequoteAreSentAlone) {
  time.now_ms += 2 * kMaxLifetimeMs;
  const exchange::RequestBody body = decode_body(send_actions({CancelAll{}, PlaceOrder{}}).versions.back());
  EXPECT_THAT(body.actions, ElementsAre(Action{CancelAll{}}, Action{exchange::Sequence{1, 0}}));
  EXPECT_EQ(body.expiry_ms, time.now_ms + kMaxLifetimeMs / 2);
}

// A search of the backlog for each request would take 10^10 steps.
TEST(SessionWithoutSubstitutesTest, SuccessorOfAResentCancelIsResentOnlyOnceItIsLost) {
  TestAccount account{.signs_substitutes = false};
  TestRequest& cancel = account.send_actions({CancelOrder{{1}}});
  TestRequest& order = account.send_actions({PlaceOrder{}});
  EXPECT_EQ(account.prepare_send(cancel, true), SendStep::send);
  EXPECT_EQ(account.prepare_send(order), SendStep::keep);
  EXPECT_EQ(account.prepare_send(order, true), SendStep::send);
}

TEST(SessionWithoutSubstitutesTest, ExpiringBacklogIsResentOnceInEachResultTimeout) {
  constexpr std::size_t kRequestCount = 2'000;
  TestAccount account{.signs_substitutes = false};
  account.time.result_timeout_ms = 1'000;
  for (std::uint64_t index = 1; index <= kRequestCount; ++index, ++account.time.now_ms)
    account.send_actions({CancelOrder{{index}}}, kOwner, 3'000);
  std::size_t resend_count = 0;
  // Nothing commits, and one request expires in each millisecond.
  for (; account.sessions.has_requests(); account.time.now_ms += 10) {
    for (TestRequest& request : account.requests) {
      if (!request.is_open) continue;
      const SendStep step = account.prepare_send(request);
      if (step == SendStep::send) ++resend_count;
      request.is_open = step != SendStep::stop;
      if (!request.is_open) AccountSessions::remove_request(request, true);
    }
  }
  EXPECT_GT(resend_count, 0);
  EXPECT_LT(resend_count, kRequestCount);
}

TEST_F(SessionTest, LongBacklogIsSentWithoutAQuadraticSearch) {
  send_actions({ScheduleCancelAll{5}});
  for (int count = 0; count < 70'000; ++count) {
    send_actions({PlaceOrder{}});
    send_actions({CancelAll{}, PlaceOrder{}});
  }
  EXPECT_EQ(requests.back().versions.back().after, 1);
}

// A chain that can execute any sent version at any time, any number of times or never, and whose receipts reach the
// client late, in any order or never. The client's clock can be wrong, and a thief can use the trade key.
class SessionSimulation : TestAccount {
 public:
  struct Counts {
    std::size_t executed = 0;
    std::size_t substituted = 0;
    std::size_t disproved = 0;
  };

  SessionSimulation(std::uint64_t seed, Counts& counts)
      : random_{seed}, counts_{counts}, has_thief_{seed % 4 == 0}, has_wrong_clock_{seed % 3 == 0} {}

  void run_random_steps(int step_count) {
    for (int step = 0; step < step_count; ++step) {
      const std::uint64_t choice = draw_below(100);
      if (choice < 15) {
        submit_random_request();
      } else if (choice < 50 && !network_.empty()) {
        execute_version(network_[draw_recent_index(network_.size())]);
      } else if (choice < 70 && !receipts_.empty()) {
        deliver_receipt(receipts_[draw_recent_index(receipts_.size())]);
      } else if (choice < 85 && !requests.empty()) {
        TestRequest& request = requests[draw_recent_index(requests.size())];
        request.is_lost = true;
        request.is_abandoned |= request.is_sent() && draw_below(2) == 0;
      } else if (choice < 92) {
        advance_time();
      } else if (choice < 93 && has_thief_ && !is_revoked_) {
        records_[kTradeKey] = {get_current_number(kTradeKey) + 1 + draw_below(5), block_time_ms_};
      }
      send_due_requests();
    }
  }

  // Without further faults, an emergency request executes before any time passes.
  void check_progress() {
    if (has_thief_ || has_wrong_clock_) return;
    time.verified_ms = block_time_ms_;
    const TestRequest& last = submit_actions({revocation, CancelAll{}});
    for (std::size_t round = 0; round < requests.size() && last.is_open; ++round) {
      network_.clear();
      for (TestRequest& request : requests) request.is_lost = true;
      send_due_requests();
      for (const RequestVersion& version : network_) execute_version(version);
      for (const TestReceipt& receipt : receipts_) deliver_receipt(receipt);
    }
    EXPECT_TRUE(last.has_executed);
  }

 private:
  struct SessionRecord {
    std::uint64_t number = 0;
    UnixTimeMs time_ms = 0;
  };
  struct TestReceipt {
    TestRequest* request;
    VersionKind kind;
    std::uint64_t previous_number;
    UnixTimeMs time_ms;
  };

  std::uint64_t draw_below(std::uint64_t limit) { return random_() % limit; }
  std::size_t draw_recent_index(std::size_t size) {
    return size - 1 - draw_below(draw_below(3) == 0 ? size : std::min<std::size_t>(size, 4));
  }

  void submit_random_request() {
    const CancelOrder cancel{{draw_below(2)}};
    const std::vector<std::vector<Action>> choices{{PlaceOrder{}},
                                                   {cancel},
                                                   {cancel, PlaceOrder{}},
                                                   {PlaceOrder{}, cancel},
                                                   {CancelAll{}, PlaceOrder{}},
                                                   {CancelAll{}},
                                                   {ScheduleCancelAll{requests.size()}, cancel, PlaceOrder{}},
                                                   {ScheduleCancelAll{requests.size()}},
                                                   {exchange::Withdraw{}},
                                                   {revocation, CancelAll{}},
                                                   {addition}};
    constexpr std::size_t kTradeKeyChoiceCount = 8;
    if (draw_below(4) == 0) key_index_ = 1 - key_index_;
    submit_actions(choices[draw_below(key_index_ == kOwner ? choices.size() : kTradeKeyChoiceCount)], key_index_,
                   draw_below(2) == 0 ? 3'000 : 50'000);
  }

  void advance_time() {
    block_time_ms_ += draw_below(draw_below(4) == 0 ? 70'000 : 1'000);
    time.now_ms = block_time_ms_ + (has_wrong_clock_ ? draw_below(60'000) - 5'000 : 0);
    if (draw_below(2) == 0) return;
    time.verified_ms = block_time_ms_;
    for (TestRequest& request : requests) {
      // The client gives up on an order or payment, whose outcome stays unknown.
      if (request.is_open && std::ranges::none_of(request.body.actions, is_cancel_or_revocation) && draw_below(8) == 0)
        close_request(request, false);
    }
  }

  static void close_request(TestRequest& request, bool is_decided) {
    request.is_open = false;
    AccountSessions::remove_request(request, is_decided);
  }

  void send_due_requests() {
    for (TestRequest& request : requests) {
      if (!request.is_open || prepare_send(request, request.is_lost) != SendStep::send) continue;
      request.is_lost = false;
      network_.push_back(request.versions.back());
    }
  }

  [[nodiscard]] std::uint64_t get_current_number(std::size_t key_index) const {
    const SessionRecord& record = records_.at(key_index);
    return block_time_ms_ <= record.time_ms + kMaxLifetimeMs ? record.number : 0;
  }

  void execute_version(const RequestVersion& version) {
    const exchange::RequestBody body = decode_body(version);
    const auto [number, after] = *exchange::find_sequence(body);
    TestRequest& request = requests[number - 1];
    const std::uint64_t current = get_current_number(request.key_index);
    if (!is_within_lifetime(body.expiry_ms, block_time_ms_, kMaxLifetimeMs) || current < after || current >= number ||
        (request.key_index == kTradeKey && is_revoked_))
      return;
    records_.at(request.key_index) = {number, block_time_ms_};
    receipts_.push_back({&request, version.kind, current, block_time_ms_});
    EXPECT_FALSE(request.is_disproved) << "request " << number << " executes after its disproof";
    EXPECT_FALSE(std::exchange(request.has_executed, true)) << "request " << number << " executes twice";
    ++(version.kind == VersionKind::full ? counts_.executed : counts_.substituted);
    if (version.kind != VersionKind::no_op) apply_actions(number, exchange::get_payload_actions(body));
  }

  // Directly after the other key's cancel-all, cancels of orders change nothing.
  [[nodiscard]] bool is_void_after_cancel_all(std::uint64_t number, std::span<const Action> actions) const {
    if (number > last_effective_number_) return false;
    const TestRequest& last = requests[last_effective_number_ - 1];
    return last.key_index != requests[number - 1].key_index && !contains_order(last.body.actions) &&
           std::ranges::count(last.body.actions, Action{CancelAll{}}) > 0 &&
           std::ranges::all_of(actions, [](const Action& action) {
             return std::holds_alternative<CancelOrder>(action) || action == Action{CancelAll{}};
           });
  }

  void apply_actions(std::uint64_t number, std::span<const Action> actions) {
    if (is_void_after_cancel_all(number, actions)) return;
    EXPECT_GT(number, std::exchange(last_effective_number_, number)) << "the requests take effect out of order";
    for (const Action& action : actions) {
      if (const auto* schedule = std::get_if<ScheduleCancelAll>(&action)) {
        EXPECT_GE(schedule->deadline_ms, std::exchange(schedule_time_ms_, schedule->deadline_ms))
            << "an older schedule returns";
      }
      if (!is_cancel_or_revocation(action)) check_earlier_cancels(number);
      is_revoked_ = action == Action{revocation} || (is_revoked_ && action != Action{addition});
      for (std::size_t index = 0; index < number; ++index) {
        std::erase_if(requests[index].pending_cancels, [&](const Action& cancel) {
          if (const auto* schedule = std::get_if<ScheduleCancelAll>(&cancel))
            return schedule->deadline_ms <= schedule_time_ms_;
          return cancel == action || (action == Action{CancelAll{}} && cancel != Action{revocation});
        });
      }
    }
    check_earlier_cancels(number);
  }

  void check_earlier_cancels(std::uint64_t number) const {
    for (std::size_t index = 0; index + 1 < number; ++index) {
      const TestRequest& earlier = requests[index];
      const bool is_exempt = block_time_ms_ > earlier.deadline_ms || (has_thief_ && earlier.key_index == kTradeKey);
      EXPECT_TRUE(is_exempt || earlier.pending_cancels.empty())
          << "request " << number << " overtakes a cancel of request " << index + 1;
    }
  }

  void deliver_receipt(const TestReceipt& receipt) {
    if (!receipt.request->is_open) return;
    time.verified_ms = std::max(time.verified_ms, receipt.time_ms);
    for (VersionedRequest* entry :
         sessions.apply_receipt(*receipt.request, receipt.kind, receipt.previous_number, receipt.time_ms)) {
      TestRequest& request = requests[entry->number - 1];
      EXPECT_FALSE(request.has_executed) << "request " << request.number << " is disproved after its execution";
      request.is_disproved = true;
      ++counts_.disproved;
      close_request(request, true);
    }
    close_request(*receipt.request, true);
  }

  std::mt19937_64 random_;
  Counts& counts_;
  bool has_thief_;
  bool has_wrong_clock_;
  std::size_t key_index_ = kOwner;
  std::vector<RequestVersion> network_;
  std::vector<TestReceipt> receipts_;
  std::array<SessionRecord, 2> records_{};
  UnixTimeMs block_time_ms_ = kStartTimeMs;
  std::uint64_t last_effective_number_ = 0;
  UnixTimeMs schedule_time_ms_ = 0;  // Each submitted schedule has a later time than all earlier ones.
  bool is_revoked_ = false;
};

TEST(SessionSimulationTest, RequestsTakeEffectOnceInOrderAndBehindEarlierCancels) {
  constexpr std::uint64_t kSeedCount = 5'000;
  SessionSimulation::Counts counts;
  for (std::uint64_t seed = 1; seed <= kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message{} << "seed " << seed);
    SessionSimulation simulation{seed, counts};
    simulation.run_random_steps(300);
    simulation.check_progress();
  }
  EXPECT_GT(std::min({counts.executed, counts.substituted, counts.disproved}), kSeedCount);
}

}  // namespace
}  // namespace furrow::client
