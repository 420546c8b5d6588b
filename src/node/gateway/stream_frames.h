#pragma once

#include "gateway/client.h"
#include "gateway/event_filter.h"
#include "gateway/results_reader.h"

// Turns blocks into the frames of many subscriptions at once: each block is decoded once, and equal frames are shared.
namespace furrow::gateway {

// The fields of a subscription that determine its next frame.
struct StreamPosition {
  Stream stream;
  std::optional<StreamKey> key;  // Absent while the account does not exist.
  Height cursor;                 // The first height that no frame has covered.
  bool send_proofs = false;
  bool operator==(const StreamPosition&) const = default;
};

using SharedFrame = std::shared_ptr<OutgoingFrame>;

// The frames of one block.
class StreamFrameFactory {
 public:
  // Every position that is passed later must first be added, before decode_events.
  void add_position(const StreamPosition& position);
  void decode_events(const ResultPages& pages) { filter_events(pages, contents_); }

  [[nodiscard]] bool has_content(const StreamPosition& position) const { return !get_content(position).is_empty(); }
  [[nodiscard]] SharedFrame get_committed_frame(const StreamPosition& position, const ProvenResults& block);
  [[nodiscard]] SharedFrame get_pending_frame(const StreamPosition& position, Height height, const Hash& block_id);

 private:
  struct CachedFrame {
    StreamPosition position;
    SharedFrame frame;
  };

  [[nodiscard]] const StreamContent& get_content(const StreamPosition& position) const;
  // Returns the frame for `position`, which is null if it has not been built.
  [[nodiscard]] SharedFrame& find_frame(const StreamPosition& position);

  StreamContents contents_;
  boost::unordered_flat_map<std::tuple<StreamKey, Height, bool>, CachedFrame> frames_;
};

// A subscription that is behind the committed height, and what one pass over the history produced for it.
struct CatchUp {
  StreamPosition position;
  FrameFormat format{};
  std::vector<SharedFrame> frames;  // Encoded in `format`.
  std::optional<Error> error;       // The block at position.cursor cannot be read.
};

// Reads from `first_height` towards `last_height`, which has a block, for one ReadBudget. Advances each of `catch_ups`
// whose cursor is in the range read; none may have a cursor below `first_height`. Blocks on the disk.
void read_history_slice(ResultsReader& reader, Height first_height, Height last_height, std::span<CatchUp> catch_ups);

}  // namespace furrow::gateway
