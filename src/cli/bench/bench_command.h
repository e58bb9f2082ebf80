#pragma once

#include <CLI/App.hpp>

#include "cli/bench/run_options.h"

namespace quorate {
namespace bench {

// Adds the options of `bench run`, except --mix and those that name the database.
void add_run_options(CLI::App& command, RunOptions& options);

}  // namespace bench

// Adds `bench load|run|check` and `demo`. A subcommand that fails prints the cause and ends with
// CLI::RuntimeError, which carries the exit code.
void add_bench_commands(CLI::App& application);

}  // namespace quorate
