#pragma once

#include <CLI/CLI.hpp>

namespace quorate {

// Adds `backup` and `restore`.
void add_backup_commands(CLI::App& application);

}  // namespace quorate
