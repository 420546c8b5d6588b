#include "storage_support/test_node.h"

#include "common/assert.h"
#include "common/log.h"

namespace furrow {

TestNode::TestNode(const TestNetwork& network, PeerIndex self, std::shared_ptr<storage::FileSystem> file_system,
                   const validator::Options& options, Parts parts, MonotonicTime start_time,
                   std::optional<std::size_t> paused_index)
    : context_{network.chain,
               self,
               network.signers.front(),
               *network.verifier,
               *this,
               metrics,
               self + static_cast<std::uint64_t>(start_time.time_since_epoch().count())},
      now_{start_time} {
  set_log_level(LogLevel::off);
  auto components = validator::make_components(context_, options, std::move(file_system));
  if (!components) {
    stop_error = components.error();
    return;
  }
  const auto start_component = [&]<typename Input>(std::type_identity<Input>) {
    auto& component = std::get<validator::ComponentPointer<Input>>(components_);
    component = std::move(std::get<validator::ComponentPointer<Input>>(*components));
    component->start({now_});
    deadlines_[boost::mp11::mp_find<Envelope, Input>::value] = now_;
  };
  using boost::mp11::mp_list;
  using boost::mp11::mp_transform;
  boost::mp11::mp_for_each<mp_transform<
      std::type_identity, mp_list<StorageInput, HistoryReaderInput, SnapshotWriterInput, SnapshotReaderInput>>>(
      start_component);
  if (parts == Parts::storage_sync_execution) {
    boost::mp11::mp_for_each<mp_transform<
        std::type_identity, mp_list<ExecutionInput, BatchCheckerInput, HasherInput, SyncInput, ReplayerInput>>>(
        start_component);
  }
  paused_index_ = paused_index;
  run_until(now_);
}

void TestNode::send_envelope(Envelope envelope) {
  if (stop_error) return;
  sent.push_back(envelope);
  if (state_source != nullptr) {
    if (const auto* pin = std::get_if<PinSnapshot>(std::get_if<ExecutionInput>(&envelope)))
      publisher_.pin_snapshot(*pin);
    if (const auto* commit = std::get_if<StoreCommit>(std::get_if<StorageInput>(&envelope))) {
      publisher_.publish_state(state_source->states.at(commit->get_header().height), commit->certificate);
    }
  }
  queues_.at(envelope.index()).push_back(std::move(envelope));
}

void TestNode::send_to_peers(std::span<const PeerIndex> peers, PeerMessage message) {
  for (const PeerIndex peer : peers) peer_messages.emplace_back(peer, std::get<SyncPeerMessage>(message));
}

void TestNode::stop_validator(StopReason /*reason*/, Error error) { stop_error = std::move(error); }

template <std::size_t Index>
bool TestNode::run_component() {
  const auto& component = std::get<Index>(components_);
  const bool is_due = deadlines_[Index] && *deadlines_[Index] <= now_;
  if (!component || stop_error || paused_index_ == Index || (queues_[Index].empty() && !is_due)) return false;
  for (Envelope& envelope : std::exchange(queues_[Index], {})) {
    component->handle_message(std::get<Index>(std::move(envelope)), {now_});
  }
  deadlines_[Index] = component->advance({now_});
  return true;
}

void TestNode::run_until(MonotonicTime end_time) {
  while (true) {
    bool has_run = false;
    boost::mp11::mp_for_each<boost::mp11::mp_iota_c<kComponentCount>>(
        [&](auto index) { has_run |= run_component<decltype(index)::value>(); });
    if (has_run) continue;
    if (now_ >= end_time) return;
    MonotonicTime next_time = end_time;
    for (const auto& deadline : deadlines_) {
      if (deadline > now_) next_time = std::min(next_time, *deadline);
    }
    now_ = next_time;
  }
}

std::shared_ptr<const CommittedHistory> TestNode::get_history() const {
  return list_messages<GatewayInput, HistoryOpened>().at(0).history;
}

std::string find_history_difference(const CommittedHistory& history, const TestNetwork& network,
                                    std::span<const ExecutedBlock> blocks) {
  for (const auto& [committed, results] : blocks) {
    const Height height = committed.header.height;
    const auto block = history.read_block(height);
    if (!block) return block.error().message;
    const auto proven = history.read_results(height);
    if (!proven) return "results: " + proven.error().message;
    if (*block != committed.full_block || proven->header != committed.header ||
        proven->results->pages != results->pages) {
      return fmt::format("height {} differs", height);
    }
    const auto proven_header = verify_finality(network.chain, *network.verifier, proven->finality);
    if (!proven_header || *proven_header != committed.header) return fmt::format("height {} is unproven", height);
  }
  return {};
}

std::vector<std::string> list_file_names(const sim::SimulatedDisk::Image& image, std::string_view suffix) {
  std::vector<std::string> names;
  for (const auto& [name, content] : image) {
    if (name.ends_with(suffix)) names.push_back(name);
  }
  return names;
}

void flip_bit_within(sim::SimulatedDisk::Image& image, ByteView bytes) {
  for (auto& [name, content] : image) {
    const auto found = std::ranges::search(content, bytes);
    if (found.empty()) continue;
    found[std::ssize(found) / 2] ^= 0x10U;
    return;
  }
  FURROW_ASSERT(false, "no file contains the {} bytes", bytes.size());
}

}  // namespace furrow
