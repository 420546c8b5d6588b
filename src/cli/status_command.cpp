#include <future>

#include "cli/cluster_options.h"
#include "client/http_client.h"

namespace furrow::cli {
namespace {

struct StatusArguments {
  load::ClusterOptions cluster;
  bool print_json = false;
};

std::string describe_status(const Result<json::Value>& status) {
  const auto height = client::read_field<Height>(status, "/committed_height");
  const auto state_hash = client::read_field<Hash>(status, "/state_hash");
  const auto peer_count = client::read_field<std::uint32_t>(status, "/connected_peer_count");
  const auto refusal = client::read_field<std::optional<ErrorCode>>(status, "/refusal");
  if (!status) return fmt::format("unreachable: {}", status.error().message);
  if (!height || !state_hash || !peer_count || !refusal) return "the response is not a validator's status";
  const auto is_follower = client::read_field<bool>(status, "/is_follower");
  const auto is_syncing = client::read_field<bool>(status, "/syncing");
  return fmt::format("height {}  state {:.16} (unverified)  {} {}  {}{}", *height, *state_hash,
                     is_follower && *is_follower ? "upstreams" : "peers", *peer_count,
                     *refusal ? fmt::format("refusing orders: {}", boost::describe::enum_to_string(**refusal, ""))
                              : "accepting orders",
                     is_syncing && *is_syncing ? "; syncing" : "");
}

void run_status(const StatusArguments& arguments) {
  const auto endpoints = read_running_endpoints(arguments.cluster);
  std::vector<std::future<Result<json::Value>>> responses;
  responses.reserve(endpoints.size());
  for (const client::Endpoint& endpoint : endpoints) {
    responses.push_back(std::async(std::launch::async, [&] { return client::fetch_json(endpoint, "/v1/status"); }));
  }
  std::size_t failure_count = 0;
  json::Object statuses;
  for (std::size_t index = 0; index < endpoints.size(); ++index) {
    const Result<json::Value> status = responses[index].get();
    failure_count += status ? 0 : 1;
    statuses[endpoints[index].get_url()] = status ? *status : json::Object{{"error", status.error().message}};
    if (json::Object* members = statuses[endpoints[index].get_url()].if_object()) (*members)["is_verified"] = false;
    if (!arguments.print_json) fmt::print("{}  {}\n", endpoints[index].get_url(), describe_status(status));
  }
  if (arguments.print_json) fmt::print("{}", json::format_indented(statuses));
  if (failure_count > 0) {
    fail_command(ExitCode::resource_unavailable,
                 make_error("{} of {} endpoints gave no status", failure_count, endpoints.size()));
  }
}

}  // namespace

void add_status_command(CLI::App& app) {
  const auto arguments = std::make_shared<StatusArguments>();
  CLI::App* command = app.add_subcommand("status", "Print each validator's height and whether it accepts orders");
  add_endpoint_options(*command, arguments->cluster);
  command->add_flag("--json", arguments->print_json, "Print each whole status, by URL");
  command->callback([arguments] { run_status(*arguments); });
}

}  // namespace furrow::cli
