#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "base/result.h"

namespace quorate {

// Writes the database, as of one snapshot, to a new file. dsns must name a superuser.
Result<void> create_backup(std::span<const std::string> dsns,
                           const std::filesystem::path& output_file);

}  // namespace quorate
