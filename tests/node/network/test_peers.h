#pragma once

#include <functional>
#include <mutex>

#include "network/event_loop.h"
#include "network/frame.h"
#include "network/network.h"
#include "network/tls.h"

namespace furrow::network {

[[nodiscard]] crypto::PrivateKey make_private_key(std::uint8_t index);
[[nodiscard]] PublicKey make_public_key(std::uint8_t index);
// Each validator has the key of its index.
[[nodiscard]] Chain make_chain(std::string name = "test", std::uint8_t validator_count = 4);
[[nodiscard]] PeerMessage make_control_message(std::uint64_t sequence);
[[nodiscard]] PeerMessage make_bulk_message(std::uint64_t sequence, std::size_t size_bytes);
// Returns false if `condition` does not hold within a timeout that only a failing test reaches.
[[nodiscard]] bool wait_until(const std::function<bool()>& condition);

struct TestNodeOptions {
  PeerIndex self = 0;
  std::optional<std::uint8_t> key_index;  // `self` by default.
  std::string chain_name = "test";
  Options network;
};

// A started Network on loopback that records its events, and fails the test if they are out of order.
class TestNode final : private Listener {
 public:
  explicit TestNode(const TestNodeOptions& options);
  ~TestNode() override;

  [[nodiscard]] Address get_address() const { return {"127.0.0.1", network_->get_listen_port()}; }
  void send_message(PeerIndex peer, const PeerMessage& message) { network_->send_message({&peer, 1}, message); }
  void send_message(const std::vector<PeerIndex>& peers, const PeerMessage& message) {
    network_->send_message(peers, message);
  }

  [[nodiscard]] EventLoop& get_control_loop() { return network_->get_control_loop(); }

  // Keeps the leases of `peer`'s messages, as a stalled component would.
  void hold_leases(PeerIndex peer);
  void release_leases();

  // An odd count means that the link is up.
  [[nodiscard]] std::size_t count_link_changes(PeerIndex peer) const;
  [[nodiscard]] bool wait_for_link_changes(PeerIndex peer, std::size_t count) const;
  [[nodiscard]] std::vector<PeerMessage> get_messages(PeerIndex peer, Lane lane) const;
  [[nodiscard]] bool wait_for_messages(PeerIndex peer, Lane lane, std::size_t count) const;
  [[nodiscard]] PeerIndex get_last_sender() const { return last_sender_; }
  [[nodiscard]] std::vector<Duration> get_round_trips() const;
  [[nodiscard]] std::int64_t get_counter(std::string_view name, std::string_view labels = {});

 private:
  struct PeerRecord {
    std::size_t link_change_count = 0;
    PerLane<std::vector<PeerMessage>> messages;
  };

  void handle_peer_message(PeerIndex peer, PeerMessage message, ReceiveLease lease) override;
  void handle_link_change(LinkChanged change) override;
  void handle_round_trips(const RoundTripsMeasured& measurement) override;

  Chain chain_;
  MetricRegistry metrics_;
  std::unique_ptr<Network> network_;
  mutable std::mutex mutex_;
  std::array<PeerRecord, 8> peers_;
  std::atomic<PeerIndex> last_sender_ = 0;
  std::vector<Duration> round_trips_;
  std::optional<PeerIndex> held_peer_;
  std::vector<ReceiveLease> leases_;
};

// A blocking TCP connection to a TestNode.
class RawSocket {
 public:
  explicit RawSocket(const Address& address, const std::string& source_host = "127.0.0.1");
  [[nodiscard]] Socket& get_socket() { return socket_; }
  // Discards input until the other side closes the connection.
  void read_until_closed();

 private:
  asio::io_context context_;
  Socket socket_{context_};
};

// A dialer that completes the handshake of both lanes as validator `self`, then writes only what the test gives it and
// never reads.
class RawPeer {
 public:
  RawPeer(const Address& address, PeerIndex self, std::uint32_t protocol_version = kPeerProtocolVersion);
  void write_plaintext(Lane lane, ByteView plaintext);
  [[nodiscard]] RawSocket& get_lane_socket(Lane lane) { return sockets_[lane]; }

 private:
  TlsContext tls_context_;
  PerLane<RawSocket> sockets_;
  PerLane<std::unique_ptr<TlsSession>> sessions_;
};

}  // namespace furrow::network
