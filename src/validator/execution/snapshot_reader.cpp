#include <map>

#include "common/assert.h"
#include "execution/execution.h"

namespace furrow::execution {
namespace {

class SnapshotReader final : public Component<SnapshotReaderInput> {
 public:
  explicit SnapshotReader(Outbox& outbox) : outbox_{outbox} {}

  void handle_message(SnapshotReaderInput message, Instant /*now*/) override {
    std::visit([this](const auto& input) { handle_input(input); }, message);
  }

 private:
  using Snapshots = std::multimap<Height, std::shared_ptr<const Snapshot>>;

  void handle_input(const HoldSnapshot& input) {
    snapshots_.emplace(input.certificate->get_committed_height(), input.snapshot);
    send_to_owner<StorageInput>(input.owner, SnapshotPinned{input.certificate, input.snapshot->read_manifest(),
                                                            input.snapshot->get_chunk_count()});
  }

  void handle_input(const ReadSnapshotChunk& input) {
    const Snapshot& snapshot = *find_snapshot(input.height)->second;
    ChunkDelta delta = input.base_height
                           ? snapshot.read_chunk_delta(input.index, *find_snapshot(*input.base_height)->second)
                           : ChunkDelta{snapshot.read_chunk(input.index)};
    send_to_owner<SnapshotWriterInput>(input.owner, SnapshotChunkRead{std::move(delta.bytes), delta.base_index});
  }

  void handle_input(const ReleaseSnapshot& input) { snapshots_.erase(find_snapshot(input.height)); }

  Snapshots::iterator find_snapshot(Height height) {
    const auto found = snapshots_.find(height);
    FURROW_ASSERT(found != snapshots_.end(), "height {} is not pinned", height);
    return found;
  }

  template <typename StorageComponentInput, typename Message>
  void send_to_owner(SnapshotOwner owner, Message message) {
    if (owner == SnapshotOwner::storage) return outbox_.send<StorageComponentInput>(std::move(message));
    outbox_.send<SyncInput>(std::move(message));
  }

  Outbox& outbox_;
  Snapshots snapshots_;
};

}  // namespace

std::unique_ptr<Component<SnapshotReaderInput>> make_snapshot_reader(const ComponentContext& context) {
  return std::make_unique<SnapshotReader>(context.outbox);
}

}  // namespace furrow::execution
