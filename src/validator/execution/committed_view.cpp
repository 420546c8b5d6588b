#include "execution/committed_view.h"

#include "common/assert.h"

namespace furrow::execution {
namespace {

class PinnedSnapshot final : public Snapshot {
 public:
  PinnedSnapshot(state::SnapshotManifest manifest, state::SharedPagePin hashed_pin)
      : manifest_{std::move(manifest)}, hashed_pin_{std::move(hashed_pin)} {}

  [[nodiscard]] Bytes read_manifest() const override { return encode(manifest_); }
  [[nodiscard]] std::uint32_t get_chunk_count() const override {
    return static_cast<std::uint32_t>(manifest_.chunks.size());
  }
  [[nodiscard]] Bytes read_chunk(std::uint32_t index) const override {
    FURROW_ASSERT(index < manifest_.chunks.size(), "index={} chunk_count={}", index, manifest_.chunks.size());
    return state::read_chunk(*hashed_pin_, manifest_.chunks[index].position);
  }
  [[nodiscard]] ChunkDelta read_chunk_delta(std::uint32_t index, const Snapshot& base) const override {
    const auto& pinned_base = dynamic_cast<const PinnedSnapshot&>(base);
    const std::vector<state::ChunkDescriptor>& base_chunks = pinned_base.manifest_.chunks;
    const auto& [position, digest] = manifest_.chunks.at(index);
    const auto base_chunk = std::ranges::lower_bound(base_chunks, position, {}, &state::ChunkDescriptor::position);
    if (base_chunk == base_chunks.end() || base_chunk->position != position) return {read_chunk(index)};
    return {base_chunk->digest == digest ? Bytes{}
                                         : state::read_chunk(*hashed_pin_, position, pinned_base.hashed_pin_.get()),
            static_cast<std::uint32_t>(base_chunk - base_chunks.begin())};
  }

 private:
  state::SnapshotManifest manifest_;
  state::SharedPagePin hashed_pin_;
};

class PinnedProver final : public StateProver {
 public:
  PinnedProver(state::StateTree tree, state::SharedPagePin hashed_pin, std::vector<state::PageIndex> pages)
      : tree_{std::move(tree)}, hashed_pin_{std::move(hashed_pin)}, pages_{std::move(pages)} {}

  [[nodiscard]] std::uint32_t get_part_count() const override { return count_proof_parts(pages_.size()); }
  [[nodiscard]] StateProof prove_part(std::uint32_t part_index) const override {
    return make_state_proof(tree_, *hashed_pin_, pages_, part_index);
  }

 private:
  state::StateTree tree_;
  state::SharedPagePin hashed_pin_;
  std::vector<state::PageIndex> pages_;
};

class CommittedView final : public CommittedState {
 public:
  CommittedView(const ExecutionHeader& header, state::StateTree tree, state::View view,
                std::shared_ptr<const exchange::ExchangeReader> exchange, RequestLookup find_request)
      : header_{header},
        tree_{std::move(tree)},
        view_{std::move(view)},
        exchange_{std::move(exchange)},
        find_request_{std::move(find_request)} {}

  [[nodiscard]] const ExecutionHeader& get_header() const override { return header_; }
  [[nodiscard]] const exchange::ExchangeReader& get_exchange() const override { return *exchange_; }
  [[nodiscard]] std::optional<Height> find_request_height(const RequestId& request_id) const override {
    return find_request_(view_, request_id);
  }
  [[nodiscard]] std::shared_ptr<const Snapshot> create_snapshot() const override {
    return std::make_shared<const PinnedSnapshot>(tree_.read_manifest(), view_.get_hashed_pin());
  }
  [[nodiscard]] Result<SharedProver, ProofRefusal> create_prover(const exchange::StateQuery& query) const override {
    auto pages = exchange_->list_proof_pages(query);
    FURROW_RETURN_IF_ERROR(pages);
    return std::make_shared<const PinnedProver>(tree_, view_.get_hashed_pin(), std::move(*pages));
  }

 private:
  ExecutionHeader header_;
  state::StateTree tree_;
  state::View view_;
  std::shared_ptr<const exchange::ExchangeReader> exchange_;
  RequestLookup find_request_;
};

}  // namespace

SharedState make_committed_state(const ExecutionHeader& header, state::StateTree tree, state::View view,
                                 std::shared_ptr<const exchange::ExchangeReader> exchange, RequestLookup find_request) {
  return std::make_shared<const CommittedView>(header, std::move(tree), std::move(view), std::move(exchange),
                                               std::move(find_request));
}

}  // namespace furrow::execution
