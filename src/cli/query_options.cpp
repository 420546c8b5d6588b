#include "cli/query_options.h"

namespace furrow::cli {

void add_query_options(CLI::App& command, QueryOptions& options) {
  add_cluster_options(command, options.cluster);
  command
      .add_option("--max-age-ms", options.max_age_ms,
                  "The age up to which one endpoint's proof is accepted; 3 s plus four block intervals by default")
      ->check(CLI::NonNegativeNumber);
  command.add_flag("--json", options.print_json, "Print one JSON object, in the chain's integer units");
}

void fail_query(const client::QueryError& error) {
  using enum client::QueryError::Kind;
  if (error.kind == unsupported_rules) fail_command(ExitCode::unsupported_rules, {error.message});
  if (error.kind == false_answer) fail_command(ExitCode::verification_failure, {error.message});
  fail_command(error.kind == unconfirmed ? ExitCode::unconfirmed_answer : ExitCode::resource_unavailable,
               {error.message});
}

std::optional<client::VerifiedAnswer> query_or_fail(const load::Cluster& cluster, const QueryOptions& options,
                                                    const exchange::StateQuery& query) {
  const Chain& chain = cluster.get_chain();
  auto answer = client::query_state(*cluster.verifier, cluster.endpoints, query,
                                    options.max_age_ms.value_or(client::get_default_max_age_ms(chain.get_genesis())));
  if (!answer) fail_query(answer.error());
  return *std::move(answer);
}

json::Object make_verified_document(const client::VerifiedAnswer& answer, const json::Value& members) {
  json::Object document{
      {"height", json::to_json(answer.header.height)}, {"is_verified", answer.is_recent}, {"is_confirmed", true}};
  document.insert(members.get_object().begin(), members.get_object().end());
  return document;
}

std::string describe_source(const client::VerifiedAnswer& answer) {
  return fmt::format("at height {}, {} from {}", answer.header.height,
                     answer.is_recent ? "verified with a proof" : "unverified, by an old proof",
                     answer.endpoint.get_url());
}

}  // namespace furrow::cli
