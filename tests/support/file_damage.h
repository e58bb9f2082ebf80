#pragma once

#include <fcntl.h>

#include "runtime/file.h"

namespace quorate {

inline Result<void> flip_bit(const std::filesystem::path& path, std::size_t offset) {
  const std::string byte(1, static_cast<char>(TRY(read_whole_file(path)).at(offset) ^ 1));
  return write_at_offset(TRY(open_file(path, O_WRONLY)), path, offset, byte);
}

// Returns an empty path if the page store in directory, which may be open, has no table file.
inline std::filesystem::path find_largest_table(const std::filesystem::path& directory) {
  std::pair<std::uintmax_t, std::filesystem::path> largest;
  for (const auto& file : std::filesystem::directory_iterator(directory)) {
    std::error_code error;
    const std::uintmax_t size = file.file_size(error);
    if (!error && file.path().extension() == ".sst") largest = std::max(largest, {size, file});
  }
  return largest.second;
}

}  // namespace quorate
