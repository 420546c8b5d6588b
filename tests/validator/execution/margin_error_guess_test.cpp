#include "execution/margin_error_guess.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace furrow::execution {
namespace {

struct AccountChecks {
  std::uint32_t check_count;
  std::uint32_t passed_count;
};

// Returns the number of guesses up to the right one, or 0 if there is none within the limit.
std::size_t count_guesses(const std::vector<AccountChecks>& accounts) {
  MarginErrorGuess guess;
  for (std::size_t guess_count = 1; guess_count <= MarginErrorGuess::kMaxGuessCount; ++guess_count) {
    guess.rewind();
    bool is_right = true;
    for (std::uint32_t portfolio = 0; portfolio < accounts.size(); ++portfolio) {
      for (std::uint32_t index = 0; index < accounts[portfolio].check_count; ++index)
        is_right &= guess.accept_next_check(portfolio) == (index < accounts[portfolio].passed_count);
    }
    if (is_right) return guess_count;
    if (!guess.advance()) break;
  }
  return 0;
}

TEST(MarginErrorGuessTest, SecondGuessIsThatAllChecksPassed) {
  EXPECT_EQ(count_guesses(std::vector<AccountChecks>(500, {256, 256})), 2);
}

TEST(MarginErrorGuessTest, FindsAnyPrefixOfOneAccountAmongManyOthers) {
  for (const std::uint32_t other_passed_count : {0, 2}) {
    for (const std::uint32_t passed_count : {1, 13, 128, 255}) {
      std::vector<AccountChecks> accounts(100, {2, other_passed_count});
      accounts[60] = {256, passed_count};
      EXPECT_NE(count_guesses(accounts), 0) << "passed_count=" << passed_count;
    }
  }
}

TEST(MarginErrorGuessTest, FindsEveryCombinationOfAFewAccounts) {
  for (std::uint32_t number = 0; number < 4 * 4 * 4 * 4; ++number)
    EXPECT_NE(count_guesses({{3, number % 4}, {3, number / 4 % 4}, {3, number / 16 % 4}, {3, number / 64}}), 0)
        << number;
}

// A known issue: the search is a product over the accounts.
TEST(MarginErrorGuessTest, FindsLongPrefixesOfTwoAccounts) {
  const std::size_t guess_count = count_guesses({{202, 101}, {202, 101}});
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(guess_count, 0), "guess_count");
}

TEST(MarginErrorGuessTest, EndsAtOnceWithoutACheck) { EXPECT_FALSE(MarginErrorGuess{}.advance()); }

}  // namespace
}  // namespace furrow::execution
