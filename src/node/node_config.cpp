#include "node/node_config.h"

namespace {

// toml++ 3.3 checks some of its input only with assertions, such as the first character of a value or a section name.
struct TomlAssertionError : std::exception {};

constexpr void check_toml_condition(bool condition) {
  if (!condition) throw TomlAssertionError{};
}

}  // namespace

#define TOML_ASSERT(condition) check_toml_condition(static_cast<bool>(condition))
#include <toml++/toml.h>

#include <boost/describe/enum_from_string.hpp>
#include <boost/describe/enum_to_string.hpp>

#include "config/text_file.h"
#include "node/released_settings.h"
#include "node/settings.h"

namespace furrow::node {
namespace {

Result<void> read_target(const toml::node& node, const IntegerReference& target) {
  const auto value = node.value_exact<std::int64_t>();
  if (!value || *value < target.min || *value > target.max) {
    return make_error("expected an integer from {} to {}", target.min, target.max);
  }
  std::visit([&](auto* member) { *member = *value; }, target.value);
  return {};
}

Result<void> read_target(const toml::node& node, bool* target) {
  if (!node.is_boolean()) return make_error("expected true or false");
  *target = node.ref<bool>();
  return {};
}

std::string get_text(const toml::node& node) { return node.value_or(std::string{}); }

Result<void> read_target(const toml::node& node, std::filesystem::path* target) {
  if (get_text(node).empty()) return make_error("expected a path in quotes");
  *target = get_text(node);
  return {};
}

Result<void> read_target(const toml::node& node, std::optional<std::filesystem::path>* target) {
  if (node.value_exact<std::string>() != "") return read_target(node, &target->emplace());
  target->reset();
  return {};
}

Result<void> read_target(const toml::node& node, LogLevel* target) {
  if (boost::describe::enum_from_string(get_text(node).c_str(), *target)) return {};
  return make_error(R"(expected "debug", "info", "warning", "error" or "off")");
}

Result<void> read_target(const toml::node& node, network::Address* target) {
  const auto address = network::parse_address(get_text(node));
  if (!address) return make_error(R"(expected "host:port" or "[IPv6 address]:port", with a port up to 65535)");
  *target = *address;
  return {};
}

template <typename T>
Result<void> read_array(const toml::node& node, std::vector<T>& target, auto parse_element, Error error) {
  if (!node.is_array()) return error;
  target.clear();
  for (const toml::node& element : *node.as_array()) {
    const std::optional<T> value = parse_element(get_text(element));
    if (!value) return error;
    target.push_back(*value);
  }
  return {};
}

Result<void> read_target(const toml::node& node, std::vector<PublicKey>* target) {
  return read_array(node, *target, PublicKey::parse_hex,
                    make_error("expected an array of public keys, each 64 hexadecimal digits in quotes"));
}

Result<void> read_target(const toml::node& node, std::vector<gateway::AddressRange>* target) {
  return read_array(node, *target, gateway::AddressRange::parse_text,
                    make_error(R"(expected an array of IP addresses or networks, such as ["::1", "10.0.0.0/8"])"));
}

Result<void> read_target(const toml::node& node, std::vector<network::UpstreamFollower>* target) {
  return read_array(node, *target, network::UpstreamFollower::parse_text,
                    make_error(R"(expected an array of "PUBLIC_KEY@host:port", each key 64 hexadecimal digits)"));
}

template <typename T>
std::string format_array(const std::vector<T>& elements, auto get_value) {
  std::vector<std::string> texts;
  texts.reserve(elements.size());
  for (const T& element : elements) texts.push_back(fmt::format("\"{}\"", std::invoke(get_value, element)));
  return fmt::format("[{}]", fmt::join(texts, ", "));
}

std::string format_toml(const toml::node& node) {
  std::ostringstream stream;
  stream << toml::toml_formatter{node, toml::format_flags::allow_unicode_strings};
  return stream.str();
}

std::string format_target(const Setting& setting) {
  const auto quote = [](const std::string& text) { return format_toml(toml::value<std::string>{text}); };
  return std::visit(
      Overloaded{[](const IntegerReference& integer) {
                   return std::visit([](const auto* member) { return fmt::to_string(*member); }, integer.value);
                 },
                 [](const bool* flag) { return fmt::to_string(*flag); },
                 [&](const std::filesystem::path* path) { return quote(path->string()); },
                 [&](const std::optional<std::filesystem::path>* path) { return quote(path->value_or("").string()); },
                 [&](const LogLevel* level) { return quote(boost::describe::enum_to_string(*level, "")); },
                 [&](const network::Address* address) { return quote(network::format_address(*address)); },
                 [](const std::vector<PublicKey>* keys) { return format_array(*keys, std::identity{}); },
                 [](const std::vector<network::UpstreamFollower>* upstreams) {
                   return format_array(*upstreams, &network::UpstreamFollower::get_text);
                 },
                 [](const std::vector<gateway::AddressRange>* ranges) {
                   return format_array(*ranges, &gateway::AddressRange::get_text);
                 }},
      setting.target);
}

// Returns the section, which may be empty, and the name.
std::pair<std::string_view, std::string_view> split_key(std::string_view key) {
  const std::size_t dot_index = key.find('.');
  if (dot_index == std::string_view::npos) return {{}, key};
  return {key.substr(0, dot_index), key.substr(dot_index + 1)};
}

Result<void> read_setting(const std::vector<Setting>& settings, std::string_view key, const toml::node& node) {
  const auto setting = std::ranges::find(settings, key, &Setting::key);
  if (std::ranges::count(kRemovedSettingKeys, key) > 0) {
    log_message(LogLevel::warning, "ignoring {}: this version has no such setting", key);
    return {};
  }
  if (setting == settings.end()) {
    const auto similar = std::ranges::find(settings, split_key(key).second,
                                           [](const Setting& candidate) { return split_key(candidate.key).second; });
    return make_error("unknown key {}{}", key,
                      similar == settings.end() ? "" : fmt::format("; {} exists", similar->key));
  }
  const auto result = std::visit([&](const auto& target) { return read_target(node, target); }, setting->target);
  if (!result) return make_error("{} is {}; {}", key, format_toml(node), result.error().message);
  const auto* const address = std::get_if<network::Address*>(&setting->target);
  if (address != nullptr && split_key(key).first == "gateway" && !gateway::AddressRange::parse_text((*address)->host))
    return make_error("{} is {}; expected an IP address as the host, such as 127.0.0.1", key, format_toml(node));
  return {};
}

Result<void> read_table(const std::vector<Setting>& settings, const toml::table& table, const std::string& prefix) {
  for (const auto& [name, node] : table) {
    const std::string key = prefix + std::string{name.str()};
    const bool is_section = node.is_table() && std::ranges::any_of(settings, [&](const Setting& setting) {
                              return split_key(setting.key).first == key;
                            });
    if (is_section) {
      FURROW_RETURN_IF_ERROR(read_table(settings, *node.as_table(), key + "."));
    } else if (const auto result = read_setting(settings, key, node); !result) {
      return make_error("line {}: {}", name.source().begin.line, result.error().message);
    }
  }
  return {};
}

// Returns nothing for input that fails an assertion.
std::optional<Result<toml::table>> try_parse_toml(std::string_view text) {
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error("line {}: {}", error.source().begin.line, error.description());
  } catch (const TomlAssertionError&) {
    return std::nullopt;
  }
}

Result<toml::table> parse_toml(std::string_view text) {
  if (auto table = try_parse_toml(text)) return *std::move(table);
  std::size_t line_number = 1;
  for (std::size_t end = text.find('\n'); end != std::string_view::npos && try_parse_toml(text.substr(0, end + 1));
       end = text.find('\n', end + 1)) {
    ++line_number;
  }
  return make_error("line {}: unexpected character", line_number);
}

}  // namespace

