#pragma once

#include "messages/link_table.h"
#include "sync/certificate_cache.h"
#include "sync/options.h"
#include "sync/request_pool.h"

namespace furrow::sync {

// What a download uses. The referenced objects outlive it.
struct DownloadContext {
  const ComponentContext& component;
  const Options& options;
  const LinkTable& links;
  CertificateCache& certificates;
  RequestPool& pool;
};

// A response with the request that it answers.
struct AnsweredRequest {
  PeerIndex peer = 0;
  SyncRequestBody request;
  SyncResponseBody response;

  // The quality of a response that is not examined further.
  [[nodiscard]] ResponseQuality get_presumed_quality() const {
    return std::holds_alternative<UnavailableResponse>(response) ? ResponseQuality::unavailable
                                                                 : ResponseQuality::useful;
  }
};

[[nodiscard]] inline std::uint32_t get_response_bytes(const Options& options) {
  return static_cast<std::uint32_t>(std::min<std::uint64_t>(options.response_bytes, kMaxSyncResponseBytes));
}

}  // namespace furrow::sync
