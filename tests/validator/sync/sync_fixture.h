#pragma once

#include <gmock/gmock.h>

#include <map>

#include "storage_support/test_node.h"

namespace furrow::sync {

// A client node that catches up, and one server node that plays all of its peers. The server sees each peer as a
// separate requester, and each peer's messages to the client pass through that peer's behavior.
class SyncFixture : public ::testing::Test {
 protected:
  static constexpr Duration kTick = std::chrono::milliseconds{5};
  static constexpr Duration kTimeout = std::chrono::seconds{60};
  // May change the message. Returns its delay, or nothing to drop it.
  using Behavior = std::function<std::optional<Duration>(SyncPeerMessage&)>;

  explicit SyncFixture(std::size_t validator_count = 4) : chain{validator_count} {
    server_options.sync.serve_bytes_per_s *= validator_count;
  }

  void start_server() {
    server.emplace(chain.network, 0, server_disk.open_file_system(), server_options, kAllParts, now);
    for (const StoreCommit& commit : chain.commits) apply_commit(*server, commit);
  }

  // Starts a new client process on the disk as it is, without links.
  void restart_client() {
    if (client) set_links(false);
    client.reset();
    disk.crash_process();
    client.emplace(chain.network, client_index, disk.open_file_system(), options, kAllParts, now);
  }

  void set_links(bool is_up) {
    in_flight_.clear();
    transfers_.clear();
    for (PeerIndex peer = 1; chain.network.chain.is_validator(peer); ++peer) {
      client->send<SyncInput>(LinkChanged{peer, is_up});
      if (!is_up && server) server->send<SyncInput>(LinkChanged{static_cast<PeerIndex>(peer + client_index), false});
    }
  }

  // Starts both nodes and runs until the client has caught up. Returns how long that took.
  Duration connect_and_catch_up() {
    if (!server) start_server();
    restart_client();
    set_links(true);
    return wait_until([&] { return !is_syncing() && get_client_height() == chain.get_height(); });
  }

  static void apply_commit(TestNode& node, const StoreCommit& commit) {
    ApplyCommittedBlocks message{.certificate = commit.certificate};
    for (const ExecutedBlock& block : commit.blocks) message.blocks.push_back(block.committed);
    node.process_message<ExecutionInput>(std::move(message));
  }

  // Commits one block on the server and tells the client of its certificate, as consensus would.
  void commit_block(const TestChain::Shape& shape = {}) {
    apply_commit(*server, chain.append_commit(shape));
    if (client_index == 0) client->send<SyncInput>(CommitCertified{chain.commits.back().certificate});
  }

  void run_for(Duration duration) {
    for (const MonotonicTime end_time = now + duration; now < end_time;) run_tick();
  }

  Duration wait_until(const std::function<bool()>& is_done) {
    const MonotonicTime start_time = now;
    while (!is_done() && now < start_time + kTimeout) run_tick();
    EXPECT_TRUE(is_done()) << "client height " << get_client_height().value << ": " << get_status().progress;
    return now - start_time;
  }

  void wait_for_backfill() {
    wait_until([&] {
      run_for(std::chrono::milliseconds{500});
      return find_history_difference(*client->get_history(), chain.network, chain.list_blocks()).empty();
    });
  }

  template <typename Input, typename Message>
  [[nodiscard]] const Message& get_last_message() const {
    for (auto envelope = client->sent.rbegin();; ++envelope) {
      if (const auto* message = std::get_if<Message>(std::get_if<Input>(&*envelope))) return *message;
    }
  }
  [[nodiscard]] SyncStatus get_status() const { return get_last_message<GatewayInput, SyncStatus>(); }
  [[nodiscard]] bool is_syncing() const { return get_status().is_syncing; }
  [[nodiscard]] Height get_client_height() const { return get_last_message<SyncInput, CommitStored>().header.height; }
  [[nodiscard]] std::size_t count_restored_snapshots() const {
    return client->list_messages<GatewayInput, StoreRestoredState>().size() - 1;
  }
  [[nodiscard]] std::int64_t count_invalid_responses() {
    return client->metrics.get_counter("sync_invalid_responses_total", "").get();
  }
  template <typename Body>
  [[nodiscard]] std::size_t count_requests() const {
    return std::ranges::count_if(requests,
                                 [](const SyncRequest& request) { return std::holds_alternative<Body>(request.body); });
  }

