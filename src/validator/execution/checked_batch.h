#pragma once

#include "execution/phase.h"
#include "protocol/request.h"

namespace furrow::execution {

// The parts of a batch's check that depend on no state and no block.
struct CheckedBatch {
  struct Request {
    RequestId id;
    PublicKey account_key;
    std::uint64_t nonce = 0;
    std::uint64_t sequence_number = 0;  // 0 for a request without a session.
    std::uint32_t entry_index = 0;      // Counts malformed entries too.
    std::uint32_t body_offset = 0;      // In BatchContent::requests.
    std::uint16_t action_count = 0;
    Phase phase{};  // See classify_request().
    bool has_replacement : 1 = false;
    bool is_signed_by_owner : 1 = false;
  };

  // The well-formed requests. Decoded actions are up to 50 times larger than encoded ones, so they are not kept.
  std::vector<Request> requests;
  std::vector<std::uint32_t> invalid_signature_indexes;  // Values of Request::entry_index.
  std::uint32_t entry_count = 0;
  std::uint32_t action_count = 0;  // Of `requests`.
};

}  // namespace furrow::execution
