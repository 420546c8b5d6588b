#include "client/answer_tally.h"

#include <ranges>

#include "client/http_client.h"
#include "crypto/sha256.h"

namespace furrow::client {
namespace {

constexpr std::array<std::string_view, 2> kRangeMembers{"height", "remaining_allowance"};

}  // namespace

AnswerTally::Digests AnswerTally::compute_digests(const json::Value& document) {
  Digests digests;
  for (const auto& member : document.get_object()) {
    const std::string name{member.key()};
    const bool has_range = std::ranges::find(kRangeMembers, name) != kRangeMembers.end();
    digests[name] = has_range ? Hash{} : crypto::compute_sha256(as_byte_view(json::format_compact(member.value())));
  }
  return digests;
}

void AnswerTally::add_answer(const std::string& url, const json::Value& document) {
  const Digests digests = compute_digests(document);
  for (const auto& member : digests) member_urls_[member].insert(url);
  for (const std::string_view name : kRangeMembers) {
    const auto field = read_field<std::uint64_t>(document, fmt::format("/{}", name));
    const std::uint64_t value = field.has_value() ? *field : 0;
    auto& range = ranges_[{digests, name}].try_emplace(url, value, value).first->second;
    range = {std::min(range.first, value), std::max(range.second, value)};
  }
}

std::optional<json::Value> AnswerTally::confirm_answer(json::Value document) const {
  const Digests digests = compute_digests(document);
  for (const std::string_view name : kRangeMembers) {
    const auto ranges = std::views::values(ranges_.at({digests, name}));
    const auto common_range = std::ranges::find_if(ranges, [&](const auto& candidate) {
      const auto has_value = [value = candidate.first](const auto& range) {
        return range.first <= value && value <= range.second;
      };
      return std::cmp_greater_equal(std::ranges::count_if(ranges, has_value), required_count_);
    });
    if (common_range == ranges.end()) return std::nullopt;
    if (json::Value* member = document.get_object().if_contains(name)) *member = json::to_json((*common_range).first);
  }
  return document;
}

std::vector<std::string> AnswerTally::list_unconfirmed_members(const json::Value& document) const {
  std::vector<std::string> names;
  for (const auto& member : compute_digests(document)) {
    if (member_urls_.at(member).size() < required_count_) names.push_back(member.first);
  }
  return names;
}

}  // namespace furrow::client
