#pragma once

#include <fstream>
#include <string>

namespace quorate {

// The source text of the system's time zone database.
inline constexpr const char* kTzdataPath = "/usr/share/zoneinfo/tzdata.zi";

// Returns the last word of the first line, which has the form "# version 2025b".
inline std::string read_tzdata_version() {
  std::ifstream database(kTzdataPath);
  std::string line;
  return std::getline(database, line) ? line.substr(line.rfind(' ') + 1) : "none";
}

}  // namespace quorate
