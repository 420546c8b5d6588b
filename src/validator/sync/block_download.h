#pragma once

#include <deque>
#include <list>

#include "sync/download_context.h"
#include "sync/header_link_download.h"
#include "sync/partial_results.h"

namespace furrow::sync {

// Downloads a range of committed blocks in stages. Each stage is verified against the one before, so every response
// can come from another peer: certificates prove headers, headers prove summaries and results, summaries prove batches.
class BlockDownload {
 public:
  // No further headers or summaries are requested while those that wait for the next stage take this much memory.
  static constexpr std::size_t kMaxQueuedHeaderBytes = 2 * kMebibyte;
  static constexpr std::size_t kMaxQueuedSummaryBytes = 4 * kMebibyte;
  // Further proofs in a response are ignored, which bounds its signature checks.
  static constexpr std::size_t kMaxProofsPerResponse = 256;
  // A proof of more blocks is accepted only if other peers have no shorter one. The node stores it as one commit, and
  // gives each of its blocks a proof with the headers of all later ones.
  static constexpr std::size_t kExpectedProofBlocks = 64;
  // All blocks of a commit are held in memory, so a peer must not withhold the certificates between them. Honest
  // commits exceed Genesis::max_uncommitted_bytes by at most execution's backlog, which is less than this.
  static constexpr std::uint64_t kMaxCommitExcessBytes = 128 * kMebibyte;
  // While the next commit is incomplete, its headers are requested from another peer this often. Their source may have
  // left out blocks, or the certificates before one that only faulty validators hold.
  static constexpr Duration kHeaderRetryInterval = std::chrono::milliseconds{250};
  // The most blocks whose results are received beyond their first slice at one time.
  static constexpr std::size_t kMaxContinuedResults = 2;

  enum class Content : std::uint8_t { blocks, blocks_and_results };

  BlockDownload(const DownloadContext& context, HeightRange heights, Content content);

  // Drops the blocks up to `heights.after` and extends the range to `heights.last`. Neither height decreases.
  void update_range(HeightRange heights);
  // The next commit is always downloaded, and more while the total stays within `window_bytes`.
  void send_requests(std::span<const PeerIndex> peers, std::uint64_t window_bytes, NextDeadline& deadline);
  [[nodiscard]] ResponseQuality handle_response(AnsweredRequest answered, MonotonicTime now);
  // Returns the next blocks up to a certificate, once they are complete. Content::blocks leaves their results null, and
  // so are those of blocks between the end of the range and the certificate, which no peer may have.
  [[nodiscard]] std::optional<StoreBackfill> take_commit();

  [[nodiscard]] bool is_finished() const { return heights_.after >= heights_.last; }
  // Of batches and results.
  [[nodiscard]] std::uint64_t get_verified_bytes() const { return verified_bytes_; }
  // When a response last added something to the next commit. Later ones keep arriving also if that one never will.
  [[nodiscard]] MonotonicTime get_progress_time() const { return progress_time_; }

 private:
  struct PendingBlock {
    ExecutedBlock executed;
    std::shared_ptr<const QuorumCertificate> certificate;
    PeerIndex header_source = 0;
    std::size_t missing_batch_count = 0;
    bool needs_results = false;  // Until they have arrived.
    std::optional<SyncRequestId> results_request_id;
    PartialResults partial_results;

    [[nodiscard]] Height get_height() const { return executed.committed.header.height; }
    [[nodiscard]] const BlockContent& get_block() const { return *executed.committed.full_block.block; }
    [[nodiscard]] std::size_t get_summary_bytes() const {
      return sizeof(PendingBlock) + executed.committed.full_block.block.get_encoded_size() +
             std::span{executed.committed.invalid_signature_indexes}.size_bytes();
    }
    // Returns false if `pages` does not match the header.
    [[nodiscard]] bool add_results(ResultPages pages);
  };
  struct BatchTask {
    BatchesRequest request;
    std::uint64_t size_bytes = 0;
    std::optional<SyncRequestId> request_id;
    // A batch above kMaxSyncResponseBytes has a task of its own, and arrives in slices.
    Bytes slices;
    std::optional<PeerIndex> slice_source;  // Absent if the slices are from several peers.
  };

