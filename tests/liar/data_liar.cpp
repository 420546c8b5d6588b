#include "liar/data_liar.h"

#include "liar/corruption.h"

namespace furrow::liar {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kFalseSubmissionId = std::numeric_limits<std::uint64_t>::max();
constexpr std::size_t kMaxRecordedRequestCount = 64;
constexpr Duration kMaxTrickleDelay = 5s;
constexpr Duration kSnapshotPiecePeriod = 4s;
constexpr Duration kSnapshotQueryPeriod = 1s;
constexpr Duration kInlineCopyPeriod = 100ms;
constexpr UnixTimeMs kPinPeriodMs = 2000;  // Of PinClass::seconds.

// Reports every order and fill one tick higher.
ResultPages falsify_results(const ResultPages& pages) {
  ResultPages falsified;
  for (std::size_t index = 0; index < pages.get_page_count(); ++index) {
    for_each_encoded<Receipt>(pages.get_page(index), [&](const Receipt& receipt) {
      Writer event_writer;
      for_each_encoded<exchange::Event>(receipt.encoded_events, [&](exchange::Event event) {
        if (auto* placed = std::get_if<exchange::OrderPlaced>(&event)) ++placed->price.value;
        if (auto* fill = std::get_if<exchange::Fill>(&event)) ++fill->price.value;
        write_value(event_writer, event);
      });
      const Bytes events = event_writer.take_bytes();
      const Bytes encoded = encode(Receipt{receipt.request_id, events});
      falsified.bytes.insert(falsified.bytes.end(), encoded.begin(), encoded.end());
    });
    falsified.page_end_offsets.push_back(falsified.bytes.size());
  }
  return falsified;
}

}  // namespace

bool DataLiar::intercept_envelope(Envelope& envelope) {
  if (auto* input = std::get_if<GatewayInput>(&envelope)) return falsify_client_reply(*input);
  if (const auto* prepared = std::get_if<PrepareBatch>(std::get_if<ExecutionInput>(&envelope))) {
    if (prepared->batch->author != context_.self) submit_false_orders(prepared->batch);
    if (context_.should_lie(Behavior::false_validity_claims)) {
      context_.outbox.send_to_peers(context_.list_other_validators(), ValidityClaim{{prepared->batch.get_digest()}});
    }
  } else if (const auto* fetch = std::get_if<FetchPayload>(std::get_if<MempoolInput>(&envelope))) {
    // Every round can have such a batch, and each copy causes more rounds.
    const MonotonicTime now = context_.options.read_clock();
    if (!fetch->inline_batches.empty() && now >= next_inline_copy_time_) {
      next_inline_copy_time_ = now + kInlineCopyPeriod;
      submit_false_orders(fetch->inline_batches.front());
    }
  } else if (const auto* committed = std::get_if<BlockCommitted>(std::get_if<ConsensusInput>(&envelope))) {
    if (committed->block) observe_commit(*committed);
  }
  return true;
}

void DataLiar::submit_false_orders(const Batch& batch) {
  const auto behavior = context_.choose_behavior({Behavior::forged_orders, Behavior::replayed_orders});
  if (!behavior) return;
  Reader reader{batch->requests};
  read_value(reader, recorded_requests_.emplace_back());
  if (recorded_requests_.size() > kMaxRecordedRequestCount) recorded_requests_.pop_front();
  // Liars also copy from one another; this keeps the total from growing with their number.
  if (context_.random.draw_below(context_.chain.get_max_faulty_count() + 1) != 0) return;
  auto request = decode<SignedRequest>(context_.random.draw_element(recorded_requests_));
  if (!request) return;
  if (behavior == Behavior::forged_orders) {
    // A changed signature keeps the request id; a changed nonce makes a new one.
    if (context_.random.draw_chance(50)) {
      corrupt_value(request->signature, context_.random);
    } else {
      request->body.nonce = context_.random.draw_bits();
    }
  }
  Bytes bytes = encode(*request);
  const RequestId id = make_request_id(compute_request_digest(context_.chain.get_id(), bytes), request->body.expiry_ms);
  context_.outbox.send<MempoolInput>(SubmitRequests{kFalseSubmissionId, {{{id, std::move(bytes)}}}});
}

void DataLiar::observe_commit(const BlockCommitted& committed) {
  const MonotonicTime now = context_.options.read_clock();
  if (now >= next_flood_time_ && context_.should_lie(Behavior::floods)) {
    // The slack keeps one flood per commit at a fixed cadence with jitter.
    next_flood_time_ = now + context_.chain.get_block_interval() * 4 / 5;
    send_flood(committed);
  }
  const UnixTimeMs pin_period_index = committed.header.time_ms / kPinPeriodMs;
  if (pin_period_index != pin_period_index_) pinned_heights_.push_back(committed.header.height);
  pin_period_index_ = pin_period_index;
  if (now >= next_snapshot_query_time_ && context_.should_lie(Behavior::slow_snapshots)) {
    next_snapshot_query_time_ = now + kSnapshotQueryPeriod;
    // Asks the servers for different pins and keeps them alive, so that they have no room for an honest requester's.
    for (const PeerIndex peer : context_.list_other_validators()) {
      const PinClass pin_class = context_.random.draw_one_of({PinClass::seconds, PinClass::seconds, PinClass::minute});
      context_.outbox.send_to_peer(peer, SyncPeerMessage{SnapshotQuery{pin_class}});
      for (const Height height : pinned_heights_)
        context_.outbox.send_to_peer(peer, SyncPeerMessage{SnapshotRenewal{height}});
    }
  }
}

