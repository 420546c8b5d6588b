#include <thread>

#include "cli/change_file.h"
#include "cli/cluster_options.h"
#include "client/endpoint_race.h"
#include "client/epoch_download.h"
#include "client/http_client.h"
#include "common/clock.h"
#include "config/epochs_file.h"
#include "config/json_file.h"
#include "config/key_file.h"
#include "protocol/change_rules.h"
#include "protocol/evidence.h"

namespace furrow::cli {
namespace {

using SharedEpochs = std::shared_ptr<const EpochHistory>;

constexpr ExitCode kBadInput = ExitCode::configuration_error;
constexpr Duration kPollInterval = std::chrono::milliseconds{50};
// A change is submitted again after this long, to the next endpoint.
constexpr Duration kResubmissionInterval = std::chrono::seconds{2};

struct GovernanceArguments {
  load::ClusterOptions cluster;
  std::filesystem::path change_file;
  std::filesystem::path proposal_file;
  std::filesystem::path output_file;
  std::filesystem::path evidence_file;
  std::vector<std::filesystem::path> key_files;
  std::uint32_t lifetime_s = 7 * 86'400;
  std::uint32_t timeout_s = 60;
};

ChangeProposal read_proposal(const GovernanceArguments& arguments) {
  return unwrap_or_fail(config::read_json_file<ChangeProposal>(arguments.proposal_file), kBadInput);
}

// Asks f + 1 endpoints, so that one of them is honest.
SharedEpochs fetch_epochs(const load::Cluster& cluster) {
  std::size_t answer_count = 0;
  Error last_error;
  const std::size_t expected_count = cluster.get_chain().get_max_faulty_count() + 1;
  client::race_endpoints(
      cluster.endpoints, expected_count,
      [&](const client::Endpoint& endpoint, const std::stop_token& stop_token) {
        return client::download_epochs(*cluster.verifier, endpoint, stop_token);
      },
      [&](const client::Endpoint& /*endpoint*/, const Result<void>& result) {
        if (!result) last_error = result.error();
        return result && ++answer_count == expected_count;
      });
  if (answer_count == 0) fail_command(ExitCode::resource_unavailable, last_error);
  unwrap_or_fail(cluster.verifier->check_trusted_epoch(), ExitCode::verification_failure);
  return cluster.verifier->get_epochs();
}

void propose_change(const GovernanceArguments& arguments) {
  const load::Cluster cluster = read_running_cluster(arguments.cluster);
  const SharedEpochs epochs = fetch_epochs(cluster);
  const Chain& chain = epochs->get_latest_chain();
  ChangeProposal proposal{chain.get_id(), unwrap_or_fail(read_change_file(arguments.change_file, chain), kBadInput)};
  Change& change = proposal.change;
  const UnixTimeMs now_ms = read_unix_time_ms();
  change.sequence = get_next_sequence(chain, change.sole_operator);
  change.deadline_ms = now_ms + UnixTimeMs{arguments.lifetime_s} * 1000;
  Result<void> validity = validate_change(chain, change, now_ms);
  if (validity) validity = check_proposed_configuration(chain, *apply_change(chain, change, now_ms));
  if (!validity) fail_command(kBadInput, config::locate_error(arguments.change_file, validity.error()));
  unwrap_or_fail(config::write_json_file(arguments.output_file, proposal, config::WriteMode::create),
                 ExitCode::failure);
  fmt::print("{}Wrote {}. It needs the signatures of {} and of {} new keys.\n", describe_proposal(proposal),
             arguments.output_file.string(),
             change.sole_operator ? "that operator" : fmt::format("{} operators", chain.get_quorum_size()),
             list_new_keys(change).size());
}

void sign_proposal(const GovernanceArguments& arguments) {
  ChangeProposal proposal = read_proposal(arguments);
  std::string text = describe_proposal(proposal);
  for (const std::filesystem::path& key_file : arguments.key_files) {
    const crypto::Ed25519Signer signer{unwrap_or_fail(config::read_key_file(key_file), kBadInput)};
    const PublicKey& key = signer.get_public_key();
    std::erase_if(proposal.signatures, [&](const ChangeSignature& entry) { return entry.public_key == key; });
    proposal.signatures.push_back({key, signer.sign_message(hash_change(proposal.chain_id, proposal.change).bytes)});
    text += fmt::format("Signed with {}.\n", key);
  }
  unwrap_or_fail(config::write_json_file(arguments.proposal_file, proposal, config::WriteMode::replace),
                 ExitCode::failure);
  fmt::print("{}", text);
}

void show_proposal(const GovernanceArguments& arguments) {
  const ChangeProposal proposal = read_proposal(arguments);
  fmt::print("{}", describe_proposal(proposal));
  const Hash digest = hash_change(proposal.chain_id, proposal.change);
  const auto verifier = crypto::make_ed25519_verifier();
  for (const auto& [key, signature] : proposal.signatures)
    fmt::print("signature: {} ({})\n", key,
               verifier->verify_signature(key, signature, digest.bytes) ? "valid" : "INVALID");
  for (const PublicKey& key : list_new_keys(proposal.change)) {
    if (std::ranges::count(proposal.signatures, key, &ChangeSignature::public_key) == 0)
      fmt::print("missing: the signature of the new key {}\n", key);
  }
}

// Returns the epoch that `change` has started.
std::optional<EpochNumber> find_started_epoch(const EpochHistory& epochs, const Change& change) {
  for (EpochNumber number = epochs.get_latest_number(); number > 0; --number) {
    if (epochs.get_proof(number - 1).block->epoch_end->signed_change.change == change) return number;
  }
  return std::nullopt;
}

// Returns an endpoint's unverified count of the validators that support the next rules version.
Result<std::uint16_t> fetch_signal_count(const load::Cluster& cluster) {
  const auto page = load::fetch_from_any(cluster.endpoints, fmt::format("/v1/epochs?from={}", UINT32_MAX));
  return client::read_field<std::uint16_t>(page, "/signal_count");
}

// `sign` works offline, so it cannot tell that a key has no authority, and a later change can replace a signer's key.
// Validators refuse a change with such a signature.
void drop_unauthorized_signatures(const Chain& chain, SignedChange& signed_change) {
  for (const PublicKey& key : remove_unauthorized_signatures(chain, signed_change)) {
    print_diagnostic(fmt::format(
        "warning: omitted the signature of {}, which is neither an authorizing operator's key nor a new key", key));
  }
}

// Returns the time of the latest block whose commit `endpoint` proves, or 0. The verifier has that block's epoch.
UnixTimeMs fetch_committed_time_ms(const load::Cluster& cluster, const client::Endpoint& endpoint) {
  const auto proof = client::read_record<FinalityProof>(client::fetch_json(endpoint, "/v1/finality"));
  if (!proof) return 0;
  const Result<ExecutionHeader> header = cluster.verifier->verify_finality(*proof);
  return header ? header->time_ms : 0;
}

void submit_proposal(const GovernanceArguments& arguments) {
  const ChangeProposal proposal = read_proposal(arguments);
  const load::Cluster cluster = read_running_cluster(arguments.cluster);
  if (proposal.chain_id != cluster.get_chain().get_id()) {
    fail_command(kBadInput, make_error("the proposal is for chain {}; the genesis has chain_id {}", proposal.chain_id,
                                       cluster.get_chain().get_id()));
  }
  const auto verifier = crypto::make_ed25519_verifier();
  const MonotonicTime deadline = read_monotonic_time() + std::chrono::seconds{arguments.timeout_s};
  MonotonicTime submission_time;
  std::size_t attempt_count = 0;
  std::string status = "no endpoint was asked";
  SharedEpochs epochs = fetch_epochs(cluster);
  SignedChange signed_change{proposal.change, proposal.signatures};
  const UnixTimeMs deadline_ms = proposal.change.deadline_ms;
  UnixTimeMs committed_time_ms = 0;
  for (; read_monotonic_time() < deadline; epochs = cluster.verifier->get_epochs()) {
    if (const auto number = find_started_epoch(*epochs, proposal.change)) {
      const Epoch& epoch = epochs->get_chain(*number).get_epoch();
      const std::string outcome =
          fmt::format("committed at height {}. Epoch {} has the id {}", epoch.root_height, *number, epoch.id);
      if (attempt_count > 0) return fmt::print("The change {}.\n", outcome);
      fail_command(ExitCode::request_rejected, make_error("the change was already applied: it {}", outcome));
    }
    // A closing block from before deadline_ms can commit at any later time, so only a later committed block proves
    // the expiry.
    const UnixTimeMs now_ms = read_unix_time_ms();
    if (read_monotonic_time() >= submission_time || committed_time_ms > deadline_ms) {
      const UnixTimeMs time_ms = std::max(std::min(now_ms, deadline_ms), committed_time_ms);
      drop_unauthorized_signatures(epochs->get_latest_chain(), signed_change);
      unwrap_or_fail(verify_change(epochs->get_latest_chain(), *verifier, signed_change, time_ms),
                     ExitCode::request_rejected);
      const auto answer = client::post_json(cluster.endpoints[attempt_count++ % cluster.endpoints.size()],
                                            "/v1/changes", json::format_record(signed_change));
      status = answer ? "a validator has accepted it" : answer.error().message;
      if (answer || now_ms > deadline_ms) submission_time = read_monotonic_time() + kResubmissionInterval;
    }
    std::this_thread::sleep_for(kPollInterval);
    const client::Endpoint& endpoint = cluster.endpoints[(attempt_count - 1) % cluster.endpoints.size()];
    if (client::download_epochs(*cluster.verifier, endpoint) && now_ms > deadline_ms)
      committed_time_ms = fetch_committed_time_ms(cluster, endpoint);
  }
  if (const ActivateRules* const activation = find_rules_activation(proposal.change)) {
    if (const auto count = fetch_signal_count(cluster); count && *count < activation->min_signal_count) {
      status = fmt::format("{} validators signal rules version {}; it needs {}", *count, activation->rules_version,
                           activation->min_signal_count);
    }
  }
  fail_command(
      ExitCode::resource_unavailable,
      make_error("the change has not committed after {} s, and may still commit: {}", arguments.timeout_s, status));
}

void print_epochs(const GovernanceArguments& arguments) {
  const load::Cluster cluster = read_running_cluster(arguments.cluster);
  SharedEpochs epochs = fetch_epochs(cluster);
  if (!arguments.output_file.empty() && !arguments.cluster.trusted_epoch_id.empty())
    epochs = unwrap_or_fail(client::confirm_closing_headers(*cluster.verifier, cluster.endpoints),
                            ExitCode::verification_failure);
  if (!arguments.output_file.empty())
    unwrap_or_fail(config::write_epochs_file(arguments.output_file, *epochs), ExitCode::failure);
  const Chain& chain = epochs->get_latest_chain();
  const Epoch& epoch = chain.get_epoch();
  fmt::print("epoch: {}\nepoch_id: {}\nhistory_id: {}\nroot_height: {}\nrules_version: {}\n", epoch.number, epoch.id,
             epochs->get_history_id(), epoch.root_height, epoch.rules_version);
  if (const auto count = fetch_signal_count(cluster); count && *count > 0)
    fmt::print("signal_count: {} (one endpoint's unverified count)\n", *count);
  for (PeerIndex index = 0; chain.is_validator(index); ++index) {
    const GenesisValidator& validator = chain.get_genesis().validators[index];
    const auto address = epoch.addresses.find(index);
    fmt::print("{} {}  key {}  operator {}  {}\n", index, json::format_compact(json::Value(validator.name)),
               validator.public_key, validator.get_operator_key(),
               address == epoch.addresses.end() ? "(address in peers.json)" : address->second);
  }
  const exchange::ExchangeConfig& config = chain.get_genesis().exchange;
  for (const PublicKey& key : config.oracle_keys) fmt::print("oracle key {}\n", key);
  for (const PublicKey& key : config.get_bridge_keys()) fmt::print("bridge key {}\n", key);
  fmt::print("bridge_threshold: {}\n", config.get_bridge_threshold());
}

// Each entry has the epoch in which its statements were signed.
using VerifiedEvidence = std::vector<std::pair<EpochNumber, Equivocation>>;

// Adds the new entries of an answer of /v1/equivocations. `format_code` is for a `document` that is no such answer.
Result<void, std::pair<ExitCode, Error>> add_evidence(const EpochHistory& epochs, const Result<json::Value>& document,
                                                      ExitCode format_code, VerifiedEvidence& evidence) {
  const auto equivocations = client::read_field<std::vector<Equivocation>>(document, "/equivocations");
  if (!equivocations) return std::pair{format_code, equivocations.error()};
  const auto verifier = crypto::make_ed25519_verifier();
  for (const Equivocation& equivocation : *equivocations) {
    if (std::ranges::count(evidence, equivocation, &VerifiedEvidence::value_type::second) > 0) continue;
    const Result<EpochNumber> number = find_equivocation_epoch(epochs, *verifier, equivocation);
    if (!number) return std::pair{ExitCode::verification_failure, number.error()};
    evidence.emplace_back(*number, equivocation);
  }
  return {};
}

// The absence of evidence has no proof, so this joins the answers of f + 1 endpoints.
VerifiedEvidence fetch_evidence(const load::Cluster& cluster, const EpochHistory& epochs) {
  VerifiedEvidence evidence;
  std::size_t answer_count = 0;
  std::pair<ExitCode, Error> last_failure;
  const std::size_t expected_count = cluster.get_chain().get_max_faulty_count() + 1;
  client::race_endpoints(
      cluster.endpoints, expected_count,
      [](const client::Endpoint& endpoint, const std::stop_token& stop_token) {
        return client::fetch_json(endpoint, "/v1/equivocations", client::kDefaultHttpTimeout,
                                  client::kDefaultLookupTimeout, stop_token);
      },
      [&](const client::Endpoint& /*endpoint*/, const Result<json::Value>& document) {
        const auto result = add_evidence(epochs, document, ExitCode::resource_unavailable, evidence);
        if (!result) last_failure = result.error();
        return result && ++answer_count == expected_count;
      });
  if (answer_count == 0) fail_command(last_failure.first, last_failure.second);
  if (answer_count < expected_count) {
    print_diagnostic(fmt::format("warning: {} endpoints answered; fewer than {} can all hide evidence", answer_count,
                                 expected_count));
  }
  return evidence;
}

void verify_evidence(const GovernanceArguments& arguments) {
  const load::Cluster cluster = read_running_cluster(arguments.cluster);
  const SharedEpochs epochs = fetch_epochs(cluster);
  VerifiedEvidence evidence;
  if (arguments.evidence_file.empty()) {
    evidence = fetch_evidence(cluster, *epochs);
  } else if (const auto result = add_evidence(*epochs, config::read_json_file<json::Value>(arguments.evidence_file),
                                              kBadInput, evidence);
             !result) {
    fail_command(result.error().first, result.error().second);
  }
  if (evidence.empty()) fmt::print("There is no evidence of an equivocation.\n");
  for (const auto& [number, equivocation] : evidence) {
    const GenesisValidator& validator = epochs->get_chain(number).get_genesis().validators[equivocation.validator];
    fmt::print("Validator {} {} signed two {} for height {} in epoch {}, with the {} key {}.\n", equivocation.validator,
               json::format_compact(json::Value(validator.name)),
               std::holds_alternative<Vote>(equivocation.first) ? "votes" : "proposals", get_height(equivocation.first),
               number, epochs->get_latest_chain().find_validator(validator.public_key) ? "current" : "retired",
               validator.public_key);
  }
}

}  // namespace

void add_governance_command(CLI::App& app) {
  const auto arguments = std::make_shared<GovernanceArguments>();
  CLI::App* group = app.add_subcommand("governance", "Change the chain's configuration")->require_subcommand(1);
  const auto add_command = [&](const char* name, const char* description, void (*run)(const GovernanceArguments&)) {
    return group->add_subcommand(name, description)->callback([arguments, run] { run(*arguments); });
  };
  CLI::App* propose = add_command("propose", "Check a change, and write an unsigned proposal", propose_change);
  propose->add_option("--change", arguments->change_file, "The change file")->required();
  propose->add_option("--output", arguments->output_file, "The proposal file to create")->required();
  propose->add_option("--lifetime-s", arguments->lifetime_s, "The time until the proposal expires")
      ->check(CLI::PositiveNumber);
  CLI::App* sign = add_command("sign", "Add signatures to a proposal, offline, and print it", sign_proposal);
  sign->add_option("--key", arguments->key_files, "The file of an operator key or of a new key; repeatable")
      ->required()
      ->allow_extra_args(false);
  CLI::App* show = add_command("show", "Print a proposal and its signatures, offline", show_proposal);
  CLI::App* submit = add_command("submit", "Submit a signed proposal, and wait for its epoch's proof", submit_proposal);
  submit->add_option("--timeout-s", arguments->timeout_s, "The longest wait")->check(CLI::PositiveNumber);
  CLI::App* epochs =
      add_command("epochs", "Verify the epoch proofs, and print the current validators and keys", print_epochs);
  epochs->add_option("--output", arguments->output_file, "Write the proofs, for a node's epochs_file");
  CLI::App* evidence = add_command("evidence", "Verify and print the evidence of equivocations", verify_evidence);
  evidence->add_option("--file", arguments->evidence_file,
                       "A saved answer of /v1/equivocations; an endpoint's by default");
  for (CLI::App* command : {sign, show, submit})
    command->add_option("proposal", arguments->proposal_file, "The proposal file")->required();
  for (CLI::App* command : {propose, submit, epochs, evidence}) add_cluster_options(*command, arguments->cluster);
}

}  // namespace furrow::cli
