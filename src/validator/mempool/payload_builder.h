#pragma once

#include "mempool/admission.h"
#include "mempool/inline_collector.h"
#include "mempool/payload_selector.h"

namespace furrow::mempool {

// Answers SelectPayload with broadcast batches and then the inline batch, as soon as there is any or at its deadline.
class PayloadBuilder {
 public:
  // A proposal goes to every peer within the view timeout, so its length must not grow with the backlog.
  static constexpr std::size_t kListedBatchesPerValidator = 4;
  static constexpr std::size_t kMinListedBatchLimit = 256;

  PayloadBuilder(const ComponentContext& context, const Admission& admission, PayloadSelector& selector,
                 InlineCollector& collector)
      : context_{context}, admission_{admission}, selector_{selector}, collector_{collector} {}

  void set_request(SelectPayload request);
  // A batch, a hint or inline requests have arrived.
  void mark_outdated() { is_outdated_ = true; }
  void advance(Instant now, NextDeadline& deadline);

 private:
  [[nodiscard]] PayloadSelected build_payload(const SelectPayload& request, Instant now);

  const ComponentContext& context_;
  const Admission& admission_;
  PayloadSelector& selector_;
  InlineCollector& collector_;
  std::optional<SelectPayload> request_;
  bool is_outdated_ = false;
  MonotonicTime attempt_time_;
  std::uint64_t attempt_count_ = 0;
  DigestSet listed_digests_{0, DigestHasher{context_}};
};

}  // namespace furrow::mempool
