#pragma once

#include "v4/exchange.h"
#include "v4/request_log.h"
#include "v4/v3_genesis.h"

namespace furrow::frozen::rules::v4 {

// The state under rules versions 3 and 4. The order of the members defines the layout of the hashed state.
struct ChainState {
  ChainState(v3::Genesis chain_genesis, state::Store& store, std::uint64_t hash_seed)
      : genesis{std::move(chain_genesis)},
        version{store, 1},
        request_log{store, genesis.max_request_lifetime_ms, SeededHasher{hash_seed}},
        exchange{genesis.exchange, store, hash_seed} {}

  // Requires an open layer.
  void execute_block(const DecodedBlock& block, const ReceiptConsumer& add_receipt);
  // Describes the newest layer.
  [[nodiscard]] StateRecords export_records();

  const v3::Genesis genesis;
  state::HashedTable<StateVersion> version;
  RequestLog<RequestBucket> request_log;
  Exchange exchange;
};

}  // namespace furrow::frozen::rules::v4
