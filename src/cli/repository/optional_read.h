#pragma once

#include <fmt/format.h>

#include "cli/repository/repository.h"

namespace quorate {

// B13: reads files that the command can do without. Returns nothing if one is missing or damaged,
// or, with a warning, if read_files fails both before and after a successful read of the state.
// No caller may remove a complete backup or a log file because of that result.
template <typename ReadFiles>
[[nodiscard]] auto read_optional_files(const Repository& repository, ReadFiles read_files) {
  using OptionalResult = decltype(ignore_damage(read_files()));
  OptionalResult result = ignore_damage(read_files());
  if (result || result.error()->code != ErrorCode::kIoError) return result;
  // An outage of the whole storage fails the command.
  if (!repository.read_state()) return result;
  result = ignore_damage(read_files());
  if (result || result.error()->code != ErrorCode::kIoError) return result;
  fmt::print(stderr, "warning: {}; continuing without this file\n", result.error()->message);
  return OptionalResult(typename OptionalResult::value_type());
}

}  // namespace quorate
