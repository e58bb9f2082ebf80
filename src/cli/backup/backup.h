#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"

namespace quorate {

// Writes the database, as of one snapshot, to a new file. dsn must name a superuser.
Result<void> create_backup(const std::string& dsn, const std::filesystem::path& output_file);

}  // namespace quorate
