#include "storage/history_server.h"

namespace furrow::storage {
namespace {

constexpr std::uint64_t kGapCostBytes = 128 * kKibibyte;

// Upper bounds on encoded sizes.
constexpr std::size_t kHeaderBytes = 192;
constexpr std::size_t kBatchReferenceBytes = 36;
constexpr std::size_t kSignatureIndexBytes = 4;

std::size_t estimate_summary_bytes(const CommittedBlockRecord& block) {
  return kHeaderBytes + block.stored.block->batches.size() * kBatchReferenceBytes +
         block.invalid_signature_indexes.size() * kSignatureIndexBytes;
}

}  // namespace

HistoryServed HistoryServer::serve_request(const ServeHistory& input) {
  read_bytes_ = 0;
  auto body = std::visit([&](const auto& request) { return make_response(request, input); }, input.request.body);
  cached_commit_.reset();
  return {input.peer, {input.request.request_id, std::move(body)}, read_bytes_};
}

const StoredCommit* HistoryServer::read_commit(Height height) {
  if (cached_commit_ && cached_commit_->located.entry.heights.contains(height)) return &*cached_commit_;
  if (read_bytes_ >= kMaxReadBytes) return nullptr;
  auto commit = history_.read_commit(height);
  if (!commit) return nullptr;
  read_bytes_ += commit->located.entry.location.size;
  return &cached_commit_.emplace(std::move(*commit));
}

SyncResponseBody HistoryServer::make_response(const GapRequest& request, const ServeHistory& input) {
  const HeightRange heights{request.after_height, input.executed_height};
  if (heights.last <= heights.after) return GapResponse{0};
  // The estimate visits every segment, so it is charged like a large read.
  read_bytes_ = kGapCostBytes;
  const Catalog& catalog = history_.get_catalog();
  if (!catalog.contains_range(EntryKind::commit, heights))
    return GapResponse{std::numeric_limits<std::uint64_t>::max()};
  return GapResponse{catalog.estimate_log_bytes(heights)};
}

SyncResponseBody HistoryServer::make_response(const HeadersRequest& request, const ServeHistory& input) {
  HeadersResponse response;
  std::size_t header_count = 0;
  std::size_t open_proof_bytes = 0;
  bool is_proof_open = false;
  for (Height height = request.heights.after; height < request.heights.last && read_bytes_ < input.max_bytes;) {
    const StoredCommit* commit = read_commit(height + 1);
    if (commit == nullptr) break;
    const auto blocks = commit->get_blocks_from(height + 1);
    header_count += blocks.size();
    if (header_count > kMaxHeadersPerResponse) break;
    std::size_t payload_bytes = 0;
    for (const CommittedBlockRecord& block : blocks) payload_bytes += block.stored.block->get_payload_bytes();

    // Merging never takes a proof past the targets, so proofs do not grow as they pass from peer to peer.
    if (is_proof_open && response.proofs.back().headers.size() + blocks.size() < kProofTargetBlocks &&
        open_proof_bytes + payload_bytes <= kProofTargetBytes) {
      FinalityProof& open_proof = response.proofs.back();
      open_proof.headers.push_back(*open_proof.certificate.data.committed_header);
      open_proof_bytes += payload_bytes;
    } else {
      response.proofs.emplace_back();
      open_proof_bytes = payload_bytes;
      is_proof_open = true;
    }
    FinalityProof& proof = response.proofs.back();
    for (const CommittedBlockRecord& block : blocks.first(blocks.size() - 1)) proof.headers.push_back(block.header);
    proof.certificate = commit->record.certificate;
    height = blocks.back().header.height;
  }
  if (response.proofs.empty()) return UnavailableResponse{};
  return response;
}

SyncResponseBody HistoryServer::make_response(const SummariesRequest& request, const ServeHistory& input) {
  SummariesResponse response;
  std::size_t response_bytes = 0;
  for (Height height = request.heights.after; height < request.heights.last;) {
    const StoredCommit* commit = read_commit(height + 1);
    if (commit == nullptr) break;
    const CommittedBlockRecord& block = commit->get_blocks_from(height + 1).front();
    response_bytes += estimate_summary_bytes(block);
    if (!response.summaries.empty() && response_bytes > input.max_bytes) break;
    response.summaries.push_back({block.stored.block, block.invalid_signature_indexes});
    height = block.header.height;
  }
  if (response.summaries.empty()) return UnavailableResponse{};
  return response;
}

SyncResponseBody HistoryServer::make_response(const BatchesRequest& request, const ServeHistory& /*input*/) {
  BatchesResponse response;
  std::uint64_t response_bytes = 0;
  for (const BatchSpan& span : request.spans) {
    const StoredCommit* commit = read_commit(span.height);
    if (commit == nullptr) return UnavailableResponse{};
    const BlockRecord& stored = commit->get_blocks_from(span.height).front().stored;
    const std::size_t end_index = std::size_t{span.first_index} + span.count;
    if (stored.block->height != span.height || end_index > stored.batch_locations.size()) return UnavailableResponse{};
    for (std::size_t index = span.first_index; index < end_index; ++index) {
      response_bytes += stored.block->batches[index].size_bytes;
    }
    if (response_bytes > kMaxSyncResponseBytes) return UnavailableResponse{};
    const auto batches = history_.read_commit_batches(*commit, stored, span.first_index, span.count);
    if (!batches) return UnavailableResponse{};
    for (const Batch& batch : *batches) read_bytes_ += batch.get_encoded_size();
    response.batches.insert(response.batches.end(), batches->begin(), batches->end());
  }
  return response;
}

SyncResponseBody HistoryServer::make_response(const ResultsRequest& request, const ServeHistory& /*input*/) {
  if (request.size > kMaxSyncResponseBytes) return UnavailableResponse{};
  if (cached_results_.empty() || cached_results_height_ != request.height) {
    const auto proven = history_.read_results(request.height);
    if (!proven) return UnavailableResponse{};
    cached_results_height_ = proven->header.height;
    cached_results_ = encode(proven->results->pages);
    read_bytes_ += cached_results_.size();
  }
  if (cached_results_height_ != request.height || request.offset > cached_results_.size()) return UnavailableResponse{};
  const ByteView remainder = ByteView{cached_results_}.subspan(request.offset);
  const ByteView slice = remainder.first(std::min<std::size_t>(remainder.size(), request.size));
  read_bytes_ = std::max<std::uint64_t>(read_bytes_, slice.size());
  ResultsResponse response{{slice.begin(), slice.end()}};
  if (slice.size() < request.size) cached_results_ = Bytes{};
  return response;
}

}  // namespace furrow::storage
