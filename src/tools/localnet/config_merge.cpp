#include "localnet/config_merge.h"

#include "config/text_file.h"

namespace furrow::localnet {
namespace {

namespace fs = std::filesystem;

fs::path get_baseline_path(fs::path config_file) { return config_file.replace_extension(".generated.toml"); }

auto get_ports(const node::NodeConfig& config) {
  return std::tuple{config.network.listen_address.port, config.api_address.port, config.admin_address.port};
}

}  // namespace

Result<MergedConfig> merge_config_edits(const fs::path& config_file, const node::NodeConfig& generated,
                                        const std::vector<std::string>& overrides) {
  MergedConfig merged{generated, generated};
  if (!fs::exists(config_file)) return merged;
  const auto existing = node::read_unresolved_node_config(config_file);
  if (!existing) return existing.error();
  // Without a baseline, every setting that differs from its default counts as an edit.
  const fs::path baseline_file = get_baseline_path(config_file);
  const auto baseline =
      fs::exists(baseline_file) ? node::read_unresolved_node_config(baseline_file) : node::NodeConfig{};
  if (!baseline) return baseline.error();
  for (const std::string& edit : node::list_changed_settings(*baseline, *existing)) {
    node::NodeConfig candidate = merged.edited;
    FURROW_RETURN_IF_ERROR(node::apply_setting(candidate, edit));
    const std::string key_prefix = edit.substr(0, edit.find('=') + 1);
    const bool is_overridden =
        std::ranges::any_of(overrides, [&](const auto& entry) { return entry.starts_with(key_prefix); });
    if (!is_overridden && get_ports(candidate) == get_ports(generated)) {
      merged.edited = std::move(candidate);
    } else if (!node::list_changed_settings(merged.edited, candidate).empty()) {
      log_message(LogLevel::warning, "{}: {} is replaced, because {} determines it", config_file.string(), edit,
                  is_overridden ? "--set" : "--base-port");
    }
  }
  return merged;
}

Result<void> write_merged_config(const fs::path& config_file, const MergedConfig& config) {
  FURROW_RETURN_IF_ERROR(
      config::write_text_file(config_file, node::format_node_config(config.edited), config::WriteMode::replace));
  return config::write_text_file(get_baseline_path(config_file), node::format_node_config(config.generated),
                                 config::WriteMode::replace);
}

}  // namespace furrow::localnet
