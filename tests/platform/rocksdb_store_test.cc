#include "platform/rocksdb_store.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <climits>
#include <csignal>
#include <cstdio>
#include <map>
#include <random>
#include <thread>

#include "platform/rocksdb_options.h"
#include "runtime/file.h"
#include "tests/platform/real_loop.h"
#include "tests/support/file_damage.h"
#include "tests/support/result_assertions.h"
#include "tests/support/temporary_directory.h"

namespace {

// The sync after this many fails, although its data stays readable. Negative if none is to fail.
std::atomic<int> successful_sync_count = -1;

int run_sync(int system_call, int descriptor) {
  if (successful_sync_count-- != 0) return static_cast<int>(syscall(system_call, descriptor));
  errno = ENOSPC;
  return -1;
}

// After successful_read_count reads, failing_read_count reads fail with EIO.
std::atomic<int> successful_read_count = 0;
std::atomic<int> failing_read_count = 0;
std::atomic<bool> is_manifest_unreadable = false;

bool is_manifest(FILE* stream) {
  const std::string link_path = fmt::format("/proc/self/fd/{}", fileno(stream));
  return std::filesystem::read_symlink(link_path).filename().native().starts_with("MANIFEST");
}

bool inject_read_error() {
  if (failing_read_count <= 0 || successful_read_count-- > 0) return false;
  --failing_read_count;
  errno = EIO;
  return true;
}

}  // namespace

// These replace the C library's functions.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) {
  return run_sync(SYS_fsync, descriptor);
}
extern "C" int fdatasync(int descriptor) {
  return run_sync(SYS_fdatasync, descriptor);
}
extern "C" ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  return inject_read_error() ? -1 : syscall(SYS_pread64, descriptor, buffer, size, offset);
}
// RocksDB reads its manifest with fread_unlocked, which <cstdio> may define inline.
extern "C" size_t read_stream(void* buffer, size_t size, size_t count,
                              FILE* stream) asm("fread_unlocked");
