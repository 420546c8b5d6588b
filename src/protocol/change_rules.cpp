#include "protocol/change_rules.h"

#include <charconv>
#include <set>

#include "crypto/key_validation.h"

namespace furrow {
namespace {

// Names and addresses appear in logs, metrics and terminals.
Result<void> validate_text(std::string_view field, std::string_view text, std::size_t max_bytes) {
  const auto is_printable = [](char character) { return character >= ' ' && character <= '~'; };
  if (!text.empty() && text.size() <= max_bytes && std::ranges::all_of(text, is_printable)) return {};
  return make_error("{} must have 1 to {} printable ASCII characters", field, max_bytes);
}

Result<void> validate_address(std::string_view address) {
  FURROW_RETURN_IF_ERROR(validate_text("address", address, kMaxValidatorAddressBytes));
  const std::size_t colon_index = address.rfind(':');
  if (colon_index != std::string_view::npos && colon_index > 0 && address.find(' ') == std::string_view::npos) {
    std::uint16_t port = 0;
    const auto [end, code] = std::from_chars(address.begin() + colon_index + 1, address.end(), port);
    if (code == std::errc{} && end == address.end() && port != 0) return {};
  }
  return make_error("address is \"{}\"; expected host:port", address);
}

Result<void> apply_operation(const UpdateValidator& update, Genesis& configuration, Epoch& epoch) {
  if (update.index >= configuration.validators.size())
    return make_error("validator index is {}; expected less than {}", update.index, configuration.validators.size());
  GenesisValidator& validator = configuration.validators[update.index];
  // An operator key that defaults to the validator key follows a rotation, so a retired key keeps no authority.
  if (update.operator_key) validator.operator_key = update.operator_key;
  validator.public_key = update.public_key.value_or(validator.public_key);
  validator.name = update.name.value_or(validator.name);
  if (update.address) epoch.addresses[update.index] = *update.address;
  return {};
}

Result<void> apply_operation(const exchange::UpdateExchange& update, Genesis& configuration, Epoch& /*epoch*/) {
  auto config = exchange::apply_update(configuration.exchange, update);
  if (!config) return make_error("the update of the exchange is invalid: {}", config.error().message);
  configuration.exchange = *std::move(config);
  return {};
}

Result<void> apply_operation(const ActivateRules& activation, Genesis& /*configuration*/, Epoch& epoch) {
  epoch.rules_version = activation.rules_version;
  return {};
}

Result<void> validate_activation(const ActivateRules& activation, const Chain& chain, const Change& change) {
  if (change.sole_operator) return make_error("only a quorum of operators may activate a rules version");
  if (change.operations.size() > 1) return make_error("a change that activates a rules version may do nothing else");
  if (const RulesVersion expected = chain.get_epoch().rules_version + 1; activation.rules_version != expected)
    return make_error("rules_version is {}; expected the next version, {}", activation.rules_version, expected);
  if (activation.min_signal_count < chain.get_quorum_size() ||
      activation.min_signal_count > chain.get_validator_count()) {
    return make_error("min_signal_count is {}; expected {} to {}", activation.min_signal_count, chain.get_quorum_size(),
                      chain.get_validator_count());
  }
  return {};
}

Result<void> validate_exchange_update(const exchange::UpdateExchange& update, const Change& change) {
  if (change.sole_operator) return make_error("only a quorum of operators may change the exchange");
  if (&update != find_exchange_update(change)) return make_error("the change updates the exchange twice");
  for (const auto* keys : {&update.add_oracle_keys, &update.add_bridge_keys}) {
    for (const PublicKey& key : *keys) {
      if (!crypto::is_valid_public_key(key)) return make_error("{} is not a valid Ed25519 public key", key);
    }
  }
  return {};
}

// `next` is the configuration after the whole change.
Result<void> validate_operation(const UpdateValidator& update, const Chain& chain, const Genesis& next) {
  if (update == UpdateValidator{update.index}) return make_error("it sets nothing");
  if (update.address) FURROW_RETURN_IF_ERROR(validate_address(*update.address));
  if (update.name) {
    FURROW_RETURN_IF_ERROR(validate_validator_name(*update.name));
    if (std::ranges::count(next.validators, *update.name, &GenesisValidator::name) > 1)
      return make_error("another validator has the name \"{}\"", *update.name);
  }
  if (update.public_key == chain.get_public_key(update.index))
    return make_error("public_key is already {}", *update.public_key);
  for (const std::optional<PublicKey>& key : {update.public_key, update.operator_key}) {
    if (!key) continue;
    if (!crypto::is_valid_public_key(*key)) return make_error("{} is not a valid Ed25519 public key", *key);
    for (const Genesis* configuration : {&chain.get_genesis(), &next}) {
      for (std::size_t index = 0; index < configuration->validators.size(); ++index) {
        const GenesisValidator& other = configuration->validators[index];
        if (index != update.index && (other.public_key == *key || other.get_operator_key() == *key))
          return make_error("the key {} belongs to validator {}", *key, index);
      }
    }
  }
  return {};
}

Result<void> validate_authority(const Chain& chain, const Change& change, UnixTimeMs time_ms) {
  if (change.sole_operator && !chain.is_validator(*change.sole_operator))
    return make_error("sole_operator is {}; expected less than {}", *change.sole_operator, chain.get_validator_count());
  if (const std::uint64_t expected = get_next_sequence(chain, change.sole_operator); change.sequence != expected) {
    return make_error("the change has sequence {}; expected {}{}", change.sequence, expected,
                      change.sequence < expected ? ", so it was already applied or another change superseded it" : "");
  }
  if (time_ms > change.deadline_ms)
    return make_error("the change has expired: deadline_ms is {}, and the time is {}", change.deadline_ms, time_ms);
  if (!change.sole_operator || change.sequence == 0) return {};
  const UnixTimeMs refill_time_ms = chain.get_epoch().sole_changes.at(*change.sole_operator).refill_time_ms;
  const UnixTimeMs max_refill_time_ms = time_ms + (kSoleChangeBurstCount - 1) * kSoleChangeIntervalMs;
  if (refill_time_ms <= max_refill_time_ms) return {};
  return make_error("the operator of validator {} has made too many changes; wait {} s, or have a quorum sign",
                    *change.sole_operator, (refill_time_ms - max_refill_time_ms) / 1000 + 1);
}

}  // namespace

Result<void> validate_validator_name(std::string_view name) {
  return validate_text("name", name, kMaxValidatorNameBytes);
}

Hash hash_change(const Hash& chain_id, const Change& change) { return hash_values(Domain::change, chain_id, change); }

std::uint64_t get_next_sequence(const Chain& chain, std::optional<PeerIndex> sole_operator) {
  const Epoch& epoch = chain.get_epoch();
  if (!sole_operator) return epoch.quorum_change_count;
  const auto entry = epoch.sole_changes.find(*sole_operator);
  return entry == epoch.sole_changes.end() ? 0 : entry->second.count;
}

std::vector<PublicKey> list_new_keys(const Change& change) {
  std::set<PublicKey> keys;
  for (const ChangeOperation& operation : change.operations) {
    if (const auto* update = std::get_if<exchange::UpdateExchange>(&operation)) {
      keys.insert(update->add_oracle_keys.begin(), update->add_oracle_keys.end());
      keys.insert(update->add_bridge_keys.begin(), update->add_bridge_keys.end());
    } else if (const auto* validator_update = std::get_if<UpdateValidator>(&operation)) {
      if (validator_update->public_key) keys.insert(*validator_update->public_key);
      if (validator_update->operator_key) keys.insert(*validator_update->operator_key);
    }
  }
  return {keys.begin(), keys.end()};
}

std::set<PublicKey> list_operator_keys(const Chain& chain, const Change& change) {
  std::set<PublicKey> keys;
  for (PeerIndex index = 0; chain.is_validator(index); ++index) {
    if (change.sole_operator.value_or(index) == index)
      keys.insert(chain.get_genesis().validators[index].get_operator_key());
  }
  return keys;
}

std::vector<PublicKey> remove_unauthorized_signatures(const Chain& chain, SignedChange& signed_change) {
  std::set<PublicKey> keys = list_operator_keys(chain, signed_change.change);
  for (const PublicKey& key : list_new_keys(signed_change.change)) keys.insert(key);
  std::vector<PublicKey> removed_keys;
  for (const ChangeSignature& signature : std::exchange(signed_change.signatures, {})) {
    if (keys.contains(signature.public_key)) {
      signed_change.signatures.push_back(signature);
    } else {
      removed_keys.push_back(signature.public_key);
    }
  }
  return removed_keys;
}

Result<Chain> apply_change(const Chain& chain, const Change& change, UnixTimeMs time_ms) {
  Genesis configuration = chain.get_genesis();
  Epoch epoch = chain.get_epoch();
  for (const ChangeOperation& operation : change.operations) {
    FURROW_RETURN_IF_ERROR(
        std::visit([&](const auto& body) { return apply_operation(body, configuration, epoch); }, operation));
  }
  if (change.sole_operator) {
    Epoch::SoleChanges& changes = epoch.sole_changes[*change.sole_operator];
    changes = {changes.count + 1, std::max(changes.refill_time_ms, time_ms) + kSoleChangeIntervalMs};
  } else {
    ++epoch.quorum_change_count;
  }
  return Chain{chain, std::move(configuration), std::move(epoch)};
}

Result<void> validate_change(const Chain& chain, const Change& change, UnixTimeMs time_ms) {
  if (change.operations.empty() || change.operations.size() > chain.get_validator_count()) {
    return make_error("the change has {} operations; expected 1 to {}", change.operations.size(),
                      chain.get_validator_count());
  }
  FURROW_RETURN_IF_ERROR(validate_authority(chain, change, time_ms));
  for (const ChangeOperation& operation : change.operations) {
    if (const auto* update = std::get_if<exchange::UpdateExchange>(&operation))
      FURROW_RETURN_IF_ERROR(validate_exchange_update(*update, change));
    if (const auto* activation = std::get_if<ActivateRules>(&operation))
      FURROW_RETURN_IF_ERROR(validate_activation(*activation, chain, change));
  }
  const Result<Chain> next = apply_change(chain, change, time_ms);
  if (!next) return next.error();
  std::set<PeerIndex> indexes;
  for (const ChangeOperation& operation : change.operations) {
    if (!std::holds_alternative<UpdateValidator>(operation)) continue;
    const auto& update = std::get<UpdateValidator>(operation);
    if (!indexes.insert(update.index).second) return make_error("the change updates validator {} twice", update.index);
    if (change.sole_operator && (update.index != change.sole_operator || update.name))
      return make_error("the operator of validator {} alone may set only its keys and address", *change.sole_operator);
    if (const auto validity = validate_operation(update, chain, next->get_genesis()); !validity)
      return make_error("the update of validator {} is invalid: {}", update.index, validity.error().message);
  }
  // A new key counts among the faulty ones until it votes.
  const std::size_t max_count = std::max<std::size_t>(1, chain.get_max_faulty_count() / 3);
  if (const std::size_t count = list_replaced_validators(chain, *next).size(); count > max_count)
    return make_error("the change replaces {} validator keys; expected at most {}", count, max_count);
  return {};
}

Result<void> verify_change(const Chain& chain, const crypto::Verifier& verifier, const SignedChange& signed_change,
                           UnixTimeMs time_ms) {
  const auto& [change, signatures] = signed_change;
  FURROW_RETURN_IF_ERROR(validate_change(chain, change, time_ms));
  const std::set<PublicKey> operator_keys = list_operator_keys(chain, change);
  const std::vector<PublicKey> new_keys = list_new_keys(change);
  const Hash digest = hash_change(chain.get_id(), change);
  std::set<PublicKey> signers;
  std::size_t operator_count = 0;
  std::vector<crypto::SignatureCheck> checks;
  for (const auto& [key, signature] : signatures) {
    if (!signers.insert(key).second) return make_error("the change has two signatures of {}", key);
    if (!operator_keys.contains(key) && !std::ranges::binary_search(new_keys, key))
      return make_error("the signer {} is neither an authorizing operator's key nor a new key", key);
    operator_count += operator_keys.count(key);
    checks.push_back({&key, &signature, digest.bytes});
  }
  if (const std::size_t expected = change.sole_operator ? 1 : chain.get_quorum_size(); operator_count < expected)
    return make_error("the change has {} operator signatures; expected at least {}", operator_count, expected);
  for (const PublicKey& key : new_keys) {
    if (!signers.contains(key)) return make_error("the change lacks the signature of the new key {}", key);
  }
  verifier.verify_signatures(checks);
  for (const crypto::SignatureCheck& check : checks) {
    if (!check.is_valid) return make_error("the signature of {} is invalid for this change", *check.public_key);
  }
  return {};
}

std::vector<PeerIndex> list_replaced_validators(const Chain& earlier, const Chain& later) {
  std::vector<PeerIndex> indexes;
  for (PeerIndex index = 0; later.is_validator(index); ++index) {
    if (earlier.get_public_key(index) != later.get_public_key(index)) indexes.push_back(index);
  }
  return indexes;
}

std::vector<PeerIndex> list_replaced_indexes(const Change& change) {
  std::vector<PeerIndex> indexes;
  for (const ChangeOperation& operation : change.operations) {
    const auto* const update = std::get_if<UpdateValidator>(&operation);
    if (update != nullptr && update->public_key) indexes.push_back(update->index);
  }
  return indexes;
}

}  // namespace furrow
