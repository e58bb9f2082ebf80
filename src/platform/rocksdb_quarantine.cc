#include "platform/rocksdb_quarantine.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <rocksdb/db.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/utilities/ldb_cmd.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <set>

#include "base/checksum.h"
#include "base/codec.h"
#include "platform/rocksdb_compaction_records.h"
#include "platform/rocksdb_options.h"
#include "runtime/file.h"

namespace quorate {
namespace {

using Path = std::filesystem::path;

struct LostKeysFile {
  std::uint32_t format_version = 1;
  std::vector<KeyInterval> keys;
  // Of the encoding of keys.
  std::uint32_t checksum = 0;
};

std::string encode_lost_keys(const std::vector<KeyInterval>& keys) {
  return encode(LostKeysFile{.keys = keys, .checksum = compute_checksum(encode(keys))});
}

std::vector<KeyInterval> read_lost_keys_file(const Path& path) {
  if (access(path.c_str(), F_OK) != 0 && errno == ENOENT) return {};
  const std::string contents = read_whole_file(path).value_or("");
  const Result<LostKeysFile> file = decode<LostKeysFile>(contents);
  if (file && contents == encode_lost_keys(file->keys)) return file->keys;
  return {KeyValueStore::get_all_keys()};
}

void add_intervals(const std::vector<KeyInterval>& source, std::vector<KeyInterval>& target) {
  for (const KeyInterval& interval : source) {
    if (std::ranges::find(target, interval) == target.end()) target.push_back(interval);
  }
}

// Returns the regular files in ascending order, or none if directory does not exist.
Result<std::vector<Path>> list_files(const Path& directory) {
  std::vector<Path> files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->is_regular_file(error)) files.push_back(entry->path());
  }
  if (error && error.value() != ENOENT) return make_file_error("list", directory, error.value());
  std::ranges::sort(files);
  return files;
}

bool is_table(const Path& path) {
  return path.extension() == ".sst";
}

// Makes a durable hard link to file in directory. File numbers repeat after a lost manifest, so
// the name gets a prefix if it is taken. Returns that name.
Result<std::string> link_file(const Path& file, const Path& directory,
                              const std::string& suffix = "") {
  TRY(ensure_directory(directory));
  std::string name = file.filename().native() + suffix;
  for (; link(file.c_str(), (directory / name).c_str()) != 0; name.insert(0, "_")) {
    if (errno != EEXIST) return make_file_error("link", file);
    std::error_code ignored_error;
    if (std::filesystem::equivalent(file, directory / name, ignored_error)) break;
  }
  TRY(sync_parent_directory(directory / name));
  return name;
}

// The name of a detached table ends with its key bounds, which the manifest no longer has.
std::string format_bounds_suffix(const KeyInterval& key_bounds) {
  return "." + absl::WebSafeBase64Escape(encode(key_bounds));
}

KeyInterval parse_bounds_suffix(const Path& table) {
  std::string encoded;
  if (is_table(table) || !table.has_extension() ||
      !absl::WebSafeBase64Unescape(table.extension().native().substr(1), &encoded)) {
    return KeyValueStore::get_all_keys();
  }
  return decode<KeyInterval>(encoded).value_or(KeyValueStore::get_all_keys());
}

// Lets RocksDB load a manifest whose tables are missing or damaged.
rocksdb::Options disable_table_checks(rocksdb::Options options) {
  options.paranoid_checks = false;
  options.create_if_missing = false;
  return options;
}

}  // namespace

TableQuarantine::TableQuarantine(const Path& directory, const rocksdb::Options& options)
    : directory_(directory),
      detached_directory_(directory / "detached"),
      damaged_directory_(directory / "damaged"),
      unreadable_directory_(directory / "unreadable"),
      lost_keys_path_(directory / "lost-keys"),
      options_(options) {}

