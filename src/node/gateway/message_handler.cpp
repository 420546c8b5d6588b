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
  auto watches = std::exchange(held_watches_, {});
  for (auto& [client, held] : watches) held.reservation.set_amount(0);
  for (auto& [client, held] : watches) dispatch_frame(client, std::move(held.frame), [] {});
}

void MessageHandler::handle_frame(const ClientMessage& message, RefusalOr<ClientFrame> frame,
                                  std::function<void()> finish) {
  const SharedClient& client = message.client;
  if (!frame) {
    client->get_share()->charge_invalid_input(message.content.size(), read_monotonic_time());
    client->send_frame(frame.error());
    return finish();
  }
  if (const auto* watch = std::get_if<WatchFrame>(&*frame); watch != nullptr && try_hold_watch(client, *watch)) {
    return finish();
  }
  dispatch_frame(client, *std::move(frame), std::move(finish));
}

bool MessageHandler::try_hold_watch(const SharedClient& client, const WatchFrame& frame) {
  if (environment_.is_open()) return false;
  const SharePointer& share = client->get_share();
  if (!share->can_acquire(Resource::tracked_requests, frame.request_ids.size(),
                          environment_.options.max_tracked_requests)) {
    return false;
  }
  HeldWatch& held = held_watches_.try_emplace(client, HeldWatch{{share, Resource::tracked_requests}}).first->second;
  held.frame.request_ids.insert(held.frame.request_ids.end(), frame.request_ids.begin(), frame.request_ids.end());
  held.reservation.set_amount(held.frame.request_ids.size());
  return true;
}

void MessageHandler::dispatch_frame(const SharedClient& client, ClientFrame frame, std::function<void()> finish) {
  FrameProgress progress;
  if (handle_next_part(client, frame, progress)) return finish();
  environment_.scheduler.run_steps(
      client->get_share(), [this, client, progress, frame = std::move(frame), finish = std::move(finish)]() mutable {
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
