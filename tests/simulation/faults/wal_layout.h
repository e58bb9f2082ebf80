#pragma once

#include <string_view>

#include "runtime/disk.h"
#include "storage/log/wal_frame.h"

namespace quorate::simulation {

// Returns the size of a WAL file without the blank blocks at its end.
inline std::size_t measure_wal_frames(std::string_view contents) {
  const std::string blank_block = make_blank_wal_sectors(kDiskBlockBytes);
  while (contents.ends_with(blank_block)) {
    contents.remove_suffix(kDiskBlockBytes);
  }
  return contents.size();
}

}  // namespace quorate::simulation
