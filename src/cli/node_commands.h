#pragma once

#include <CLI/App.hpp>

namespace quorate {

// Adds `writer`, `storage` and `create-volume`.
void add_node_commands(CLI::App& application);

}  // namespace quorate
