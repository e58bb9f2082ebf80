#pragma once

#include <CLI/App.hpp>

namespace quorate {

// Adds `bench load|run|check` and `demo`. A subcommand that fails prints the cause and ends with
// CLI::RuntimeError, which carries the exit code.
void add_bench_commands(CLI::App& application);

}  // namespace quorate
