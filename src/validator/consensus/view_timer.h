#pragma once

#include "common/deadline.h"
#include "messages/link_table.h"

namespace furrow::consensus {

// Decides when a term has gone too long without a commit. Only a commit or a TC restarts it: if every QC did, a faulty
// leader could hold its term for three timeouts without committing anything.
class ViewTimer {
 public:
  ViewTimer(const Chain& chain, const LinkTable& links) : chain_{chain}, links_{links} {}

  // `has_term_ended` tells whether a TC had already ended the term of the committing QC.
  void restart_after_commit(MonotonicTime now, bool has_term_ended);
  void restart_after_view_change(MonotonicTime now);

  // The time that a vote waits for this validator's own execution and disk is not the leader's fault and does not
  // count, up to a limit. Otherwise an overloaded network would add view changes to its load.
  void begin_local_wait(MonotonicTime now);
  void end_local_wait(MonotonicTime now);

  [[nodiscard]] bool has_expired(NextDeadline& deadline);
  [[nodiscard]] Duration get_timeout() const;

 private:
  void restart(MonotonicTime now);
  [[nodiscard]] Duration compute_base_timeout() const;
  [[nodiscard]] std::size_t count_growth_steps() const;

  const Chain& chain_;
  const LinkTable& links_;
  MonotonicTime start_time_;
  std::optional<MonotonicTime> local_wait_start_time_;
  Duration local_wait_{};
  bool follows_view_change_ = false;
  bool has_expired_ = false;
  // Terms in a row that ran into the timeout. It cannot grow without a quorum, because only a TC ends such a term.
  std::size_t expired_term_count_ = 0;
  // A commit from a term that had expired shows that the nearest quorum is not the one that votes. For this many more
  // commits, the timeout may be longer.
  std::size_t extended_commit_count_ = 0;
  // Growth outlasts a commit and decays with this count. Otherwise a network that stays slow would need f expired terms
  // again for each commit.
  std::size_t grown_commit_count_ = 0;
};

}  // namespace furrow::consensus
