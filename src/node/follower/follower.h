#pragma once

#include <map>

#include "messages/component.h"

// The two ends of request forwarding between a non-voting follower and its upstream validators.
// docs/followers.md states the rules.
namespace furrow::follower {

struct Options {
  std::vector<PublicKey> upstream_keys;
  // What the ingress admits from one follower. Its burst is two seconds of this rate.
  std::size_t forwarded_bytes_per_s = 8 * kMebibyte;
};

// The requests that a forwarder holds. At the limit it forgets acknowledged ones, and then refuses new ones.
inline constexpr std::size_t kMaxRetainedBytes = 16 * kMebibyte;

// For the log, of the upstreams that are followers.
using UpstreamNames = std::map<PeerIndex, std::string>;

// Replaces the mempool on a follower, also for the requests of its own followers. `upstreams` is in order of
// preference.
[[nodiscard]] std::unique_ptr<Component<MempoolInput>> make_forwarder(const ComponentContext& context,
                                                                      const std::vector<PeerIndex>& upstreams,
                                                                      const UpstreamNames& names = {});

// Replaces the authenticator and consensus on a follower.
template <typename Input>
class Sink final : public Component<Input> {
 public:
  void handle_message(Input /*message*/, Instant /*now*/) override {}
};

using IngressInput = std::variant<FromPeer<ForwardedRequests>, EpochStarted>;

// Runs on an upstream. It checks the rate, form, expiry and signatures of forwarded requests, and submits them.
[[nodiscard]] std::unique_ptr<Component<IngressInput>> make_ingress(const ComponentContext& context,
                                                                    const Options& options);

}  // namespace furrow::follower
