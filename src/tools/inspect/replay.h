#pragma once

#include <functional>

#include "messages/committed_state.h"
#include "storage/recovery.h"

namespace furrow::inspect {

inline constexpr HeightRange kAllHeights{{}, {std::numeric_limits<std::uint64_t>::max()}};

using CommitVisitor = std::function<void(std::vector<CommittedBlock>&, const QuorumCertificate&)>;

// Visits the readable commits that hold `heights`, in order, skipping gaps. The last may extend past `heights.last`.
void for_each_commit(const storage::History& history, HeightRange heights, const CommitVisitor& visit);

// Executes the stored blocks up to `height`, starting from the snapshot if it is at or below `height` and from genesis
// otherwise. Fails if a block is missing or a result differs from its stored header.
[[nodiscard]] Result<SharedState> compute_state(const Chain& chain, const storage::RecoveredDirectory& directory,
                                                Height height);

}  // namespace furrow::inspect
