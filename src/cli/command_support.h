#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <optional>
#include <string>

#include "base/result.h"
#include "platform/socket_address.h"
#include "runtime/event_loop.h"

namespace quorate {

// Makes command call action. A failure is printed and ends the program with exit code 1.
void set_action(CLI::App& command, std::function<Result<void>()> action);

// Makes the integer options of command and its subcommands decimal. CLI11 would read a value with a
// leading zero as octal.
void ignore_leading_zeros(CLI::App& command);

// Adds an option whose text `parse` turns into a Result<T>.
template <typename T, typename Parse>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, std::optional<T>& value,
                               Parse parse, const std::string& description) {
  const auto store = [&value, name, parse](const std::string& text) {
    Result<T> parsed = parse(text);
    if (!parsed) throw CLI::ValidationError(name, parsed.error()->message);
    value = std::move(*parsed);
  };
  return command.add_option_function<std::string>(name, store, description);
}

CLI::Option* add_address_option(CLI::App& command, const std::string& name,
                                std::optional<SocketAddress>& address,
                                const std::string& description);

// Adds an option whose value is a possibly fractional count of milliseconds.
CLI::Option* add_delay_option(CLI::App& command, const std::string& name, Duration& delay,
                              const std::string& description);

// Adds an integer option that leaves value empty unless it is given.
CLI::Option* add_count_option(CLI::App& command, const std::string& name,
                              std::optional<std::uint32_t>& value, std::uint32_t min,
                              std::uint32_t max, const std::string& description);

}  // namespace quorate