extern "C" size_t read_stream(void* buffer, size_t size, size_t count, FILE* stream) {
  const bool is_unreadable = is_manifest_unreadable && is_manifest(stream);
  if (!is_unreadable && !inject_read_error()) return fread(buffer, size, count, stream);
  errno = EIO;
  return 0;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

namespace quorate {
namespace {

using Entries = std::map<std::string, std::string>;
using LostKeys = std::vector<KeyInterval>;

std::string concatenate_values(std::string_view /*key*/, std::span<const std::string_view> values) {
  return fmt::format("{}", fmt::join(values, ""));
}

// About 16 of the values fill a block.
Entries generate_entries(int first_index, int count) {
  std::mt19937 random(first_index);
  Entries entries;
  for (int index = first_index; index < first_index + count; ++index) {
    std::string& value = entries[fmt::format("key{:04}", index)];
    std::generate_n(std::back_inserter(value), 1000, [&] { return static_cast<char>(random()); });
  }
  return entries;
}

class RocksDbStoreTest : public testing::Test {
 protected:
  void SetUp() override { restart_store(); }

  void restart_store() {
    store_ = create_rocksdb_store(loop_, path_, std::size_t{8} << 20U);
    ASSERT_TRUE(is_success(open_store()));
  }

  Result<LostKeys> open_store() {
    return await_completion<LostKeys>(loop_, [&](Completion<LostKeys> completion) {
      store_->open(merge_, std::move(completion));
    });
  }

  Result<void> clear_quarantine() {
    return await_completion<void>(loop_, [&](Completion<void> completion) {
      store_->clear_quarantine(std::move(completion));
    });
  }

  // Cuts off the last record of the manifest.
  void restart_with_truncated_manifest() {
    store_ = nullptr;
    const std::filesystem::path manifest = find_file("MANIFEST");
    std::filesystem::resize_file(manifest, std::filesystem::file_size(manifest) - 1);
    restart_store();
  }

  Result<void> erase_range(const std::string& begin, const std::string& end) {
    return await_completion<void>(loop_, [&](Completion<void> completion) {
      store_->erase_range(begin, end, std::move(completion));
    });
  }

  template <typename T>
  Result<T> run_query(const std::function<Result<T>(KeyValueStore::Reader&)>& query) {
    T value;
    const auto assign = [&](KeyValueStore::Reader& reader) {
      return query(reader).map([&](const T& result) { value = result; });
    };
    TRY(await_completion<void>(
        loop_, [&](Completion<void> completion) { store_->read(assign, std::move(completion)); }));
    return value;
  }

  Result<void> write_entries(const Entries& entries, bool is_merge = true) {
    const auto fill = [&](KeyValueStore::Batch& batch) {
      for (const auto& [key, value] : entries) {
        is_merge ? batch.merge(key, value) : batch.put(key, value);
      }
    };
    return await_completion<void>(
        loop_, [&](Completion<void> completion) { store_->write(fill, std::move(completion)); });
  }

  Result<void> load_entries(const Entries& entries) {
    const auto fill = [&](KeyValueStore::Batch& batch) {
      for (const auto& [key, value] : entries) {
        batch.merge(key, value);
      }
    };
    return await_completion<void>(
        loop_, [&](Completion<void> completion) { store_->load(fill, std::move(completion)); });
  }

  Result<std::string> read_value(const std::string& key) {
    return run_query<std::string>([&](auto& reader) { return reader.read(key); });
  }

  Result<std::string> scan_keys(const std::string& begin, const std::string& end,
                                std::size_t byte_limit) {
    std::string keys;
    const auto scan = [&](auto& reader) { return reader.scan(begin, end, byte_limit); };
    for (const KeyValue& entry : TRY(run_query<std::vector<KeyValue>>(scan))) {
      keys += entry.key;
    }
    return keys;
  }

  [[nodiscard]] std::filesystem::path find_file(std::string_view name_part) const {
    for (const auto& entry : std::filesystem::directory_iterator(path_)) {
      if (entry.path().filename().native().find(name_part) != std::string::npos) {
        return entry.path();
      }
    }
    return {};
  }

  // Reads every entry, reopening the store after each error. Returns how many are reported as lost,
  // and expects the others to be intact.
  std::size_t count_lost_entries(const Entries& entries) {
    for (const auto& [key, value] : entries) {
      EXPECT_TRUE(read_value(key) || open_store());
    }
    const LostKeys lost_keys = open_store().value();
    return std::ranges::count_if(entries, [&](const auto& entry) {
      const bool is_lost = std::ranges::any_of(lost_keys, [&](const KeyInterval& keys) {
        return keys.first <= entry.first && entry.first <= keys.last;
      });
      const std::string value = read_value(entry.first).value();
      EXPECT_TRUE(value == entry.second || (is_lost && value.empty())) << entry.first;
      return is_lost;
    });
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "pages";
  EpollEventLoop loop_;
  KeyValueStore::MergeFunction merge_ = concatenate_values;
  std::unique_ptr<LocalKeyValueStore> store_;
};

TEST_F(RocksDbStoreTest, LoadBelowTheMinimumFreeSpaceFailsAndCompactsTheStore) {
  const Entries entries = generate_entries(0, 100);
  ASSERT_TRUE(is_success(write_entries(entries, /*is_merge=*/false)));
  ASSERT_TRUE(is_success(load_entries(entries)));
  ASSERT_TRUE(is_success(write_entries(entries, /*is_merge=*/false)));
  const auto count_tables = [&] {
    return std::ranges::count(std::filesystem::directory_iterator(path_), ".sst",
                              [](const auto& entry) { return entry.path().extension(); });
  };
  store_ = nullptr;
  store_ = create_rocksdb_store(loop_, path_, std::size_t{8} << 20U,
                                /*min_free_bytes=*/std::uint64_t{1} << 62U);
  ASSERT_TRUE(is_success(open_store()));
  ASSERT_EQ(count_tables(), 3);

  const Result<void> result = load_entries(entries);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error()->code, ErrorCode::kDiskFull);
  for (int poll_count = 0; poll_count < 6000 && count_tables() != 1; ++poll_count) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  EXPECT_EQ(count_tables(), 1);
  EXPECT_EQ(read_value("key0000").value(), entries.at("key0000"));
  EXPECT_TRUE(is_success(write_entries(entries)));
}

TEST_F(RocksDbStoreTest, EagerMergeKeepsOlderValuesAndAcceptsLaterOnes) {
  ASSERT_TRUE(is_success(write_entries({{"a", "1"}})));
  const auto fill = [](KeyValueStore::Batch& batch) {
    batch.merge_eagerly("a", "2");
    batch.merge_eagerly("b", "3");
  };
  ASSERT_TRUE(is_success(await_completion<void>(
      loop_, [&](Completion<void> completion) { store_->write(fill, std::move(completion)); })));
  ASSERT_TRUE(is_success(write_entries({{"a", "4"}})));

  EXPECT_EQ(read_value("a").value(), "124");
  EXPECT_EQ(read_value("b").value(), "3");
}

TEST_F(RocksDbStoreTest, MergesOldestFirstAcrossCompactionAndRestart) {
  ASSERT_TRUE(is_success(write_entries({{"key", "replaced"}})));
  ASSERT_TRUE(is_success(write_entries({{"key", "base"}}, /*is_merge=*/false)));
  ASSERT_TRUE(is_success(write_entries({})));
  std::string expected = "base";
  for (int index = 0; index < 50; ++index) {
    const std::string operand = fmt::format(",{}", index);
    ASSERT_TRUE(is_success(write_entries({{"key", operand}})));
    ASSERT_EQ(read_value("key").value(), expected += operand);
  }
  restart_store();
  EXPECT_EQ(read_value("key").value(), expected);
  EXPECT_EQ(read_value("absent").value(), "");
}

TEST_F(RocksDbStoreTest, ErasedRangeStaysErasedAndAcceptsNewValues) {
  ASSERT_TRUE(is_success(write_entries({{"a", "1"}, {"b", "2"}, {"c", "3"}, {"d", "4"}})));
  ASSERT_TRUE(is_success(erase_range("b", "d")));
  ASSERT_TRUE(is_success(write_entries({{"c", "5"}})));
  restart_store();

  EXPECT_EQ(scan_keys("", "z", 100).value(), "acd");
  EXPECT_EQ(read_value("c").value(), "5");
}

TEST_F(RocksDbStoreTest, RangesThatAreErasedAndWrittenAgainKeepTheirNewValues) {
  std::mt19937 random(1);
  Entries expected;
  for (int step = 0; step < 400; ++step) {
    const std::string prefix(1, static_cast<char>('a' + random() % 8));
    Entries entries;
    if (random() % 4 == 0) {
      ASSERT_TRUE(is_success(erase_range(prefix, prefix + "~")));
      expected.erase(expected.lower_bound(prefix), expected.lower_bound(prefix + "~"));
    } else if (random() % 2 == 0) {
      entries["0"] = "c";
    }
    entries[prefix + std::to_string(random() % 10)] = std::to_string(step);
    ASSERT_TRUE(is_success(write_entries(entries)));
    for (const auto& [key, value] : entries) {
      expected[key] += value;
    }
    for (const auto& [key, value] : expected) {
      ASSERT_TRUE(step % 10 != 0 || read_value(key).value() == value) << key << " at " << step;
    }
  }
}

TEST_F(RocksDbStoreTest, LargeRangeIsErasedInSteps) {
  // The first key keeps the file from being dropped as a whole.
  ASSERT_TRUE(is_success(write_entries(generate_entries(0, 20'000))));
  ASSERT_TRUE(is_success(erase_range("key0001", "z")));
  const std::string first_remaining_key = scan_keys("key0001", "z", 0).value();
  ASSERT_NE(first_remaining_key, "");

  ASSERT_TRUE(is_success(erase_range(first_remaining_key, "z")));
  EXPECT_EQ(scan_keys("", "z", SIZE_MAX).value(), "key0000");
}

TEST_F(RocksDbStoreTest, ScanFreesTheSpaceOfValuesThatMergeToAFewBytes) {
  merge_ = [](std::string_view key, std::span<const std::string_view> values) {
    return values.back().ends_with("freed") ? "freed" : concatenate_values(key, values);
  };
  restart_store();
  const auto is_reclaimed = [&] {
    std::error_code error;
    return std::ranges::all_of(std::filesystem::directory_iterator(path_), [&](const auto& entry) {
      return !entry.is_regular_file(error) || entry.file_size(error) < 1'000'000 || error;
    });
  };
  for (const bool has_operands : {true, false}) {
    Entries entries = generate_entries(0, 8000);
    if (has_operands) ASSERT_TRUE(is_success(write_entries(entries)));
    for (auto& [key, value] : entries) {
      value = has_operands ? "freed" : value + "freed";
    }
    ASSERT_TRUE(is_success(write_entries(entries, has_operands)));
    ASSERT_FALSE(is_reclaimed());

    ASSERT_TRUE(is_success(scan_keys("", "z", SIZE_MAX)));
    for (int count = 0; count < 6000 && !is_reclaimed(); ++count) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    EXPECT_TRUE(is_reclaimed());
    EXPECT_EQ(read_value("key0000").value(), "freed");
    restart_store();
  }
}

TEST_F(RocksDbStoreTest, UnreadableSectorIsDamage) {
  const Entries entries = generate_entries(0, 100);
  ASSERT_TRUE(is_success(write_entries(entries)));
  const std::string table = find_file(".sst");
  const rocksdb::Status status =
      rocksdb::Status::IOError("While pread offset 0 len 9: " + table, "Input/output error");
  const auto fail = [&](auto& /*reader*/) { return convert_status(status).map([] { return 0; }); };
  EXPECT_EQ(get_result_sqlstate(run_query<int>(fail)), "XX001");

  EXPECT_EQ(count_lost_entries(entries), 0);
  EXPECT_FALSE(std::filesystem::exists(table));
}

TEST_F(RocksDbStoreTest, TruncatedManifestDoesNotUndoASalvageSilently) {
  const Entries entries = generate_entries(0, 10);
  ASSERT_TRUE(is_success(write_entries(entries)));
  const auto fail = [&](auto& /*reader*/) -> Result<int> {
    return make_error(ErrorCode::kDataCorrupted, "cannot read {}", find_file(".sst").native());
  };
  ASSERT_FALSE(run_query<int>(fail));
  ASSERT_TRUE(open_store().value().empty());

  restart_with_truncated_manifest();
  count_lost_entries(entries);
}

TEST_F(RocksDbStoreTest, TruncatedManifestDoesNotUndoARepairSilently) {
  const Entries entries = generate_entries(0, 10);
  ASSERT_TRUE(is_success(write_entries(entries)));
  std::filesystem::remove(find_file(".sst"));
  ASSERT_FALSE(open_store().value().empty());
  ASSERT_TRUE(is_success(write_entries(entries)));
  ASSERT_TRUE(is_success(clear_quarantine()));

  restart_with_truncated_manifest();
  count_lost_entries(entries);
}

TEST_F(RocksDbStoreTest, ScanRespectsRangeAndByteLimit) {
  ASSERT_TRUE(is_success(write_entries({{"a", "1"}, {"b", "2"}, {"c", "3"}, {"d", "4"}})));
  EXPECT_EQ(scan_keys("b", "d", 100).value(), "bc");
  EXPECT_EQ(scan_keys("", "z", 0).value(), "a");
  EXPECT_EQ(scan_keys("", "z", 3).value(), "ab");
  EXPECT_EQ(scan_keys("e", "z", 100).value(), "");
}

TEST_F(RocksDbStoreTest, DamagedBlocksLoseOnlyTheirKeysAndTheFileIsKeptUntilCleared) {
  const Entries entries = generate_entries(0, 1000);
  ASSERT_TRUE(is_success(write_entries(entries)));
  const std::filesystem::path table = find_file(".sst");
  for (const std::size_t offset : {20, 500'000, 1'000'000}) {
    ASSERT_TRUE(is_success(flip_bit(table, offset)));
  }
  EXPECT_EQ(get_result_sqlstate(scan_keys("key0100", "z", SIZE_MAX)), "XX001");

  EXPECT_EQ(open_store().value().size(), 3);
  restart_store();
  EXPECT_THAT(count_lost_entries(entries), testing::AllOf(testing::Gt(32), testing::Lt(60)));
  EXPECT_FALSE(std::filesystem::is_empty(path_ / "damaged"));

  ASSERT_TRUE(is_success(clear_quarantine()));
  EXPECT_TRUE(open_store().value().empty());
  EXPECT_FALSE(std::filesystem::exists(path_ / "damaged"));
}

TEST_F(RocksDbStoreTest, SnapshotKeepsTheValuesAndTheLostKeysOfItsTime) {
  const Entries entries = generate_entries(0, 1000);
  ASSERT_TRUE(is_success(write_entries(entries)));
  ASSERT_TRUE(is_success(flip_bit(find_file(".sst"), 500'000)));
  const std::size_t lost_count = count_lost_entries(entries);
  ASSERT_GT(lost_count, 0);

  const std::filesystem::path snapshot_path = directory_.get_path() / "snapshot";
  ASSERT_TRUE(is_success(await_completion<void>(loop_, [&](Completion<void> completion) {
    store_->create_snapshot(snapshot_path, std::move(completion));
  })));
  ASSERT_TRUE(is_success(clear_quarantine()));
  ASSERT_TRUE(is_success(erase_range("a", "z")));
  store_ = nullptr;
  std::filesystem::remove_all(std::exchange(path_, snapshot_path));

  restart_store();
  EXPECT_EQ(count_lost_entries(entries), lost_count);
}

TEST_F(RocksDbStoreTest, DamagedTableMetadataLosesNoKeySilently) {
  const Entries entries = generate_entries(0, 40);
  // The filter, the index, the properties and the footer are at the end of the file.
  for (std::size_t distance = 1; distance < 1300; distance += 61) {
    store_ = nullptr;
    std::filesystem::remove_all(path_);
    restart_store();
    ASSERT_TRUE(is_success(write_entries(entries)));
    store_ = nullptr;
    const std::filesystem::path table = find_file(".sst");
    ASSERT_TRUE(is_success(flip_bit(table, std::filesystem::file_size(table) - distance)));
    restart_store();
    count_lost_entries(entries);
    ASSERT_TRUE(is_success(write_entries({{"key0020", "new"}}))) << distance;
  }
}

TEST_F(RocksDbStoreTest, ScanFailsAtADamagedFirstBlockOfALaterFile) {
  // Batches that do not overlap become files of the last level.
  ASSERT_TRUE(is_success(write_entries(generate_entries(100, 100), /*is_merge=*/false)));
  const std::filesystem::path table = find_file(".sst");
  ASSERT_TRUE(is_success(write_entries(generate_entries(0, 100), /*is_merge=*/false)));
  ASSERT_TRUE(is_success(flip_bit(table, 500)));
  restart_store();

  EXPECT_EQ(get_result_sqlstate(scan_keys("", "z", SIZE_MAX)), "XX001");
}

TEST_F(RocksDbStoreTest, CompactionStopsAtDamageAndResumesAfterSalvage) {
  const Entries entries = generate_entries(100, 100);
  ASSERT_TRUE(is_success(write_entries(entries)));
  const std::filesystem::path table = find_file(".sst");
  ASSERT_TRUE(is_success(write_entries(generate_entries(0, 100))));
  ASSERT_TRUE(is_success(flip_bit(table, 500)));

  // Empties the block cache.
  restart_store();
  Result<void> written;
  for (int count = 0; written && count < 3000; ++count) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    written = write_entries({{"a", "1"}, {"z", "1"}});
  }
  ASSERT_EQ(get_result_sqlstate(written), "XX001");
  ASSERT_EQ(open_store().value().size(), 1);
  for (int count = 0; count < 40; ++count) {
    ASSERT_TRUE(is_success(write_entries({{"a", "1"}, {"z", "1"}})));
  }
  EXPECT_LT(count_lost_entries(entries), 20);
}

TEST_F(RocksDbStoreTest, MissingOrTruncatedTableLosesOnlyItsKeys) {
  ASSERT_TRUE(is_success(write_entries({{"a", "1"}, {"b", "2"}})));
  std::filesystem::resize_file(find_file(".sst"), 100);
  ASSERT_EQ(open_store().value(), LostKeys({{"a", "b"}}));
  ASSERT_TRUE(is_success(write_entries({{"c", "3"}, {"d", "4"}})));
  const std::filesystem::path table = find_file(".sst");
  ASSERT_TRUE(is_success(write_entries({{"e", "5"}})));
  std::filesystem::remove(table);

  EXPECT_EQ(open_store().value(), LostKeys({{"a", "b"}, {"c", "d"}}));
  EXPECT_EQ(scan_keys("", "z", 100).value(), "e");
}

TEST_F(RocksDbStoreTest, LostManifestKeepsEveryValueAndReportsEveryKey) {
  ASSERT_TRUE(is_success(write_entries({{"key", "value"}})));
  for (const char* name_part : {"MANIFEST", "CURRENT"}) {
    for (const bool is_removed : {false, true}) {
      std::filesystem::remove(path_ / "lost-keys");
      const std::filesystem::path file = find_file(name_part);
      ASSERT_TRUE(is_removed ? std::filesystem::remove(file) : flip_bit(file, 12).has_value());
      EXPECT_EQ(open_store().value(), LostKeys{KeyValueStore::get_all_keys()}) << name_part;
      EXPECT_EQ(read_value("key").value(), "value");
    }
  }
}

TEST_F(RocksDbStoreTest, TableThatATruncatedManifestOmitsIsKept) {
  const std::uintmax_t manifest_size = std::filesystem::file_size(find_file("MANIFEST"));
  ASSERT_TRUE(is_success(write_entries({{"key", "value"}})));
  const std::filesystem::path table = find_file(".sst");
  store_ = nullptr;
  std::filesystem::resize_file(find_file("MANIFEST"), manifest_size);
  restart_store();

  EXPECT_TRUE(std::filesystem::exists(path_ / "damaged" / table.filename()));
}

// Continues with the files that a crash during a compaction of two tables would leave.
class InterruptedCompactionTest : public RocksDbStoreTest {
 protected:
  void SetUp() override {
    const std::filesystem::path crashed_path = directory_.get_path() / "crashed";
    merge_ = [source_path = path_, crashed_path](auto key, auto values) {
      if (key == "key0050" && !std::filesystem::exists(crashed_path)) {
        std::filesystem::copy(source_path, crashed_path);
      }
      return std::string(values.back());
    };
    restart_store();
    ASSERT_TRUE(is_success(write_entries(entries_)));
    input_name_ = find_file(".sst").filename();
    ASSERT_TRUE(is_success(write_entries(entries_)));
    ASSERT_TRUE(is_success(await_completion<void>(loop_, [&](Completion<void> completion) {
      store_->purge_replaced_values(std::move(completion));
    })));
    // Closing waits until the inputs are deleted.
    store_ = nullptr;
    output_name_ = find_file(".sst").filename();
    ASSERT_EQ(find_file("compaction-"), "");
    path_ = crashed_path;
    ASSERT_TRUE(std::filesystem::exists(path_ / output_name_));
  }

  const Entries entries_ = generate_entries(0, 100);
  std::filesystem::path input_name_;
  std::filesystem::path output_name_;
};

TEST_F(InterruptedCompactionTest, OutputIsDeletedIfEveryInputIsLive) {
  restart_store();

  EXPECT_FALSE(std::filesystem::exists(path_ / "damaged"));
  EXPECT_FALSE(std::filesystem::exists(path_ / output_name_));
  EXPECT_EQ(find_file("compaction-"), "");
  EXPECT_EQ(count_lost_entries(entries_), 0);
}

TEST_F(InterruptedCompactionTest, OutputIsKeptIfAnInputIsMissing) {
  std::filesystem::remove(path_ / input_name_);
  restart_store();

  EXPECT_TRUE(std::filesystem::exists(path_ / "damaged" / output_name_));
}

TEST_F(InterruptedCompactionTest, OutputIsKeptIfTheManifestOmitsAnInput) {
  restart_with_truncated_manifest();

  EXPECT_TRUE(std::filesystem::exists(path_ / "damaged" / output_name_));
}

TEST_F(InterruptedCompactionTest, OutputIsKeptIfItsRecordIsDamaged) {
  ASSERT_TRUE(is_success(flip_bit(find_file("compaction-"), 0)));
  restart_store();

  EXPECT_TRUE(std::filesystem::exists(path_ / "damaged" / output_name_));
}

TEST_F(RocksDbStoreTest, DamagedRecordOfLostKeysStandsForEveryKey) {
  ASSERT_TRUE(is_success(write_entries({{"a", "1"}})));
  std::filesystem::remove(find_file(".sst"));
  ASSERT_EQ(open_store().value(), LostKeys({{"a", "a"}}));
  ASSERT_TRUE(is_success(flip_bit(path_ / "lost-keys", 3)));
  EXPECT_EQ(open_store().value(), LostKeys{KeyValueStore::get_all_keys()});
}

TEST_F(RocksDbStoreTest, BatchFileLeftByCrashDoesNotDamageLiveTable) {
  ASSERT_TRUE(is_success(write_entries({{"key", "1"}})));
  std::filesystem::create_hard_link(find_file(".sst"), path_ / "batch.tmp");
  restart_store();
  ASSERT_TRUE(is_success(write_entries({{"key", "2"}})));
  EXPECT_EQ(read_value("key").value(), "12");
}

// Fails each write beyond byte_count in any file, until the result is destroyed.
auto limit_file_size(rlim_t byte_count) {
  std::signal(SIGXFSZ, SIG_IGN);
  rlimit original_limit{};
  getrlimit(RLIMIT_FSIZE, &original_limit);
  const rlimit limit{.rlim_cur = byte_count, .rlim_max = original_limit.rlim_max};
  setrlimit(RLIMIT_FSIZE, &limit);
  return absl::Cleanup([=] { setrlimit(RLIMIT_FSIZE, &original_limit); });
}

TEST_F(RocksDbStoreTest, FailureToWriteANewManifestKeepsTheOldOne) {
  // Each batch becomes a table, so a new manifest exceeds the limit.
  const Entries entries = generate_entries(0, 30);
  for (const auto& entry : entries) {
    ASSERT_TRUE(is_success(write_entries({entry})));
  }
  {
    const auto limit = limit_file_size(2048);
    for (int count = 0; count < 3; ++count) {
      EXPECT_FALSE(write_entries({{"a", "1"}}));
    }
    EXPECT_FALSE(open_store());
  }
  restart_store();
  EXPECT_EQ(count_lost_entries(entries), 0);
}

TEST_F(RocksDbStoreTest, FailureOfAnySyncLosesNothing) {
  const Entries entries = generate_entries(0, 1);
  ASSERT_TRUE(is_success(write_entries(entries)));
  for (int sync_count = 0;; ++sync_count) {
    successful_sync_count = sync_count;
    if (open_store()) std::ignore = write_entries({{"a", "1"}, {"z", "1"}});
    if (successful_sync_count.exchange(-1) >= 0) break;
    restart_store();
    ASSERT_EQ(count_lost_entries(entries), 0) << sync_count;
  }
}

// The parameter is the number of consecutive reads that fail.
class TransientReadErrorTest : public RocksDbStoreTest, public testing::WithParamInterface<int> {};

TEST_P(TransientReadErrorTest, ErrorsAtAnyStepOfASalvageLoseNothing) {
  // A salvage may merge a value twice.
  merge_ = [](auto /*key*/, auto values) { return std::string(values.back()); };
  restart_store();
  const Entries entries = generate_entries(0, 20);
  ASSERT_TRUE(is_success(write_entries(entries)));
  const auto fail = [&](auto& /*reader*/) -> Result<int> {
    return make_error(ErrorCode::kDataCorrupted, "cannot read {}", find_file(".sst").native());
  };
  for (int read_count = 0;; ++read_count) {
    ASSERT_FALSE(run_query<int>(fail));
    successful_read_count = read_count;
    failing_read_count = GetParam();
    std::ignore = open_store();
    if (failing_read_count.exchange(0) == GetParam()) break;
    ASSERT_TRUE(open_store().value().empty()) << read_count;
    for (const auto& [key, value] : entries) {
      ASSERT_TRUE(read_value(key).value() == value) << key << " after " << read_count;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(FailingReadCounts, TransientReadErrorTest, testing::Values(1, 3, INT_MAX));

TEST_F(RocksDbStoreTest, ManifestThatAloneStaysUnreadableIsRebuilt) {
  ASSERT_TRUE(is_success(write_entries({{"key", "value"}})));
  is_manifest_unreadable = true;
  std::ignore = open_store();
  is_manifest_unreadable = false;

  EXPECT_EQ(open_store().value(), LostKeys{KeyValueStore::get_all_keys()});
  EXPECT_EQ(read_value("key").value(), "value");
}

TEST_F(RocksDbStoreTest, WritesResumeWhenSpaceReturns) {
  int written_count = 0;
  {
    // Batches fit, so the first failure is inside RocksDB, when its manifest reaches the limit.
    const auto limit = limit_file_size(4096);
    while (write_entries({{"key", std::to_string(written_count)}}, /*is_merge=*/false)) {
      ASSERT_LT(++written_count, 1000);
    }
    EXPECT_EQ(read_value("key").value(), std::to_string(written_count - 1));
  }
  ASSERT_TRUE(is_success(write_entries({{"key", "resumed"}}, /*is_merge=*/false)));
  EXPECT_EQ(read_value("key").value(), "resumed");
}

}  // namespace
}  // namespace quorate
