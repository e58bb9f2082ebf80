#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace quorate {

struct ScriptStatement {
  std::string sql;
  // Such as "-- errors", or empty.
  std::string directive;
  // Of the statement's last line.
  int line_number = 0;
};

// Returns the names of the files in tests/sql/scripts, sorted and without their extension.
std::vector<std::string> list_script_names();
std::filesystem::path get_script_path(const std::string& name);

// tests/sql/differential/script_test.cc describes the format. Aborts on a malformed file.
std::vector<ScriptStatement> read_script(const std::filesystem::path& path);

}  // namespace quorate