Result<bool> TableQuarantine::detach_damaged_tables(const std::string& error_message) {
  std::vector<rocksdb::LiveFileMetaData> tables = TRY(read_manifest());
  // RocksDB reports a missing table under its LevelDB name.
  const std::string message = absl::StrReplaceAll(error_message, {{".ldb", ".sst"}});
  const bool names_table = absl::StrContains(message, ".sst");
  std::erase_if(tables, [&](const rocksdb::LiveFileMetaData& table) {
    if (names_table) return !absl::StrContains(message, "/" + table.relative_filename);
    return is_intact(directory_ / table.relative_filename);
  });
  for (const rocksdb::LiveFileMetaData& table : tables) {
    spdlog::error("salvaging the damaged file {}: {}", table.relative_filename, error_message);
    TRY(detach_table(table, /*is_foreign=*/absl::StrContains(error_message, "unique ID")));
  }
  return !tables.empty();
}

bool TableQuarantine::is_intact(const Path& table) const {
  rocksdb::SstFileReader reader(options_);
  return reader.Open(table).ok() && reader.VerifyChecksum().ok();
}

Result<void> TableQuarantine::detach_recovered_tables() {
  for (const Path& record : TRY(list_files(unreadable_directory_))) {
    const Path table = damaged_directory_ / record.filename();
    if (!is_intact(table)) continue;
    spdlog::info("salvaging the file {}, which is readable again", table.native());
    TRY(link_file(table, detached_directory_));
    TRY(remove_file_durably(record));
    TRY(remove_file_durably(table));
  }
  return {};
}

Result<void> TableQuarantine::abandon_unreadable_tables() {
  TRY(record_lost_keys(TRY(read_lost_keys())));
  for (const Path& record : TRY(list_files(unreadable_directory_))) {
    TRY(remove_file_durably(record));
  }
  return {};
}

Result<void> TableQuarantine::detach_table(const rocksdb::LiveFileMetaData& table,
                                           bool is_foreign) {
  const Path path = directory_ / table.relative_filename;
  const KeyInterval key_bounds{.first = table.smallestkey, .last = table.largestkey};
  std::error_code error;
  if (std::filesystem::file_size(path, error) == table.size && !is_foreign) {
    TRY(link_file(path, detached_directory_, format_bounds_suffix(key_bounds)));
  } else {
    TRY(record_lost_keys({key_bounds}));
    if (error.value() != ENOENT) TRY(link_file(path, damaged_directory_));
  }
  return remove_from_manifest(table.file_number);
}

Result<void> TableQuarantine::detach_all_tables(const std::string& error_message) {
  spdlog::error("rebuilding the page store from its table files: {}", error_message);
  TRY(record_lost_keys({KeyValueStore::get_all_keys()}));
  const std::vector<Path> files = TRY(list_files(directory_));
  for (const Path& file : files) {
    TRY(link_file(file, is_table(file) ? detached_directory_ : damaged_directory_));
  }
  for (const Path& file : files) {
    if (file != lost_keys_path_) TRY(remove_file_durably(file));
  }
  return {};
}

Result<void> TableQuarantine::keep_unlisted_tables() {
  const std::vector<Path> files = TRY(list_files(directory_));
  std::set<Path> unlisted;
  std::ranges::copy_if(files, std::inserter(unlisted, unlisted.end()), is_table);
  if (unlisted.empty()) return {};
  // The tables that the manifest lists, and that exist.
  std::set<std::string> live_names;
  for (const rocksdb::LiveFileMetaData& table : TRY(read_manifest())) {
    if (unlisted.erase(directory_ / table.relative_filename) > 0) {
      live_names.insert(table.relative_filename);
    }
  }
  const auto is_live = [&](const std::string& name) { return live_names.contains(name); };
  for (const Path& file : files) {
    if (!is_compaction_record(file)) continue;
    const std::optional<CompactionRecord> record = read_compaction_record(file);
    if (!record || !std::ranges::all_of(record->inputs, is_live)) continue;
    for (const std::string& name : record->outputs) {
      // RocksDB would delete it too, but only after a manifest write, which needs free space.
      if (unlisted.erase(directory_ / name) > 0) TRY(remove_file_durably(directory_ / name));
    }
  }
  for (const Path& table : unlisted) {
    TRY(link_file(table, damaged_directory_));
  }
  return {};
}

Result<void> TableQuarantine::remove_compaction_records() {
  for (const Path& file : TRY(list_files(directory_))) {
    if (is_compaction_record(file)) TRY(remove_file_durably(file));
  }
  return {};
}

