#include "platform/rocksdb_options.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/match.h>
#include <rocksdb/cache.h>
#include <rocksdb/compaction_filter.h>
#include <rocksdb/env.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/merge_operator.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <system_error>

#include "platform/rocksdb_compaction_records.h"
#include "platform/rocksdb_environment.h"

namespace quorate {
namespace {

constexpr std::size_t kMebibyte = std::size_t{1} << 20U;

class MergeAdapter final : public rocksdb::MergeOperator {
 public:
  explicit MergeAdapter(KeyValueStore::MergeFunction merge) : merge_(std::move(merge)) {}

  [[nodiscard]] const char* Name() const override { return "quorate.merge"; }

  bool FullMergeV2(const MergeOperationInput& input, MergeOperationOutput* output) const override {
    output->new_value = merge_values(input.key, input.existing_value, input.operand_list);
    return true;
  }

  bool PartialMergeMulti(const rocksdb::Slice& key, const std::deque<rocksdb::Slice>& operands,
                         std::string* new_value, rocksdb::Logger* /*logger*/) const override {
    *new_value = merge_values(key, nullptr, operands);
    return true;
  }

 private:
  std::string merge_values(const rocksdb::Slice& key, const rocksdb::Slice* base_value,
                           const auto& operands) const {
    absl::InlinedVector<std::string_view, 16> values;
    if (base_value != nullptr) values.push_back(base_value->ToStringView());
    for (const rocksdb::Slice& operand : operands) {
      values.push_back(operand.ToStringView());
    }
    return merge_(key.ToStringView(), {values.data(), values.size()});
  }

  KeyValueStore::MergeFunction merge_;
};

// Merges a value that has no operands, whose result may have shrunk since it was stored.
class MergeFilter final : public rocksdb::CompactionFilter {
 public:
  explicit MergeFilter(KeyValueStore::MergeFunction merge) : merge_(std::move(merge)) {}

  [[nodiscard]] const char* Name() const override { return "quorate.merge_filter"; }

  bool Filter(int /*level*/, const rocksdb::Slice& key, const rocksdb::Slice& value,
              std::string* new_value, bool* is_changed) const override {
    *new_value = merge_(key.ToStringView(), std::array{value.ToStringView()});
    *is_changed = new_value->size() < value.size();
    return false;
  }

 private:
  KeyValueStore::MergeFunction merge_;
};

class MergeFilterFactory final : public rocksdb::CompactionFilterFactory {
 public:
  explicit MergeFilterFactory(KeyValueStore::MergeFunction merge) : merge_(std::move(merge)) {}

  [[nodiscard]] const char* Name() const override { return "quorate.merge_filter_factory"; }

  std::unique_ptr<rocksdb::CompactionFilter> CreateCompactionFilter(
      const rocksdb::CompactionFilter::Context& context) override {
    return context.is_manual_compaction ? std::make_unique<MergeFilter>(merge_) : nullptr;
  }

 private:
  KeyValueStore::MergeFunction merge_;
};

// RocksDB's own recovery from a failed manifest write races with ingestion, and can end the
// process. The store reopens instead.
class ManifestErrorListener final : public rocksdb::EventListener {
 public:
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason reason, rocksdb::Status /*error*/,
                            bool* is_automatic) override {
    using enum rocksdb::BackgroundErrorReason;
    if (reason == kManifestWrite || reason == kManifestWriteNoWAL) *is_automatic = false;
  }
};

// Replaces RocksDB's own log file, whose writer fails an assertion after a write to a full disk.
class LogAdapter final : public rocksdb::Logger {
 public:
  LogAdapter() : Logger(rocksdb::ERROR_LEVEL) {}

  using Logger::Logv;
  void Logv(const char* format, va_list arguments) override {
    std::array<char, 1024> message{};
    std::vsnprintf(message.data(), message.size(), format, arguments);
    spdlog::error("rocksdb: {}", message.data());
  }

  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
};

rocksdb::BlockBasedTableOptions create_table_options(std::size_t cache_bytes) {
  rocksdb::BlockBasedTableOptions options;
  options.block_size = 16 * 1024;
  options.block_cache = rocksdb::NewLRUCache(cache_bytes);
  options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(/*bits_per_key=*/10));
  // Partitioned and cached, indexes and filters take bounded memory at any database size.
  options.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  options.partition_filters = true;
  options.cache_index_and_filter_blocks = true;
  // Every read consults every file of level 0.
  options.metadata_cache_options.partition_pinning = rocksdb::PinningTier::kFlushedAndSimilar;
  options.metadata_cache_options.unpartitioned_pinning = rocksdb::PinningTier::kFlushedAndSimilar;
  return options;
}

}  // namespace

