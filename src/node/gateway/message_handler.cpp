#include "gateway/message_handler.h"

#include "common/clock.h"
#include "gateway/transport/frame_json.h"

namespace furrow::gateway {

void MessageHandler::handle_message(const ClientMessage& message, std::function<void()> finish) {
  if (message.content.size() <= (message.is_binary ? kMaxInlineBinaryBytes : kMaxInlineJsonBytes)) {
    return handle_frame(message, parse_client_frame(message.content, message.is_binary), std::move(finish));
  }
  // The content counts as the connection's input until the job has finished.
  const SharePointer& share = message.client->get_share();
  environment_.parser.queue_job(
      share, {share, Resource::unparsed_bytes},
      [message] {
        return std::bind_front(parse_client_frame, std::string{message.client->is_open() ? message.content : ""},
                               message.is_binary);
      },
      [this, message, finish = std::move(finish)](RefusalOr<ClientFrame> frame) {
        environment_.scheduler.run_function(message.client->get_share(), [=, this, frame = std::move(frame)]() mutable {
          handle_frame(message, std::move(frame), finish);
        });
      });
}

void MessageHandler::release_held_messages() {
  if (!environment_.is_open()) return;
  for (const auto& [message, finish] : std::exchange(held_messages_, {})) {
    message.client->is_open() ? handle_message(message, finish) : finish();
  }
}

void MessageHandler::handle_frame(const ClientMessage& message, RefusalOr<ClientFrame> frame,
                                  std::function<void()> finish) {
  const SharedClient& client = message.client;
  if (!frame) {
    client->get_share()->charge_invalid_input(message.content.size(), read_monotonic_time());
    client->send_frame(frame.error());
    return finish();
  }
  if (!environment_.is_open() && std::holds_alternative<WatchFrame>(*frame)) {
    std::erase_if(held_messages_, [](const auto& held) {
      const bool is_closed = !held.first.client->is_open();
      if (is_closed) held.second();
      return is_closed;
    });
    held_messages_.emplace_back(message, std::move(finish));
    return;
  }
  FrameProgress progress;
  if (handle_next_part(client, *frame, progress)) return finish();
  environment_.scheduler.run_steps(
      client->get_share(), [this, client, progress, frame = std::move(*frame), finish = std::move(finish)]() mutable {
        const bool is_finished = handle_next_part(client, frame, progress);
        if (is_finished) finish();
        return is_finished;
      });
}

bool MessageHandler::handle_next_part(const SharedClient& client, ClientFrame& frame, FrameProgress& progress) {
  bool is_finished = true;
  if (!client->is_open()) return is_finished;
  std::visit(
      Overloaded{[&](SubmitFrame& submit) {
                   is_finished = submitter_.submit_requests(client, submit, progress, read_clocks());
                 },
                 [&](const WatchFrame& watch) {
                   tracker_.watch_requests(client, progress.take_part(std::span{watch.request_ids}),
                                           read_unix_time_ms());
                   is_finished = progress.next_index == watch.request_ids.size();
                 },
                 [&](const SubscribeFrame& subscribe) { streams_.add_subscription(client, subscribe); },
                 [&](const UnsubscribeFrame& unsubscribe) { streams_.remove_subscription(client, unsubscribe.stream); },
                 [&](const ConfigureFrame& settings) { streams_.configure_client(client, settings); }},
      frame);
  return is_finished;
}

}  // namespace furrow::gateway
