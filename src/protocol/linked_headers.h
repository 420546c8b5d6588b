#pragma once

#include <deque>
#include <map>
#include <set>

#include "protocol/execution_header.h"

namespace furrow {

// The headers that a hash chain links to a header that is known to be committed. The chain is followed downwards in
// pages. Each full page leaves a checkpoint, so an interrupted download resumes, from any source.
class LinkedHeaders {
 public:
  static constexpr std::uint32_t kMinPageLength = 64;
  static constexpr std::uint32_t kMaxPageLength = 4096;
  static constexpr std::size_t kMaxCachedHeaders = std::size_t{8} * kMaxPageLength;

  // Asks for the header of `height`, whose hash is `header_hash`, and its predecessors.
  struct PageRequest {
    Height height;
    Hash header_hash;
    std::uint32_t header_count = 0;
  };

  [[nodiscard]] bool contains(const ExecutionHeader& header) const;
  // `header` is known to be committed.
  void add_checkpoint(const ExecutionHeader& header) { checkpoints_.emplace(header.height, hash_header(header)); }
  // The next page on the way to `height`, or nothing without a checkpoint at or above that.
  [[nodiscard]] std::optional<PageRequest> find_next_page(Height height) const;
  // Checks the untrusted `headers`, which descend. Returns whether they reach `height`, so that contains() decides it.
  [[nodiscard]] Result<bool> add_page(const PageRequest& request, std::span<const ExecutionHeader> headers,
                                      Height height);

 private:
  std::map<Height, Hash> checkpoints_;
  std::set<Hash> hashes_;  // Of the pages that reached their height.
  std::deque<Hash> eviction_order_;
};

}  // namespace furrow