  template <typename Body>
  static Body* find_response_body(SyncPeerMessage& message) {
    auto* const response = std::get_if<SyncResponse>(&message);
    return response == nullptr ? nullptr : std::get_if<Body>(&response->body);
  }

  TestChain chain;
  PeerIndex client_index = 0;
  validator::Options options;
  validator::Options server_options;
  sim::SimulatedDisk disk;
  sim::SimulatedDisk server_disk;
  std::optional<TestNode> client;
  std::optional<TestNode> server;
  std::map<PeerIndex, Behavior> behaviors;
  std::size_t link_bytes_per_s = std::numeric_limits<std::size_t>::max();
  // Each snapshot piece after the first manifest occupies the link for this many bytes, as those of a large state do.
  std::size_t min_chunk_bytes = 0;
  std::function<void()> on_block_interval;
  std::vector<SyncRequest> requests;
  MonotonicTime now;

 private:
  static constexpr TestNode::Parts kAllParts = TestNode::Parts::storage_sync_execution;

  struct Transfer {
    std::size_t remaining_bytes = 0;
    FromPeer<SyncPeerMessage> message;
  };

  // The peers' connections share the client's link equally.
  void advance_transfers() {
    for (auto& [peer, queue] : transfers_) {
      std::size_t share_bytes = link_bytes_per_s / (std::chrono::seconds{1} / kTick) / transfers_.size();
      for (; !queue.empty() && queue.front().remaining_bytes <= share_bytes; queue.pop_front()) {
        share_bytes -= queue.front().remaining_bytes;
        client->send<SyncInput>(std::move(queue.front().message));
      }
      if (!queue.empty()) queue.front().remaining_bytes -= share_bytes;
    }
    std::erase_if(transfers_, [](const auto& entry) { return entry.second.empty(); });
  }

  void run_tick() {
    now += kTick;
    if (on_block_interval && now.time_since_epoch() % chain.network.chain.get_block_interval() == Duration{}) {
      on_block_interval();
    }
    for (auto& [peer, message] : std::exchange(client->peer_messages, {})) {
      if (const auto* request = std::get_if<SyncRequest>(&message)) requests.push_back(*request);
      server->send<SyncInput>(
          FromPeer<SyncPeerMessage>{static_cast<PeerIndex>(peer + client_index), std::move(message)});
    }
    server->run_until(now);
    server->sent.clear();
    for (auto& [requester, message] : std::exchange(server->peer_messages, {})) {
      const auto peer = static_cast<PeerIndex>(requester - client_index);
      if (!chain.network.chain.is_validator(peer)) continue;  // Another requester.
      const std::optional<Duration> delay = behaviors.contains(peer) ? behaviors[peer](message) : Duration{};
      EXPECT_LE(encode(message).size(), kMaxBulkMessageBytes);
      if (delay) in_flight_.emplace(now + *delay, FromPeer<SyncPeerMessage>{peer, std::move(message)});
    }
    while (!in_flight_.empty() && in_flight_.begin()->first <= now) {
      FromPeer<SyncPeerMessage> message = std::move(in_flight_.extract(in_flight_.begin()).mapped());
      std::deque<Transfer>& queue = transfers_[message.peer];
      const bool is_chunk = find_response_body<SnapshotPieceResponse>(message.message) != nullptr &&
                            !client->list_messages<SyncInput, SnapshotManifestChecked>().empty();
      queue.push_back({std::max(encode(message.message).size(), is_chunk ? min_chunk_bytes : 0), std::move(message)});
    }
    advance_transfers();
    client->run_until(now);
    ASSERT_FALSE(client->stop_error) << client->stop_error->message;
  }

  std::multimap<MonotonicTime, FromPeer<SyncPeerMessage>> in_flight_;
  std::map<PeerIndex, std::deque<Transfer>> transfers_;
};

}  // namespace furrow::sync
