#pragma once

#include <gtest/gtest.h>

#include <set>

#include "component_support/component_driver.h"
#include "consensus/consensus.h"
#include "consensus/leader_schedule.h"

namespace furrow::consensus {

using namespace std::chrono_literals;

// Drives the consensus component of one validator that leads none of terms 0 to 3. The test plays everything else.
class ConsensusTest : public testing::Test {
 protected:
  ConsensusTest() {
    driver.deliver_message(BlockCommitted{{.block_id = network.chain.get_id()}});
    for (const PeerIndex peer : list_peers()) driver.deliver_message(LinkChanged{peer, true});
    driver.deliver_message(SafetyLoaded{});
  }

  [[nodiscard]] PeerIndex get_term_leader(std::uint64_t term) const {
    return schedule.get_leader(network.chain.get_first_height({term}), {});
  }
  [[nodiscard]] PeerIndex find_validator_without_early_term() const {
    const std::set<PeerIndex> leaders{get_term_leader(0), get_term_leader(1), get_term_leader(2), get_term_leader(3)};
    PeerIndex validator = 0;
    while (leaders.contains(validator)) ++validator;
    return validator;
  }
  [[nodiscard]] std::vector<PeerIndex> list_peers() const {
    std::vector<PeerIndex> peers{0, 1, 2, 3, 4, 5, 6};
    std::erase(peers, self);
    return peers;
  }
  void receive_message(PeerIndex peer, ConsensusPeerMessage message) {
    driver.deliver_message(FromPeer<ConsensusPeerMessage>{peer, std::move(message)});
  }
  template <typename Message>
  auto take_sent() {
    return driver.take_peer_messages<ConsensusPeerMessage, Message>();
  }
  void finish_fsync() {
    for (const auto& persist : driver.take_messages<StorageInput, PersistSafety>()) {
      driver.deliver_message(SafetyPersisted{persist.sequence});
    }
  }
  bool is_recovering() { return driver.take_messages<GatewayInput, ConsensusStatus>().back().is_recovering; }

  // Finishes recovery at genesis and enters term 2, the first in which the validator may vote.
  void enter_first_voting_term() {
    const std::uint64_t nonce = take_sent<CertificateQuery>().back().message.nonce;
    for (const PeerIndex peer : list_peers()) receive_message(peer, CertificateAnswer{nonce, certificates});
    certificates.highest_tc = network.certify_timeout({1}, {0});
    receive_message(leader, certificates);
    finish_fsync();
    take_sent<Suspicion>();
  }

  Proposal make_proposal(std::uint64_t height, std::vector<BatchReference> batches = {},
                         std::int64_t time_offset_ms = 0) {
    const VoteData& parent = certificates.highest_qc.data;
    const Block block{BlockContent{{height},
                                   driver.now.unix_ms + height + time_offset_ms,
                                   leader,
                                   parent.height,
                                   parent.block_id,
                                   std::move(batches),
                                   kRulesVersion,
                                   std::exchange(successor, std::nullopt)}};
    const Hash digest = hash_proposal(network.chain, block->height, block.get_digest());
    return {block, certificates, network.sign_digest(leader, digest)};
  }
  Block propose_block(std::uint64_t height, std::vector<BatchReference> batches = {}, std::int64_t time_offset_ms = 0) {
    const Proposal proposal = make_proposal(height, std::move(batches), time_offset_ms);
    receive_message(leader, proposal);
    return proposal.block;
  }
  // Batches of max_block_bytes in total, which no other `height` lists.
  [[nodiscard]] std::vector<BatchReference> make_largest_payload(std::uint8_t height) const {
    std::vector<BatchReference> batches;
    while (batches.size() * kMaxBatchBytes < network.chain.get_genesis().max_block_bytes)
      batches.push_back({Hash{{height, static_cast<std::uint8_t>(batches.size())}}, kMaxBatchBytes});
    return batches;
  }
  // Opens `term` by a TC, and makes its leader propose from then on.
  void open_term(std::uint64_t term) {
    const VoteData& parent = certificates.highest_qc.data;
    certificates.highest_tc = network.certify_timeout({term - 1}, parent.height);
    leader = schedule.get_leader(network.chain.get_first_height({term}), parent);
  }
  void certify_block(const Block& block, std::optional<ExecutionHeader> header = {}) {
    certificates = {network.certify_vote(
        {block->height, block.get_digest(), block->successor.value_or(leader), demotions, header})};
  }
  std::size_t count_votes_after_fsync() {
    finish_fsync();
    // A vote can go to its leaders and then to all peers.
    return std::ranges::count_if(take_sent<Vote>(), [&](const auto& sent) {
      return sent_vote_digests.insert(hash_vote(network.chain, sent.message.data)).second;
    });
  }
  std::size_t count_timeouts_after(Duration duration) {
    driver.advance_time(duration);
    finish_fsync();
    return take_sent<Timeout>().size();
  }
  std::size_t count_suspicions_after(Duration duration) {
    driver.advance_time(duration);
    return take_sent<Suspicion>().size();
  }
  [[nodiscard]] std::vector<PeerIndex> list_voters() const {
    std::vector<PeerIndex> voters = list_peers();
    std::erase(voters, leader);
    return voters;
  }
  std::int64_t get_count(std::string_view name, std::string_view reason) {
    return driver.metrics.get_counter(name, "", fmt::format("reason=\"{}\"", reason)).get();
  }

  TestNetwork network{7};
  LeaderSchedule schedule{network.chain};
  PeerIndex self = find_validator_without_early_term();
  PeerIndex leader = get_term_leader(2);
  ComponentDriver<ConsensusInput> driver{network, self,
                                         [](const ComponentContext& context) { return make_consensus(context, {}); }};
  std::optional<PeerIndex> successor;  // Of the next proposal.
  std::vector<Demotion> demotions;     // Of the next QCs.
  std::set<Hash> sent_vote_digests;
  Certificates certificates{make_genesis_certificate(network.chain)};
};

}  // namespace furrow::consensus
