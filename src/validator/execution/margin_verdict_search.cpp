#include "execution/margin_verdict_search.h"

namespace furrow::execution {
namespace {

// A receipt starts with its size, which depends on all of its checks.
Bytes concatenate_events(const ResultPages& pages) {
  Bytes events;
  for_each_encoded<Receipt>(pages.bytes, [&](const Receipt& receipt) {
    events.insert(events.end(), receipt.encoded_events.begin(), receipt.encoded_events.end());
  });
  return events;
}

}  // namespace

MarginVerdictSearch::MarginVerdictSearch(const ResultPages& certified_pages, bool first_verdict)
    : certified_events_{concatenate_events(certified_pages)}, first_verdict_{first_verdict} {}

void MarginVerdictSearch::rewind() {
  check_count_ = 0;
  last_verdicts_.clear();
}

bool MarginVerdictSearch::accept_next_check(std::uint32_t portfolio) {
  const std::size_t index = check_count_++;
  if (probe_ && index >= probe_->get_index()) return probe_->verdict;
  bool& verdict = last_verdicts_.try_emplace(portfolio, first_verdict_).first->second;
  if (index == verdicts_.size()) verdicts_.push_back({verdict});
  verdict = verdicts_[index].is_accepted;
  return verdict;
}

bool MarginVerdictSearch::advance(const ResultPages& pages) {
  if (probe_) {
    narrow_probe(concatenate_events(pages));
  } else if (!start_probe(concatenate_events(pages))) {
    return false;
  }
  if (probe_->min_count < probe_->max_count) return true;
  verdicts_.resize(probe_->max_count);
  probe_.reset();
  return invert_last_verdict();
}

bool MarginVerdictSearch::start_probe(Bytes events) {
  if (events == certified_events_) return false;
  const auto matched_size =
      static_cast<std::size_t>(std::ranges::mismatch(events, certified_events_).in1 - events.begin());
  if (matched_size > max_matched_size_) {
    max_matched_size_ = matched_size;
    failed_inversion_count_ = 0;
  }
  events.resize(std::min(events.size(), matched_size + 1));
  probe_ = {.event_prefix = std::move(events), .prefix_size = matched_size + 1, .max_count = verdicts_.size()};
  return ++failed_inversion_count_ <= kMaxFailedInversionCount;
}

// Each index is probed with both verdicts, because an action with two checks fails alike if either does.
void MarginVerdictSearch::narrow_probe(Bytes events) {
  events.resize(std::min(events.size(), probe_->prefix_size));
  if (events != probe_->event_prefix) {
    probe_->min_count = probe_->get_index() + 1;
    probe_->verdict = false;
  } else {
    if (probe_->verdict) probe_->max_count = probe_->get_index();
    probe_->verdict = !probe_->verdict;
  }
}

bool MarginVerdictSearch::invert_last_verdict() {
  while (!verdicts_.empty() && verdicts_.back().is_inverted) verdicts_.pop_back();
  if (verdicts_.empty()) return false;
  verdicts_.back() = {.is_accepted = !verdicts_.back().is_accepted, .is_inverted = true};
  return true;
}

}  // namespace furrow::execution
