#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

// Background processes that are identified by a lock on a file. The kernel reports the holder of
// the lock and releases it at exit, so a reused pid is never mistaken for the process.

namespace quorate {

// Starts arguments[0] in a new session, on the cores of choose_event_loop_affinity, with its output
// appended to log_path. On return, the process holds the lock, or it has exited because of a
// failure or because another one holds it.
Result<void> start_daemon(const std::vector<std::string>& arguments,
                          const std::filesystem::path& lock_path,
                          const std::filesystem::path& log_path);

[[nodiscard]] std::optional<pid_t> find_daemon(const std::filesystem::path& lock_path);

}  // namespace quorate
