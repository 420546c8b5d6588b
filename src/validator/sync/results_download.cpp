#include "sync/results_download.h"

namespace furrow::sync {

void ResultsDownload::start_download(const ExecutionHeader& header) {
  header_ = header;
  results_ = {};
  request_id_.reset();
}

void ResultsDownload::note_executed_height(Height height) {
  if (!header_ || header_->height > height) return;
  header_.reset();
  results_ = {};
}

void ResultsDownload::advance(NextDeadline& deadline) {
  if (!header_) return;
  if (results_.get_page_count() < header_->result_page_count) {
    return results_.request_slice(context_, header_->height, context_.links.get_connected_peers(), request_id_,
                                  deadline);
  }
  context_.component.outbox.send<ExecutionInput>(
      CertifiedResultsFound{header_->height, std::make_shared<const BlockResults>(results_.take_pages())});
  header_.reset();
}

ResponseQuality ResultsDownload::handle_response(const AnsweredRequest& answered, MonotonicTime /*now*/) {
  const auto& request = std::get<ResultsRequest>(answered.request);
  if (!header_ || request.height != header_->height || answered.get_presumed_quality() == ResponseQuality::unavailable)
    return answered.get_presumed_quality();
  const auto* const response = std::get_if<ResultsResponse>(&answered.response);
  if (response == nullptr || response->bytes.size() > request.size) return ResponseQuality::invalid;
  const std::size_t received_bytes = results_.get_received_bytes();
  const ResponseQuality quality = results_.add_slice(answered.peer, *header_, request, *response);
  if (results_.get_received_bytes() != received_bytes) request_id_.reset();
  return quality;
}

}  // namespace furrow::sync
