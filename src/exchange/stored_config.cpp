#include "exchange/stored_config.h"

#include "common/assert.h"
#include "common/codec.h"
#include "crypto/sha256.h"

namespace furrow::exchange {
namespace {

// A market or its update has under half a page, and the keys have under 32 pages.
constexpr std::uint64_t kChunkCount = ((kMaxMarketCount + kMaxChangedMarketCount) / 2) + 32;

}  // namespace

StoredConfig::StoredConfig(state::Store& store, const ExchangeConfig& genesis_config)
    : genesis_contents_{std::make_shared<const Contents>(Contents{genesis_config})},
      header_{store, 1},
      chunks_{store, kChunkCount} {}

template <typename Source>
std::shared_ptr<const StoredConfig::Contents> StoredConfig::read_through_cache(const Source& source,
                                                                               Cache& cache) const {
  const Header header = source.get(header_, 0);
  if (header.size_bytes == 0) return genesis_contents_;
  if (cache.digest != header.digest) {
    Bytes bytes;
    for (std::uint64_t index = 0; bytes.size() < header.size_bytes; ++index)
      std::ranges::copy(source.get(chunks_, index), std::back_inserter(bytes));
    auto contents = decode<Contents>(ByteView{bytes}.first(header.size_bytes));
    FURROW_ASSERT(contents.has_value(), "the stored configuration {} is malformed", header.digest);
    cache = {header.digest, std::make_shared<const Contents>(*std::move(contents))};
  }
  return cache.contents;
}

std::shared_ptr<const StoredConfig::Contents> StoredConfig::read_contents(NewestLayer source) {
  return read_through_cache(source, newest_cache_);
}

std::shared_ptr<const StoredConfig::Contents> StoredConfig::read_contents(const state::View& view) const {
  const std::scoped_lock lock{view_mutex_};
  return read_through_cache(view, view_cache_);
}

void StoredConfig::write_contents(const Contents& contents) {
  Bytes bytes = encode(contents);
  const std::uint64_t old_size_bytes = header_.get(0).size_bytes;
  header_.mutate(0) = {crypto::compute_sha256(bytes), bytes.size()};
  bytes.resize(std::max(bytes.size(), old_size_bytes));
  for (std::size_t offset = 0; offset < bytes.size(); offset += sizeof(Chunk)) {
    Chunk& chunk = chunks_.mutate(offset / sizeof(Chunk)) = {};
    std::ranges::copy(ByteView{bytes}.subspan(offset, std::min(sizeof(Chunk), bytes.size() - offset)), chunk.begin());
  }
}

}  // namespace furrow::exchange
