#pragma once

#include <deque>

#include "execution/state_publisher.h"
#include "simulated_disk/simulated_disk.h"
#include "storage_support/test_chain.h"
#include "validator/components.h"

namespace furrow {

// Runs storage, and optionally sync and execution, on the calling thread with a fake clock. It records every message.
class TestNode final : public Outbox {
 public:
  enum class Parts : std::uint8_t { storage, storage_sync_execution };

  // A failure to open storage is reported in `stop_error`.
  TestNode(const TestNetwork& network, PeerIndex self, std::shared_ptr<storage::FileSystem> file_system,
           const validator::Options& options, Parts parts, MonotonicTime start_time = {},
           std::optional<std::size_t> paused_index = {});

  // Queues a message for the next run_until().
  void send_envelope(Envelope envelope) override;
  template <typename Input, typename Message>
  void process_message(Message message) {
    send<Input>(std::move(message));
    run_until(now_);
  }
  template <typename Input>
  void pause_component() {
    paused_index_ = boost::mp11::mp_find<Envelope, Input>::value;
  }
  void resume_components() { paused_index_.reset(); }
  void run_until(MonotonicTime end_time);
  void run_for(Duration duration) { run_until(now_ + duration); }

  template <typename Input, typename Message>
  [[nodiscard]] std::vector<Message> list_messages() const {
    return execution::select_messages<Input, Message>(sent);
  }
  [[nodiscard]] std::shared_ptr<const CommittedHistory> get_history() const;

  // Without execution, snapshots are taken from the states of this chain.
  const TestChain* state_source = nullptr;
  std::vector<Envelope> sent;
  std::vector<std::pair<PeerIndex, SyncPeerMessage>> peer_messages;
  std::optional<Error> stop_error;
  MetricRegistry metrics;

 private:
  void send_to_peers(std::span<const PeerIndex> peers, PeerMessage message) override;
  void stop_validator(StopReason reason, Error error) override;
  // Returns whether the component ran.
  template <std::size_t Index>
  bool run_component();

  static constexpr std::size_t kComponentCount = std::variant_size_v<Envelope>;

  ComponentContext context_;
  validator::Components components_;
  std::array<std::deque<Envelope>, kComponentCount> queues_;
  std::array<std::optional<MonotonicTime>, kComponentCount> deadlines_;
  execution::StatePublisher publisher_{*this};
  std::optional<std::size_t> paused_index_;
  MonotonicTime now_;
};

// Returns a description of the first difference between `history` and `blocks`, or an empty string.
[[nodiscard]] std::string find_history_difference(const CommittedHistory& history, const TestNetwork& network,
                                                  std::span<const ExecutedBlock> blocks);

// The names in `image` that end with `suffix`, ascending.
[[nodiscard]] std::vector<std::string> list_file_names(const sim::SimulatedDisk::Image& image, std::string_view suffix);

// Flips one bit inside the first occurrence of `bytes` in `image`.
void flip_bit_within(sim::SimulatedDisk::Image& image, ByteView bytes);

}  // namespace furrow
