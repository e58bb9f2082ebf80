#include "platform/rocksdb_store.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/match.h>
#include <rocksdb/convenience.h>
#include <rocksdb/db.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/utilities/checkpoint.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>
#include <shared_mutex>
#include <thread>

#include "platform/rocksdb_environment.h"
#include "platform/rocksdb_options.h"
#include "platform/rocksdb_quarantine.h"
#include "platform/rocksdb_reclaimer.h"
#include "platform/rocksdb_salvage.h"
#include "platform/worker_pool.h"
#include "runtime/file.h"

namespace quorate {
namespace {

constexpr std::size_t kReadThreadCount = 8;
constexpr std::size_t kLoadThreadCount = 4;
// The space that a load is taken to need, whose size is unknown until its file is written.
constexpr std::uint64_t kLoadBytes = std::uint64_t{32} << 20U;
constexpr std::string_view kLoadDirectoryName = "loading";
constexpr Duration kMaxReadDelay = std::chrono::microseconds(300);
// Ingestion bypasses RocksDB's write stalls, so writes wait for compaction above this count.
constexpr int kMaxLevelZeroFiles = 32;
// A key that has shrunk to this size is unlikely to be written, and so compacted, again.
constexpr std::size_t kMaxTombstoneBytes = 64;
constexpr int kMetadataReadAttemptCount = 8;

// The bytes that this thread's merges have reduced to tombstones.
thread_local std::size_t erased_byte_count = 0;

KeyValueStore::MergeFunction count_erased_bytes(KeyValueStore::MergeFunction merge) {
  return
      [merge = std::move(merge)](std::string_view key, std::span<const std::string_view> values) {
        std::string merged = merge(key, values);
        if (merged.size() > kMaxTombstoneBytes) return merged;
        for (const std::string_view value : values) {
          if (value.size() > kMaxTombstoneBytes) erased_byte_count += value.size();
        }
        return merged;
      };
}

class DatabaseReader final : public KeyValueStore::Reader {
 public:
  DatabaseReader(rocksdb::DB& database, const KeyValueStore::MergeFunction& merge,
                 SpaceReclaimer& reclaimer)
      : database_(database), merge_(merge), reclaimer_(reclaimer) {}

  Result<std::string> read(const std::string& key) override {
    std::string value;
    const rocksdb::Status status =
        database_.Get(create_read_options(/*fills_cache=*/true), key, &value);
    if (!status.IsNotFound()) TRY(convert_status(status));
    return value;
  }

  Result<std::vector<KeyValue>> scan(const std::string& begin, const std::string& end,
                                     std::size_t byte_limit) override {
    const rocksdb::Slice upper_bound(end);
    rocksdb::ReadOptions options = create_read_options(/*fills_cache=*/false);
    options.iterate_upper_bound = &upper_bound;
    const std::unique_ptr<rocksdb::Iterator> iterator(database_.NewIterator(options));
    std::vector<KeyValue> entries;
    std::size_t byte_count = 0;
    erased_byte_count = 0;
    for (iterator->Seek(begin); iterator->Valid(); iterator->Next()) {
      entries.push_back({iterator->key().ToString(), iterator->value().ToString()});
      byte_count += iterator->key().size() + iterator->value().size();
      if (byte_count > byte_limit) break;
    }
    TRY(convert_status(iterator->status()));
    report_garbage(entries);
    return entries;
  }

 private:
  void report_garbage(const std::vector<KeyValue>& entries) {
    // The iterator has merged only the keys with operands.
    for (const auto& [key, value] : entries) {
      merge_(key, std::array<std::string_view, 1>{value});
    }
    if (erased_byte_count == 0 || entries.empty()) return;
    reclaimer_.record_garbage(entries[entries.size() / 2].key, erased_byte_count);
  }

  rocksdb::DB& database_;
  const KeyValueStore::MergeFunction& merge_;
  SpaceReclaimer& reclaimer_;
};

// Writes a batch straight to a table file: the keys are sorted, so a memtable would only copy them.
class TableFileBatch final : public KeyValueStore::Batch {
 public:
  // read_merged returns the stored value of a key, merged with a newer value.
  using ReadMerged =
      absl::FunctionRef<Result<std::string>(std::string_view key, std::string_view value)>;

