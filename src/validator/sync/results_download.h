#pragma once

#include "sync/download_context.h"
#include "sync/partial_results.h"

namespace furrow::sync {

// Downloads the results of one block for execution, which waits for them.
class ResultsDownload {
 public:
  explicit ResultsDownload(const DownloadContext& context) : context_{context} {}

  // Replaces an unfinished download.
  void start_download(const ExecutionHeader& header);
  void note_executed_height(Height height);
  void advance(NextDeadline& deadline);
  [[nodiscard]] ResponseQuality handle_response(const AnsweredRequest& answered, MonotonicTime now);

 private:
  DownloadContext context_;
  std::optional<ExecutionHeader> header_;
  PartialResults results_;
  std::optional<SyncRequestId> request_id_;
};

}  // namespace furrow::sync
