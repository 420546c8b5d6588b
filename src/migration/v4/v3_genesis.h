#pragma once

#include "protocol/genesis.h"
#include "v4/config.h"

// The genesis of format_version 3, with the defaults of that version. Its JSON form defines the chain id.
namespace furrow::frozen::rules::v3 {

inline constexpr std::uint32_t kVersion = 3;  // Of the genesis and of its first rules.

struct Validator {
  std::string name;
  PublicKey public_key;
  FURROW_RECORD(Validator, name, public_key)
};

struct Genesis {
  std::uint32_t format_version = kVersion;
  std::string chain_name;
  std::vector<Validator> validators;
  CommitRule commit_rule = CommitRule::three_chain;
  std::uint32_t block_interval_ms = 250;
  std::uint32_t min_block_interval_ms = 5;
  std::uint32_t term_length = 4;
  std::uint32_t max_clock_skew_ms = 2'000;
  std::uint32_t max_round_trip_ms = 250;
  std::uint32_t max_request_lifetime_ms = 60'000;
  std::uint32_t max_block_bytes = 24 * kMebibyte;
  std::uint32_t max_uncommitted_bytes = 96 * kMebibyte;
  std::uint32_t max_block_actions = 600'000;
  exchange::ExchangeConfig exchange;
  FURROW_RECORD(Genesis, format_version, chain_name, validators, commit_rule, block_interval_ms, min_block_interval_ms,
                term_length, max_clock_skew_ms, max_round_trip_ms, max_request_lifetime_ms, max_block_bytes,
                max_uncommitted_bytes, max_block_actions, exchange)
};

}  // namespace furrow::frozen::rules::v3
