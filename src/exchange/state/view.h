#pragma once

#include <memory>
#include <utility>

#include "state/layer_chain.h"
#include "state/undo_log.h"

namespace furrow::state {

// The immutable state as of one committed layer. Thread-safe, lock-free and copyable; it may outlive its Store. While
// a copy exists, the store retains the hashed pages that it reads and the undo log of every later layer, so drop it
// within a few blocks.
class View {
 public:
  // Both arguments are as of the committed layer.
  View(SharedPin hashed_pin, std::shared_ptr<const UndoLog> undo_log)
      : hashed_pin_{std::move(hashed_pin)}, undo_log_{std::move(undo_log)}, undo_pin_{undo_log_->get_committed_pin()} {}

  // Returns a copy, because a derived record can be overwritten at any time.
  template <typename Table>
  [[nodiscard]] typename Table::Record get(const Table& table, std::uint64_t index) const {
    return table.read_record(*hashed_pin_, *undo_log_, index);
  }

  // Retains at most one version of each hashed page and nothing else, so a snapshot can hold it for minutes.
  [[nodiscard]] const SharedPin& get_hashed_pin() const { return hashed_pin_; }

 private:
  SharedPin hashed_pin_;
  std::shared_ptr<const UndoLog> undo_log_;
  std::shared_ptr<const UndoLog::Pin> undo_pin_;
};

}  // namespace furrow::state
