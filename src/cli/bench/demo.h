#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace quorate::bench {

struct DemoOptions {
  int writer_count = 6;
  int client_count = 900;
  int scale = 10;
  int seconds = 20;
  // Distinct from the default of `cluster start`, so that the demo can run beside such a cluster.
  int base_port = 5700;
};

DemoOptions choose_demo_options(int core_count);

// Starts a cluster in a temporary directory, loads and runs the freight workload, kills a writer
// midway and checks every invariant. Removes the cluster whatever the outcome.
Result<void> run_demo(const DemoOptions& options);

// Returns the DSNs of the writers that are up in the local cluster in data_directory.
Result<std::vector<std::string>> get_running_writer_dsns(
    const std::filesystem::path& data_directory);

}  // namespace quorate::bench
