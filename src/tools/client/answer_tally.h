#pragma once

#include <map>
#include <set>

#include "common/bytes.h"
#include "json/json.h"

namespace furrow::client {

// Counts the answers to one query of the state, across its rounds. Each answer is a JSON object. The caller limits the
// number of rounds.
class AnswerTally {
 public:
  explicit AnswerTally(std::size_t required_count) : required_count_{required_count} {}

  void add_answer(const std::string& url, const json::Value& document);

  // Returns `document` if `required_count` endpoints have given it. `height` and `remaining_allowance` differ between
  // the heights of an unchanged state, so each is set to a value within the range that each of those endpoints gave.
  [[nodiscard]] std::optional<json::Value> confirm_answer(json::Value document) const;

  // Returns the other members of `document` whose value fewer than `required_count` endpoints have given.
  [[nodiscard]] std::vector<std::string> list_unconfirmed_members(const json::Value& document) const;

 private:
  // By member name.
  using Digests = std::map<std::string, Hash>;
  // The lowest and the highest value, by URL.
  using Ranges = std::map<std::string, std::pair<std::uint64_t, std::uint64_t>>;

  static Digests compute_digests(const json::Value& document);

  std::size_t required_count_;
  std::map<std::pair<Digests, std::string_view>, Ranges> ranges_;
  std::map<std::pair<std::string, Hash>, std::set<std::string>> member_urls_;
};

}  // namespace furrow::client
