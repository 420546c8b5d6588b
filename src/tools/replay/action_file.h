#pragma once

#include <istream>

#include "common/result.h"
#include "exchange_api/actions.h"

// docs/replay.md specifies the file.
namespace furrow::replay {

struct ActionRow {
  std::size_t line_number = 0;
  std::string account;
  exchange::Action action;
};

// An error names the line, the column and the value.
[[nodiscard]] Result<std::vector<ActionRow>> read_action_rows(std::istream& input);

}  // namespace furrow::replay
