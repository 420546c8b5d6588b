#include "sim/trace_format.h"

#include <boost/core/type_name.hpp>
#include <boost/describe/enum_to_string.hpp>

namespace furrow::sim {
namespace {

constexpr std::size_t kMaxListedElementCount = 8;
constexpr auto kComponentNames = std::to_array<std::string_view>(
    {"authenticator", "consensus", "mempool", "executor", "batch_checker", "hasher", "snapshot_reader", "log_writer",
     "history_reader", "snapshot_writer", "sync", "gateway", "replayer"});
static_assert(kComponentNames.size() == std::variant_size_v<Envelope>);

template <typename T>
std::string get_type_name() {
  const std::string name = boost::core::type_name<T>();
  return name.substr(name.rfind(':') + 1);
}

// Shows the fields that identify a value and omits the bulk.
template <typename T>
std::string format_value(const T& value) {
  if constexpr (std::is_same_v<T, Hash>) {
    return encode_hex(value.get_view().first(3));
  } else if constexpr (std::is_enum_v<T>) {
    return boost::describe::enum_to_string(value, "?");
  } else if constexpr (std::is_integral_v<T> || std::is_same_v<T, Height> || std::is_same_v<T, Term>) {
    return fmt::format("{}", value);
  } else if constexpr (std::is_same_v<T, Block>) {
    if (!value) return "none";
    return fmt::format("{}@{}^{}+{}", format_value(value.get_digest()), value->height, value->parent_height,
                       value->batches.size());
  } else if constexpr (std::is_same_v<T, Batch>) {
    return fmt::format("{}/{}", format_value(value.get_digest()), value->author);
  } else if constexpr (std::is_same_v<T, ExecutionHeader> || std::is_same_v<T, VoteData>) {
    return fmt::format("{}@{}", format_value(value.block_id), value.height);
  } else if constexpr (std::is_same_v<T, QuorumCertificate>) {
    return fmt::format("{}(commits {})", format_value(value.data), value.get_committed_height());
  } else if constexpr (std::is_same_v<T, TimeoutCertificate>) {
    return format_value(value.term);
  } else if constexpr (requires { value.has_value(); }) {
    return value ? format_value(*value) : "";
  } else if constexpr (requires { value.valueless_by_exception(); }) {
    return std::visit([](const auto& alternative) { return format_value(alternative); }, value);
  } else if constexpr (requires { value.capacity(); }) {
    if (value.size() > kMaxListedElementCount) return fmt::format("[{} elements]", value.size());
    std::vector<std::string> elements;
    elements.reserve(value.size());
    for (const auto& element : value) elements.push_back(format_value(element));
    return fmt::format("[{}]", fmt::join(elements, " "));
  } else if constexpr (Record<T>) {
    std::string fields;
    for_each_member(value, [&](const char* name, const auto& member) {
      if (const std::string text = format_value(member); !text.empty()) fields += fmt::format(" {}={}", name, text);
    });
    return fmt::format("{}{{{} }}", get_type_name<T>(), fields);
  } else {
    return "";
  }
}

template <typename Message>
std::string format_details(const Message& message) {
  if constexpr (std::is_same_v<Message, ConsensusStatus>) {
    return fmt::format("height={} certified={} locked={} leader={} recovering={} voting={} quorum={} stalled={}",
                       message.current_height, message.certified_height, message.locked_height, message.leader,
                       message.is_recovering, message.is_voting, message.has_quorum_links,
                       message.health == ChainHealth::stalled);
  }
  if constexpr (std::is_same_v<Message, SyncStatus>) {
    return fmt::format("syncing={} target={} {}", message.is_syncing, message.target_height, message.progress);
  }
  if constexpr (requires { message.full_block; }) return format_value(message.full_block.block);
  if constexpr (requires { message.header; }) return format_value(message.header);
  if constexpr (requires { message.block; }) return format_value(message.block);
  if constexpr (requires { message.batch; }) return format_value(message.batch);
  if constexpr (requires { message.record; }) return format_value(message.record);
  if constexpr (requires { message.refusal; }) return format_value(message.refusal);
  if constexpr (requires { message.refusals; }) return format_value(message.refusals);
  if constexpr (requires { message.height; }) return format_value(message.height);
  if constexpr (requires { message.certificate->data; }) {
    return message.certificate ? format_value(*message.certificate) : "";
  }
  return "";
}

}  // namespace

std::string format_peers(std::span<const PeerIndex> peers) {
  return format_value(std::vector<PeerIndex>{peers.begin(), peers.end()});
}

std::string format_peer_message(const PeerMessage& message) { return format_value(message); }

std::optional<std::string> format_envelope(const Envelope& envelope) {
  const auto format_message = [&]<typename Message>(const Message& message) -> std::optional<std::string> {
    if constexpr (
        requires { message.round_trips; } || requires { message.is_up; } || requires { message.message; } ||
        requires { message.use_count(); }) {
      return std::nullopt;
    } else {
      return fmt::format("{} <- {} {}", kComponentNames[envelope.index()], get_type_name<Message>(),
                         format_details(message));
    }
  };
  return std::visit([&](const auto& input) { return std::visit(format_message, input); }, envelope);
}

}  // namespace furrow::sim
