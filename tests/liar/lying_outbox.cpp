#include "liar/lying_outbox.h"

#include <mutex>
#include <thread>

#include "liar/consensus_liar.h"
#include "liar/corruption.h"
#include "liar/data_liar.h"
#include "liar/fixed_strategy.h"
#include "liar/payload_liar.h"
#include "liar/round_liar.h"
#include "liar/timing_liar.h"
#include "protocol/epoch_history.h"

namespace furrow::liar {
namespace {

class LyingOutbox final : public Outbox {
 public:
  LyingOutbox(const ComponentContext& context, Options options) : context_{context, std::move(options)} {
    if (!context_.options.start_timer) timer_thread_ = std::jthread{std::bind_front(&LyingOutbox::run_timer, this)};
  }

  void send_envelope(Envelope envelope) override {
    const std::scoped_lock lock{mutex_};
    context_.run_due_tasks();
    if (const auto* committed = std::get_if<BlockCommitted>(std::get_if<ConsensusInput>(&envelope))) {
      context_.committed_time_ms = committed->header.time_ms;
    }
    if (const auto* started = std::get_if<EpochStarted>(std::get_if<ConsensusInput>(&envelope)))
      context_.epoch_chain = started->epochs->get_latest_chain();
    // The honest code would refuse the accomplices' blocks and its own.
    if (auto* required = std::get_if<RequiredBatches>(std::get_if<ConsensusInput>(&envelope)))
      return payload_liar_.set_required_batches(std::move(*required));
    if (strategy_ && !strategy_->intercept_envelope(envelope)) return;
    timing_liar_.observe_envelope(envelope);
    if (!context_.is_enabled(Behavior::silence)) round_liar_.observe_envelope(envelope);
    consensus_liar_.intercept_envelope(envelope);
    if (data_liar_.intercept_envelope(envelope) && payload_liar_.intercept_envelope(envelope)) {
      context_.outbox.send_envelope(std::move(envelope));
    }
  }

  void send_to_peers(std::span<const PeerIndex> peers, PeerMessage message) override {
    const std::scoped_lock lock{mutex_};
    context_.run_due_tasks();
    if (context_.is_enabled(Behavior::silence)) return;
    Peers recipients{peers.begin(), peers.end()};
    if (strategy_ && !strategy_->intercept_peer_message(recipients, message)) return;
    round_liar_.intercept_peer_message(recipients, message);
    timing_liar_.send_message(std::move(recipients), std::move(message));
  }

  void stop_validator(StopReason reason, Error error) override {
    context_.outbox.stop_validator(reason, std::move(error));
  }

 private:
  void run_timer(const std::stop_token& stop_token) {
    constexpr std::chrono::milliseconds kPollInterval{2};
    while (!stop_token.stop_requested()) {
      std::this_thread::sleep_for(kPollInterval);
      const std::scoped_lock lock{mutex_};
      context_.run_due_tasks();
    }
  }

  void send_falsified(Peers peers, PeerMessage message) {
    payload_liar_.intercept_peer_message(peers, message);
    if (context_.should_lie(Behavior::corrupt_messages)) send_corrupted_copy(peers, message);
    std::visit(Overloaded{[&](ConsensusPeerMessage& body) { consensus_liar_.send_message(peers, std::move(body)); },
                          [&](auto& body) { data_liar_.send_message(peers, std::move(body)); }},
               message);
  }

  // The copy is signed again, so that it passes the authenticator unless a certificate was changed.
  void send_corrupted_copy(const Peers& peers, PeerMessage message) {
    corrupt_value(message, context_.random);
    if (!decode<PeerMessage>(encode(message))) return;
    context_.sign_message(message);
    context_.outbox.send_to_peers(peers, std::move(message));
  }

  // Recursive, because the gateway runs on the thread that sends to it.
  std::recursive_mutex mutex_;
  LiarContext context_;
  std::unique_ptr<FixedStrategy> strategy_ = make_fixed_strategy(context_);
  ConsensusLiar consensus_liar_{context_};
  DataLiar data_liar_{context_};
  PayloadLiar payload_liar_{context_};
  RoundLiar round_liar_{context_};
  TimingLiar timing_liar_{context_, std::bind_front(&LyingOutbox::send_falsified, this)};
  std::jthread timer_thread_;
};

}  // namespace

std::unique_ptr<Outbox> make_lying_outbox(const ComponentContext& context, Options options) {
  return std::make_unique<LyingOutbox>(context, std::move(options));
}

}  // namespace furrow::liar
