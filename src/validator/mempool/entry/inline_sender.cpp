#include "mempool/entry/inline_sender.h"

namespace furrow::mempool {

using Entry = OpenRequests::Entry;

void InlineSender::follow_branch() {
  const std::optional<ProposalScheduled>& schedule = view_.rounds.get_schedule();
  if (!schedule || requests_.get_entries().empty()) return;
  const auto batches = index_.index_blocks(schedule->uncommitted_blocks);
  for (Entry& entry : requests_.get_entries()) {
    // It has never been sent, and neither has any later one.
    if (!entry.fingerprint) return;
    const InlineIndex::IndexedBatch* const batch = find_request(batches, *entry.fingerprint);
    // Its block was abandoned, and the leader must get it before the later requests that it already has.
    if (entry.is_listed && batch == nullptr) restart_stream();
    entry.is_listed = batch != nullptr;
    if (batch != nullptr) listing_digest_ = batch->digest;
  }
}

void InlineSender::handle_new_link(PeerIndex peer) {
  if (stream_ && stream_->leader == peer) restart_stream();
}

void InlineSender::remove_committed_requests(const Block& block) {
  const InlineIndex::IndexedBatch* const batch = index_.index_block(block);
  if (batch == nullptr) return;
  requests_.remove_entries(
      [&](const Entry& entry) { return entry.fingerprint && batch->fingerprints.contains(*entry.fingerprint); });
}

Hash InlineSender::find_previous_digest() const {
  if (std::ranges::any_of(requests_.get_entries(), &Entry::is_listed)) return listing_digest_;
  return view_.pool.get_newest_digest(view_.context.self);
}

// Further requests would probably be broadcast too, and on a slow link the votes would queue behind them.
bool InlineSender::is_stalled() const {
  const MonotonicTime wait_start_time =
      std::max(view_.rounds.get_height_start_time(), requests_.find_oldest_unlisted()->accept_time);
  return send_time_ > wait_start_time + view_.rounds.get_listing_timeout();
}

std::optional<std::pair<PeerIndex, InlineRequests>> InlineSender::take_due_message(bool is_major_sender,
                                                                                   NextDeadline& deadline) {
  const std::optional<ProposalScheduled>& schedule = view_.rounds.get_schedule();
  if (!schedule) return std::nullopt;
  const Stream stream{schedule->leader, view_.context.chain.get_term(schedule->height)};
  const bool is_first = stream_ != stream;
  const auto needs_sending = [&](const Entry& entry) { return !entry.is_listed && (is_first || !entry.is_sent); };
  if (std::ranges::none_of(requests_.get_entries(), needs_sending)) return std::nullopt;
  if (!is_first && is_stalled()) return std::nullopt;
  if (stream.leader != view_.context.self &&
      !(view_.links.is_up(stream.leader) &&
        deadline.poll_timer(view_.rounds.get_next_send_time(send_time_, is_major_sender)))) {
    return std::nullopt;
  }

  Writer writer;
  for (Entry& entry : requests_.get_entries()) {
    if (!needs_sending(entry)) continue;
    write_value(writer, entry.request.bytes);
    if (!entry.fingerprint) entry.fingerprint = index_.compute_fingerprint(entry.request.bytes);
    entry.is_duplicate = entry.is_duplicate || index_.is_committed_above(*entry.fingerprint, {});
    entry.is_sent = true;
  }
  stream_ = stream;
  send_time_ = deadline.get_now();
  return std::pair{stream.leader,
                   InlineRequests{stream.term, is_first ? std::optional{find_previous_digest()} : std::nullopt,
                                  writer.take_bytes(), index_.get_committed_height()}};
}

}  // namespace furrow::mempool
