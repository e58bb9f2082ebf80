#pragma once

#include <CLI/App.hpp>
#include <optional>

#include "cli/repository/unix_time.h"

namespace quorate {

// Adds `archive` and `repository`.
void add_repository_commands(CLI::App& application);

CLI::Option* add_repository_option(CLI::App& command, std::string& path);
CLI::Option* add_time_option(CLI::App& command, const std::string& name,
                             std::optional<UnixTime>& time, const std::string& description);

}  // namespace quorate
