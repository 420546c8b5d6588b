// The input is offered as a manifest and as a chunk. Whatever is accepted must restore the certified state.

#include "common/assert.h"
#include "common/codec.h"
#include "state_fixture.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace furrow;
  static state::HashedStore source;
  static const Hash state_hash = source.add_layer({{1, 2}});
  const state::SnapshotManifest manifest = source.hasher.get_manifest();
  const ByteView input{data, size};
  if (state::verify_manifest(input, state_hash)) {
    FURROW_ASSERT(std::ranges::equal(input, encode(manifest)), "a second manifest of {} bytes is accepted", size);
  }
  state::HashedStore target;
  target.store.open_layer();
  const bool is_restored = state::restore_chunk(target.store, manifest.chunks.front(), input).has_value();
  const Hash restored_hash = target.hasher.apply_delta(target.store.seal_layer());
  FURROW_ASSERT(restored_hash == (is_restored ? state_hash : Hash{}), "is_restored={} state_hash={}", is_restored,
                restored_hash);
  return 0;
}
