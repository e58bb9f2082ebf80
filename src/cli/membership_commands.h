#pragma once

#include <CLI/App.hpp>

namespace quorate {

// Adds add-node, drain, remove-node and move-node to the `cluster` command.
void add_membership_commands(CLI::App& cluster);

}  // namespace quorate
