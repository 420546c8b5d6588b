#pragma once

#include "messages/mempool.h"

namespace furrow::mempool {

// An entry of a committed batch.
struct CommittedEntry {
  ByteView request;
  std::size_t size_bytes = 0;  // With its length prefix.
  RequestsSkipped::Outcome outcome{};
  const RequestId* request_id = nullptr;  // Set if it was ignored or is a duplicate.
};

// Calls visit(CommittedEntry) for each entry of `batch`. `skipped` is empty if every entry executed.
template <typename Visitor>
void for_each_committed_entry(const BatchContent& batch, const RequestsSkipped::BatchOutcomes& skipped, Visitor visit) {
  using enum RequestsSkipped::Outcome;
  std::size_t index = 0;
  std::size_t offset = 0;
  auto request_id = skipped.request_ids.begin();
  for_each_request(batch, [&](ByteView request) {
    const auto end_offset = static_cast<std::size_t>(request.data() - batch.requests.data()) + request.size();
    const auto outcome = index < skipped.outcomes.size() ? skipped.outcomes[index] : executed;
    const bool has_id = (outcome == ignored || outcome == duplicate) && request_id != skipped.request_ids.end();
    visit(CommittedEntry{request, end_offset - offset, outcome, has_id ? &*request_id++ : nullptr});
    offset = end_offset;
    ++index;
  });
}

// The bytes of committed requests, by what became of them.
struct RequestUsage {
  // An honest validator sends no invalid request, whereas its clients can cause the other outcomes.
  static constexpr std::size_t kInvalidByteWeight = 64;
  // The cost of a batch's reference, log record and check, if none of its requests executed.
  static constexpr std::size_t kUselessBatchBytes = 512;

  void add_bytes(RequestsSkipped::Outcome outcome, std::size_t size_bytes) {
    (outcome == RequestsSkipped::Outcome::executed ? executed_bytes : unexecuted_bytes) += size_bytes;
    if (outcome == RequestsSkipped::Outcome::invalid) invalid_bytes += size_bytes;
  }

  // One wrong signature makes every validator check the whole batch, where they could have shared the checks.
  [[nodiscard]] RequestUsage weight_invalid_bytes() const {
    if (invalid_bytes == 0) return *this;
    return {0, executed_bytes + unexecuted_bytes + (kInvalidByteWeight - 1) * invalid_bytes, invalid_bytes};
  }

  // The unexecuted bytes that the executed ones do not pay for.
  [[nodiscard]] std::size_t get_deficit_bytes() const {
    return unexecuted_bytes - std::min(unexecuted_bytes, executed_bytes);
  }

  std::size_t executed_bytes = 0;
  std::size_t unexecuted_bytes = 0;
  std::size_t invalid_bytes = 0;  // Part of unexecuted_bytes.
};

}  // namespace furrow::mempool
