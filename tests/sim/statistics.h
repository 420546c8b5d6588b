#pragma once

#include <algorithm>
#include <cstdint>

#include "common/record.h"

namespace furrow::sim {

// What runs exercised. Members whose names start with "max_" combine by maximum, the others by sum.
struct Statistics {
  std::uint64_t events = 0;
  std::uint64_t simulated_ms = 0;
  std::uint64_t committed_blocks = 0;
  std::uint64_t discarded_shadow_states = 0;
  std::uint64_t process_starts = 0;
  std::uint64_t disk_losses = 0;
  std::uint64_t snapshot_restores = 0;
  std::uint64_t equivocation_reports = 0;
  std::uint64_t epochs = 0;
  std::uint64_t replaced_keys = 0;
  std::uint64_t exchange_changes = 0;
  std::uint64_t rules_activations = 0;
  std::uint64_t hidden_certificates = 0;
  std::uint64_t executed_requests = 0;
  std::uint64_t refused_requests = 0;
  std::uint64_t invalid_signatures = 0;
  std::uint64_t rejected_false_replies = 0;
  std::uint64_t fills = 0;
  std::uint64_t liquidations = 0;
  std::uint64_t funding_events = 0;
  // Heals without, then with, Byzantine validators, and the wall time until the commit of a new order.
  std::uint64_t heals = 0;
  std::uint64_t max_resume_ms = 0;
  std::uint64_t byzantine_heals = 0;
  std::uint64_t max_byzantine_resume_ms = 0;
  // Periods without faults other than the Byzantine validators.
  std::uint64_t stable_phases = 0;
  std::uint64_t max_order_gap_ms = 0;
  std::uint64_t max_order_latency_ms = 0;
  std::uint64_t byzantine_demotions = 0;
  std::uint64_t honest_demotions = 0;
  std::uint64_t hand_overs = 0;
  std::uint64_t quorum_hand_overs = 0;
  std::uint64_t hand_over_suspensions = 0;
  std::uint64_t max_block_kib = 0;
  std::uint64_t max_heap_mib = 0;
  FURROW_RECORD(Statistics, events, simulated_ms, committed_blocks, discarded_shadow_states, process_starts,
                disk_losses, snapshot_restores, equivocation_reports, epochs, replaced_keys, exchange_changes,
                rules_activations, hidden_certificates, executed_requests, refused_requests, invalid_signatures,
                rejected_false_replies, fills, liquidations, funding_events, heals, max_resume_ms, byzantine_heals,
                max_byzantine_resume_ms, stable_phases, max_order_gap_ms, max_order_latency_ms, byzantine_demotions,
                honest_demotions, hand_overs, quorum_hand_overs, hand_over_suspensions, max_block_kib, max_heap_mib)
};

inline void raise_maximum(std::uint64_t& maximum, std::uint64_t value) { maximum = std::max(maximum, value); }

}  // namespace furrow::sim
