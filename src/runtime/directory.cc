#include "runtime/directory.h"

#include <algorithm>

#include "runtime/file.h"

namespace quorate {

Result<std::vector<std::string>> list_directory(const std::filesystem::path& path) {
  std::error_code error;
  std::vector<std::string> names;
  for (std::filesystem::directory_iterator entry(path, error); !error && entry != end(entry);
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) return make_file_error("list", path, error.value());
  std::ranges::sort(names);
  return names;
}

}  // namespace quorate
