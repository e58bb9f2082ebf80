#include "cli/command_support.h"

#include <absl/strings/ascii.h>

#include <cstdio>

namespace quorate {
namespace {

std::string remove_leading_zeros(std::string text) {
  absl::StripLeadingAsciiWhitespace(&text);
  const std::size_t begin = text.starts_with('+') || text.starts_with('-') ? 1 : 0;
  std::size_t end = begin;
  while (end + 1 < text.size() && text[end] == '0' && absl::ascii_isdigit(text[end + 1])) {
    ++end;
  }
  return text.erase(begin, end - begin);
}

}  // namespace

void ignore_leading_zeros(CLI::App& command) {
  for (CLI::Option* const option : command.get_options()) {
    const std::string type_name = option->get_type_name();
    if (type_name.starts_with("INT") || type_name.starts_with("UINT")) {
      option->transform(remove_leading_zeros);
    }
  }
  for (CLI::App* const subcommand : command.get_subcommands(/*filter=*/{})) {
    ignore_leading_zeros(*subcommand);
  }
}

void set_action(CLI::App& command, std::function<Result<void>()> action) {
  command.callback([action = std::move(action)] {
    const Result<void> result = action();
    if (result) return;
    fmt::print(stderr, "quorate: {}\n", result.error()->message);
    throw CLI::RuntimeError(1);
  });
}

CLI::Option* add_address_option(CLI::App& command, const std::string& name,
                                std::optional<SocketAddress>& address,
                                const std::string& description) {
  return add_parsed_option(command, name, address, parse_socket_address, description)
      ->type_name("HOST:PORT");
}

CLI::Option* add_delay_option(CLI::App& command, const std::string& name, Duration& delay,
                              const std::string& description) {
  static constexpr double kMaxMilliseconds = 60'000;
  const auto store = [&delay, name](double milliseconds) {
    // Also rejects NaN, which CLI::Range accepts.
    if (!(milliseconds >= 0 && milliseconds <= kMaxMilliseconds)) {
      throw CLI::ValidationError(name, fmt::format("expected 0 to {}", kMaxMilliseconds));
    }
    delay = std::chrono::round<Duration>(std::chrono::duration<double, std::milli>(milliseconds));
  };
  return command.add_option_function<double>(name, store, description);
}

CLI::Option* add_count_option(CLI::App& command, const std::string& name,
                              std::optional<std::uint32_t>& value, std::uint32_t min,
                              std::uint32_t max, const std::string& description) {
  const auto store = [&value](std::uint32_t count) { value = count; };
  return command.add_option_function<std::uint32_t>(name, store, description)
      ->check(CLI::Range(min, max));
}

}  // namespace quorate
