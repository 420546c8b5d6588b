#pragma once

// A lookup is a chain of dependent cache misses. The prefetch methods of this library follow the chains of many actions
// together, one step at a time, so that the misses of each step overlap. They only read, and a wrong guess costs time.

#include <boost/container/static_vector.hpp>
#include <functional>
#include <span>

#include "state/table.h"

namespace furrow::frozen::exchange {

// Enough actions to hide the latency of each step, while the prefetched lines still fit in the second-level cache.
inline constexpr std::size_t kPrefetchActionCount = 128;
inline constexpr std::size_t kMaxPrefetchBatchSize = 1536;

template <typename T>
using PrefetchBatch = boost::container::static_vector<T, kMaxPrefetchBatchSize>;

// Calls visit(span) for consecutive parts of `elements`.
template <typename T, typename Visitor>
void for_each_batch(std::span<T> elements, const Visitor& visit) {
  for (std::size_t offset = 0; offset < elements.size(); offset += kPrefetchActionCount)
    visit(elements.subspan(offset, std::min(kPrefetchActionCount, elements.size() - offset)));
}

// get_index(element) is the index of a record in `table`.
template <typename Table, typename Range, typename Projection>
void prefetch_handles(const Table& table, const Range& elements, Projection get_index) {
  if constexpr (requires { table.prefetch_handle(0); }) {
    for (const auto& element : elements) table.prefetch_handle(std::invoke(get_index, element));
  }
}

template <typename Table, typename Range, typename Projection = std::identity>
void prefetch_reads(const Table& table, const Range& elements, Projection get_index = {}) {
  prefetch_handles(table, elements, get_index);
  for (const auto& element : elements) table.prefetch_for_read(std::invoke(get_index, element));
}

template <typename Table, typename Range, typename Projection = std::identity>
void prefetch_writes(const Table& table, const Range& elements, Projection get_index = {}) {
  prefetch_handles(table, elements, get_index);
  for (const auto& element : elements) table.prefetch_for_write(std::invoke(get_index, element));
}

}  // namespace furrow::frozen::exchange
