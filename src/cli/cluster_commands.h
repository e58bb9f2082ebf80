#pragma once

#include <CLI/App.hpp>

namespace quorate {

// Adds `cluster start|stop|status|fault|init`.
void add_cluster_commands(CLI::App& application);

}  // namespace quorate
