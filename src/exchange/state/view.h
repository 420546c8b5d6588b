#pragma once

#include <memory>
#include <utility>

#include "state/page_history.h"
#include "state/undo_log.h"

namespace furrow::state {

// The immutable state as of one committed layer. Thread-safe, lock-free and copyable; it may outlive its Store. While
// a copy exists, the store retains the undo logs of every later layer, so drop it
// within a few blocks.
class View {
 public:
  // Both arguments are as of the committed layer.
  View(std::shared_ptr<const LogPin> log_pin, std::shared_ptr<const UndoLog> undo_log)
      : log_pin_{std::move(log_pin)},
        log_{&log_pin_->page_pin->pages->log},
        layer_{log_pin_->page_pin->layer},
        undo_log_{std::move(undo_log)},
        undo_pin_{undo_log_->get_committed_pin()} {}

  // Returns a copy, because a record can be overwritten at any time.
  template <typename Table>
  [[nodiscard]] typename Table::Record get(const Table& table, std::uint64_t index) const {
    return table.read_record(*log_, *undo_log_, layer_, index);
  }

  // Retains at most one version of each hashed page and nothing else, so a snapshot can hold it for minutes.
  [[nodiscard]] const SharedPagePin& get_hashed_pin() const { return log_pin_->page_pin; }

 private:
  std::shared_ptr<const LogPin> log_pin_;
  const PageLog* log_;
  LayerNumber layer_;
  std::shared_ptr<const UndoLog> undo_log_;
  std::shared_ptr<const UndoLog::Pin> undo_pin_;
};

}  // namespace furrow::state