  TableFileBatch(const rocksdb::Options& options, const std::filesystem::path& path,
                 ReadMerged read_merged)
      : read_merged_(read_merged),
        writer_(rocksdb::EnvOptions(options), options, /*column_family=*/nullptr,
                /*invalidate_page_cache=*/false),
        status_(writer_.Open(path)) {}

  void put(std::string_view key, std::string_view value) override {
    is_empty_ = false;
    if (status_.ok()) status_ = writer_.Put(key, value);
  }

  void merge(std::string_view key, std::string_view value) override {
    is_empty_ = false;
    if (status_.ok()) status_ = writer_.Merge(key, value);
  }

  void merge_eagerly(std::string_view key, std::string_view value) override {
    // Whoever reads the key next reports the damage.
    if (const Result<std::string> merged = read_merged_(key, value)) {
      put(key, *merged);
    } else {
      merge(key, value);
    }
  }

  void erase(std::string_view key) {
    is_empty_ = false;
    if (status_.ok()) status_ = writer_.Delete(key);
  }

  [[nodiscard]] bool is_empty() const { return is_empty_; }

  Result<void> finish() { return convert_status(status_.ok() ? writer_.Finish() : status_); }

 private:
  ReadMerged read_merged_;
  rocksdb::SstFileWriter writer_;
  rocksdb::Status status_;
  bool is_empty_ = true;
};

// Returns whether the file has any key.
Result<bool> write_load_file(const std::filesystem::path& path,
                             absl::AnyInvocable<void(KeyValueStore::Batch&)>& fill) {
  if (mkdir(path.parent_path().c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return make_file_error("create", path.parent_path());
  }
  const auto refuse_read = [](std::string_view /*key*/,
                              std::string_view /*value*/) -> Result<std::string> {
    return make_error(ErrorCode::kUnavailable, "a load reads no keys");
  };
  TableFileBatch batch(create_rocksdb_options(nullptr, /*cache_bytes=*/0), path, refuse_read);
  fill(batch);
  if (!batch.is_empty()) TRY(batch.finish());
  return !batch.is_empty();
}

class RocksDbStore final : public LocalKeyValueStore {
 public:
  RocksDbStore(EpollEventLoop& loop, std::filesystem::path directory, std::size_t cache_bytes,
               std::uint64_t min_free_bytes)
      : directory_(std::move(directory)),
        batch_path_(directory_ / kBatchFileName),
        cache_bytes_(cache_bytes),
        min_free_bytes_(min_free_bytes),
        quarantine_(directory_, options_),
        write_worker_(loop, 1, "store-write"),
        read_workers_(loop, kReadThreadCount, "store-read", kMaxReadDelay),
        load_workers_(loop, kLoadThreadCount, "store-load") {
    // A crash leaves files there. If they stay, they only take space.
    std::ignore = remove_directory(directory_ / kLoadDirectoryName);
  }

  void open(MergeFunction merge, Completion<std::vector<KeyInterval>> completion) override {
    write_worker_.submit(
        [this, merge = std::move(merge)] {
          close_database();
          merge_ = count_erased_bytes(merge);
          options_ = create_rocksdb_options(merge_, cache_bytes_);
          return execute_open();
        },
        std::move(completion));
  }

  void clear_quarantine(Completion<void> completion) override {
    write_worker_.submit([this] { return record_damage(execute_clear()); }, std::move(completion));
  }

  void write(absl::AnyInvocable<void(Batch&)> fill, Completion<void> completion) override {
    write_worker_.submit(
        [this, fill = std::move(fill)]() mutable {
          return record_damage(execute_write([&](TableFileBatch& batch) { fill(batch); }));
        },
        std::move(completion));
  }

  void load(absl::AnyInvocable<void(Batch&)> fill, Completion<void> completion) override {
    const std::filesystem::path path =
        directory_ / kLoadDirectoryName / std::to_string(++load_count_);
    auto ingest = [this, path, completion = std::move(completion)](Result<bool> has_keys) mutable {
      write_worker_.submit(
          [this, path, has_keys = std::move(has_keys)] {
            Result<void> result = has_keys.and_then([&](bool is_filled) {
              return is_filled ? record_damage(execute_load(path)) : Result<void>();
            });
            unlink(path.c_str());
            return result;
          },
          std::move(completion));
    };
    load_workers_.submit(
        [this, path, fill = std::move(fill)]() mutable {
          Result<bool> has_keys =
              check_load_space(++running_load_count_ * kLoadBytes).and_then([&] {
                return write_load_file(path, fill);
              });
          --running_load_count_;
          return has_keys;
        },
        std::move(ingest));
  }

  void erase_range(std::string begin, std::string end, Completion<void> completion) override {
    write_worker_.submit(
        [this, begin = std::move(begin), end = std::move(end)] {
          return record_damage(execute_erase(begin, end));
        },
        std::move(completion));
  }

  void purge_replaced_values(Completion<void> completion) override {
    write_worker_.submit([this] { return record_damage(execute_purge()); }, std::move(completion));
  }

  void create_snapshot(std::filesystem::path directory, Completion<void> completion) override {
    write_worker_.submit(
        [this, directory = std::move(directory)] { return execute_snapshot(directory); },
        std::move(completion));
  }

  void read(Query query, Completion<void> completion) override {
    read_workers_.submit(
        [this, query = std::move(query)]() mutable -> Result<void> {
          const std::shared_lock lock(database_mutex_);
          DatabaseReader reader = TRY(create_reader());
          return record_damage(query(reader));
        },
        std::move(completion));
  }

 private:
  Result<void> record_damage(Result<void> result) {
    if (!result && result.error()->code == ErrorCode::kDataCorrupted) {
      const std::scoped_lock lock(damage_mutex_);
      damage_message_ = result.error()->message;
    }
    return result;
  }

  // Loaded values take space beside those that they replace, until a compaction merges them.
  Result<void> check_load_space(std::uint64_t load_bytes) {
    std::error_code error;
    const std::uint64_t free_bytes = std::filesystem::space(directory_, error).available;
    const std::shared_lock lock(database_mutex_);
    if (min_free_bytes_ == 0 || error || database_ == nullptr) return {};
    if (free_bytes >= min_free_bytes_ + load_bytes) {
      is_refusing_loads_ = false;
      reclaimer_->reset_full_compaction_delay();
      return {};
    }
    if (!is_refusing_loads_.exchange(true)) {
      spdlog::warn("the page copy waits for disk space: {} MiB are free, expected {} MiB",
                   free_bytes >> 20U, (min_free_bytes_ + load_bytes) >> 20U);
    }
    // A compaction that does not fit would fill the disk too.
    std::uint64_t store_bytes = 0;
    database_->GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &store_bytes);
    if (free_bytes > std::min(store_bytes, database_->GetOptions().max_compaction_bytes)) {
      reclaimer_->request_full_compaction();
    }
    return make_error(ErrorCode::kDiskFull, "page store: too little free space for a load");
  }

  std::string take_damage_message() {
    const std::scoped_lock lock(damage_mutex_);
    return std::exchange(damage_message_, {});
  }

  Result<std::vector<KeyInterval>> execute_open() {
    TRY(quarantine_.keep_unlisted_tables());
    TRY(quarantine_.detach_recovered_tables());
    if (const std::string message = take_damage_message(); !message.empty()) {
      TRY(quarantine_.detach_damaged_tables(message));
    }
    for (bool has_rebuilt = false;;) {
      const Result<void> opened = open_database().and_then([this] { return salvage_tables(); });
      if (opened) return quarantine_.read_lost_keys();
      if (opened.error()->code != ErrorCode::kDataCorrupted) return Failure(opened.error());
      close_database();
      if (TRY(quarantine_.detach_damaged_tables(opened.error()->message))) continue;
      if (std::exchange(has_rebuilt, true) ||
          (is_media_error(opened.error()->message) && !TRY(has_unreadable_metadata()))) {
        return Failure(opened.error());
      }
      TRY(quarantine_.detach_all_tables(opened.error()->message));
      last_sequence_ = 0;
    }
  }

  // Returns whether a file other than a table stays unreadable while the device reads a new file.
  // A rebuild marks every key as lost for good, so transient errors on all replicas must not cause
  // one.
  Result<bool> has_unreadable_metadata() {
    for (int attempt = 0; attempt < kMetadataReadAttemptCount; ++attempt) {
      TRY(probe_device());
      const Result<void> opened = open_database();
      close_database();
      if (opened || !is_media_error(opened.error()->message) ||
          absl::StrContains(opened.error()->message, ".sst")) {
        return false;
      }
    }
    return true;
  }

  Result<void> probe_device() {
    const std::filesystem::path path = directory_ / "read-probe";
    std::string contents = "probe";
    TRY(replace_file(path, contents));
    evict_cached_file(path);
    const rocksdb::Status status = rocksdb::ReadFileToString(options_.env, path, &contents);
    TRY(remove_file_durably(path));
    return convert_status(status);
  }

  Result<void> execute_clear() {
    // Otherwise a truncated manifest could undo the repair, but not the removal of the record.
    if (!TRY(quarantine_.read_lost_keys()).empty()) TRY(open_database());
    return quarantine_.clear();
  }

  Result<void> execute_purge() {
    TRY(quarantine_.abandon_unreadable_tables());
    if (needs_reopen_) TRY(open_database());
    rocksdb::CompactRangeOptions options;
    options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kSkip;
    const rocksdb::Status status = database_->CompactRange(options, nullptr, nullptr);
    needs_reopen_ = !status.ok();
    return convert_status(status);
  }

  Result<void> execute_snapshot(const std::filesystem::path& directory) {
    if (needs_reopen_) TRY(open_database());
    rocksdb::Checkpoint* checkpoint = nullptr;
    TRY(convert_status(rocksdb::Checkpoint::Create(database_.get(), &checkpoint)));
    const std::unique_ptr<rocksdb::Checkpoint> owned_checkpoint(checkpoint);
    TRY(convert_status(owned_checkpoint->CreateCheckpoint(directory)));
    return quarantine_.link_into(directory);
  }

  // Reads wait until the returned lock is released.
  std::unique_lock<std::shared_mutex> close_database() {
    std::unique_lock lock(database_mutex_);
    reclaimer_ = nullptr;
    database_ = nullptr;
    needs_reopen_ = true;
    return lock;
  }

  // Also starts a new manifest. RocksDB takes a truncation of a manifest for an interrupted write,
  // unless it reaches the state at its start.
  Result<void> open_database() {
    const std::unique_lock lock = close_database();
    TRY(ensure_directory(directory_));
    TRY(quarantine_.check_manifest_exists());
    TRY(quarantine_.remove_compaction_records());
    rocksdb::DB* opened = nullptr;
    TRY(convert_status(rocksdb::DB::Open(options_, directory_, &opened)));
    std::unique_ptr<rocksdb::DB> database(opened);
    // The caller has been told that these batches are durable.
    if (database->GetLatestSequenceNumber() < last_sequence_) {
      return make_error(ErrorCode::kDataCorrupted, "page store: sequence number fell from {} to {}",
                        last_sequence_, database->GetLatestSequenceNumber());
    }
    database_ = std::move(database);
    reclaimer_ = std::make_unique<SpaceReclaimer>(*database_);
    needs_reopen_ = false;
    return {};
  }

  Result<void> salvage_tables() {
    const std::vector<DetachedTable> tables = TRY(quarantine_.list_detached_tables());
    for (const DetachedTable& table : tables) {
      std::vector<KeyInterval> lost_keys;
      TRY(execute_write([&](TableFileBatch& batch) {
        lost_keys = salvage_table(options_, table.path, table.key_bounds,
                                  std::bind_front(&TableFileBatch::merge, &batch));
      }));
      TRY(quarantine_.release_table(table.path, lost_keys));
    }
    // Otherwise a truncated manifest could undo the salvage, but not the removal of the tables.
    return tables.empty() ? Result<void>() : open_database();
  }

  Result<void> execute_write(absl::FunctionRef<void(TableFileBatch&)> fill) {
    // After a crash during ingestion, batch_path_ is a hard link to a live table file.
    TRY(remove_file_durably(batch_path_));
    Result<void> result = ingest_batch(fill);
    // Frees the space of a failed batch. If this fails, the next write reports it.
    unlink(batch_path_.c_str());
    return result;
  }

  Result<void> ingest_batch(absl::FunctionRef<void(TableFileBatch&)> fill) {
    const auto read_merged = [this](std::string_view key,
                                    std::string_view value) -> Result<std::string> {
      const std::string stored = TRY(TRY(create_reader()).read(std::string(key)));
      return merge_(key, std::array<std::string_view, 2>{stored, value});
    };
    TableFileBatch batch(create_batch_options(options_), batch_path_, read_merged);
    fill(batch);
    if (batch.is_empty()) return {};
    TRY(batch.finish());
    return ingest_batch_file();
  }

  Result<void> execute_load(const std::filesystem::path& path) {
    if (rename(path.c_str(), batch_path_.c_str()) != 0) return make_file_error("rename", path);
    Result<void> result = ingest_batch_file();
    unlink(batch_path_.c_str());
    return result;
  }

  Result<void> ingest_batch_file() {
    // A failed compaction or manifest write leaves RocksDB read-only. Reopening needs disk space,
    // so it is attempted only here, after a batch has fit.
    if (needs_reopen_) TRY(open_database());
    TRY(wait_for_compaction());
    rocksdb::IngestExternalFileOptions options;
    options.move_files = true;
    options.write_global_seqno = false;
    options.verify_checksums_before_ingest = true;
    const rocksdb::Status status = database_->IngestExternalFile({batch_path_}, options);
    needs_reopen_ = !status.ok();
    // The stored data is intact, and the caller can write the batch again.
    if (!status.IsNoSpace() && status.ToString().find(kBatchFileName) != std::string::npos) {
      return make_error(ErrorCode::kIoError, "page store: {}", status.ToString());
    }
    TRY(convert_status(status));
    last_sequence_ = database_->GetLatestSequenceNumber();
    return {};
  }

  // Range tombstones are avoided (journal/decisions/rocksdb-audit.md). Dropping whole files frees
  // most of the space at once, and point tombstones cover the rest.
  Result<void> execute_erase(const std::string& begin, const std::string& end) {
    DatabaseReader reader = TRY(create_reader());
    const rocksdb::Slice begin_key(begin);
    const rocksdb::Slice end_key(end);
    TRY(convert_status(rocksdb::DeleteFilesInRange(database_.get(),
                                                   database_->DefaultColumnFamily(), &begin_key,
                                                   &end_key, /*include_end=*/false)));
    const std::vector<KeyValue> entries = TRY(reader.scan(begin, end, kEraseStepBytes));
    return execute_write([&](TableFileBatch& batch) {
      std::ranges::for_each(entries, std::bind_front(&TableFileBatch::erase, &batch),
                            &KeyValue::key);
    });
  }

  Result<void> wait_for_compaction() {
    const int initial_error_count = get_property("rocksdb.background-errors");
    while (get_property("rocksdb.num-files-at-level0") >= kMaxLevelZeroFiles &&
           get_property("rocksdb.num-running-compactions") > 0) {
      // RocksDB retries a compaction that does not fit on the disk indefinitely.
      if (get_property("rocksdb.background-errors") > initial_error_count) {
        return make_error(ErrorCode::kDiskFull, "page store: compaction is failing");
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
    return {};
  }

  int get_property(const char* name) {
    std::string value;
    return database_->GetProperty(name, &value) ? std::stoi(value) : 0;
  }

  // Requires the write thread, or a shared lock on database_mutex_.
  Result<DatabaseReader> create_reader() {
    if (database_ == nullptr) return make_error(ErrorCode::kIoError, "page store is not open");
    return DatabaseReader(*database_, merge_, *reclaimer_);
  }

  const std::filesystem::path directory_;
  const std::filesystem::path batch_path_;
  const std::size_t cache_bytes_;
  const std::uint64_t min_free_bytes_;
  // Those that are writing their files.
  std::atomic<std::uint64_t> running_load_count_ = 0;
  std::atomic<bool> is_refusing_loads_ = false;
  // Changes only while database_ is null.
  MergeFunction merge_;
  // Used by the write thread only.
  rocksdb::Options options_;
  TableQuarantine quarantine_;
  rocksdb::SequenceNumber last_sequence_ = 0;
  bool needs_reopen_ = true;
  std::mutex damage_mutex_;
  // The latest kDataCorrupted error since open. Guarded by damage_mutex_.
  std::string damage_message_;
  // The write thread replaces database_ under the exclusive lock, and uses it without a lock.
  std::shared_mutex database_mutex_;
  std::unique_ptr<rocksdb::DB> database_;
  std::unique_ptr<SpaceReclaimer> reclaimer_;
  // Used by the loop only.
  std::uint64_t load_count_ = 0;
  WorkerPool write_worker_;
  WorkerPool read_workers_;
  WorkerPool load_workers_;
};

}  // namespace

std::unique_ptr<LocalKeyValueStore> create_rocksdb_store(EpollEventLoop& loop,
                                                         std::filesystem::path directory,
                                                         std::size_t cache_bytes,
                                                         std::uint64_t min_free_bytes) {
  return std::make_unique<RocksDbStore>(loop, std::move(directory), cache_bytes, min_free_bytes);
}

}  // namespace quorate
