#pragma once

#include "protocol/client_frames.h"

namespace furrow::gateway {

struct ErrorDescription {
  unsigned http_status = 0;
  std::uint32_t retry_after_ms = 0;  // 0 if a retry would fail again.
  std::string_view message;
};

[[nodiscard]] ErrorDescription describe_error(ErrorCode code);

// An empty `message` selects the code's default message.
[[nodiscard]] RefusedFrame make_refusal(ErrorCode code, std::string message = {});

template <typename T>
using RefusalOr = Result<T, RefusedFrame>;

}  // namespace furrow::gateway
