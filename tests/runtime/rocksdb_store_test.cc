#include "runtime/rocksdb_store.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <map>

#include "runtime/file.h"
#include "tests/runtime/real_loop.h"
#include "tests/support/result_assertions.h"
#include "tests/support/temporary_directory.h"

namespace quorate {
namespace {

using Entries = std::map<std::string, std::string>;

std::string concatenate_values(std::span<const std::string_view> values) {
  return fmt::format("{}", fmt::join(values, ""));
}

class RocksDbStoreTest : public testing::Test {
 protected:
  void SetUp() override { restart_store(); }

  void restart_store() {
    store_ = create_rocksdb_store(loop_, path_, std::size_t{8} << 20U);
    ASSERT_TRUE(is_success(open_store(/*discards_contents=*/false)));
  }

  Result<void> open_store(bool discards_contents) {
    return await_completion<void>(loop_, [&](Completion<void> completion) {
      store_->open(concatenate_values, discards_contents, std::move(completion));
    });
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

  Result<std::string> read_value(const std::string& key) {
    return await_completion<std::string>(loop_, [&](Completion<std::string> completion) {
      store_->read(key, std::move(completion));
    });
  }

  Result<std::string> scan_keys(const std::string& begin, const std::string& end,
                                std::size_t byte_limit) {
    std::string keys;
    const auto start_scan = [&](Completion<std::vector<KeyValue>> completion) {
      store_->scan(begin, end, byte_limit, std::move(completion));
    };
    for (const KeyValue& entry : TRY(await_completion<std::vector<KeyValue>>(loop_, start_scan))) {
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

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "pages";
  EpollEventLoop loop_;
  std::unique_ptr<KeyValueStore> store_;
};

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
  ASSERT_TRUE(is_success(await_completion<void>(loop_, [&](Completion<void> completion) {
    store_->write([](KeyValueStore::Batch& batch) { batch.erase_range("b", "d"); },
                  std::move(completion));
  })));
  ASSERT_TRUE(is_success(write_entries({{"c", "5"}})));
  restart_store();

  EXPECT_EQ(scan_keys("", "z", 100).value(), "acd");
  EXPECT_EQ(read_value("c").value(), "5");
}

TEST_F(RocksDbStoreTest, ScanRespectsRangeAndByteLimit) {
  ASSERT_TRUE(is_success(write_entries({{"a", "1"}, {"b", "2"}, {"c", "3"}, {"d", "4"}})));
  EXPECT_EQ(scan_keys("b", "d", 100).value(), "bc");
  EXPECT_EQ(scan_keys("", "z", 0).value(), "a");
  EXPECT_EQ(scan_keys("", "z", 3).value(), "ab");
  EXPECT_EQ(scan_keys("e", "z", 100).value(), "");
}

TEST_F(RocksDbStoreTest, DamageIsReportedUntilContentsAreDiscarded) {
  ASSERT_TRUE(is_success(write_entries({{"key", "a value that will be damaged"}})));
  store_ = nullptr;
  const std::filesystem::path table = find_file(".sst");
  ASSERT_TRUE(is_success(write_at_offset(open_file(table, O_WRONLY).value(), table, 20, "damage")));
  restart_store();
  EXPECT_EQ(get_result_sqlstate(read_value("key")), "XX001");
  EXPECT_EQ(get_result_sqlstate(scan_keys("", "z", 100)), "XX001");

  ASSERT_TRUE(is_success(open_store(/*discards_contents=*/true)));
  EXPECT_EQ(read_value("key").value(), "");
}

TEST_F(RocksDbStoreTest, MissingFileIsReportedAsDamage) {
  for (const char* name_part : {".sst", "MANIFEST", "CURRENT"}) {
    ASSERT_TRUE(is_success(open_store(/*discards_contents=*/true)));
    ASSERT_TRUE(is_success(write_entries({{"key", "value"}})));
    ASSERT_TRUE(std::filesystem::remove(find_file(name_part)));
    EXPECT_EQ(get_result_sqlstate(open_store(/*discards_contents=*/false)), "XX001") << name_part;
  }
}

TEST_F(RocksDbStoreTest, BatchFileLeftByCrashDoesNotDamageLiveTable) {
  ASSERT_TRUE(is_success(write_entries({{"key", "1"}})));
  std::filesystem::create_hard_link(find_file(".sst"), path_ / "batch.tmp");
  restart_store();
  ASSERT_TRUE(is_success(write_entries({{"key", "2"}})));
  EXPECT_EQ(read_value("key").value(), "12");
}

TEST_F(RocksDbStoreTest, WritesResumeWhenSpaceReturns) {
  std::signal(SIGXFSZ, SIG_IGN);
  rlimit original_limit{};
  getrlimit(RLIMIT_FSIZE, &original_limit);
  int written_count = 0;
  {
    // Batches fit, so the first failure is inside RocksDB, when its manifest reaches the limit.
    const rlimit limit{.rlim_cur = 4096, .rlim_max = original_limit.rlim_max};
    setrlimit(RLIMIT_FSIZE, &limit);
    const absl::Cleanup restore = [&] { setrlimit(RLIMIT_FSIZE, &original_limit); };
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
