#pragma once

// Every sector that the WAL writes ends in its own checksum, and a frame is written only over such
// sectors. An interrupted write therefore leaves a mix of valid old and valid new sectors, whereas
// damage leaves an invalid one.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace quorate {

inline constexpr std::size_t kWalFrameHeaderBytes = 32;

// Fills in the header at the start of frame, and turns frame into whole disk blocks.
void seal_wal_frame(std::string& frame, std::uint64_t file_sequence, std::uint64_t file_salt);

// Returns valid sectors without a frame. Before a frame is written, its blocks and the next one
// must durably hold valid sectors.
std::string make_blank_wal_sectors(std::size_t byte_count);

// The intact frames of the latest use of one WAL file.
struct WalFileScan {
  struct Frame {
    // Set if unreadable frames precede this one. It was written only once they were durable, so
    // they are damaged, not torn.
    std::optional<std::size_t> damage_offset;
    std::string records;
  };

  // 0 if frames is empty.
  std::uint64_t file_sequence = 0;
  std::vector<Frame> frames;
  // At most one is set: the offset of an unreadable frame after the last of frames. In format
  // version 1, such a frame always counts as torn.
  std::optional<std::size_t> torn_frame_offset;
  std::optional<std::size_t> damaged_tail_offset;
  // The highest file sequence among the other intact frames. They remain from an earlier use,
  // unless the first header of the file is damaged.
  std::uint64_t other_file_sequence = 0;
  // Damage has taken the first two frames, so the file may have had any sequence, and records.
  bool is_sequence_lost = false;
  // The size of the leading blocks whose sectors are all valid.
  std::size_t initialized_bytes = 0;
};

// Fails for an unsupported format version.
Result<WalFileScan> scan_wal_file(std::string_view contents);

}  // namespace quorate
