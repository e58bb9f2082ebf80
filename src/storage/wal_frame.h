#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace quorate {

inline constexpr std::size_t kWalFrameHeaderBytes = 32;

// Fills in the header at the start of frame, and pads frame to whole disk blocks.
void seal_wal_frame(std::string& frame, std::uint64_t file_sequence, std::uint64_t file_salt);

// The intact frames of the latest use of one WAL file.
struct WalFileScan {
  struct Frame {
    // Set if unreadable frames precede this one. It was written only once they were durable, so
    // they are damaged, not torn.
    std::optional<std::size_t> damage_offset;
    std::string_view records;
  };

  // 0 if frames is empty.
  std::uint64_t file_sequence = 0;
  std::vector<Frame> frames;
  // Set if the last frame is unreadable. A torn write and damage look the same there.
  std::optional<std::size_t> torn_frame_offset;
  // The highest file sequence among the other intact frames. They remain from an earlier use,
  // unless the first header of the file is damaged.
  std::uint64_t other_file_sequence = 0;
};

// The result points into contents. Fails for an unsupported format version.
Result<WalFileScan> scan_wal_file(std::string_view contents);

}  // namespace quorate
