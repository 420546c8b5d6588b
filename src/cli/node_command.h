#pragma once

#include "cli/command.h"
#include "node/node.h"

namespace furrow::cli {

// Adds the `node` subcommand with a decorated outbox, for test programs that alter what a validator sends.
// `settings` are key=value assignments that override all others.
CLI::App& add_node_command(CLI::App& app, node::OutboxDecorator decorate_outbox,
                           std::vector<std::string> settings = {});

}  // namespace furrow::cli
