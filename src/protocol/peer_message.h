#pragma once

#include "protocol/consensus_records.h"
#include "protocol/mempool_records.h"
#include "protocol/sync_records.h"

namespace furrow {

// Peers compare it when they connect. Raise it with any change to PeerMessage's encoding or to a consensus rule.
inline constexpr std::uint32_t kPeerProtocolVersion = 2;

using PeerMessage = std::variant<ConsensusPeerMessage, MempoolPeerMessage, SyncPeerMessage>;

// Each pair of peers has one ordered byte stream per lane, so that consensus never queues behind bulk data.
enum class Lane : std::uint8_t { control, bulk };

[[nodiscard]] inline Lane select_lane(const PeerMessage& message) {
  if (const auto* mempool_message = std::get_if<MempoolPeerMessage>(&message)) {
    const bool has_requests = std::holds_alternative<BatchMessage>(*mempool_message) ||
                              std::holds_alternative<RelayedBatch>(*mempool_message) ||
                              std::holds_alternative<ForwardedRequests>(*mempool_message);
    return has_requests ? Lane::bulk : Lane::control;
  }
  return std::holds_alternative<SyncPeerMessage>(message) ? Lane::bulk : Lane::control;
}

// Larger encoded messages are refused by the receiver.
inline constexpr std::size_t kMaxControlMessageBytes = 512 * kKibibyte;
inline constexpr std::size_t kMaxBulkMessageBytes = 4 * kMebibyte;

}  // namespace furrow
