#include "node/tracer.h"

namespace furrow::node {
namespace {

// Derives the events of one message.
struct EventCollector {
  PeerIndex self = 0;
  bool is_sent_to_peer = false;
  PeerIndex peer = 0;  // The sender or the first recipient.
  std::vector<Tracer::Event> events;

  void add_events(const auto& /*untraced_message*/) {}

  template <typename... Messages>
  void add_events(const std::variant<Messages...>& message) {
    std::visit([this](const auto& alternative) { this->add_events(alternative); }, message);
  }

  template <typename Message>
  void add_events(const FromPeer<Message>& input) {
    peer = input.peer;
    add_events(input.message);
  }

  // A vote and a commit each pass through two inboxes, of which one counts.
  void add_events(const AuthenticatorInput& input) {
    const auto* const received = std::get_if<FromPeer<ConsensusPeerMessage>>(&input);
    if (const auto* const vote = received == nullptr ? nullptr : std::get_if<Vote>(&received->message))
      events.push_back({"vote_received", vote->data.height, received->peer});
  }

  void add_events(const StorageInput& input) {
    if (const auto* const store = std::get_if<StoreBlock>(&input)) add_payload_events(store->full_block);
    const auto* const persist = std::get_if<PersistSafety>(&input);
    if (persist != nullptr) events.push_back({"fsync_requested", persist->record.last_voted_height});
  }

  void add_events(const Proposal& proposal) {
    std::size_t inline_bytes = 0;
    for (const Batch& batch : proposal.inline_batches) inline_bytes += batch.get_encoded_size();
    events.push_back(
        {is_sent_to_peer ? "proposal_sent" : "proposal_received", proposal.block->height, peer, inline_bytes});
  }

  void add_events(const Vote& vote) {
    if (is_sent_to_peer) events.push_back({"vote_sent", vote.data.height, peer});
  }

  void add_events(const Timeout& timeout) {
    if (is_sent_to_peer) events.push_back({"timeout_sent", timeout.certificates.highest_qc.data.height});
  }

  void add_events(const SelectPayload& request) { events.push_back({"payload_requested", request.height}); }

  void add_events(const BlockProposed& proposed) {
    const BlockContent& block = *proposed.block;
    events.push_back({"proposal_accepted", block.height, block.proposer, block.get_payload_bytes()});
  }

  void add_events(const SafetyPersisted& /*persisted*/) { events.push_back({"fsync_done"}); }
  void add_events(const ShadowExecuted& executed) { events.push_back({"executed", executed.height}); }
  void add_events(const BlockExecuted& executed) { events.push_back({"hashed", executed.header.height}); }

  void add_events(const CommitCertified& commit) {
    const QuorumCertificate& certificate = *commit.certificate;
    events.push_back({"certified", certificate.data.height, 0, certificate.get_committed_height().value});
  }

  void add_events(const StoreCommit& commit) {
    for (const ExecutedBlock& block : commit.blocks) events.push_back({"committed", block.committed.header.height});
  }

  void add_events(const SubmitRequests& submission) {
    for (const SubmitRequests::Entry& entry : submission.entries)
      add_request_event({"request_accepted"}, entry.request.bytes);
  }

  void add_events(const InlineRequests& message) {
    for_each_encoded<ByteView>(message.requests, [this](ByteView request) {
      add_request_event({is_sent_to_peer ? "request_sent" : "request_received", {}, peer}, request);
    });
  }

  void add_events(const BatchMessage& message) { add_broadcast_events(message.batch); }
  void add_events(const RelayedBatch& message) { add_broadcast_events(message.batch); }

  void add_broadcast_events(const Batch& batch) {
    if (is_sent_to_peer && batch->author == self) add_batch_events({"request_broadcast"}, batch);
  }

  void add_payload_events(const FullBlock& full_block) {
    const Height height = full_block.block->height;
    events.push_back({"payload_complete", height});
    if (full_block.block->proposer != self) return;
    for (const Batch& batch : full_block.batches) add_batch_events({"request_included", height}, batch);
  }

  void add_batch_events(const Tracer::Event& event, const Batch& batch) {
    for_each_request(*batch, [&](ByteView request) { add_request_event(event, request); });
  }

  void add_request_event(Tracer::Event event, ByteView request) {
    constexpr unsigned kDiscardedBitCount = 24;
    if (request.size() < Signature::size()) return;
    std::uint64_t prefix = 0;
    std::memcpy(&prefix, request.last(Signature::size()).data(), sizeof prefix);
    event.value = prefix >> kDiscardedBitCount;
    if (prefix % Tracer::kRequestSamplingPeriod == 0) events.push_back(event);
  }
};

}  // namespace

Tracer::Tracer(PeerIndex self, MetricRegistry& metrics)
    : self_{self},
      dropped_count_{
          metrics.get_counter("trace_dropped_events_total", "Events that the trace's buffer had no room for.")} {}

void Tracer::trace_envelope(const Envelope& envelope, MonotonicTime now) {
  EventCollector collector{.self = self_};
  collector.add_events(envelope);
  append_events(collector.events, now);
}

void Tracer::trace_sent_message(std::span<const PeerIndex> peers, const PeerMessage& message, MonotonicTime now) {
  if (peers.empty()) return;
  EventCollector collector{.self = self_, .is_sent_to_peer = true, .peer = peers.front()};
  collector.add_events(message);
  append_events(collector.events, now);
}

void Tracer::append_events(std::span<Event> events, MonotonicTime now) {
  if (events.empty()) return;
  const std::lock_guard lock{mutex_};
  for (Event& event : events) {
    event.time = now;
    if (events_.size() < kEventCapacity) {
      events_.push_back(event);
    } else {
      dropped_count_.add();
    }
  }
}

std::string Tracer::take_lines(Duration clock_offset) {
  std::unique_lock lock{mutex_};
  const std::vector<Event> events = std::exchange(events_, {});
  lock.unlock();
  std::string lines;
  for (const Event& event : events) {
    const std::chrono::duration<double, std::milli> time = event.time.time_since_epoch() + clock_offset;
    lines +=
        fmt::format("{:.2f} {} {} {} {} {}\n", time.count(), self_, event.name, event.height, event.peer, event.value);
  }
  return lines;
}

}  // namespace furrow::node
