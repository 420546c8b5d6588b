#include "gateway/streams/state_streamer.h"

#include "gateway/queries/candles.h"

namespace furrow::gateway {
namespace {

// Bounds one step and one job.
constexpr std::size_t kMaxBatchCount = 16;

// Streams with equal keys get equal frames at a checkpoint. Those of accounts have none, and are not shared.
std::optional<Bytes> make_sharing_key(const Stream& stream) {
  const auto* const state = std::get_if<StateStream>(&stream);
  if (state == nullptr) return encode(stream);
  if (std::holds_alternative<exchange::AccountQuery>(state->query)) return std::nullopt;
  return encode(Stream{StateStream{state->query}});
}

bool awaits_first_frame(const Subscription& subscription) { return subscription.last_frame_time_ms == 0; }

RefusalOr<std::vector<SharedFrame>> encode_parts(const CertifiedState& source, ResultsReader& reader,
                                                 const Stream& stream, FrameFormat format, bool omits_signatures) {
  if (const auto* candles = std::get_if<CandleStream>(&stream)) {
    return std::vector{
        std::make_shared<OutgoingFrame>(make_candle_frame(reader, source.state->get_header(), *candles))};
  }
  const RefusalOr<CertifiedProver> prover = create_prover(source, std::get<StateStream>(stream).query);
  if (!prover) return prover.error();
  std::vector<SharedFrame> frames;
  for (std::uint32_t part_index = 0; part_index < prover->prover->get_part_count(); ++part_index) {
    frames.push_back(std::make_shared<OutgoingFrame>(*prover->make_frame(part_index, false)));
    frames.back()->get_encoding(format, omits_signatures);
  }
  return frames;
}

}  // namespace

std::optional<RefusedFrame> StateStreamer::check_stream(const Stream& stream) {
  const auto* const state = std::get_if<StateStream>(&stream);
  if (state == nullptr) return std::nullopt;
  if (has_all_orders(state->query) || std::holds_alternative<exchange::OrderQuery>(state->query) ||
      std::holds_alternative<exchange::ClientOrderQuery>(state->query)) {
    return make_refusal(ErrorCode::malformed,
                        "the query of a state stream cannot include orders; use the account stream");
  }
  return std::nullopt;
}

void StateStreamer::add_subscriber(const std::shared_ptr<Subscriber>& subscriber) {
  if (!checkpoint_.state) checkpoint_ = {environment_.state, environment_.certificate};
  if (!std::exchange(connections_[subscriber], true)) schedule_frames(subscriber);
}

void StateStreamer::handle_commit() {
  const auto get_period = [](const SharedState& state) { return state->get_header().time_ms / kCheckpointIntervalMs; };
  if (!checkpoint_.state || get_period(checkpoint_.state) == get_period(environment_.state)) return;
  shared_frames_.clear();
  checkpoint_ = connections_.empty() ? CertifiedState{} : CertifiedState{environment_.state, environment_.certificate};
  for (auto& [subscriber, is_busy] : connections_) {
    if (!std::exchange(is_busy, true)) schedule_frames(subscriber);
  }
}

bool StateStreamer::is_due(const Subscription& subscription) const {
  const auto* const stream = std::get_if<StateStream>(&subscription.position.stream);
  if (!is_periodic(subscription.position.stream)) return false;
  const Height cursor = subscription.position.cursor;
  if (awaits_first_frame(subscription)) {
    return cursor <= (stream != nullptr ? get_answer_height(*environment_.state, stream->query)
                                        : environment_.get_committed_height());
  }
  const UnixTimeMs checkpoint_count =
      stream == nullptr ? 1 : (UnixTimeMs{stream->interval_ms} + kCheckpointIntervalMs - 1) / kCheckpointIntervalMs;
  const UnixTimeMs interval_ms = std::max<UnixTimeMs>(checkpoint_count, 1) * kCheckpointIntervalMs;
  const ExecutionHeader& header = checkpoint_.state->get_header();
  return header.height >= cursor && header.time_ms / interval_ms > subscription.last_frame_time_ms / interval_ms;
}

StateStreamer::Subscriptions StateStreamer::list_due_subscriptions(Subscriber& subscriber) const {
  Subscriptions due;
  std::ranges::copy_if(subscriber.get_subscriptions(), std::back_inserter(due),
                       [this](const SharedSubscription& subscription) { return is_due(*subscription); });
  const std::size_t count = std::min(due.size(), kMaxBatchCount);
  std::ranges::partial_sort(due, due.begin() + static_cast<std::ptrdiff_t>(count), {},
                            &Subscription::last_frame_time_ms);
  due.resize(count);
  while (!due.empty() && awaits_first_frame(*due.back()) != awaits_first_frame(*due.front())) due.pop_back();
  return due;
}

void StateStreamer::schedule_frames(const std::shared_ptr<Subscriber>& subscriber) {
  const SharedClient& client = subscriber->get_client();
  const auto run_step = [this, subscriber] {
    environment_.scheduler.run_function(subscriber->get_client()->get_share(),
                                        [this, subscriber] { send_due_frames(subscriber); });
  };
  if (client->is_drained() && !environment_.is_output_scarce(*client->get_share())) return run_step();
  client->wait_until_drained(run_step);
}

void StateStreamer::send_due_frames(const std::shared_ptr<Subscriber>& subscriber) {
  const auto connection = connections_.find(subscriber);
  if (connection == connections_.end()) return;
  Subscriptions due = list_due_subscriptions(*subscriber);
  connection->second = !due.empty();
  if (due.empty()) return;
  std::erase_if(due, [this](const SharedSubscription& subscription) {
    const std::optional<Bytes> key = make_sharing_key(subscription->position.stream);
    const auto shared = key ? shared_frames_.find(*key) : shared_frames_.end();
    if (shared == shared_frames_.end() || awaits_first_frame(*subscription)) return false;
    send_frames(*subscription, checkpoint_.state->get_header(), shared->second);
    return true;
  });
  due.empty() ? schedule_frames(subscriber) : queue_proofs(subscriber, due);
}

void StateStreamer::queue_proofs(const std::shared_ptr<Subscriber>& subscriber, const Subscriptions& subscriptions) {
  using Proofs = std::pair<ExecutionHeader, std::vector<RefusalOr<Frames>>>;
  const SharedClient& client = subscriber->get_client();
  // The state is taken when the job starts, so that a waiting job retains no old version of it.
  const auto make_work = [this, client, subscriptions] {
    std::vector<Stream> streams;
    streams.reserve(subscriptions.size());
    for (const SharedSubscription& subscription : subscriptions) streams.push_back(subscription->position.stream);
    const CertifiedState committed{environment_.state, environment_.certificate};
    // The checkpoint is released once the last connection has closed.
    const bool uses_checkpoint = checkpoint_.state && !awaits_first_frame(*subscriptions.front());
    return [streams = std::move(streams), reader = environment_.results,
            source = uses_checkpoint ? checkpoint_ : committed, format = client->get_format(),
            omits_signatures = client->get_settings().omit_repeated_signatures] {
      Proofs proofs{source.state->get_header(), {}};
      for (const Stream& stream : streams)
        proofs.second.push_back(encode_parts(source, *reader, stream, format, omits_signatures));
      return proofs;
    };
  };
  const auto finish = [this, subscriber, subscriptions](const Proofs& proofs) {
    const auto& [header, results] = proofs;
    for (std::size_t index = 0; index < results.size(); ++index) {
      const SharedSubscription& subscription = subscriptions[index];
      const RefusalOr<Frames>& frames = results[index];
      const std::optional<Bytes> key = make_sharing_key(subscription->position.stream);
      if (!subscription->subscriber) continue;
      frames ? send_frames(*subscription, header, *frames) : end_subscription_(subscription, frames.error());
      if (frames && header.height == checkpoint_.get_height() && key) shared_frames_.try_emplace(*key, *frames);
    }
    schedule_frames(subscriber);
  };
  // A connection queues at most one such job, so they need no part of the limit on queries.
  environment_.queries.queue_job(client->get_share(), {client->get_share(), Resource::queued_proofs, 1}, make_work,
                                 finish, subscriptions.size() == 1 ? JobSize::small : JobSize::large);
}

void StateStreamer::send_frames(Subscription& subscription, const ExecutionHeader& header, const Frames& frames) {
  for (const SharedFrame& frame : frames) subscription.subscriber->get_client()->send_shared_frame(*frame);
  subscription.position.cursor = header.height + 1;
  subscription.last_frame_time_ms = header.time_ms;
}

}  // namespace furrow::gateway