// A status has the operation and errno only as text. File systems report an unreadable sector as
// EIO, and a failed checksum of their own as EBADMSG or EUCLEAN.
bool is_media_error(const std::string& message) {
  return absl::StrContains(message, "read") &&
         std::ranges::any_of(std::array{EIO, EBADMSG, EUCLEAN}, [&](int error_number) {
           return absl::StrContains(message, std::generic_category().message(error_number));
         });
}

rocksdb::Options create_rocksdb_options(KeyValueStore::MergeFunction merge,
                                        std::size_t cache_bytes) {
  rocksdb::Options options;
  options.env = &get_rocksdb_environment();
  options.create_if_missing = true;
  options.compaction_filter_factory = std::make_shared<MergeFilterFactory>(merge);
  options.merge_operator = std::make_shared<MergeAdapter>(std::move(merge));
  options.table_factory.reset(
      rocksdb::NewBlockBasedTableFactory(create_table_options(cache_bytes)));
  options.compression = rocksdb::kLZ4Compression;
  // Nearly every key that is read exists, so the last level needs no filters.
  options.optimize_filters_for_hits = true;

  // Universal compaction can hide ingested keys before RocksDB 9.0, and needs room for a second
  // copy of the data.
  options.compaction_style = rocksdb::kCompactionStyleLevel;
  options.level_compaction_dynamic_level_bytes = true;
  options.level0_file_num_compaction_trigger = 8;
  options.max_bytes_for_level_base = 128 * kMebibyte;
  options.max_compaction_bytes = 1024 * kMebibyte;
  options.target_file_size_base = 64 * kMebibyte;
  options.compaction_readahead_size = 2 * kMebibyte;
  // Small compactions proceed beside a long one.
  options.max_background_compactions = 2;
  options.env->LowerThreadPoolCPUPriority();
  // A burst of write-back would delay the write-ahead log on the same device.
  options.bytes_per_sync = kMebibyte;

  // A terabyte is 16,000 files, and a read of one that is not open costs several more.
  options.max_open_files = static_cast<int>(sysconf(_SC_OPEN_MAX) / 2);
  options.allow_fallocate = false;
  // The memtable is unused. Its size is the free space that RocksDB awaits after a full disk, and
  // two thirds of the largest file that counts as kFlushedAndSimilar.
  options.write_buffer_size = 32 * kMebibyte;
  options.max_manifest_file_size = 16 * kMebibyte;
  options.listeners.push_back(std::make_shared<ManifestErrorListener>());
  options.listeners.push_back(create_compaction_recorder());
  options.info_log = std::make_shared<LogAdapter>();
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

// A batch is small enough for one filter, which saves each read the search for a partition.
rocksdb::Options create_batch_options(rocksdb::Options options) {
  auto table_options = *options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>();
  table_options.partition_filters = false;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  return options;
}

rocksdb::ReadOptions create_read_options(bool fills_cache) {
  rocksdb::ReadOptions options;
  options.fill_cache = fills_cache;
  // Before RocksDB 8.7, an iterator that applies range tombstones can skip the rest of a level
  // after a read error, with an OK status. The store writes none. Those of Quorate 0.1 cover only
  // segments that have left the node, which are erased again.
  options.ignore_range_deletions = true;
  return options;
}

Result<void> convert_status(const rocksdb::Status& status) {
  if (status.ok()) return {};
  const std::string message = status.ToString();
  ErrorCode code = ErrorCode::kIoError;
  if (status.IsNoSpace()) code = ErrorCode::kDiskFull;
  if (status.IsCorruption() || status.IsPathNotFound() || is_media_error(message)) {
    code = ErrorCode::kDataCorrupted;
  }
  return make_error(code, "page store: {}", message);
}

}  // namespace quorate
