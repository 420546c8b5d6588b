#include "execution/margin_error_guess.h"

namespace furrow::execution {

void MarginErrorGuess::rewind() {
  has_accepted_check_ = false;
  if (is_searching_) return searches_.front().rewind();
  check_counts_.clear();
}

bool MarginErrorGuess::accept_next_check(std::uint32_t portfolio) {
  const bool is_accepted = is_searching_ ? searches_.front().accept_next_check(portfolio) : guess_next_check(portfolio);
  has_check_ = true;
  has_accepted_check_ |= is_accepted;
  return is_accepted;
}

bool MarginErrorGuess::guess_next_check(std::uint32_t portfolio) {
  const std::uint32_t index = check_counts_[portfolio]++;
  const auto exception = guess_.accepted_counts.find(portfolio);
  return exception == guess_.accepted_counts.end() ? guess_.accepts_by_default : index < exception->second;
}

// The two searches differ in the checks that cause no event.
void MarginErrorGuess::set_certified_results(const ResultPages& pages) {
  for (const bool first_verdict : {false, true}) searches_.emplace_back(pages, first_verdict);
}

bool MarginErrorGuess::advance_search(const ResultPages& pages) {
  if (is_searching_ && !searches_.front().advance(pages)) searches_.pop_front();
  is_searching_ = !searches_.empty();
  return is_searching_;
}

bool MarginErrorGuess::advance() {
  const bool has_exception = !guess_.accepted_counts.empty();
  if (!guess_.accepts_by_default && !has_exception && !check_counts_.empty()) later_guesses_.push_back({true});
  // Exceptions are added in ascending order, so that each set occurs once.
  auto entry =
      has_exception ? check_counts_.upper_bound(guess_.accepted_counts.rbegin()->first) : check_counts_.begin();
  for (; entry != check_counts_.end(); ++entry) {
    const auto [portfolio, check_count] = *entry;
    // Each of the two defaults gets half of the limit.
    for (std::uint32_t step = 1;
         step <= check_count && later_guesses_.size() < kMaxGuessCount / (guess_.accepts_by_default ? 1 : 2); ++step)
      later_guesses_.emplace_back(guess_).accepted_counts[portfolio] =
          guess_.accepts_by_default ? check_count - step : step;
  }
  if (later_guesses_.empty()) {
    guess_ = {};
    return false;
  }
  guess_ = std::move(later_guesses_.front());
  later_guesses_.pop_front();
  return true;
}

}  // namespace furrow::execution
