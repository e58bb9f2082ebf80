#include "runtime/rocksdb_store.h"

#include <absl/functional/function_ref.h>
#include <rocksdb/db.h>
#include <rocksdb/experimental.h>
#include <rocksdb/sst_file_writer.h>
#include <unistd.h>

#include <array>
#include <mutex>
#include <shared_mutex>
#include <thread>

#include "runtime/file.h"
#include "runtime/rocksdb_options.h"
#include "runtime/worker_pool.h"

namespace quorate {
namespace {

constexpr std::size_t kReadThreadCount = 8;
// Ingestion bypasses RocksDB's write stalls, so writes wait for compaction above this count.
constexpr int kMaxLevelZeroFiles = 32;

Result<void> convert_status(const rocksdb::Status& status) {
  if (status.ok()) return {};
  ErrorCode code = ErrorCode::kIoError;
  if (status.IsNoSpace()) code = ErrorCode::kDiskFull;
  if (status.IsCorruption() || status.IsPathNotFound()) code = ErrorCode::kDataCorrupted;
  return make_error(code, "page store: {}", status.ToString());
}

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

  void erase_range(std::string_view begin, std::string_view end) override {
    is_empty_ = false;
    erased_ranges_.emplace_back(begin, end);
    if (status_.ok()) status_ = writer_.DeleteRange(begin, end);
  }

  [[nodiscard]] const auto& get_erased_ranges() const { return erased_ranges_; }
  [[nodiscard]] bool is_empty() const { return is_empty_; }

  Result<void> finish() { return convert_status(status_.ok() ? writer_.Finish() : status_); }

 private:
  ReadMerged read_merged_;
  rocksdb::SstFileWriter writer_;
  rocksdb::Status status_;
  bool is_empty_ = true;
  std::vector<std::pair<std::string, std::string>> erased_ranges_;
};

class RocksDbStore final : public KeyValueStore {
 public:
  RocksDbStore(EpollEventLoop& loop, std::filesystem::path directory, std::size_t cache_bytes)
      : directory_(std::move(directory)),
        batch_path_(directory_ / "batch.tmp"),
        cache_bytes_(cache_bytes),
        write_worker_(loop, 1, "store-write"),
        read_workers_(loop, kReadThreadCount, "store-read") {}

  void open(MergeFunction merge, bool discards_contents, Completion<void> completion) override {
    write_worker_.submit(
        [this, merge = std::move(merge), discards_contents] {
          merge_ = merge;
          options_ = create_rocksdb_options(merge, cache_bytes_);
          return reopen_database(discards_contents);
        },
        std::move(completion));
  }

  void write(absl::AnyInvocable<void(Batch&)> fill, Completion<void> completion) override {
    write_worker_.submit([this, fill = std::move(fill)]() mutable { return execute_write(fill); },
                         std::move(completion));
  }

  void read(std::string key, Completion<std::string> completion) override {
    read_workers_.submit([this, key = std::move(key)] { return execute_read(key); },
                         std::move(completion));
  }

  void scan(std::string begin, std::string end, std::size_t byte_limit,
            Completion<std::vector<KeyValue>> completion) override {
    read_workers_.submit([this, begin = std::move(begin), end = std::move(end),
                          byte_limit] { return execute_scan(begin, end, byte_limit); },
                         std::move(completion));
  }

 private:
  Result<void> reopen_database(bool discards_contents) {
    const std::unique_lock lock(database_mutex_);
    database_ = nullptr;
    needs_reopen_ = true;
    if (discards_contents) TRY(rename_to_discarded());
    TRY(remove_discarded());
    TRY(ensure_directory(directory_));
    rocksdb::DB* database = nullptr;
    TRY(convert_status(rocksdb::DB::Open(options_, directory_, &database)));
    database_.reset(database);
    needs_reopen_ = false;
    return {};
  }

  [[nodiscard]] std::filesystem::path get_discarded_path() const {
    return directory_.native() + ".discarded";
  }

  // A rename is atomic, so a crash cannot leave part of the contents.
  Result<void> rename_to_discarded() {
    TRY(remove_discarded());
    if (rename(directory_.c_str(), get_discarded_path().c_str()) != 0 && errno != ENOENT) {
      return make_file_error("rename", directory_);
    }
    return {};
  }