Result<NodeConfig> read_unresolved_node_config(const std::filesystem::path& path) {
  const auto text = config::read_text_file(path);
  if (!text) return text.error();
  NodeConfig config;
  const std::vector<Setting> settings = list_settings(config);
  const auto table = parse_toml(*text);
  const Result<void> result = table ? read_table(settings, *table, "") : table.error();
  if (!result) return config::locate_error(path, result.error());
  return config;
}

Result<NodeConfig> read_node_config(const std::filesystem::path& path) {
  auto config = read_unresolved_node_config(path);
  if (!config) return config;
  for (const Setting& setting : list_settings(*config)) {
    if (auto* const member = std::get_if<std::filesystem::path*>(&setting.target))
      **member = path.parent_path() / **member;
    auto* const optional_member = std::get_if<std::optional<std::filesystem::path>*>(&setting.target);
    if (optional_member != nullptr && **optional_member) **optional_member = path.parent_path() / ***optional_member;
  }
  return config;
}

Result<void> apply_setting(NodeConfig& config, std::string_view assignment) {
  const std::size_t separator_index = assignment.find('=');
  if (separator_index == std::string_view::npos) return make_error("\"{}\" is not key=value", assignment);
  const std::string_view key = assignment.substr(0, separator_index);
  const std::string text{assignment.substr(separator_index + 1)};
  const auto table = parse_toml("value = " + text);
  const toml::value<std::string> unquoted_string{text};
  return read_setting(list_settings(config), key, table ? *table->get("value") : unquoted_string);
}

std::vector<std::string> list_changed_settings(NodeConfig base, NodeConfig config) {
  const std::vector<Setting> base_settings = list_settings(base);
  const std::vector<Setting> settings = list_settings(config);
  std::vector<std::string> assignments;
  for (std::size_t index = 0; index < settings.size(); ++index) {
    const std::string value = format_target(settings[index]);
    if (value != format_target(base_settings[index]))
      assignments.push_back(fmt::format("{}={}", settings[index].key, value));
  }
  return assignments;
}

std::string format_node_config(const NodeConfig& config) {
  NodeConfig actual_config = config;
  NodeConfig default_config;
  const std::vector<Setting> settings = list_settings(actual_config);
  const std::vector<Setting> defaults = list_settings(default_config);
  std::string text =
      "# Furrow node configuration. A commented setting shows its default.\n"
      "# Relative paths start at this file's directory.\n";
  std::string_view current_section;
  for (std::size_t index = 0; index < settings.size(); ++index) {
    const auto [section, name] = split_key(settings[index].key);
    if (section != current_section) text += fmt::format("\n[{}]\n", section);
    current_section = section;
    const std::string value = format_target(settings[index]);
    text += fmt::format("\n# {}\n{}{} = {}\n", settings[index].description,
                        value == format_target(defaults[index]) ? "# " : "", name, value);
  }
  return text;
}

}  // namespace furrow::node
