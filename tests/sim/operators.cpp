#include "sim/operators.h"

#include "protocol/change_rules.h"

namespace furrow::sim {
namespace {

// More than the largest skew of the hosts' clocks that a vote allows.
constexpr Duration kKeyChangeLifetime = 3s;
constexpr Duration kMaxRestartDelay = 300ms;
constexpr Duration kReplacementTimeout = 30s;

}  // namespace

Operators::Operators(Cluster& cluster) : cluster_{cluster}, simulator_{cluster.get_simulator()} {
  for (PeerIndex validator = 0; get_chain().is_validator(validator); ++validator)
    signers_[get_chain().get_public_key(validator)] = &cluster.get_signer(validator);
  cluster.add_observer(*this);
}

void Operators::observe_envelope(Host& /*host*/, const Envelope& envelope) {
  if (find_message<GatewayInput, EpochStarted>(envelope) == nullptr) return;
  simulator_.schedule_after(simulator_.get_random().draw_duration(0us, kMaxRestartDelay),
                            [this] { restart_replaced_hosts(); });
}

bool Operators::has_current_key(const Host& host) const {
  return host.get_signer().get_public_key() == get_chain().get_public_key(host.get_validator());
}

// The old process may be the only honest holder of the proof until a quorum has it.
void Operators::restart_replaced_hosts() {
  for (const auto& host : cluster_.get_hosts()) {
    if (has_current_key(*host)) continue;
    const PublicKey& key = get_chain().get_public_key(host->get_validator());
    std::set<PeerIndex> informed_validators{host->get_validator()};
    for (const auto& other : cluster_.get_hosts()) {
      if (other->is_running() && other->get_known_key(host->get_validator()) == key)
        informed_validators.insert(other->get_validator());
    }
    if (informed_validators.size() < get_chain().get_quorum_size()) continue;
    simulator_.write_trace("host {} gets its new key", host->get_index());
    ++cluster_.get_statistics().replaced_keys;
    host->crash_process();
    if (try_erase_disk && simulator_.get_random().draw_chance(50) && try_erase_disk(*host)) host->replace_disk({});
    host->set_signer(*signers_.at(key));
    host->start_process();
  }
}

SignedChange Operators::sign_change(UpdateValidator update, bool is_sole, Duration lifetime) {
  const auto sole_operator = is_sole ? std::optional{update.index} : std::nullopt;
  return sign_operation(std::move(update), sole_operator, lifetime);
}

SignedChange Operators::sign_operation(ChangeOperation operation, std::optional<PeerIndex> sole_operator,
                                       Duration lifetime) {
  if (const auto* const activation = std::get_if<ActivateRules>(&operation)) {
    for (const auto& host : cluster_.get_hosts()) host->set_signed_rules_version(activation->rules_version);
  }
  const Chain& chain = get_chain();
  const UnixTimeMs deadline_ms = kStartUnixTimeMs + (simulator_.get_time().time_since_epoch() + lifetime) / 1ms;
  SignedChange signed_change{
      {sole_operator, get_next_sequence(chain, sole_operator), deadline_ms, {std::move(operation)}}};
  std::vector<PublicKey> keys = list_new_keys(signed_change.change);
  for (PeerIndex index = 0; index < static_cast<PeerIndex>(sole_operator ? 1 : chain.get_quorum_size()); ++index)
    keys.push_back(chain.get_public_key(sole_operator.value_or(index)));
  const Hash digest = hash_change(chain.get_id(), signed_change.change);
  for (const PublicKey& key : keys)
    signed_change.signatures.push_back({key, signers_.at(key)->sign_message(digest.bytes)});
  return signed_change;
}

PublicKey Operators::create_key() {
  const crypto::Signer& signer = cluster_.create_signer();
  signers_[signer.get_public_key()] = &signer;
  return signer.get_public_key();
}

SignedChange Operators::sign_key_change(PeerIndex validator, bool is_sole, Duration lifetime) {
  return sign_change({.index = validator, .public_key = create_key()}, is_sole, lifetime);
}

exchange::UpdateExchange Operators::draw_exchange_update() {
  Random& random = simulator_.get_random();
  const exchange::ExchangeConfig& config = get_chain().get_genesis().exchange;
  const exchange::MarketConfig& market = random.draw_element(config.markets);
  exchange::UpdateExchange update;
  exchange::MarketUpdate& market_update = update.update_markets.emplace_back(exchange::MarketUpdate{market.symbol});
  market_update.is_halted = random.draw_chance(20);
  if (random.draw_chance(30)) market_update.taker_fee_ppm = static_cast<std::int32_t>(random.draw_between(300, 900));
  if (random.draw_chance(50)) {
    const auto percent = static_cast<std::int32_t>(random.draw_between(60, 190));
    market_update.initial_margin_ppm = market.initial_margin_ppm / 100 * percent;
    market_update.maintenance_margin_ppm = market.maintenance_margin_ppm / 100 * percent;
  }
  if (random.draw_chance(15))
    market_update.delisting_time_ms = cluster_.get_committed_time_ms() + random.draw_between(1, 3'000);
  if (random.draw_chance(20))
    update.add_markets.emplace_back(market).symbol = fmt::format("NEW{}-PERP", config.markets.size());
  // The first key of each list is that of the load.
  if (random.draw_chance(15)) update.add_oracle_keys.push_back(create_key());
  if (config.oracle_keys.size() > 1) update.remove_oracle_keys.push_back(config.oracle_keys.back());
  if (random.draw_chance(15)) update.add_bridge_keys.push_back(create_key());
  if (config.get_bridge_keys().size() > 1) update.remove_bridge_keys.push_back(config.get_bridge_keys().back());
  return update;
}

void Operators::submit_change(Host& host, SignedChange signed_change) {
  if (host.is_running()) host.get_outbox().send<ConsensusInput>(SubmitChange{std::move(signed_change)});
}

void Operators::start_next_epoch() {
  const EpochNumber number = get_chain().get_epoch().number + 1;
  const std::vector<Host*> hosts = cluster_.list_honest_hosts();
  submit_change(*hosts.front(), sign_change({.index = 0, .name = fmt::format("name{}", number)}, false));
  cluster_.expect_progress("the next epoch", kReplacementTimeout, [&] {
    return std::ranges::all_of(hosts,
                               [&](Host* host) { return host->get_consensus_chain().get_epoch().number == number; });
  });
  cluster_.expect_convergence();
}

void Operators::start_changes(Duration interval) {
  if (std::exchange(interval_, interval)) return;
  simulator_.schedule_after(simulator_.get_random().draw_duration(0us, interval), [this] { submit_random_change(); });
}

void Operators::submit_random_change() {
  if (!interval_) return;
  Random& random = simulator_.get_random();
  simulator_.schedule_after(random.draw_duration(0us, 2 * *interval_), [this] { submit_random_change(); });
  const auto validator = static_cast<PeerIndex>(random.draw_below(get_chain().get_validator_count()));
  SignedChange signed_change = sign_change({.index = validator, .address = "host:7400"}, random.draw_chance(30));
  if (random.draw_chance(50)) signed_change = sign_operation(draw_exchange_update());
  if (is_upgrading_ && get_chain().get_epoch().rules_version == kRulesVersion) {
    const auto count = random.draw_between(get_chain().get_quorum_size(), get_chain().get_validator_count());
    signed_change = sign_operation(ActivateRules{kRulesVersion + 1, static_cast<std::uint16_t>(count)});
  }
  if (replaced_validator_ &&
      get_chain().get_public_key(*replaced_validator_) == cluster_.get_chain().get_public_key(*replaced_validator_)) {
    signed_change = sign_key_change(*replaced_validator_, random.draw_chance(50), kKeyChangeLifetime);
    key_change_end_time_ = simulator_.get_time() + kKeyChangeLifetime;
  }
  if (!submitted_changes_.empty() && random.draw_chance(10)) signed_change = random.draw_element(submitted_changes_);
  submitted_changes_.push_back(signed_change);
  if (random.draw_chance(10)) signed_change.signatures.pop_back();
  simulator_.write_trace("submit a change with sequence {}", signed_change.change.sequence);
  submit_change(*random.draw_element(cluster_.get_hosts()), std::move(signed_change));
}

void Operators::replace_key_during(const std::function<void()>& run_phase) {
  std::vector<Host*> hosts = cluster_.list_honest_hosts();
  replaced_validator_ = simulator_.get_random().draw_element(hosts)->get_validator();
  run_phase();
  replaced_validator_.reset();
  const UnixTimeMs end_time_ms = kStartUnixTimeMs + key_change_end_time_.time_since_epoch() / 1ms;
  cluster_.expect_progress("the replacement of a key", kReplacementTimeout, [&] {
    return cluster_.get_committed_time_ms() > end_time_ms &&
           std::ranges::all_of(cluster_.get_hosts(), [&](const auto& host) { return has_current_key(*host); });
  });
}

void Operators::install_program(Host& host, RulesVersion version) {
  if (host.get_max_rules_version() == version) return;
  host.set_max_rules_version(version);
  if (!host.is_running()) return;
  host.crash_process();
  host.start_process();
}

void Operators::upgrade_rules_during(const std::function<void()>& run_phase) {
  for (const auto& host : cluster_.get_hosts()) {
    if (simulator_.get_random().draw_chance(85)) install_program(*host, kRulesVersion + 1);
  }
  is_upgrading_ = true;
  run_phase();
  is_upgrading_ = false;
  for (const auto& host : cluster_.get_hosts()) install_program(*host, kRulesVersion + 1);
}

}  // namespace furrow::sim