  Result<void> remove_discarded() {
    std::error_code error;
    std::filesystem::remove_all(get_discarded_path(), error);
    if (error) return make_file_error("remove", get_discarded_path(), error.value());
    return {};
  }

  Result<void> execute_write(absl::AnyInvocable<void(Batch&)>& fill) {
    // After a crash during ingestion, batch_path_ is a hard link to a live table file.
    TRY(remove_file_durably(batch_path_));
    Result<void> result = ingest_batch(fill);
    // Frees the space of a failed batch. If this fails, the next write reports it.
    unlink(batch_path_.c_str());
    return result;
  }

  Result<void> ingest_batch(absl::AnyInvocable<void(Batch&)>& fill) {
    const auto read_merged = [this](std::string_view key, std::string_view value) {
      return execute_read(key).map([&](const std::string& stored) {
        return merge_(std::array<std::string_view, 2>{stored, value});
      });
    };
    TableFileBatch batch(options_, batch_path_, read_merged);
    fill(batch);
    if (batch.is_empty()) return {};
    TRY(batch.finish());
    // A failed compaction or manifest write leaves RocksDB read-only. Reopening needs disk space,
    // so it is attempted only here, after a batch has fit.
    if (needs_reopen_) TRY(reopen_database(/*discards_contents=*/false));
    TRY(wait_for_compaction());
    rocksdb::IngestExternalFileOptions options;
    options.move_files = true;
    options.write_global_seqno = false;
    const rocksdb::Status status = database_->IngestExternalFile({batch_path_}, options);
    needs_reopen_ = !status.ok();
    TRY(convert_status(status));
    return request_compaction(batch);
  }

  // A range tombstone is too small to trigger the compaction that would free the space.
  Result<void> request_compaction(const TableFileBatch& batch) {
    for (const auto& [begin_key, end_key] : batch.get_erased_ranges()) {
      const rocksdb::Slice begin(begin_key);
      const rocksdb::Slice end(end_key);
      TRY(convert_status(
          rocksdb::experimental::SuggestCompactRange(database_.get(), &begin, &end)));
    }
    return {};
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

  Result<std::shared_lock<std::shared_mutex>> lock_open_database() {
    std::shared_lock lock(database_mutex_);
    if (database_ == nullptr) return make_error(ErrorCode::kIoError, "page store is not open");
    return lock;
  }

  Result<std::string> execute_read(std::string_view key) {
    const auto lock = TRY(lock_open_database());
    std::string value;
    const rocksdb::Status status = database_->Get(rocksdb::ReadOptions(), key, &value);
    if (!status.IsNotFound()) TRY(convert_status(status));
    return value;
  }

  Result<std::vector<KeyValue>> execute_scan(const std::string& begin, const std::string& end,
                                             std::size_t byte_limit) {
    const auto lock = TRY(lock_open_database());
    const rocksdb::Slice upper_bound(end);
    rocksdb::ReadOptions options;
    options.iterate_upper_bound = &upper_bound;
    options.fill_cache = false;
    const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator(options));
    std::vector<KeyValue> entries;
    std::size_t byte_count = 0;
    for (iterator->Seek(begin); iterator->Valid() && byte_count <= byte_limit; iterator->Next()) {
      entries.push_back({iterator->key().ToString(), iterator->value().ToString()});
      byte_count += iterator->key().size() + iterator->value().size();
    }
    TRY(convert_status(iterator->status()));
    return entries;
  }

  const std::filesystem::path directory_;
  const std::filesystem::path batch_path_;
  const std::size_t cache_bytes_;
  // Used by the write thread only.
  MergeFunction merge_;
  rocksdb::Options options_;
  bool needs_reopen_ = true;
  // The write thread replaces database_ under the exclusive lock, and uses it without a lock.
  std::shared_mutex database_mutex_;
  std::unique_ptr<rocksdb::DB> database_;
  WorkerPool write_worker_;
  WorkerPool read_workers_;
};

}  // namespace

std::unique_ptr<KeyValueStore> create_rocksdb_store(EpollEventLoop& loop,
                                                    std::filesystem::path directory,
                                                    std::size_t cache_bytes) {
  return std::make_unique<RocksDbStore>(loop, std::move(directory), cache_bytes);
}

}  // namespace quorate