  void request_headers(NextDeadline& deadline);
  ResponseQuality add_link_response(const HeadersResponse* response);
  void schedule_blocks(std::uint64_t window_bytes);
  void schedule_batches(PendingBlock& block);
  void retry_headers(NextDeadline& deadline);
  // Returns false if it cannot.
  [[nodiscard]] bool request_batches(BatchTask& task, NextDeadline& deadline);
  void request_results(NextDeadline& deadline);
  // Requests the results of blocks_[first_index] and of as many later blocks as should fit. Returns false if it cannot.
  [[nodiscard]] bool request_results_from(std::size_t first_index, NextDeadline& deadline);
  [[nodiscard]] std::uint32_t choose_response_bytes() const {
    return context_.pool.scale_response_bytes(get_response_bytes(context_.options));
  }
  [[nodiscard]] HeightRange limit_heights(HeightRange heights) const;
  bool ensure_request(std::optional<SyncRequestId>& request_id, const SyncRequestBody& body, NextDeadline& deadline);

  ResponseQuality add_response(PeerIndex peer, const HeadersRequest& request, HeadersResponse& response);
  ResponseQuality add_response(PeerIndex peer, const SummariesRequest& request, SummariesResponse& response);
  ResponseQuality add_response(PeerIndex peer, const BatchesRequest& request, BatchesResponse& response);
  ResponseQuality add_response(PeerIndex peer, const BatchSliceRequest& request, BatchSliceResponse& response);
  ResponseQuality add_response(PeerIndex peer, const ResultsRequest& request, ResultsResponse& response);
  ResponseQuality add_preceding_headers(PeerIndex peer, const HeadersRequest& request,
                                        std::span<const ExecutionHeader> headers);
  // Appends the blocks of a verified proof that follow blocks_.
  void append_proof(PeerIndex peer, FinalityProof proof);
  // Compares a proof with blocks_, which it may split into shorter commits or show to be incomplete. Returns false if
  // its certificate is invalid.
  [[nodiscard]] bool merge_proof(const FinalityProof& proof);
  // Returns false if `batch` does not match the block.
  [[nodiscard]] bool add_batch(Height height, std::size_t index, Batch batch);
  void record_progress(Height height);
  // The height of the first certificate in blocks_, or heights_.last.
  [[nodiscard]] Height get_next_commit_height() const;
  [[nodiscard]] bool is_header_chain_usable(const PendingBlock& block);
  void discard_blocks();

  // The height that precedes blocks_[index].
  [[nodiscard]] Height get_height_before(std::size_t index) const;
  // Returns null unless the block is scheduled.
  [[nodiscard]] PendingBlock* find_scheduled_block(Height height);
  void remove_first_block();

  DownloadContext context_;
  HeightRange heights_;
  Content content_;
  std::vector<PeerIndex> peers_;
  std::uint64_t verified_bytes_ = 0;
  MonotonicTime now_;
  MonotonicTime progress_time_ = MonotonicTime::min();

  // The first scheduled_count_ are being downloaded, and the first summarized_count_ have a summary.
  std::deque<PendingBlock> blocks_;
  std::size_t scheduled_count_ = 0;
  std::size_t summarized_count_ = 0;
  std::uint64_t scheduled_bytes_ = 0;
  std::size_t queued_summary_bytes_ = 0;
  std::size_t scheduled_commit_count_ = 0;
  // The payload of the summarized blocks after the last certificate among them.
  std::uint64_t uncertified_bytes_ = 0;
  std::list<BatchTask> batch_tasks_;
  std::size_t max_received_header_count_ = 0;        // In one response.
  SizeLimit proof_limit_;                            // For the proof that follows blocks_.
  std::optional<FinalityProof> partial_proof_;       // The verified end of that proof, if it takes several responses.
  std::optional<HeaderLinkDownload> link_download_;  // For the certificate that follows blocks_.
  std::optional<SyncRequestId> headers_request_id_;
  std::optional<SyncRequestId> summaries_request_id_;
  std::optional<SyncRequestId> header_retry_request_id_;
  std::optional<MonotonicTime> header_retry_time_;
};

}  // namespace furrow::sync
