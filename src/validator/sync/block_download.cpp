#include "sync/block_download.h"

#include <numeric>

#include "common/assert.h"

namespace furrow::sync {
namespace {

constexpr std::size_t kEstimatedPageBytes = kResultPageTargetBytes * 5 / 4;
constexpr std::size_t kHeaderGrowthFactor = 4;
constexpr std::size_t kMaxRequestedHeights = 4096;

}  // namespace

BlockDownload::BlockDownload(const DownloadContext& context, HeightRange heights, Content content)
    : context_{context}, heights_{heights}, content_{content} {}

void BlockDownload::update_range(HeightRange heights) {
  heights_.last = std::max(heights_.last, heights.last);
  if (heights.after <= heights_.after) return;
  heights_.after = heights.after;
  while (!blocks_.empty() && blocks_.front().get_height() <= heights.after) remove_first_block();
  if (partial_proof_ && partial_proof_->headers.front().height <= heights.after) partial_proof_.reset();
  if (summarized_count_ == 0) uncertified_bytes_ = 0;
  batch_tasks_.remove_if([&](const BatchTask& task) { return task.request.spans.back().height <= heights.after; });
}

void BlockDownload::send_requests(std::span<const PeerIndex> peers, std::uint64_t window_bytes,
                                  NextDeadline& deadline) {
  peers_.assign(peers.begin(), peers.end());
  schedule_blocks(window_bytes);
  const Height last_header_height = get_height_before(blocks_.size());
  request_headers(deadline);
  if (summarized_count_ < blocks_.size() && queued_summary_bytes_ < kMaxQueuedSummaryBytes) {
    const HeightRange heights{blocks_[summarized_count_].get_height() - 1, last_header_height};
    ensure_request(summaries_request_id_, SummariesRequest{limit_heights(heights)}, deadline);
  }
  retry_headers(deadline);
  if (content_ == Content::blocks_and_results) request_results(deadline);
  // An overdue response may be on its way over a slow link, so its request is repeated only if there is no new one.
  for (const bool is_repetition : {false, true}) {
    for (BatchTask& task : batch_tasks_) {
      if (task.request_id.has_value() == is_repetition && !request_batches(task, deadline)) return;
    }
  }
}

void BlockDownload::request_headers(NextDeadline& deadline) {
  if (link_download_ && link_download_->is_finished()) {
    if (const auto peer = link_download_->find_faulty_source()) context_.pool.ban_peer(*peer, deadline.get_now());
    link_download_.reset();
  }
  const Height last_header_height = get_height_before(blocks_.size());
  const std::size_t queued_header_bytes = (blocks_.size() - summarized_count_) * sizeof(PendingBlock);
  if (link_download_) {
    ensure_request(headers_request_id_, link_download_->make_request(), deadline);
  } else if (last_header_height < heights_.last && queued_header_bytes < kMaxQueuedHeaderBytes) {
    const HeadersRequest request{limit_heights({last_header_height, heights_.last}),
                                 partial_proof_ ? partial_proof_->headers.front().height : Height{}};
    ensure_request(headers_request_id_, request, deadline);
  }
}

void BlockDownload::retry_headers(NextDeadline& deadline) {
  const HeightRange heights{heights_.after, get_next_commit_height()};
  if (blocks_.empty() || heights.last == heights.after + 1) return;
  if (!header_retry_time_) header_retry_time_ = deadline.get_now() + kHeaderRetryInterval;
  if (!deadline.poll_timer(*header_retry_time_)) return;
  std::vector<PeerIndex> other_peers = peers_;
  std::erase(other_peers, blocks_.front().header_source);
  if (context_.pool.ensure_request(header_retry_request_id_, HeadersRequest{limit_heights(heights)}, other_peers,
                                   deadline)) {
    deadline.consume_period(*header_retry_time_, kHeaderRetryInterval);
  }
}

// Slices are requested from one peer while it answers in time, so that a wrong digest identifies it.
bool BlockDownload::request_batches(BatchTask& task, NextDeadline& deadline) {
  if (task.size_bytes <= kMaxSyncResponseBytes) return ensure_request(task.request_id, task.request, deadline);
  const BatchSpan& span = task.request.spans.front();
  const BatchSliceRequest request{span.height, span.first_index, static_cast<std::uint32_t>(task.slices.size())};
  return (task.slice_source && !task.request_id && context_.links.is_up(*task.slice_source) &&
          context_.pool.ensure_request(task.request_id, request, {&*task.slice_source, 1}, deadline)) ||
         ensure_request(task.request_id, request, deadline);
}

// Each response costs a round trip, so a fast link gets about kMaxProofsPerResponse proofs, and a slow one far fewer.
HeightRange BlockDownload::limit_heights(HeightRange heights) const {
  const std::uint64_t link_scale = context_.pool.scale_response_bytes(kMebibyte) / (16 * kKibibyte);
  std::uint64_t max_count = link_scale * link_scale;
  // Small blocks cause too few bulk responses to raise that scale, so prompt responses of headers raise the count too.
  if (context_.pool.estimate_round_trip() < RequestPool::kTargetResponseTime / 2)
    max_count = std::max<std::uint64_t>(
        max_count, std::min(kHeaderGrowthFactor * max_received_header_count_, kMaxRequestedHeights));
  return {heights.after, std::min(heights.last, heights.after + max_count)};
}

bool BlockDownload::ensure_request(std::optional<SyncRequestId>& request_id, const SyncRequestBody& body,
                                   NextDeadline& deadline) {
  return context_.pool.ensure_request(request_id, body, peers_, deadline);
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
    if (content_ == Content::blocks) continue;
    if (block.executed.committed.header.result_page_count > 0) {
      block.needs_results = block.get_block().parent_height < heights_.last;
    } else {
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
    if (!block.needs_results) continue;
    if (block.partial_results.get_received_bytes() > 0) {
      block.partial_results.request_slice(context_, block.get_height(), peers_, block.results_request_id, deadline);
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
    const bool is_needed = block.needs_results && block.partial_results.get_received_bytes() == 0 &&
                           !context_.pool.is_awaited(block.results_request_id);
    if (end_index > first_index && (size_bytes > max_bytes || (page_count > 0 && !is_needed))) break;
  }
  const ResultsRequest request{blocks_[first_index].get_height(), 0, max_bytes, get_height_before(end_index)};
  std::optional<SyncRequestId> request_id;
  if (!ensure_request(request_id, request, deadline)) return false;
  for (std::size_t index = first_index; index < end_index; ++index) blocks_[index].results_request_id = request_id;
  return true;
}

ResponseQuality BlockDownload::handle_response(AnsweredRequest answered, MonotonicTime now) {
  now_ = now;
  if (const auto* const request = std::get_if<HeadersRequest>(&answered.request);
      request != nullptr && link_download_ && !link_download_->is_finished() && link_download_->is_awaited(*request))
    return add_link_response(std::get_if<HeadersResponse>(&answered.response));
  if (answered.get_presumed_quality() == ResponseQuality::unavailable) return ResponseQuality::unavailable;
  const auto add = [&](const auto& request, auto& response) {
    if constexpr (requires { this->add_response(answered.peer, request, response); }) {
      return this->add_response(answered.peer, request, response);
    } else {
      return ResponseQuality::invalid;
    }
  };
  return std::visit(add, answered.request, answered.response);
}

ResponseQuality BlockDownload::add_link_response(const HeadersResponse* response) {
  const ResponseQuality quality = link_download_->add_response(response);
  if (quality == ResponseQuality::useful) {
    progress_time_ = now_;
    headers_request_id_.reset();
  }
  return quality;
}

ResponseQuality BlockDownload::add_response(PeerIndex peer, const HeadersRequest& request, HeadersResponse& response) {
  if (response.proofs.empty()) return add_preceding_headers(peer, request, response.preceding_headers);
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
    if (!merge_proof(proof)) return ResponseQuality::invalid;
    const Height last_known_height = get_height_before(blocks_.size());
    if (request.heights.after > last_known_height) break;
    if (previous_height <= last_known_height) continue;
    if (!context_.certificates.verify_certificate(proof.certificate)) {
      return ResponseQuality::invalid;
    }
    if (context_.certificates.is_unlinked(proof.certificate)) {
      if (link_download_) break;
      link_download_.emplace(context_.certificates.get_linked_headers(), *proof.certificate.data.committed_header,
                             peer);
      headers_request_id_.reset();
      break;
    }
    if (blocks_.empty()) progress_time_ = now_;
    const bool is_partial =
        proof.headers.size() + 1 == kMaxHeadersPerResponse && first_header->height > last_known_height + 1;
    const std::uint64_t max_block_count =
        is_partial ? previous_height.value - last_known_height.value : proof.headers.size() + 1;
    if (!proof_limit_.admit_size(max_block_count, kExpectedProofBlocks)) return ResponseQuality::oversized;
    if (!is_partial) {
      append_proof(peer, std::move(proof));
      max_received_header_count_ = std::max(max_received_header_count_, header_count);
    } else if (partial_proof_ && previous_height >= partial_proof_->headers.front().height) {
      return ResponseQuality::oversized;
    } else {
      partial_proof_ = std::move(proof);
      headers_request_id_.reset();
    }
  }
  return ResponseQuality::useful;
}

ResponseQuality BlockDownload::add_preceding_headers(PeerIndex peer, const HeadersRequest& request,
                                                     std::span<const ExecutionHeader> headers) {
  if (headers.empty() || headers.back().height != request.proven_height || request.proven_height == Height{})
    return ResponseQuality::invalid;
  if (!partial_proof_ || partial_proof_->headers.front().height != request.proven_height ||
      request.heights.after > get_height_before(blocks_.size())) {
    return ResponseQuality::useful;
  }
  std::vector<ExecutionHeader>& proven_headers = partial_proof_->headers;
  const auto is_unlinked = [](const ExecutionHeader& header, const ExecutionHeader& next) {
    return hash_header(header) != next.previous_header_hash;
  };
  if (headers.back() != proven_headers.front() || std::ranges::adjacent_find(headers, is_unlinked) != headers.end())
    return ResponseQuality::invalid;
  proven_headers.insert(proven_headers.begin(), headers.begin(), headers.end() - 1);
  if (blocks_.empty()) progress_time_ = now_;
  headers_request_id_.reset();
  if (headers.size() < kMaxHeadersPerResponse || headers.front().height <= get_height_before(blocks_.size()))
    append_proof(peer, *std::move(partial_proof_));
  return ResponseQuality::useful;
}

void BlockDownload::append_proof(PeerIndex peer, FinalityProof proof) {
  const Height last_known_height = get_height_before(blocks_.size());
  proof.headers.push_back(*proof.certificate.data.committed_header);
  for (const ExecutionHeader& header : proof.headers) {
    if (header.height <= last_known_height) continue;
    blocks_.push_back({.executed = {.committed = {.header = header}}, .header_source = peer});
  }
  blocks_.back().certificate = std::make_shared<const QuorumCertificate>(std::move(proof.certificate));
  proof_limit_ = {};
  partial_proof_.reset();
  headers_request_id_.reset();
}

bool BlockDownload::merge_proof(const FinalityProof& proof) {
  const auto find_block = [this](Height height) {
    return std::ranges::lower_bound(blocks_, height, {}, &PendingBlock::get_height);
  };
  const auto is_omitted = [&](const ExecutionHeader& header) {
    const auto block = find_block(header.height);
    return header.height > heights_.after && block != blocks_.end() && block->get_height() != header.height;
  };
  const auto omitted = std::ranges::find_if(proof.headers, is_omitted);
  const ExecutionHeader& header = omitted != proof.headers.end() ? *omitted : *proof.certificate.data.committed_header;
  const auto block = find_block(header.height);
  if (header.height <= heights_.after || block == blocks_.end() || (!is_omitted(header) && block->certificate))
    return true;
  if (!context_.certificates.verify_certificate(proof.certificate)) return false;
  if (context_.certificates.is_unlinked(proof.certificate)) return true;
  if (is_omitted(header)) {
    context_.pool.ban_peer(block->header_source, now_);
    discard_blocks();
  } else {
    block->certificate = std::make_shared<const QuorumCertificate>(proof.certificate);
    if (find_scheduled_block(header.height) != nullptr) ++scheduled_commit_count_;
  }
  return true;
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
    std::partial_sum(invalid_signature_indexes.begin(), invalid_signature_indexes.end(),
                     invalid_signature_indexes.begin());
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
    record_progress(pending.get_height());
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
  if (response.batches.empty()) return ResponseQuality::invalid;
  auto span = request.spans.begin();
  for (std::span<Batch> batches{response.batches}; span != request.spans.end() && !batches.empty(); ++span) {
    if (batches.size() < span->count) return ResponseQuality::invalid;
    for (std::uint32_t offset = 0; offset < span->count; ++offset) {
      if (!add_batch(span->height, span->first_index + offset, std::move(batches[offset])))
        return ResponseQuality::invalid;
    }
    batches = batches.subspan(span->count);
  }
  task->request.spans.assign(span, request.spans.end());
  task->request_id.reset();
  if (task->request.spans.empty()) batch_tasks_.erase(task);
  return ResponseQuality::useful;
}

ResponseQuality BlockDownload::add_response(PeerIndex peer, const BatchSliceRequest& request,
                                            BatchSliceResponse& response) {
  const auto task =
      std::ranges::find(batch_tasks_, BatchesRequest{{{request.height, request.index, 1}}}, &BatchTask::request);
  const ResponseQuality quality = request.offset == 0 ? ResponseQuality::useful : ResponseQuality::continuation;
  if (task == batch_tasks_.end() || task->slices.size() != request.offset) return quality;
  if (response.bytes.size() != std::min<std::size_t>(task->size_bytes - request.offset, kMaxSyncResponseBytes))
    return ResponseQuality::invalid;
  task->slice_source = request.offset == 0 || task->slice_source == peer ? std::optional{peer} : std::nullopt;
  task->slices.insert(task->slices.end(), response.bytes.begin(), response.bytes.end());
  task->request_id.reset();
  record_progress(request.height);
  if (task->slices.size() < task->size_bytes) return quality;
  auto batch = decode<Batch>(std::exchange(task->slices, {}));
  if (!batch || !add_batch(request.height, request.index, std::move(*batch))) {
    return std::exchange(task->slice_source, {}) ? ResponseQuality::invalid : quality;
  }
  batch_tasks_.erase(task);
  return quality;
}

bool BlockDownload::add_batch(Height height, std::size_t index, Batch batch) {
  PendingBlock* const block = find_scheduled_block(height);
  if (block == nullptr) return true;
  if (batch.get_digest() != block->get_block().batches[index].digest) return false;
  Batch& slot = block->executed.committed.full_block.batches[index];
  if (slot) return true;
  --block->missing_batch_count;
  verified_bytes_ += batch.get_encoded_size();
  record_progress(height);
  slot = std::move(batch);
  return true;
}

ResponseQuality BlockDownload::add_response(PeerIndex peer, const ResultsRequest& request, ResultsResponse& response) {
  if (response.bytes.size() > request.size) return ResponseQuality::invalid;
  for (auto& [height, pages] : response.following) {
    PendingBlock* const following = find_scheduled_block(height);
    if (following == nullptr || !following->needs_results) continue;
    if (!following->add_results(std::move(pages))) return ResponseQuality::invalid;
  }
  PendingBlock* const block = find_scheduled_block(request.height);
  if (block == nullptr || !block->needs_results)
    return request.offset == 0 ? ResponseQuality::useful : ResponseQuality::continuation;
  const ExecutionHeader& header = block->executed.committed.header;
  PartialResults& partial = block->partial_results;
  const std::size_t received_bytes = partial.get_received_bytes();
  const std::size_t verified_bytes = partial.get_verified_bytes();
  const ResponseQuality quality = partial.add_slice(peer, header, request, response);
  if (partial.get_received_bytes() == received_bytes) return quality;
  verified_bytes_ += partial.get_verified_bytes() - verified_bytes;
  block->results_request_id.reset();
  record_progress(request.height);
  block->needs_results = partial.get_page_count() < header.result_page_count;
  if (!block->needs_results) block->executed.results = std::make_shared<const BlockResults>(partial.take_pages());
  return quality;
}

bool BlockDownload::PendingBlock::add_results(ResultPages pages) {
  const auto results = verify_results(executed.committed.header, std::move(pages));
  if (results) executed.results = *results;
  needs_results = !results;
  return results.has_value();
}

std::optional<StoreBackfill> BlockDownload::take_commit() {
  for (std::size_t index = 0; index < scheduled_count_; ++index) {
    const PendingBlock& block = blocks_[index];
    if (block.missing_batch_count > 0 || block.needs_results) break;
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
  partial_proof_.reset();
  uncertified_bytes_ = 0;
  headers_request_id_.reset();
  summaries_request_id_.reset();
}

void BlockDownload::record_progress(Height height) {
  if (progress_time_ != now_ && height <= get_next_commit_height()) progress_time_ = now_;
}

Height BlockDownload::get_next_commit_height() const {
  const auto last_block =
      std::ranges::find_if(blocks_, [](const PendingBlock& block) { return block.certificate != nullptr; });
  return last_block == blocks_.end() ? heights_.last : last_block->get_height();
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
  header_retry_time_.reset();
  blocks_.pop_front();
  FURROW_ASSERT(!blocks_.empty() || (scheduled_bytes_ == 0 && queued_summary_bytes_ == 0),
                "no block is left, but scheduled_bytes={} queued_summary_bytes={}", scheduled_bytes_,
                queued_summary_bytes_);
}

}  // namespace furrow::sync
