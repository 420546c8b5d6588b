#pragma once

#include "messages/link_table.h"
#include "sync/options.h"
#include "sync/request_pool.h"

namespace furrow::sync {

// What a download uses. The referenced objects outlive it.
struct DownloadContext {
  const ComponentContext& component;
  const Options& options;
  const LinkTable& links;
  RequestPool& pool;
};

// A response with the request that it answers.
struct AnsweredRequest {
  PeerIndex peer = 0;
  SyncRequestBody request;
  SyncResponseBody response;
};

[[nodiscard]] inline std::uint32_t get_response_bytes(const Options& options) {
  return static_cast<std::uint32_t>(std::min<std::uint64_t>(options.response_bytes, kMaxSyncResponseBytes));
}

}  // namespace furrow::sync
