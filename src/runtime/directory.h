#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace quorate {

// Returns the names of the entries in ascending order. Blocks.
Result<std::vector<std::string>> list_directory(const std::filesystem::path& path);

}  // namespace quorate
