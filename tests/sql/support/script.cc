#include "tests/sql/support/script.h"

#include <algorithm>
#include <fstream>
#include <utility>

#include "base/check.h"

namespace quorate {
namespace {

const std::filesystem::path kScriptDirectory = QUORATE_SOURCE_DIRECTORY "/tests/sql/scripts";

}  // namespace

std::vector<std::string> list_script_names() {
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(kScriptDirectory)) {
    names.push_back(entry.path().stem());
  }
  std::ranges::sort(names);
  return names;
}

std::filesystem::path get_script_path(const std::string& name) {
  return kScriptDirectory / (name + ".sql");
}

std::vector<ScriptStatement> read_script(const std::filesystem::path& path) {
  std::ifstream script(path);
  CHECK(script.is_open(), "cannot open {}", path.string());
  std::vector<ScriptStatement> statements;
  std::string directive;
  std::string sql;
  int line_number = 0;
  for (std::string line; std::getline(script, line);) {
    ++line_number;
    if (line.empty() || line == "-- errors" || line == "-- unsupported" || line == "-- describe") {
      directive = line;
    } else if (!line.starts_with("--")) {
      sql += (sql.empty() ? "" : "\n") + line;
    }
    if (sql.ends_with(';')) statements.push_back({std::exchange(sql, {}), directive, line_number});
  }
  CHECK(sql.empty(), "the last statement of {} has no semicolon", path.string());
  return statements;
}

}  // namespace quorate
