#pragma once

// A cold log file holds consecutive entries of one log, in frames of whole disk blocks. Every block
// names the entries of its frame, so a reader finds an entry by binary search, without an index.

#include <span>
#include <string>
#include <vector>

#include "protocol/log_entry.h"
#include "runtime/disk.h"

namespace quorate {

// Appends one frame to blocks. Requires at least one entry, and consecutive indexes.
void append_cold_log_frame(std::span<const LogEntry> entries, std::string& blocks);

// Returns the entries that follow after_index, through the frame that reaches byte_limit. Stops
// before an absent or invalid block, so the result is empty if the file lacks the first entry.
std::vector<LogEntry> read_cold_log_file(FileReader& file, LogIndex after_index,
                                         std::size_t byte_limit);

}  // namespace quorate
