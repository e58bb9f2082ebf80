#pragma once

#include <rocksdb/metadata.h>
#include <rocksdb/options.h>

#include <filesystem>

#include "runtime/key_value_store.h"

namespace quorate {

struct DetachedTable {
  std::filesystem::path path;
  KeyInterval key_bounds;
};

// Takes damaged table files out of a closed database, which cannot compact while it has one. A
// table waits in `detached/` until the store has salvaged its readable entries. If it has others,
// it then stays in `damaged/` until clear, and a file of the same name in `unreadable/` lists
// them. A crash between any two steps loses nothing.
class TableQuarantine {
 public:
  TableQuarantine(const std::filesystem::path& directory, const rocksdb::Options& options);

  // Detaches the tables that error_message names or, if it names none, those that fail their
  // checksums. Returns whether there was one.
  Result<bool> detach_damaged_tables(const std::string& error_message);

  // For a damaged manifest. Every key counts as lost, because a missing table would go unnoticed.
  Result<void> detach_all_tables(const std::string& error_message);

  // RocksDB takes a truncated manifest for an interrupted write, and deletes the tables that it
  // omits. This keeps them in `damaged/`, except for the outputs of an interrupted compaction whose
  // inputs are all listed and present. It deletes those.
  Result<void> keep_unlisted_tables();
  // Must precede each opening of the database, which may use the recorded file names again.
  Result<void> remove_compaction_records();

  // Moves the tables that were unreadable, but now pass their checksums, back to `detached/`.
  Result<void> detach_recovered_tables();
  // Excludes the tables that are unreadable now from detach_recovered_tables. Their keys stay lost.
  Result<void> abandon_unreadable_tables();

  // Fails with kDataCorrupted if RocksDB would create a new database and delete existing tables.
  [[nodiscard]] Result<void> check_manifest_exists() const;

  [[nodiscard]] Result<std::vector<DetachedTable>> list_detached_tables() const;
  // Call once the store durably holds the entries of a detached table, except for lost_keys.
  Result<void> release_table(const std::filesystem::path& table,
                             const std::vector<KeyInterval>& lost_keys);

  [[nodiscard]] Result<std::vector<KeyInterval>> read_lost_keys() const;
  Result<void> clear();

  // Adds the damaged tables and the records of lost keys to a copy of the database.
  Result<void> link_into(const std::filesystem::path& copy_directory) const;

 private:
  // Returns no tables if the manifest is damaged.
  [[nodiscard]] Result<std::vector<rocksdb::LiveFileMetaData>> read_manifest() const;
  [[nodiscard]] bool is_intact(const std::filesystem::path& table) const;
  Result<void> detach_table(const rocksdb::LiveFileMetaData& table, bool is_foreign);
  Result<void> remove_from_manifest(std::uint64_t file_number);
  Result<void> record_lost_keys(const std::vector<KeyInterval>& keys);

  const std::filesystem::path directory_;
  const std::filesystem::path detached_directory_;
  const std::filesystem::path damaged_directory_;
  const std::filesystem::path unreadable_directory_;
  const std::filesystem::path lost_keys_path_;
  const rocksdb::Options& options_;
};

}  // namespace quorate
