#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "gateway/queries/results_reader.h"
#include "gateway/streams/event_filter.h"
#include "gateway/transport/client.h"

// Turns blocks into the frames of many subscriptions at once: each block is decoded once, and equal frames are shared.
namespace furrow::gateway {

// The fields of a subscription that determine its next frame.
struct StreamPosition {
  Stream stream;
  StreamKey key;
  Height cursor;  // The first height that no frame has covered.
  bool send_proofs = false;
  bool operator==(const StreamPosition&) const = default;
};

// The frames of one block.
class StreamBlock {
 public:
  // An uncommitted `block` has only a height and a block id.
  StreamBlock(ProvenResults block, StreamContents contents)
      : block_{std::move(block)}, contents_{std::move(contents)} {}

  [[nodiscard]] bool is_committed() const { return block_.results != nullptr; }
  [[nodiscard]] const ExecutionHeader& get_header() const { return block_.header; }
  [[nodiscard]] const StreamContents& get_contents() const { return contents_; }

  [[nodiscard]] SharedFrame get_committed_frame(const StreamPosition& position);
  [[nodiscard]] SharedFrame get_pending_frame(const StreamPosition& position);
  [[nodiscard]] const SharedFrame& get_finality_frame();

 private:
  struct CachedFrame {
    StreamPosition position;
    SharedFrame frame;
  };

  // Returns the frame for `position`, which is null if it has not been built.
  [[nodiscard]] SharedFrame& find_frame(const StreamPosition& position);

  ProvenResults block_;
  StreamContents contents_;
  // One frame per key and form, so that clients with different cursors cannot multiply the memory.
  boost::unordered_flat_map<std::pair<StreamKey, bool>, CachedFrame> frames_;
  std::size_t cached_proof_bytes_ = 0;
  SharedFrame finality_frame_;
};

// A subscription that is behind the committed height, and what one pass over the history produced for it.
struct CatchUp {
  StreamPosition position;
  FrameFormat format{};
  const void* connection_id = nullptr;
  std::size_t max_frame_bytes = 0;  // For all subscriptions of the connection together.
  bool is_summed = false;           // Whether the book's changes in all blocks of the pass go into one frame.
  std::vector<SharedFrame> frames;  // Encoded in `format`.
  std::optional<Error> error;       // The block at position.cursor cannot be read.
  // The finality frames of the blocks of the first and the last of `frames`.
  SharedFrame first_finality;
  SharedFrame last_finality;
};

// Reads a bounded slice from the cursor of the first of `catch_ups` towards `last_height`, which has a block. The
// others, whose cursors are not lower, advance too. Each connection's frames end with the one that reaches
// `max_frame_bytes`, and those of the others together are limited too. Blocks on the disk.
void read_history_slice(ResultsReader& reader, Height last_height, std::span<CatchUp> catch_ups);

}  // namespace furrow::gateway
