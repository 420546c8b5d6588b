// furrow-client-driver GENESIS_FILE URL[,URL...] OWNER_KEY_FILE [TRADE_KEY_FILE...]
//
// Lets a process test drive the C++ client for one account. It submits each InputLine of standard input at once, in the
// session of its key, and prints one line of JSON for each outcome.

#include <boost/asio/post.hpp>
#include <deque>
#include <iostream>
#include <thread>

#include "client/blocking_client.h"
#include "common/assert.h"
#include "config/key_file.h"
#include "load/cluster.h"

namespace furrow::client {
namespace {

constexpr std::chrono::seconds kMaxConnectWait{10};

struct InputLine {
  std::uint64_t tag = 0;
  std::uint32_t key_index = 0;  // 0 is the owner key.
  std::optional<std::uint32_t> lifetime_ms;
  std::vector<exchange::Action> actions;
  FURROW_RECORD(InputLine, tag, key_index, lifetime_ms, actions)
};

template <typename T>
T unwrap_result(Result<T> result) {
  FURROW_ASSERT(result.has_value(), "{}", result.error().message);
  return *std::move(result);
}

void print_outcome(const Submission& submission, const Outcome& outcome) {
  json::Array request_ids;
  for (const RequestVersion& version : outcome.sent_versions) request_ids.push_back(json::to_json(version.request.id));
  const json::Object line{{"tag", submission.tag},
                          {"status", json::to_json(outcome.status)},
                          {"request_ids", request_ids},
                          {"executed_id", json::to_json(outcome.executed_id)},
                          {"height", outcome.header != nullptr ? json::to_json(outcome.header->height) : nullptr}};
  std::cout << json::format_compact(line) << '\n' << std::flush;
}

void drive_client(std::span<char*> arguments) {
  FURROW_ASSERT(arguments.size() >= 3, "expected GENESIS_FILE, URLS and OWNER_KEY_FILE; got {} arguments",
                arguments.size());
  const load::Cluster cluster =
      unwrap_result(load::read_cluster({.endpoints = {arguments[1]}, .genesis_file = arguments[0]}));
  const Chain& chain = cluster.get_chain();
  std::deque<crypto::Ed25519Signer> signers;
  std::vector<SessionSigner> sessions;
  for (const char* key_file : arguments.subspan(2)) {
    const auto owner = signers.empty() ? std::nullopt : std::optional{signers.front().get_public_key()};
    sessions.emplace_back(chain, signers.emplace_back(unwrap_result(config::read_key_file(key_file))), owner);
  }
  Client client{*cluster.verifier, {cluster.endpoints}, {.on_outcome = print_outcome}};
  unwrap_result(client.connect_endpoints(kMaxConnectWait));
  std::cout << R"({"status":"connected"})" << '\n' << std::flush;

  const auto submit_line = [&](const InputLine& line) {
    const Duration lifetime =
        line.lifetime_ms ? std::chrono::milliseconds{*line.lifetime_ms} : get_default_lifetime(chain, line.actions);
    Submission submission = sessions.at(line.key_index).sign_submission(line.actions, lifetime);
    submission.tag = line.tag;
    client.submit_request(std::move(submission));
  };
  bool has_input_ended = false;
  std::cin.tie(nullptr);
  const std::jthread reader{[&] {
    for (std::string text; std::getline(std::cin, text);) {
      boost::asio::post(client.get_io_context(),
                        [&, line = unwrap_result(json::parse_record<InputLine>(text))] { submit_line(line); });
    }
    boost::asio::post(client.get_io_context(), [&] { has_input_ended = true; });
  }};
  while (!has_input_ended || client.get_open_request_count() > 0) client.get_io_context().run_one();
}

}  // namespace
}  // namespace furrow::client

int main(int argument_count, char** arguments) {
  furrow::client::drive_client({arguments + 1, arguments + argument_count});
}
