#pragma once

#include <memory>
#include <mutex>

#include "exchange/pool.h"
#include "exchange_api/changes.h"

namespace furrow::exchange {

// The configuration in the hashed state, so that a rollback and a snapshot include it. The tables stay empty until the
// first change.
class StoredConfig {
 public:
  struct Contents {
    ExchangeConfig config;
    std::optional<UpdateExchange> pending_update;  // The next block applies it.
    FURROW_RECORD(Contents, config, pending_update)
  };

  StoredConfig(state::Store& store, const ExchangeConfig& genesis_config);

  // The result is the same object while the stored contents do not change. Any thread may read a view.
  [[nodiscard]] std::shared_ptr<const Contents> read_contents(NewestLayer source);
  [[nodiscard]] std::shared_ptr<const Contents> read_contents(const state::View& view) const;
  void write_contents(const Contents& contents);

 private:
  using Chunk = std::array<std::uint8_t, state::kPageSize>;
  struct Header {
    Hash digest;
    std::uint64_t size_bytes;  // 0 for the genesis configuration.
  };
  struct Cache {
    Hash digest;
    std::shared_ptr<const Contents> contents;
  };

  template <typename Source>
  std::shared_ptr<const Contents> read_through_cache(const Source& source, Cache& cache) const;

  std::shared_ptr<const Contents> genesis_contents_;
  state::HashedTable<Header> header_;
  state::HashedTable<Chunk> chunks_;
  Cache newest_cache_;
  mutable std::mutex view_mutex_;
  mutable Cache view_cache_;
};

}  // namespace furrow::exchange
