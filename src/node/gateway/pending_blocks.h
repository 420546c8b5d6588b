#pragma once

#include <map>
#include <set>

#include "gateway/transport/client.h"

namespace furrow::gateway {

// Remembers who was told about each uncommitted block, so that each of them hears of its retraction. It holds one entry
// per shadow state, so execution's limit bounds it. For the I/O thread only.
class PendingBlocks {
 public:
  void add_block(Height height, const Hash& block_id) { recipients_.try_emplace({height, block_id}); }

  // Returns false if the block is no longer pending, in which case the client must not be told of it.
  [[nodiscard]] bool add_recipient(Height height, const Hash& block_id, const SharedClient& client) {
    const auto entry = recipients_.find({height, block_id});
    if (entry != recipients_.end()) entry->second.insert(client);
    return entry != recipients_.end();
  }

  void retract_block(Height height, const Hash& block_id) {
    const auto entry = recipients_.extract({height, block_id});
    if (!entry) return;
    OutgoingFrame frame{RetractedFrame{block_id}};
    for (const SharedClient& client : entry.mapped()) client->send_shared_frame(frame);
  }

  // Forgets the committed block, and retracts every other block at or below its height.
  void handle_commit(const ExecutionHeader& header) {
    recipients_.erase({header.height, header.block_id});
    while (!recipients_.empty() && recipients_.begin()->first.first <= header.height) {
      const auto [height, block_id] = recipients_.begin()->first;
      retract_block(height, block_id);
    }
  }

 private:
  std::map<std::pair<Height, Hash>, std::set<SharedClient>> recipients_;
};

}  // namespace furrow::gateway
