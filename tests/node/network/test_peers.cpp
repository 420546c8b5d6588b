#include "test_peers.h"

#include <gtest/gtest.h>

#include <csignal>

namespace furrow::network {

crypto::PrivateKey make_private_key(std::uint8_t index) { return {{index, 1}}; }

PublicKey make_public_key(std::uint8_t index) {
  return crypto::Ed25519Signer{make_private_key(index)}.get_public_key();
}

Chain make_chain(std::string name, std::uint8_t validator_count) {
  Genesis genesis{.chain_name = std::move(name), .min_block_interval_ms = 250};
  for (std::uint8_t index = 0; index < validator_count; ++index) {
    genesis.validators.push_back({fmt::format("validator-{}", index), make_public_key(index)});
  }
  return Chain{genesis};
}

PeerMessage make_control_message(std::uint64_t sequence) { return ConsensusPeerMessage{CertificateQuery{sequence}}; }

PeerMessage make_bulk_message(std::uint64_t sequence, std::size_t size_bytes) {
  Bytes requests(size_bytes);
  for (std::size_t index = 0; index < size_bytes; index += 97)
    requests[index] = static_cast<std::uint8_t>(index + sequence);
  return MempoolPeerMessage{BatchMessage{Batch{{.expiry_ms = sequence, .requests = std::move(requests)}}}};
}

bool wait_until(const std::function<bool()>& condition) {
  const MonotonicTime deadline = read_monotonic_time() + std::chrono::seconds{30};
  while (!condition()) {
    if (read_monotonic_time() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds{1});
  }
  return true;
}

TestNode::TestNode(const TestNodeOptions& options) : chain_{make_chain(options.chain_name)} {
  std::signal(SIGPIPE, SIG_IGN);
  const crypto::PrivateKey private_key = make_private_key(options.key_index.value_or(options.self));
  auto network = make_network({chain_, options.self, *this, metrics_}, private_key, options.network);
  if (!network) throw std::runtime_error{network.error().message};
  network_ = *std::move(network);
  network_->start();
}

TestNode::~TestNode() { network_->stop(); }

void TestNode::hold_leases(PeerIndex peer) {
  const std::lock_guard lock{mutex_};
  held_peer_ = peer;
}

void TestNode::release_leases() {
  const std::lock_guard lock{mutex_};
  held_peer_.reset();
  leases_.clear();
}

std::size_t TestNode::count_link_changes(PeerIndex peer) const {
  const std::lock_guard lock{mutex_};
  return peers_.at(peer).link_change_count;
}

bool TestNode::wait_for_link_changes(PeerIndex peer, std::size_t count) const {
  return wait_until([&] { return count_link_changes(peer) >= count; });
}

std::vector<PeerMessage> TestNode::get_messages(PeerIndex peer, Lane lane) const {
  const std::lock_guard lock{mutex_};
  return peers_.at(peer).messages[lane];
}

bool TestNode::wait_for_messages(PeerIndex peer, Lane lane, std::size_t count) const {
  return wait_until([&] {
    const std::lock_guard lock{mutex_};
    return peers_.at(peer).messages[lane].size() >= count;
  });
}

std::vector<Duration> TestNode::get_round_trips() const {
  const std::lock_guard lock{mutex_};
  return round_trips_;
}

std::int64_t TestNode::get_counter(std::string_view name, std::string_view labels) {
  return metrics_.get_counter(name, "", labels).get();
}

void TestNode::handle_peer_message(PeerIndex peer, PeerMessage message, ReceiveLease lease) {
  const std::lock_guard lock{mutex_};
  if (std::get_if<EpochReport>(std::get_if<SyncPeerMessage>(&message)) == nullptr) {
    EXPECT_EQ(peers_.at(peer).link_change_count % 2, 1U) << "a message arrived while the link was down";
  }
  peers_.at(peer).messages[select_lane(message)].push_back(std::move(message));
  last_sender_ = peer;
  if (held_peer_ == peer) leases_.push_back(std::move(lease));
}

void TestNode::handle_link_change(LinkChanged change) {
  const std::lock_guard lock{mutex_};
  EXPECT_EQ(change.is_up, ++peers_.at(change.peer).link_change_count % 2 == 1) << "link events must alternate";
}

void TestNode::handle_round_trips(const RoundTripsMeasured& measurement) {
  const std::lock_guard lock{mutex_};
  round_trips_ = measurement.round_trips;
}

RawSocket::RawSocket(const Address& address, const std::string& source_host) {
  socket_.open(asio::ip::tcp::v4());
  socket_.bind({asio::ip::make_address(source_host), 0});
  socket_.connect({asio::ip::make_address(address.host), address.port});
}

void RawSocket::read_until_closed() {
  std::array<std::uint8_t, kKibibyte> buffer{};
  for (SystemError error; !error;) socket_.read_some(asio::buffer(buffer), error);
}

RawPeer::RawPeer(const Address& address, PeerIndex self, std::uint32_t protocol_version)
    : tls_context_{make_private_key(self), {make_public_key(0)}}, sockets_{RawSocket{address}, RawSocket{address}} {
  static std::uint64_t link_count = 0;
  Hello hello{.protocol_version = protocol_version, .chain_id = make_chain().get_id(), .link_id = ++link_count};
  for (const Lane lane : kLanes) {
    sessions_[lane] =
        std::make_unique<TlsSession>(tls_context_, TlsRole::client, sockets_[lane].get_socket().native_handle());
    hello.is_bulk = lane == Lane::bulk;
    EXPECT_EQ(sessions_[lane]->continue_handshake(), TlsStatus::done);
    write_plaintext(lane, encode(hello));
  }
}

void RawPeer::write_plaintext(Lane lane, ByteView plaintext) { std::ignore = sessions_[lane]->write_record(plaintext); }

}  // namespace furrow::network
