#pragma once

#include "node/node_config.h"

namespace furrow::node {

// An integer member of NodeConfig with its permitted range.
struct IntegerReference {
  std::variant<std::uint32_t*, std::uint64_t*, std::int64_t*> value;
  std::int64_t min = 1;
  std::int64_t max = std::int64_t{1} << 50U;
};

// One key of node.toml, bound to a member of a NodeConfig.
struct Setting {
  std::string_view key;  // "name" or "section.name".
  std::variant<IntegerReference, bool*, std::filesystem::path*, std::optional<std::filesystem::path>*, LogLevel*,
               network::Address*, std::vector<PublicKey>*, std::vector<gateway::AddressRange>*,
               std::vector<network::UpstreamFollower>*>
      target;
  std::string_view description;
};

// Settings of one section are adjacent, and those without a section come first.
[[nodiscard]] std::vector<Setting> list_settings(NodeConfig& config);

}  // namespace furrow::node
