#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <optional>
#include <string>

#include "base/result.h"
#include "runtime/event_loop.h"

namespace quorate {

// Makes command call action. A failure is printed and ends the program with exit code 1.
void set_action(CLI::App& command, std::function<Result<void>()> action);

// Adds an option whose value is a possibly fractional count of milliseconds.
CLI::Option* add_delay_option(CLI::App& command, const std::string& name, Duration& delay,
                              const std::string& description);

// Adds an integer option that leaves value empty unless it is given.
CLI::Option* add_count_option(CLI::App& command, const std::string& name,
                              std::optional<std::uint32_t>& value, std::uint32_t min,
                              std::uint32_t max, const std::string& description);

}  // namespace quorate
