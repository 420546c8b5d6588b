#pragma once

#include "cli/cluster_options.h"
#include "client/state_query.h"

// What the commands that query the state share. Each function ends the command on failure.
namespace furrow::cli {

struct QueryOptions {
  load::ClusterOptions cluster;
  std::optional<UnixTimeMs> max_age_ms;
  bool print_json = false;
};

// Adds the cluster options, --max-age-ms and --json.
void add_query_options(CLI::App& command, QueryOptions& options);

[[noreturn]] void fail_query(const client::QueryError& error);

// Returns nothing only for an order that is not open.
[[nodiscard]] std::optional<client::VerifiedAnswer> query_or_fail(const load::Cluster& cluster,
                                                                  const QueryOptions& options,
                                                                  const exchange::StateQuery& query);

// Returns the answer's `height` and `is_verified`, followed by the members of the JSON object `members`.
[[nodiscard]] json::Object make_verified_document(const client::VerifiedAnswer& answer, const json::Value& members);
[[nodiscard]] std::string describe_source(const client::VerifiedAnswer& answer);

}  // namespace furrow::cli
