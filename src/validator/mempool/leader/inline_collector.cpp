#include "mempool/leader/inline_collector.h"

#include "mempool/entry/open_requests.h"

namespace furrow::mempool {

InlineCollector::InlineCollector(const ComponentContext& context, const BatchPool& pool, InlineIndex& index,
                                 SenderAllowances& allowances)
    : context_{context},
      pool_{pool},
      index_{index},
      allowances_{allowances},
      dropped_queue_count_{
          context.metrics.get_counter("mempool_dropped_inline_queues_total",
                                      "Times that a sender's inline requests were malformed or over a limit.")} {
  const TokenBucket limit{kBytesOfFaultySendersPerS / static_cast<double>(context.chain.get_max_faulty_count()),
                          static_cast<double>(kMaxInlineBytes * context.chain.get_genesis().term_length)};
  senders_.assign(context.chain.get_validator_count(), {limit});
}

void InlineCollector::add_requests(PeerIndex sender, const InlineRequests& message, MonotonicTime now) {
  auto& [received_bytes, queue] = senders_[sender];
  if (message.previous_digest) queue = Queue{message.term, *message.previous_digest};
  if (!queue || queue->term != message.term) return;
  if (allowances_.is_exhausted(sender, now) || queue->size_bytes + message.requests.size() > kMaxInlineBytes ||
      !received_bytes.take_tokens(message.requests.size(), now) || !append_requests(*queue, message)) {
    dropped_queue_count_.add();
    queue.reset();
  }
}

void InlineCollector::drop_sealed_requests(PeerIndex sender, const Batch& batch) {
  std::optional<Queue>& queue = senders_[sender].queue;
  if (queue && queue->previous_digest != batch.get_digest()) queue.reset();
}

bool InlineCollector::append_requests(Queue& queue, const InlineRequests& message) const {
  for (Reader reader{message.requests}; reader.get_remaining_size() > 0;) {
    ByteView request;
    read_value(reader, request);
    if (request.size() <= Signature::size() || request.size() > kMaxRequestBytes) return false;
    queue.requests.push_back(
        {{request.begin(), request.end()}, index_.compute_fingerprint(request), message.committed_height});
    queue.size_bytes += request.size();
  }
  return true;
}

Batch InlineCollector::merge_requests(const SelectPayload& request, const DigestSet& listed_digests, BlockSpace limit,
                                      std::mt19937_64& generator, MonotonicTime now) {
  struct Item {
    const QueuedRequest* request = nullptr;
    PeerIndex sender = 0;
    std::size_t size_bytes = 0;
    std::size_t action_count = 0;
  };
  const auto ancestor_batches = index_.index_blocks(request.uncommitted_ancestors);
  std::vector<std::vector<Item>> queues;
  for (PeerIndex sender = 0; context_.chain.is_validator(sender); ++sender) {
    std::optional<Queue>& queue = senders_[sender].queue;
    if (!queue || queue->term != context_.chain.get_term(request.height) ||
        !pool_.is_listed_or_committed(queue->previous_digest, listed_digests)) {
      continue;
    }
    std::erase_if(queue->requests, [&](const QueuedRequest& queued) {
      return index_.is_committed_above(queued.fingerprint, queued.sender_committed_height) ||
             find_request(ancestor_batches, queued.fingerprint) != nullptr;
    });
    queue->size_bytes = 0;
    for (const QueuedRequest& queued : queue->requests) queue->size_bytes += queued.bytes.size();
    std::vector<Item>& items = queues.emplace_back();
    for (const QueuedRequest& queued : queue->requests) {
      const std::size_t size_bytes = queued.bytes.size() + OpenRequests::kLengthPrefixBytes;
      if (!allowances_.try_reserve_bytes(sender, size_bytes, now)) break;
      items.push_back({&queued, sender, size_bytes, count_request_actions(queued.bytes)});
    }
  }
  limit.size_bytes =
      std::clamp(limit.size_bytes, OpenRequests::kBatchHeaderBytes, kMaxInlineBytes) - OpenRequests::kBatchHeaderBytes;
  limit.item_count = limit.size_bytes;
  std::ranges::shuffle(queues, generator);
  truncate_to_fair_shares(queues, limit);

  Writer writer;
  InlineIndex::Fingerprints merged;
  std::vector<PeerIndex> senders;
  for (const std::vector<Item>& items : queues) {
    for (const Item& item : items) {
      if (!merged.insert(item.request->fingerprint).second) continue;
      write_value(writer, item.request->bytes);
      senders.push_back(item.sender);
    }
  }
  if (senders.empty()) return {};
  Batch batch{BatchContent{.author = context_.self, .requests = writer.take_bytes()}};
  // A faulty leader can predict this batch and list it first. Voters would refuse the repetition.
  if (pool_.is_listed_or_committed(batch.get_digest(), listed_digests)) return {};
  merged_senders_[{request.height, batch.get_digest()}] = std::move(senders);
  return batch;
}

bool InlineCollector::has_senders(Term term) const {
  return std::ranges::any_of(senders_,
                             [&](const Sender& sender) { return sender.queue && sender.queue->term == term; });
}

std::vector<PeerIndex> InlineCollector::list_major_senders(Height height, const Batch& batch) const {
  const std::vector<PeerIndex>& senders = merged_senders_.at({height, batch.get_digest()});
  const auto max_minor_count =
      static_cast<std::size_t>(PayloadSelected::kMajorSenderShare * static_cast<double>(senders.size()));
  std::vector<std::size_t> request_counts(senders_.size());
  std::vector<PeerIndex> major_senders;
  for (const PeerIndex sender : senders) {
    if (request_counts[sender]++ == max_minor_count) major_senders.push_back(sender);
  }
  return major_senders;
}

void InlineCollector::charge_senders(Height height, const Batch& batch, const RequestsSkipped::BatchOutcomes& skipped,
                                     MonotonicTime now) {
  const auto senders = merged_senders_.find({height, batch.get_digest()});
  if (senders == merged_senders_.end()) return;
  std::map<PeerIndex, RequestUsage> usages;
  std::size_t index = 0;
  for_each_committed_entry(*batch, skipped, [&](const CommittedEntry& entry) {
    usages[senders->second.at(index++)].add_bytes(entry.outcome, entry.size_bytes);
  });
  for (const auto& [sender, usage] : usages) allowances_.record_usage(height, sender, usage, now);
}

void InlineCollector::forget_blocks_up_to(Height height) {
  merged_senders_.erase(merged_senders_.begin(), merged_senders_.lower_bound({height + 1, {}}));
  for (Sender& sender : senders_) {
    if (sender.queue && sender.queue->term < context_.chain.get_term(height + 1)) sender.queue.reset();
  }
}

}  // namespace furrow::mempool
