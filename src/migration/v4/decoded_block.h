#pragma once

#include <functional>
#include <span>

#include "v4/logical_records.h"

namespace furrow::frozen::rules {

// A well-formed request with a valid signature.
struct Request {
  RequestId id;
  RequestBody body;
};

struct DecodedBlock {
  Height height;
  UnixTimeMs time_ms = 0;
  std::vector<Request> requests;
  std::size_t invalid_signature_count = 0;
  std::uint32_t rules_version = 0;
};

using ReceiptConsumer = std::function<void(const std::optional<RequestId>&, std::span<const Event>)>;

}  // namespace furrow::frozen::rules
