#pragma once

#include <functional>

#include "json/json.h"
#include "messages/committed_state.h"
#include "storage/recovery.h"

// Each function passes one JSON object per line of output to `write_line`. docs/storage.md describes the objects.
namespace furrow::inspect {

using LineWriter = std::function<void(const json::Value&)>;

enum class BlockDetail : std::uint8_t { with_requests, without_requests };

// Committed blocks in order, and then the stored blocks above the last commit. Missing heights are left out.
void export_blocks(const Chain& chain, const storage::RecoveredDirectory& directory, HeightRange heights,
                   BlockDetail detail, const LineWriter& write_line);
void export_results(const storage::RecoveredDirectory& directory, HeightRange heights, const LineWriter& write_line);
// The proposals and votes that this validator signed, in the order in which it signed them.
[[nodiscard]] Result<void> export_statements(const storage::RecoveredDirectory& directory, HeightRange heights,
                                             const LineWriter& write_line);
void export_equivocations(const storage::RecoveredDirectory& directory, const LineWriter& write_line);
void export_state(const CommittedState& state, const LineWriter& write_line);

}  // namespace furrow::inspect
