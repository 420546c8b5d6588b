#include "load/report.h"

#include <gtest/gtest.h>

#include "load/recorder.h"

namespace furrow::load {
namespace {

using client::FinalStatus;
using std::chrono::milliseconds;

// Records requests of two orders in a run of one second.
class ReportTest : public testing::Test {
 protected:
  void record_request(std::int64_t scheduled_ms, std::int64_t latency_ms, FinalStatus status = FinalStatus::committed,
                      const Bytes& events = encode_outcomes(0, 1)) {
    const client::Submission submission{
        .request = {.bytes = encode(SignedRequest{{.actions = std::vector<exchange::Action>(2)}})},
        .tag = static_cast<std::uint64_t>(scheduled_ms)};
    const ExecutionHeader header{.height = {++block_count_}, .time_ms = kStartUnixMs + scheduled_ms};
    recorder_.record_submission(submission, kStartTime + milliseconds{scheduled_ms + kSendLagMs});
    client::Outcome outcome{
        .status = status, .header = &header, .encoded_events = events, .refusal_code = ErrorCode::overloaded};
    outcome.first_refusal_code = first_refusal_code_;
    recorder_.record_outcome(submission, outcome, kStartTime + milliseconds{scheduled_ms + latency_ms});
  }

  static Bytes encode_outcomes(exchange::ActionIndex first_index, exchange::ActionIndex second_index) {
    return encode(exchange::Event{exchange::OrderPlaced{first_index}},
                  exchange::Event{exchange::CancelRecorded{second_index}});
  }

  Measurement take_measurement() { return recorder_.take_measurement({}); }

  static constexpr UnixTimeMs kStartUnixMs = 1'000'000;
  static constexpr MonotonicTime kStartTime{std::chrono::hours{1}};
  static constexpr std::int64_t kSendLagMs = 7;
  std::uint64_t block_count_ = 0;
  std::optional<ErrorCode> first_refusal_code_;
  workload::Population population_{{}, exchange::make_default_config(1, {}, {})};
  Progress progress_;
  Recorder recorder_{{.start_unix_ms = kStartUnixMs, .duration_ms = 1'000}, kStartTime, population_, progress_};
};

TEST_F(ReportTest, MeasuresFromScheduledTimeAndOmitsWarmup) {
  record_request(-100, 900);
  for (std::int64_t index = 1; index <= 100; ++index) record_request(index, 10 * index);
  const json::Object summary = summarize_measurement(take_measurement());
  EXPECT_EQ(summary.at("offered_count"), 200);
  EXPECT_EQ(summary.at("committed_count"), 200);
  EXPECT_EQ(summary.at("p50_ms"), 500);
  EXPECT_EQ(summary.at("p99_ms"), 990);
  EXPECT_EQ(summary.at("max_ms"), 1'000);
  EXPECT_EQ(summary.at("send_lag_max_ms"), kSendLagMs);
  EXPECT_EQ(summary.at("blocks_per_s"), 100.0);
  EXPECT_EQ(summary.at("wrong_receipt_count"), 0);
}

TEST_F(ReportTest, CountsEveryFailureAsInfinitelySlow) {
  for (int index = 0; index < 6; ++index) record_request(0, 100);
  for (const auto status :
       {FinalStatus::refused, FinalStatus::expired, FinalStatus::unknown, FinalStatus::unanswered}) {
    record_request(0, 10, status);
  }
  const json::Object summary = summarize_measurement(take_measurement());
  for (const char* name : {"refused_count", "expired_count", "unknown_count", "unanswered_count"}) {
    EXPECT_EQ(summary.at(name), 2) << name;
  }
  EXPECT_EQ(summary.at("p50_ms"), 100);
  EXPECT_TRUE(summary.at("p99_ms").is_null());
  EXPECT_EQ(summary.at("committed_p99_ms"), 100);
  EXPECT_EQ(summary.at("refusals").at("overloaded"), 2);
  EXPECT_EQ(summary.at("refusal_p99_ms"), 10);
}

TEST_F(ReportTest, CountsTheRefusalOfAnOrderThatLaterCommits) {
  first_refusal_code_ = ErrorCode::no_quorum;
  record_request(-100, 10);
  record_request(0, 10);
  const json::Object summary = summarize_measurement(take_measurement());
  EXPECT_EQ(summary.at("refused_count"), 0);
  EXPECT_EQ(summary.at("first_refusals").at("no_quorum"), 2);
}

TEST_F(ReportTest, SummarizesWindowAndCommitGap) {
  record_request(0, 50);
  record_request(100, 50);
  record_request(300, 500);
  record_request(900, 50);
  const Measurement measurement = take_measurement();
  const json::Object summary = summarize_window(measurement, {250, 500});
  EXPECT_EQ(summary.at("offered_count"), 2);
  EXPECT_EQ(summary.at("p50_ms"), 500);
  EXPECT_EQ(summary.at("longest_commit_gap_ms"), 650);
  EXPECT_EQ(summarize_window(measurement, {800, 1'000}).at("longest_commit_gap_ms"), 150);
  EXPECT_EQ(summarize_window(measurement, {0, 5'000}).at("longest_commit_gap_ms"), 4'050);
}

TEST_F(ReportTest, DetectsReceiptWithoutOneOutcomePerAction) {
  record_request(0, 1, FinalStatus::committed, encode_outcomes(0, 0));
  record_request(0, 1, FinalStatus::committed, {});
  EXPECT_EQ(take_measurement().counters.at("wrong_receipt_count"), 2U);
}

TEST_F(ReportTest, MergesSamplesAndCountsSharedBlocksOnce) {
  record_request(0, 100);
  Measurement total = take_measurement();
  Measurement part = *json::from_json<Measurement>(json::to_json(total));
  part.intervals[0] = {.offered_count = 6, .latency = {{300, 6}}};
  ASSERT_TRUE(merge_measurement(total, part));
  const json::Object summary = summarize_measurement(total);
  EXPECT_EQ(summary.at("committed_count"), 8);
  EXPECT_EQ(summary.at("p50_ms"), 300);
  EXPECT_EQ(summary.at("blocks_per_s"), 1.0);
  ++part.duration_ms;
  ASSERT_TRUE(merge_measurement(total, part));
  EXPECT_EQ(total.duration_ms, part.duration_ms);
  ++part.start_unix_ms;
  EXPECT_FALSE(merge_measurement(total, part));
}

}  // namespace
}  // namespace furrow::load
