#include "execution/margin_error_guess.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

#include "execution/results_builder.h"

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

// Expected to fail: a known issue. Without the certified results, the guesses are a product over the accounts.
TEST(MarginErrorGuessTest, FindsLongPrefixesOfTwoAccountsWithoutTheResults) {
  const std::size_t guess_count = count_guesses({{202, 101}, {202, 101}});
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(guess_count, 0), "guess_count");
}

// An action has an event that names its first failed check, unless `has_event` is false.
struct Action {
  std::vector<std::uint32_t> portfolios;
  std::size_t passed_count = 0;  // In the certified execution.
  bool has_event = true;
};

ResultPages execute_actions(const std::vector<Action>& actions, MarginErrorGuess* guess) {
  Bytes events;
  for (const Action& action : actions) {
    std::size_t index = 0;
    while (index < action.portfolios.size() &&
           (guess != nullptr ? guess->accept_next_check(action.portfolios[index]) : index < action.passed_count))
      ++index;
    if (!action.has_event) continue;
    const bool has_failed = index < action.portfolios.size();
    events.push_back(has_failed ? 1 : 0);
    if (has_failed) events.push_back(static_cast<std::uint8_t>(action.portfolios[index]));
  }
  ResultsBuilder results;
  results.add_encoded_receipt(std::nullopt, events);
  return results.take_pages();
}

// Returns the number of executions until the results equal `certified_pages`, or 0 if the searches end before.
std::size_t count_executions(const std::vector<Action>& actions, const ResultPages& certified_pages) {
  MarginErrorGuess guess;
  guess.set_certified_results(certified_pages);
  for (std::size_t execution_count = 1;; ++execution_count) {
    guess.rewind();
    const ResultPages pages = execute_actions(actions, &guess);
    if (pages == certified_pages) return execution_count;
    if (!guess.advance_search(pages)) return 0;
  }
}

std::vector<Action> make_prefixes(std::uint32_t account_count) {
  std::vector<Action> actions;
  for (std::uint32_t portfolio = 0; portfolio < account_count; ++portfolio) {
    actions.insert(actions.end(), 101, {{portfolio}, 1});
    actions.insert(actions.end(), 101, {{portfolio}, 0});
  }
  return actions;
}

TEST(MarginErrorGuessTest, FindsLongPrefixesOfTwoAccounts) {
  const std::vector<Action> actions = make_prefixes(2);
  const std::size_t execution_count = count_executions(actions, execute_actions(actions, nullptr));
  EXPECT_NE(execution_count, 0);
  EXPECT_LE(execution_count, 80);
}

TEST(MarginErrorGuessTest, ExecutionsGrowLinearlyWithTheAccounts) {
  const std::vector<Action> actions = make_prefixes(40);
  const std::size_t execution_count = count_executions(actions, execute_actions(actions, nullptr));
  EXPECT_NE(execution_count, 0);
  EXPECT_LE(execution_count, 40 * 2 * 28);
}

TEST(MarginErrorGuessTest, FindsAnyVerdictsOfActionsWithSeveralChecksOrWithoutAnEvent) {
  for (std::uint32_t seed = 0; seed < 500; ++seed) {
    std::mt19937 generator{seed};
    std::vector<Action> actions(1 + (generator() % 40));
    for (Action& action : actions) {
      action.portfolios.resize(1 + (generator() % 3));
      for (std::uint32_t& portfolio : action.portfolios) portfolio = generator() % 4;
      action.passed_count = generator() % (action.portfolios.size() + 1);
      action.has_event = generator() % 3 != 0;
    }
    EXPECT_NE(count_executions(actions, execute_actions(actions, nullptr)), 0) << "seed=" << seed;
  }
}

TEST(MarginErrorGuessTest, SearchEndsIfNoVerdictsExplainTheResults) {
  std::vector<Action> actions(200, {{0}, 0, false});
  actions.insert(actions.end(), 200, {{1}, 1});
  std::vector<Action> other_actions = actions;
  other_actions.front().has_event = true;
  EXPECT_EQ(count_executions(actions, execute_actions(other_actions, nullptr)), 0);
}

TEST(MarginErrorGuessTest, EndsAtOnceWithoutACheck) { EXPECT_FALSE(MarginErrorGuess{}.advance()); }

}  // namespace
}  // namespace furrow::execution
