#pragma once

#include <rocksdb/listener.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

// The page store's directory has a file for each running compaction. After a crash, it identifies
// the tables that hold only copies of other tables' entries.

namespace quorate {

// The file names of a compaction's tables.
struct CompactionRecord {
  std::vector<std::string> inputs;
  std::vector<std::string> outputs;
};

// Returns a listener that writes and removes the records. It neither syncs them nor reports
// errors, because a missing record only keeps the outputs in quarantine.
std::shared_ptr<rocksdb::EventListener> create_compaction_recorder();

// Includes the temporary files of records.
bool is_compaction_record(const std::filesystem::path& file);

// Returns nullopt if the file is unreadable or damaged.
std::optional<CompactionRecord> read_compaction_record(const std::filesystem::path& file);

}  // namespace quorate
