#pragma once

#include "consensus/options.h"
#include "messages/component.h"

// Chained HotStuff. docs/consensus.md states the rules and why they are safe and live.
namespace furrow::consensus {

[[nodiscard]] std::unique_ptr<Component<AuthenticatorInput>> make_authenticator(const ComponentContext& context);
[[nodiscard]] std::unique_ptr<Component<ConsensusInput>> make_consensus(const ComponentContext& context,
                                                                        const Options& options);

}  // namespace furrow::consensus