bool DataLiar::falsify_client_reply(GatewayInput& input) {
  if (auto* admitted = std::get_if<RequestsAdmitted>(&input)) {
    if (admitted->submission_id == kFalseSubmissionId) return false;
    if (!admitted->refusals.empty() && context_.should_lie(Behavior::false_client_replies)) {
      admitted->refusals.front() = ErrorCode::overloaded;
    }
  } else if (auto* executed = std::get_if<ShadowExecuted>(&input)) {
    if (context_.should_lie(Behavior::false_client_replies)) {
      executed->pages = std::make_shared<const ResultPages>(falsify_results(*executed->pages));
    }
  } else if (auto* commit = std::get_if<StoreCommit>(&input)) {
    if (!context_.should_lie(Behavior::false_client_replies)) return true;
    for (ExecutedBlock& block : commit->blocks) {
      block.results = std::make_shared<const BlockResults>(falsify_results(block.results->pages));
    }
  }
  return true;
}

void DataLiar::send_flood(const BlockCommitted& committed) {
  const Peers peers = context_.list_other_validators();
  BatchRequest batch_request;
  for (const BatchReference& reference : committed.block->batches) batch_request.digests.push_back(reference.digest);
  const Term term =
      context_.chain.get_term(committed.certificate ? committed.certificate->data.height + 1 : committed.header.height);
  const auto expiry_ms = committed.header.time_ms + context_.chain.get_genesis().max_request_lifetime_ms;
  for (std::size_t index = 0; index < context_.options.flood_message_count; ++index) {
    const Batch batch = context_.make_junk_batch(context_.self, context_.options.flood_batch_bytes, expiry_ms);
    context_.outbox.send_to_peers(peers, BatchMessage{batch});
    context_.outbox.send_to_peers(peers, InlineRequests{term, Hash{}, batch->requests});
    context_.outbox.send_to_peers(peers, batch_request);
    context_.outbox.send_to_peers(peers, BlockRequest{committed.header.block_id, Height{}});
    context_.outbox.send_to_peers(peers, CertificateQuery{context_.random.draw_bits()});
    if (committed.certificate) {
      QuorumCertificate forged = *committed.certificate;
      forged.data.height = forged.data.height + context_.random.draw_between(1, 1'000'000);
      context_.outbox.send_to_peers(peers, Certificates{std::move(forged)});
    }
  }
}

void DataLiar::send_message(Peers peers, MempoolPeerMessage message) {
  if (auto* hint = std::get_if<AvailabilityHint>(&message); hint != nullptr) {
    if (context_.should_lie(Behavior::false_hints)) {
      // It also claims its own withheld batches, and replaces what it holds with what does not exist.
      for (std::uint64_t& prefix : hint->digest_prefixes) prefix += context_.random.draw_below(2);
    }
  } else if (select_lane(message) == Lane::bulk && !std::holds_alternative<BatchRequest>(message) &&
             context_.should_lie(Behavior::withheld_batches)) {
    context_.split_peers(peers);
  }
  context_.outbox.send_to_peers(peers, std::move(message));
}

void DataLiar::send_message(Peers peers, SyncPeerMessage message) {
  auto* const response = std::get_if<SyncResponse>(&message);
  if (response != nullptr && std::holds_alternative<SnapshotPieceResponse>(response->body) &&
      context_.should_lie(Behavior::slow_snapshots)) {
    const MonotonicTime now = context_.options.read_clock();
    last_snapshot_piece_time_ =
        std::clamp(last_snapshot_piece_time_ + kSnapshotPiecePeriod, now, now + 2 * kSnapshotPiecePeriod);
    return context_.schedule_task(last_snapshot_piece_time_ - now,
                                  [this, peers, message] { context_.outbox.send_to_peers(peers, message); });
  }
  // Its own requests stay intact, so that it keeps up and has data to falsify.
  const bool is_request = std::holds_alternative<SyncRequest>(message) || std::holds_alternative<CommitQuery>(message);
  if (!is_request && context_.should_lie(Behavior::false_sync_data)) {
    if (context_.random.draw_chance(15)) return;
    if (context_.random.draw_chance(20)) return context_.send_delayed(peers, std::move(message), kMaxTrickleDelay);
    if (response != nullptr) {
      corrupt_value(response->body, context_.random);
    } else {
      corrupt_value(message, context_.random);
    }
    if (!decode<SyncPeerMessage>(encode(message))) return;
  }
  context_.outbox.send_to_peers(peers, std::move(message));
}

void DataLiar::send_message(Peers peers, GatewayPeerMessage message) {
  if (std::holds_alternative<ReceiptResponse>(message) && context_.should_lie(Behavior::false_sync_data)) {
    if (context_.random.draw_chance(50)) return;
    corrupt_value(message, context_.random);
    if (!decode<GatewayPeerMessage>(encode(message))) return;
  }
  context_.outbox.send_to_peers(peers, std::move(message));
}

}  // namespace furrow::liar
