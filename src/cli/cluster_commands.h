#pragma once

#include <CLI/App.hpp>

#include "cli/cluster/launcher.h"

namespace quorate {

// Adds the options of `cluster start` that are fixed when a cluster is created.
void add_cluster_creation_options(CLI::App& command, ClusterStartOptions& options);

// Adds `cluster start|stop|status|fault|init`.
void add_cluster_commands(CLI::App& application);

}  // namespace quorate
