#include "config/genesis_file.h"

#include "config/json_file.h"
#include "migration/released_genesis.h"

namespace furrow::config {
namespace {

constexpr std::string_view kChainIdField = "chain_id";

Result<Chain> parse_chain(json::Value value) {
  const json::Value* const id_field = value.is_object() ? value.get_object().if_contains(kChainIdField) : nullptr;
  if (id_field == nullptr) return make_error("expected an object with the field \"{}\"", kChainIdField);
  const auto stated_id = json::from_json<Hash>(*id_field);
  if (!stated_id) return make_error("{}: {}", kChainIdField, stated_id.error().message);
  value.get_object().erase(kChainIdField);

  auto chain = migration::parse_genesis_document(value.get_object());
  if (chain && chain->get_id() != *stated_id) {
    return make_error("chain_id is {}, but the content hashes to {}; the file changed after `furrow genesis` wrote it",
                      *stated_id, chain->get_id());
  }
  return chain;
}

}  // namespace

Result<Chain> read_genesis_file(const std::filesystem::path& path) {
  auto value = read_json_file<json::Value>(path);
  if (!value) return value.error();
  auto chain = parse_chain(*std::move(value));
  if (!chain) return locate_error(path, chain.error());
  return chain;
}

Result<Chain> write_genesis_file(const std::filesystem::path& path, const Chain& chain) {
  if (std::error_code ignored; std::filesystem::exists(path, ignored)) {
    auto existing = read_genesis_file(path);
    if (!existing || migration::has_same_options(*existing, chain)) return existing;
    return make_error("{} describes another chain, with {} validators; repeat its options or use another directory",
                      path.string(), existing->get_validator_count());
  }
  json::Object object{{kChainIdField, json::to_json(chain.get_id())}};
  const json::Value fields = json::parse_own_text(chain.get_document());
  object.insert(fields.get_object().begin(), fields.get_object().end());
  FURROW_RETURN_IF_ERROR(write_json_file(path, object, WriteMode::create));
  return chain;
}

}  // namespace furrow::config
