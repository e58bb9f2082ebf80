#pragma once

#include <fcntl.h>

#include "runtime/file.h"

namespace quorate {

inline Result<void> flip_bit(const std::filesystem::path& path, std::size_t offset) {
  const std::string byte(1, static_cast<char>(TRY(read_whole_file(path)).at(offset) ^ 1));
  return write_at_offset(TRY(open_file(path, O_WRONLY)), path, offset, byte);
}

}  // namespace quorate
