#pragma once

#include "node/node_config.h"

// A test network's node.toml is written again at each start. A copy without the user's edits is kept beside it, and the
// settings in which the two differ are carried over.
namespace furrow::localnet {

struct MergedConfig {
  node::NodeConfig generated;
  node::NodeConfig edited;
};

// Applies the edits of `config_file`, if it exists, to `generated`. An edit of a port, or of a key that `overrides`
// assigns, is dropped with a warning.
[[nodiscard]] Result<MergedConfig> merge_config_edits(const std::filesystem::path& config_file,
                                                      const node::NodeConfig& generated,
                                                      const std::vector<std::string>& overrides);

[[nodiscard]] Result<void> write_merged_config(const std::filesystem::path& config_file, const MergedConfig& config);

}  // namespace furrow::localnet
