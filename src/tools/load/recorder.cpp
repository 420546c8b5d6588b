#include "load/recorder.h"

#include <boost/describe/enum_to_string.hpp>

#include "common/log.h"
#include "protocol/block.h"

namespace furrow::load {
namespace {

using boost::describe::enum_to_string;
using client::FinalStatus;
using namespace std::chrono_literals;

constexpr std::uint64_t kMaxLoggedWrongAnswers = 10;

std::int64_t get_scheduled_ms(const client::Submission& submission) {
  return static_cast<std::int64_t>(submission.tag);
}

// False for the warm-up and for oracle updates.
bool is_measured(const client::Submission& submission) { return get_scheduled_ms(submission) >= 0; }

// A `sequence` is no order.
std::uint32_t count_orders(const client::Submission& submission) {
  return count_request_actions(submission.request.bytes) - (submission.session_signer != nullptr ? 1 : 0);
}

std::vector<exchange::Action> decode_actions(const client::Submission& submission) {
  return std::move(decode<SignedRequest>(submission.request.bytes)->body.actions);
}

}  // namespace

Recorder::Recorder(Measurement measurement, MonotonicTime start_time, workload::Population& population,
                   Progress& progress)
    : measurement_{std::move(measurement)}, start_time_{start_time}, population_{population}, progress_{progress} {}

Duration Recorder::get_age(const client::Submission& submission, MonotonicTime now) const {
  return now - start_time_ - std::chrono::milliseconds{get_scheduled_ms(submission)};
}

void Recorder::record_submission(const client::Submission& submission, MonotonicTime now) {
  if (submission.tag == kOracleTag) return;
  const std::uint32_t order_count = count_orders(submission);
  progress_.offered_count += order_count;
  if (!is_measured(submission)) return;
  measurement_.get_interval(get_scheduled_ms(submission)).offered_count += order_count;
  record_duration(measurement_.send_lag, get_age(submission, now), order_count);
}

void Recorder::record_pending_result(const client::Submission& submission, MonotonicTime now) {
  if (is_measured(submission)) {
    record_duration(measurement_.pending_latency, get_age(submission, now), count_orders(submission));
  }
}

void Recorder::record_outcome(const client::Submission& submission, const client::Outcome& outcome, MonotonicTime now) {
  const bool is_committed = outcome.status == FinalStatus::committed;
  if (is_committed) {
    const auto time_ms = static_cast<std::int64_t>(outcome.header->time_ms - measurement_.start_unix_ms);
    measurement_.blocks.try_emplace(outcome.header->height.value, ObservedBlock{time_ms, (now - start_time_) / 1ms});
  }
  if (outcome.first_refusal_code && is_measured(submission)) {
    measurement_.first_refusals[enum_to_string(*outcome.first_refusal_code, "")] += count_orders(submission);
  }
  if (submission.tag == kOracleTag) {
    measurement_.counters["oracle_update_count"] += is_committed ? 1 : 0;
  } else if (is_committed) {
    record_commit(submission, outcome, now);
  } else {
    record_failure(submission, outcome, now);
  }
}

void Recorder::record_commit(const client::Submission& submission, const client::Outcome& outcome, MonotonicTime now) {
  const Duration latency = get_age(submission, now);
  const std::uint32_t order_count = count_orders(submission);
  progress_.committed_count += order_count;
  progress_.latency_sum_us += latency.count() * order_count;
  if (now >= start_time_) measurement_.get_interval((now - start_time_) / 1ms).arrived_count += order_count;
  if (is_measured(submission)) {
    record_duration(measurement_.get_interval(get_scheduled_ms(submission)).latency, latency, order_count);
  }
  record_events(submission, outcome.encoded_events);
}

void Recorder::record_events(const client::Submission& submission, ByteView encoded_events) {
  std::vector<exchange::Action> actions;  // Decoded at the first reject.
  std::uint32_t outcome_count = 0;
  bool is_in_order = true;
  const bool is_well_formed = for_each_encoded<exchange::Event>(encoded_events, [&](const exchange::Event& event) {
    if (const auto index = exchange::get_action_index(event)) is_in_order &= *index == outcome_count++;
    event_counts_[event.index()] += is_measured(submission) ? 1 : 0;
    const auto* reject = std::get_if<exchange::ActionRejected>(&event);
    if (reject == nullptr) return;
    if (is_measured(submission)) ++measurement_.rejects[enum_to_string(reject->reason, "")];
    if (actions.empty()) actions = decode_actions(submission);
    if (reject->action_index < actions.size()) {
      population_.record_failed_action(actions[reject->action_index], reject->reason);
    }
  });
  const std::uint32_t order_count = count_orders(submission);
  if (is_well_formed && is_in_order && outcome_count == order_count) return;
  if (++measurement_.counters["wrong_receipt_count"] <= kMaxLoggedWrongAnswers) {
    log_message(LogLevel::error, "the certified receipt of request {} does not hold one outcome for each of {} actions",
                submission.request.id, order_count);
  }
}

void Recorder::record_failure(const client::Submission& submission, const client::Outcome& outcome, MonotonicTime now) {
  const std::uint32_t order_count = count_orders(submission);
  progress_.failed_count += order_count;
  for (const exchange::Action& action : decode_actions(submission)) population_.record_failed_action(action);
  if (!is_measured(submission)) return;
  Interval& interval = measurement_.get_interval(get_scheduled_ms(submission));
  if (outcome.status == FinalStatus::skipped) measurement_.counters["skipped_count"] += order_count;
  if (outcome.status == FinalStatus::expired || outcome.status == FinalStatus::skipped)
    interval.expired_count += order_count;
  if (outcome.status == FinalStatus::unknown) interval.unknown_count += order_count;
  if (outcome.status != FinalStatus::refused) return;
  interval.refused_count += order_count;
  measurement_.refusals[enum_to_string(outcome.refusal_code, "")] += order_count;
  record_duration(measurement_.refusal_latency, get_age(submission, now), order_count);
}

void Recorder::record_wrong_answer(const Error& error) {
  if (++measurement_.counters["wrong_answer_count"] <= kMaxLoggedWrongAnswers) {
    log_message(LogLevel::error, "wrong answer from {}", error.message);
  }
}

Measurement Recorder::take_measurement(const client::ClientCounters& counters) {
  boost::mp11::mp_for_each<boost::mp11::mp_iota<boost::mp11::mp_size<exchange::Event>>>([&](auto index) {
    using Event = std::variant_alternative_t<decltype(index)::value, exchange::Event>;
    if (event_counts_[index] > 0) measurement_.events[std::string{Event::kName}] = event_counts_[index];
  });
  for (const char* name : {"oracle_update_count", "skipped_count", "wrong_answer_count", "wrong_receipt_count"}) {
    measurement_.counters.try_emplace(name, 0);
  }
  measurement_.counters["resend_count"] = counters.resend_count;
  measurement_.counters["watch_count"] = counters.watch_count;
  measurement_.counters["disconnect_count"] = counters.disconnect_count;
  return std::move(measurement_);
}

}  // namespace furrow::load