Result<void> TableQuarantine::check_manifest_exists() const {
  if (is_existing_path(directory_ / "CURRENT") ||
      std::ranges::none_of(TRY(list_files(directory_)), is_table)) {
    return {};
  }
  return make_error(ErrorCode::kDataCorrupted, "page store: the file CURRENT is missing");
}

Result<std::vector<rocksdb::LiveFileMetaData>> TableQuarantine::read_manifest() const {
  rocksdb::DB* database = nullptr;
  const Result<void> opened = convert_status(
      rocksdb::DB::OpenForReadOnly(disable_table_checks(options_), directory_, &database));
  if (!opened && opened.error()->code != ErrorCode::kDataCorrupted) return Failure(opened.error());
  std::vector<rocksdb::LiveFileMetaData> tables;
  if (opened) std::unique_ptr<rocksdb::DB>(database)->GetLiveFilesMetaData(&tables);
  return tables;
}

// This command is RocksDB's only way to remove a table from any level.
Result<void> TableQuarantine::remove_from_manifest(std::uint64_t file_number) {
  const std::unique_ptr<rocksdb::LDBCommand> command(rocksdb::LDBCommand::InitFromCmdLineArgs(
      {"unsafe_remove_sst_file", std::to_string(file_number), "--db=" + directory_.native(),
       "--try_load_options=false"},
      disable_table_checks(options_), rocksdb::LDBOptions(), /*column_families=*/nullptr));
  command->Run();
  rocksdb::LDBCommandExecuteResult result = command->GetExecuteState();
  if (!result.IsFailed()) return {};
  return make_error(ErrorCode::kIoError, "page store: {}", result.ToString());
}

Result<std::vector<DetachedTable>> TableQuarantine::list_detached_tables() const {
  std::vector<DetachedTable> tables;
  for (const Path& path : TRY(list_files(detached_directory_))) {
    tables.push_back({.path = path, .key_bounds = parse_bounds_suffix(path)});
  }
  return tables;
}

Result<void> TableQuarantine::release_table(const Path& table,
                                            const std::vector<KeyInterval>& lost_keys) {
  if (!lost_keys.empty()) {
    const std::string name = TRY(link_file(table, damaged_directory_));
    TRY(ensure_directory(unreadable_directory_));
    TRY(replace_file(unreadable_directory_ / name, encode_lost_keys(lost_keys)));
  }
  return remove_file_durably(table);
}

Result<std::vector<KeyInterval>> TableQuarantine::read_lost_keys() const {
  std::vector<KeyInterval> keys = read_lost_keys_file(lost_keys_path_);
  for (const Path& record : TRY(list_files(unreadable_directory_))) {
    // Left by a crash in replace_file, after which the table was salvaged again.
    if (record.extension() != ".tmp") add_intervals(read_lost_keys_file(record), keys);
  }
  return keys;
}

Result<void> TableQuarantine::record_lost_keys(const std::vector<KeyInterval>& keys) {
  if (keys.empty()) return {};
  std::vector<KeyInterval> recorded = read_lost_keys_file(lost_keys_path_);
  add_intervals(keys, recorded);
  return replace_file(lost_keys_path_, encode_lost_keys(recorded));
}

Result<void> TableQuarantine::link_into(const Path& copy_directory) const {
  for (const Path& source : {detached_directory_, damaged_directory_, unreadable_directory_}) {
    const Path target = copy_directory / source.filename();
    for (const Path& file : TRY(list_files(source))) {
      // copy_directory may be on another file system.
      if (link_file(file, target)) continue;
      TRY(replace_file(target / file.filename(), TRY(read_whole_file(file))));
    }
  }
  const std::vector<KeyInterval> keys = read_lost_keys_file(lost_keys_path_);
  if (keys.empty()) return {};
  return replace_file(copy_directory / lost_keys_path_.filename(), encode_lost_keys(keys));
}

Result<void> TableQuarantine::clear() {
  TRY(remove_directory(damaged_directory_));
  TRY(remove_directory(unreadable_directory_));
  return remove_file_durably(lost_keys_path_);
}

}  // namespace quorate
