#include "sync/block_download.h"

#include "common/assert.h"

namespace furrow::sync {
namespace {

constexpr std::size_t kEstimatedPageBytes = kResultPageTargetBytes * 5 / 4;

// A page ends with a whole receipt, so the page count gives no strict bound.
std::uint64_t estimate_max_results_bytes(const ExecutionHeader& header) {
  return 64 * kKibibyte + 4 * kEstimatedPageBytes * header.result_page_count;
}

}  // namespace

BlockDownload::BlockDownload(const DownloadContext& context, HeightRange heights, Content content)
    : context_{context}, heights_{heights}, content_{content} {}

void BlockDownload::update_range(HeightRange heights) {
  heights_.last = std::max(heights_.last, heights.last);
  if (heights.after <= heights_.after) return;
  heights_.after = heights.after;
  while (!blocks_.empty() && blocks_.front().get_height() <= heights.after) remove_first_block();
  if (summarized_count_ == 0) uncertified_bytes_ = 0;
  batch_tasks_.remove_if([&](const BatchTask& task) { return task.request.spans.back().height <= heights.after; });
}

void BlockDownload::send_requests(std::uint64_t window_bytes, NextDeadline& deadline) {
  schedule_blocks(window_bytes);
  const Height last_header_height = get_height_before(blocks_.size());
  const std::size_t queued_header_bytes = (blocks_.size() - summarized_count_) * sizeof(PendingBlock);
  if (last_header_height < heights_.last && queued_header_bytes < kMaxQueuedHeaderBytes) {
    ensure_request(headers_request_id_, HeadersRequest{limit_heights({last_header_height, heights_.last})}, deadline);
  }
  if (summarized_count_ < blocks_.size() && queued_summary_bytes_ < kMaxQueuedSummaryBytes) {
    const HeightRange heights{blocks_[summarized_count_].get_height() - 1, last_header_height};
    ensure_request(summaries_request_id_, SummariesRequest{limit_heights(heights)}, deadline);
  }
  if (content_ == Content::blocks_and_results) request_results(deadline);
  // An overdue response may be on its way over a slow link, so its request is repeated only if there is no new one.
  for (const bool is_repetition : {false, true}) {
    for (BatchTask& task : batch_tasks_) {
      if (task.request_id.has_value() == is_repetition && !ensure_request(task.request_id, task.request, deadline))
        return;
    }
  }
}

// A full response then holds about kMaxProofsPerResponse proofs, and a slow link gets smaller ones.
HeightRange BlockDownload::limit_heights(HeightRange heights) const {
  const std::uint64_t max_count = context_.pool.scale_response_bytes(kMebibyte) / kKibibyte;
  return {heights.after, std::min(heights.last, heights.after + max_count)};
}

bool BlockDownload::ensure_request(std::optional<SyncRequestId>& request_id, const SyncRequestBody& body,
                                   NextDeadline& deadline) {
  return context_.pool.ensure_request(request_id, body, context_.links.get_connected_peers(), deadline);
}

void BlockDownload::schedule_blocks(std::uint64_t window_bytes) {
  for (; scheduled_count_ < summarized_count_; ++scheduled_count_) {
    PendingBlock& block = blocks_[scheduled_count_];
    const std::uint64_t block_bytes = estimate_window_bytes(block.get_block());
    if (scheduled_commit_count_ > 0 && scheduled_bytes_ + block_bytes > window_bytes) return;
    // Requests are sized shortly before they are sent, because the best size changes.
    if (batch_tasks_.size() > 2 * RequestPool::kMaxAwaitedRequests) return;
    scheduled_bytes_ += block_bytes;
    queued_summary_bytes_ -= block.get_summary_bytes();
    if (block.certificate) ++scheduled_commit_count_;
    schedule_batches(block);
    if (content_ == Content::blocks_and_results && block.executed.committed.header.result_page_count == 0) {
      block.executed.results = std::make_shared<const BlockResults>(ResultPages{});
    }
  }
}

void BlockDownload::schedule_batches(PendingBlock& block) {
  const std::vector<BatchReference>& references = block.get_block().batches;
  block.executed.committed.full_block.batches.resize(references.size());
  block.missing_batch_count = references.size();
  for (std::uint32_t index = 0; index < references.size(); ++index) {
    const std::uint32_t size_bytes = references[index].size_bytes;
    if (batch_tasks_.empty() || batch_tasks_.back().request_id ||
        batch_tasks_.back().request.spans.size() == kMaxSpansPerRequest ||
        batch_tasks_.back().size_bytes + size_bytes > choose_response_bytes()) {
      batch_tasks_.emplace_back();
    }
    BatchTask& task = batch_tasks_.back();
    std::vector<BatchSpan>& spans = task.request.spans;
    if (spans.empty() || spans.back().height != block.get_height()) spans.push_back({block.get_height(), index, 0});
    ++spans.back().count;
    task.size_bytes += size_bytes;
  }
}

void BlockDownload::request_results(NextDeadline& deadline) {
  std::size_t partial_count = 0;
  for (std::size_t index = 0; index < scheduled_count_ && partial_count < kMaxContinuedResults; ++index) {
    PendingBlock& block = blocks_[index];
    if (block.executed.results) continue;
    if (block.partial_results) continue_results(block, deadline);
    if (block.partial_results) {
      ++partial_count;
      continue;
    }
    if (!context_.pool.is_awaited(block.results_request_id) && !request_results_from(index, deadline)) return;
  }
}

bool BlockDownload::request_results_from(std::size_t first_index, NextDeadline& deadline) {
  const std::uint32_t max_bytes = choose_response_bytes();
  std::size_t end_index = first_index;
  for (std::size_t size_bytes = 0; end_index < scheduled_count_; ++end_index) {
    const PendingBlock& block = blocks_[end_index];
    const std::size_t page_count = block.executed.committed.header.result_page_count;
    size_bytes += page_count * kEstimatedPageBytes;
    const bool is_needed =
        !block.executed.results && !block.partial_results && !context_.pool.is_awaited(block.results_request_id);
    if (end_index > first_index && (size_bytes > max_bytes || (page_count > 0 && !is_needed))) break;
  }
  const ResultsRequest request{blocks_[first_index].get_height(), 0, max_bytes, get_height_before(end_index)};
  std::optional<SyncRequestId> request_id;
  if (!ensure_request(request_id, request, deadline)) return false;
  for (std::size_t index = first_index; index < end_index; ++index) blocks_[index].results_request_id = request_id;
  return true;
}

void BlockDownload::continue_results(PendingBlock& block, NextDeadline& deadline) {
  PartialResults& partial = *block.partial_results;
  const bool has_failed = partial.request_id && !context_.pool.is_awaited(partial.request_id);
  if (has_failed || !context_.links.is_up(partial.peer) || context_.pool.is_banned(partial.peer, deadline.get_now())) {
    block.partial_results.reset();
    return;
  }
  // Each slice costs a round trip, so their size doubles.
  const auto size_bytes = static_cast<std::uint32_t>(std::clamp<std::size_t>(
      partial.bytes.size(), choose_response_bytes(), context_.pool.scale_response_bytes(kMaxSyncResponseBytes)));
  const ResultsRequest request{block.get_height(), partial.bytes.size(), size_bytes};
  context_.pool.ensure_request(partial.request_id, request, {&partial.peer, 1}, deadline);
}

ResponseQuality BlockDownload::handle_response(AnsweredRequest answered, MonotonicTime now) {
  if (answered.get_presumed_quality() == ResponseQuality::unavailable) return ResponseQuality::unavailable;
  now_ = now;
  const auto add = [&](const auto& request, auto& response) {
    if constexpr (requires { this->add_response(answered.peer, request, response); }) {
      return this->add_response(answered.peer, request, response);
    } else {
      return ResponseQuality::invalid;
    }
  };
  return std::visit(add, answered.request, answered.response);
}

ResponseQuality BlockDownload::add_response(PeerIndex peer, const HeadersRequest& request, HeadersResponse& response) {
  if (response.proofs.empty()) return ResponseQuality::invalid;
  // Blocks may have been dropped since the request, but a response cannot fill a gap that a discard has left.
  if (request.heights.after > get_height_before(blocks_.size())) return ResponseQuality::useful;
  response.proofs.resize(std::min(response.proofs.size(), kMaxProofsPerResponse));
  Height previous_height = request.heights.after;
  std::size_t header_count = 0;
  for (FinalityProof& proof : response.proofs) {
    header_count += proof.headers.size() + 1;
    const auto first_header = verify_header_chain(proof);
    if (header_count > kMaxHeadersPerResponse || !first_header || first_header->height <= previous_height) {
      return ResponseQuality::invalid;
    }
    previous_height = proof.certificate.get_committed_height();
    const Height last_known_height = get_height_before(blocks_.size());
    if (previous_height <= last_known_height) continue;
    if (!context_.certificates.verify_certificate(proof.certificate)) {
      return ResponseQuality::invalid;
    }
    progress_time_ = now_;
    proof.headers.push_back(*proof.certificate.data.committed_header);
    if (!proof_limit_.admit_size(proof.headers.size(), kExpectedProofBlocks)) return ResponseQuality::oversized;
    proof_limit_ = {};
    for (const ExecutionHeader& header : proof.headers) {
      if (header.height <= last_known_height) continue;
      blocks_.push_back({.executed = {.committed = {.header = header}}, .header_source = peer});
    }
    blocks_.back().certificate = std::make_shared<const QuorumCertificate>(std::move(proof.certificate));
    headers_request_id_.reset();
  }
  return ResponseQuality::useful;
}

ResponseQuality BlockDownload::add_response(PeerIndex /*peer*/, const SummariesRequest& request,
                                            SummariesResponse& response) {
  if (response.summaries.empty() || response.summaries.front().block->height != request.heights.after + 1) {
    return ResponseQuality::invalid;
  }
  if (summarized_count_ == blocks_.size() || blocks_[summarized_count_].get_height() <= request.heights.after) {
    return ResponseQuality::useful;
  }
  for (auto& [block, invalid_signature_indexes] : response.summaries) {
    if (summarized_count_ == blocks_.size()) break;
    PendingBlock& pending = blocks_[summarized_count_];
    if (block->height < pending.get_height()) continue;
    CommittedBlock& committed = pending.executed.committed;
    if (block.get_digest() != committed.header.block_id ||
        hash_invalid_signatures(invalid_signature_indexes) != committed.header.invalid_signatures_hash) {
      return ResponseQuality::invalid;
    }
    committed.full_block.block = std::move(block);
    committed.invalid_signature_indexes = std::move(invalid_signature_indexes);
    if (!is_header_chain_usable(pending)) {
      context_.pool.ban_peer(pending.header_source, now_);
      discard_blocks();
      break;
    }
    ++summarized_count_;
    queued_summary_bytes_ += pending.get_summary_bytes();
    summaries_request_id_.reset();
    progress_time_ = now_;
  }
  return ResponseQuality::useful;
}

// Only a summary shows whether the source of the headers left out blocks or certificates before `block`.
bool BlockDownload::is_header_chain_usable(const PendingBlock& block) {
  uncertified_bytes_ += block.get_block().get_payload_bytes();
  const std::uint64_t max_bytes = context_.component.chain.get_genesis().max_uncommitted_bytes + kMaxCommitExcessBytes;
  const bool is_usable =
      uncertified_bytes_ <= max_bytes && block.get_block().parent_height <= get_height_before(summarized_count_);
  if (block.certificate) uncertified_bytes_ = 0;
  return is_usable;
}

ResponseQuality BlockDownload::add_response(PeerIndex /*peer*/, const BatchesRequest& request,
                                            BatchesResponse& response) {
  const auto task = std::ranges::find(batch_tasks_, request, &BatchTask::request);
  if (task == batch_tasks_.end()) return ResponseQuality::useful;
  std::span<Batch> batches{response.batches};
  for (const BatchSpan& span : request.spans) {
    if (batches.size() < span.count) return ResponseQuality::invalid;
    PendingBlock* const block = find_scheduled_block(span.height);
    for (std::uint32_t offset = 0; block != nullptr && offset < span.count; ++offset) {
      const std::size_t index = span.first_index + offset;
      if (batches[offset].get_digest() != block->get_block().batches[index].digest) return ResponseQuality::invalid;
      Batch& slot = block->executed.committed.full_block.batches[index];
      if (!slot) --block->missing_batch_count;
      slot = std::move(batches[offset]);
    }
    batches = batches.subspan(span.count);
  }
  batch_tasks_.erase(task);
  progress_time_ = now_;
  return ResponseQuality::useful;
}

ResponseQuality BlockDownload::add_response(PeerIndex peer, const ResultsRequest& request, ResultsResponse& response) {
  if (response.bytes.size() > request.size || request.offset > kMaxResultsBytes) return ResponseQuality::invalid;
  for (auto& [height, pages] : response.following) {
    PendingBlock* const following = find_scheduled_block(height);
    if (following == nullptr || following->executed.results) continue;
    if (!following->add_results(std::move(pages))) return ResponseQuality::invalid;
  }
  PendingBlock* const block = find_scheduled_block(request.height);
  const ResponseQuality quality = request.offset == 0 ? ResponseQuality::useful : ResponseQuality::continuation;
  if (block == nullptr || block->executed.results) return quality;
  std::optional<PartialResults>& partial = block->partial_results;
  if (!partial && request.offset == 0) partial = PartialResults{.peer = peer};
  if (!partial || partial->peer != peer || partial->bytes.size() != request.offset) return quality;
  partial->bytes.insert(partial->bytes.end(), response.bytes.begin(), response.bytes.end());
  partial->request_id.reset();
  progress_time_ = now_;
  if (response.bytes.size() < request.size) {
    auto pages = decode<ResultPages>(std::exchange(partial, {})->bytes);
    return pages && block->add_results(std::move(*pages)) ? quality : ResponseQuality::invalid;
  }
  const std::uint64_t expected_bytes = estimate_max_results_bytes(block->executed.committed.header);
  if (block->results_limit.admit_size(partial->bytes.size(), expected_bytes)) return quality;
  partial.reset();
  return ResponseQuality::oversized;
}

bool BlockDownload::PendingBlock::add_results(ResultPages pages) {
  const auto results = verify_results(executed.committed.header, std::move(pages));
  if (results) executed.results = *results;
  return results.has_value();
}

std::optional<StoreBackfill> BlockDownload::take_commit() {
  for (std::size_t index = 0; index < scheduled_count_; ++index) {
    const PendingBlock& block = blocks_[index];
    if (block.missing_batch_count > 0 || (content_ == Content::blocks_and_results && !block.executed.results)) break;
    if (!block.certificate) continue;
    StoreBackfill commit{.certificate = block.certificate};
    heights_.after = block.get_height();
    while (commit.blocks.size() <= index) {
      commit.blocks.push_back(blocks_.front().executed);
      remove_first_block();
    }
    return commit;
  }
  return std::nullopt;
}

void BlockDownload::discard_blocks() {
  while (!blocks_.empty()) remove_first_block();
  batch_tasks_.clear();
  uncertified_bytes_ = 0;
  headers_request_id_.reset();
  summaries_request_id_.reset();
}

Height BlockDownload::get_height_before(std::size_t index) const {
  return index == 0 ? heights_.after : blocks_[index - 1].get_height();
}

BlockDownload::PendingBlock* BlockDownload::find_scheduled_block(Height height) {
  const auto end = blocks_.begin() + static_cast<std::ptrdiff_t>(scheduled_count_);
  const auto found = std::ranges::lower_bound(blocks_.begin(), end, height, {}, &PendingBlock::get_height);
  return found != end && found->get_height() == height ? &*found : nullptr;
}

void BlockDownload::remove_first_block() {
  FURROW_ASSERT(scheduled_count_ <= summarized_count_ && summarized_count_ <= blocks_.size() && !blocks_.empty(),
                "scheduled_count={} summarized_count={} block_count={}", scheduled_count_, summarized_count_,
                blocks_.size());
  if (scheduled_count_ > 0) {
    --scheduled_count_;
    scheduled_bytes_ -= estimate_window_bytes(blocks_.front().get_block());
    if (blocks_.front().certificate) --scheduled_commit_count_;
  } else if (summarized_count_ > 0) {
    queued_summary_bytes_ -= blocks_.front().get_summary_bytes();
  }
  if (summarized_count_ > 0) --summarized_count_;
  blocks_.pop_front();
  FURROW_ASSERT(!blocks_.empty() || (scheduled_bytes_ == 0 && queued_summary_bytes_ == 0),
                "no block is left, but scheduled_bytes={} queued_summary_bytes={}", scheduled_bytes_,
                queued_summary_bytes_);
}

}  // namespace furrow::sync
