// PageDatabase on RocksDB, whose files the simulated store does not model.

#include "storage/pages/page_database.h"

#include <absl/strings/match.h>
#include <gtest/gtest.h>
#include <rocksdb/db.h>

#include <random>

#include "page/redo.h"
#include "platform/rocksdb_options.h"
#include "platform/rocksdb_store.h"
#include "protocol/placement.h"
#include "runtime/file.h"
#include "storage/pages/page_keys.h"
#include "tests/platform/real_loop.h"
#include "tests/support/file_damage.h"
#include "tests/support/result_assertions.h"
#include "tests/support/temporary_directory.h"

namespace quorate {
namespace {

constexpr PageId kPage{1};
// Enough for several blocks of a table file.
constexpr std::uint64_t kPageCount = 20'000;

// Entry n of log 0 writes version n of every page.
class PageDatabaseTest : public testing::Test {
 protected:
  void SetUp() override { restart_database(); }

  void close_database() {
    store_ = nullptr;
    database_ = nullptr;
  }

  void restart_database() {
    close_database();
    store_ = create_rocksdb_store(loop_, directory_.get_path(), std::size_t{8} << 20U);
    database_ = std::make_unique<PageDatabase>(loop_, *store_);
    database_->open();
    wait_until_open();
  }

  void wait_until_open() {
    ASSERT_TRUE(
        run_with_timeout(loop_, [&] { return database_->is_open(); }, std::chrono::seconds(60)));
  }

  void import_version(PageVersion version) {
    const std::string redo = encode(PageOperation(FormatPage()));
    std::vector<CopiedPage> pages;
    for (std::uint64_t page = 1; page <= kPageCount; ++page) {
      pages.push_back(
          {PageId{page}, encode(PageRevision{version, {.index = version}, false, redo})});
    }
    ASSERT_TRUE(is_success(await_completion<void>(loop_, [&](Completion<void> completion) {
      database_->import_pages(std::move(pages), std::move(completion));
    })));
  }

  void write_checkpoint(LogIndex index) {
    Checkpoint checkpoint;
    checkpoint.logs[0].position.index = index;
    ASSERT_TRUE(is_success(await_completion<void>(loop_, [&](Completion<void> completion) {
      database_->write_checkpoint(std::make_shared<RedoBuffer>(0), checkpoint,
                                  std::move(completion));
    })));
  }

  void roll_back_pages(LogIndex kept_index) {
    for (std::optional page = PageId::kNone; page;) {
      page = await_completion<std::optional<PageId>>(loop_, [&](auto completion) {
               database_->roll_back_pages(*page, SIZE_MAX, {{kept_index}}, std::move(completion));
             }).value_or(page);
      wait_until_open();
    }
  }

  // Reads every page, and waits for the salvage of any damaged file.
  LogIndex find_last_origin() {
    while (true) {
      const auto scan = await_completion<OriginScan>(loop_, [&](auto completion) {
        database_->scan_origins(PageId::kNone, SIZE_MAX, std::move(completion));
      });
      if (scan) return scan->origins[0];
      wait_until_open();
    }
  }

  std::string read_page_sqlstate(LogIndex index) {
    std::string sqlstate;
    database_->read_page(kPage, {{index}}, "", [&](const Result<MaterializedPage>& page) {
      sqlstate = get_result_sqlstate(page);
    });
    EXPECT_TRUE(run_with_timeout(loop_, [&] { return !sqlstate.empty(); }));
    return sqlstate;
  }

  // Bypasses the database, as a silent loss does.
  void erase_first_page_and_bucket() {
    for (const std::string& key : {make_store_key(KeyKind::kPage, kPage),
                                   make_store_key(KeyKind::kBucket, get_bucket(kPage).first)}) {
      erase_keys(key, key + '\0');
    }
  }

  void erase_keys(const std::string& begin, const std::string& end) {
    ASSERT_TRUE(is_success(await_completion<void>(loop_, [&](Completion<void> completion) {
      store_->erase_range(begin, end, std::move(completion));
    })));
  }

  // Returns the oldest such file.
  [[nodiscard]] std::filesystem::path find_file(std::string_view name_part) const {
    std::vector<std::filesystem::path> paths;
    for (const auto& entry : std::filesystem::directory_iterator(directory_.get_path())) {
      if (entry.path().filename().native().find(name_part) != std::string::npos) {
        paths.push_back(entry.path());
      }
    }
    return std::ranges::min(paths);
  }

  TemporaryDirectory directory_;
  EpollEventLoop loop_;
  std::unique_ptr<PageDatabase> database_;
  std::unique_ptr<KeyValueStore> store_;
};

// The compaction of such a file would need space for a second copy of the last level.
TEST_F(PageDatabaseTest, LoadedRedoOfAllSegmentsDoesNotEnterTheLevelAboveTheLast) {
  constexpr SegmentId kSegmentCount = 5;
  // That level is in use only once the last one exceeds max_bytes_for_level_base.
  const rocksdb::Options options = create_rocksdb_options(nullptr, /*cache_bytes=*/0);
  std::string redo(std::size_t{1} << 20U, '\0');
  std::ranges::generate(redo, std::independent_bits_engine<std::mt19937, 7, unsigned>(1));
  const auto load_pages = [&](const std::vector<CopiedPage>& pages) {
    return await_completion<void>(loop_, [&](Completion<void> completion) {
      database_->load_pages(std::make_shared<std::vector<CopiedPage>>(pages), /*is_redo=*/true,
                            std::move(completion));
    });
  };
  std::vector<CopiedPage> changed_pages;
  for (SegmentId segment = 0; segment < kSegmentCount; ++segment) {
    std::vector<CopiedPage> pages;
    while (pages.size() * redo.size() * (kSegmentCount - 1) < options.max_bytes_for_level_base) {
      pages.push_back({make_page_id(segment, 0, pages.size()),
                       encode(PageRevision{1, {.index = 1}, false, redo})});
    }
    ASSERT_TRUE(is_success(load_pages(pages)));
    changed_pages.push_back({pages[0].page, encode(PageRevision{2, {.index = 2}, false, "redo"})});
  }

  ASSERT_TRUE(is_success(load_pages(changed_pages)));

  close_database();
  rocksdb::DB* opened = nullptr;
  ASSERT_TRUE(rocksdb::DB::OpenForReadOnly(options, directory_.get_path(), &opened).ok());
  std::vector<rocksdb::LiveFileMetaData> files;
  std::unique_ptr<rocksdb::DB>(opened)->GetLiveFilesMetaData(&files);
  const auto spanning_file = std::ranges::find_if(files, [&](const auto& file) {
    return file.smallestkey <= make_store_key(KeyKind::kPage, changed_pages.front().page) &&
           file.largestkey >= make_store_key(KeyKind::kPage, changed_pages.back().page);
  });
  ASSERT_NE(spanning_file, files.end());
  EXPECT_EQ(spanning_file->level, 0);
}

TEST_F(PageDatabaseTest, SilentLossOfAnImportedFileIsDamage) {
  import_version(1);
  write_checkpoint(1);
  const std::filesystem::path manifest = find_file("MANIFEST");
  const std::size_t begin_offset = std::filesystem::file_size(manifest);
  import_version(2);
  const std::size_t end_offset = std::filesystem::file_size(manifest);
  write_checkpoint(2);
  close_database();
  std::string contents = read_whole_file(manifest).value();
  ASSERT_TRUE(
      is_success(replace_file(manifest, contents.erase(begin_offset, end_offset - begin_offset))));

  restart_database();
  EXPECT_EQ(read_page_sqlstate(2), "XX001");
}

// Entry 2 has changed only kPage.
class ChangedPagesTest : public PageDatabaseTest {
 protected:
  void SetUp() override {
    restart_database();
    import_version(1);
    write_checkpoint(1);
    change_page(2);
  }

  void change_page(PageVersion version, Slot slot = 0) {
    const auto redo = std::make_shared<RedoBuffer>(0);
    redo->add(kPage, {version, {slot, version}, false, encode(PageOperation(FormatPage()))});
    Checkpoint checkpoint = database_->get_checkpoint();
    checkpoint.logs.at(slot).position.index = version;
    ASSERT_TRUE(is_success(await_completion<void>(loop_, [&](Completion<void> completion) {
      database_->write_checkpoint(redo, checkpoint, std::move(completion));
    })));
  }

  // Returns the number of bytes read.
  std::size_t expect_changed_page(const Snapshot& since) {
    const PageScan scan =
        await_completion<PageScan>(loop_, [&](Completion<PageScan> completion) {
          database_->scan_pages<PageScan>(
              {kPage, PageId{kPageCount}}, SIZE_MAX, [](PageScan result) { return result; },
              std::move(completion), since);
        }).value();
    EXPECT_EQ(scan.range.last, PageId{kPageCount});
    EXPECT_TRUE(scan.pages.size() == 1 && scan.pages.front().page == kPage);
    return scan.byte_count;
  }
};

TEST_F(ChangedPagesTest, UnchangedPagesAreNotRead) {
  EXPECT_LT(expect_changed_page({{1}}), 100);
  restart_database();
  EXPECT_LT(expect_changed_page({{1}}), 100);
}

TEST_F(ChangedPagesTest, LostDirectoryEntryHidesNoChangeAfterItsRepair) {
  const std::string key = make_store_key(KeyKind::kBucket, get_bucket(kPage).first);
  erase_keys(key, key + '\0');
  restart_database();
  database_->get_damage().erase({PageId::kNone, kLastPage});
  for (int count = 0; count < 3; ++count) {
    database_->clear_quarantine();
    write_checkpoint(2);
  }
  restart_database();
  ASSERT_EQ(database_->get_damage().get_range_count(), 0);
  expect_changed_page({{1}});
}

TEST_F(ChangedPagesTest, StoreOfAnEarlierReleaseIsReadInFullOnlyForEarlierChanges) {
  erase_keys(get_directory_keys().first, get_directory_keys().last);
  restart_database();
  import_version(1);
  restart_database();
  EXPECT_GT(expect_changed_page({{1}}), kPageCount);
  change_page(3);
  EXPECT_LT(expect_changed_page({{2}}), 100);
}

TEST_F(ChangedPagesTest, RollbackHidesNoEarlierChange) {
  change_page(3, /*slot=*/1);
  roll_back_pages(2);
  expect_changed_page({{1, 3}});
}

class LostDirectoryEntryTest : public PageDatabaseTest {
 protected:
  void SetUp() override {
    restart_database();
    import_version(1);
    write_checkpoint(1);
    erase_first_page_and_bucket();
  }

  bool is_damaged() { return scan_for_damage().value(); }

  Result<bool> scan_for_damage() {
    const auto has_damage = [](const PageScan& scan) { return !scan.damaged_ranges.empty(); };
    return await_completion<bool>(loop_, [&](Completion<bool> completion) {
      database_->scan_pages<bool>({kPage, kPage}, SIZE_MAX, has_damage, std::move(completion));
    });
  }
};

TEST_F(LostDirectoryEntryTest, SilentLossOfAPageAndItsDirectoryEntryIsDamage) {
  restart_database();
  EXPECT_TRUE(is_damaged());
}

TEST_F(LostDirectoryEntryTest, SilentLossInAnOpenStoreIsDamage) {
  EXPECT_EQ(get_result_sqlstate(scan_for_damage()), "XX001");
  wait_until_open();
  EXPECT_TRUE(is_damaged());
}

TEST_F(LostDirectoryEntryTest, LaterWriteDoesNotHideALossInAnOpenStore) {
  import_version(1);
  EXPECT_EQ(read_page_sqlstate(1), "XX001");
}

TEST_F(LostDirectoryEntryTest, LossOfTheCountersInAnOpenStoreIsDamage) {
  erase_keys(get_directory_keys().first, get_directory_keys().last);
  EXPECT_EQ(read_page_sqlstate(1), "XX001");
  wait_until_open();
  EXPECT_TRUE(is_damaged());
}

TEST_F(LostDirectoryEntryTest, DamageOutlastsLaterWritesAndEndsWithTheRepair) {
  restart_database();
  import_version(1);
  restart_database();
  EXPECT_TRUE(is_damaged());

  database_->get_damage().record_copy({PageId::kNone, kLastPage}, {{1}});
  database_->clear_quarantine();
  write_checkpoint(1);
  import_version(2);
  roll_back_pages(1);
  restart_database();
  EXPECT_FALSE(is_damaged());
}

class TemporarilyUnreadableFileTest : public PageDatabaseTest {
 protected:
  void SetUp() override {
    restart_database();
    import_version(1);
    write_checkpoint(1);
  }

  // RocksDB cannot open a table whose last byte has changed.
  static void toggle_readability(const std::filesystem::path& table) {
    ASSERT_TRUE(is_success(flip_bit(table, std::filesystem::file_size(table) - 1)));
  }

  static void toggle_readability_of_tables(const std::filesystem::path& directory) {
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
      if (absl::StrContains(entry.path().filename().native(), ".sst")) toggle_readability(entry);
    }
  }

  void expect_no_damage_once_readable() {
    ASSERT_TRUE(database_->has_lost_keys());
    import_version(2);
    write_checkpoint(2);
    toggle_readability_of_tables(directory_.get_path() / "damaged");

    restart_database();
    EXPECT_FALSE(database_->has_lost_keys());
    EXPECT_EQ(database_->get_damage().get_range_count(), 0);
  }
};

TEST_F(TemporarilyUnreadableFileTest, WritesWithoutOneFileLeaveNoDamage) {
  toggle_readability(find_file(".sst"));
  restart_database();
  expect_no_damage_once_readable();
}

TEST_F(TemporarilyUnreadableFileTest, WritesAfterReopeningWithoutAnyFileLeaveNoDamage) {
  toggle_readability_of_tables(directory_.get_path());
  database_->open();
  ASSERT_TRUE(run_with_timeout(
      loop_, [&] { return database_->has_lost_keys(); }, std::chrono::seconds(60)));
  expect_no_damage_once_readable();
}

TEST_F(PageDatabaseTest, SalvageAfterARollbackRestoresNoDiscardedVersion) {
  import_version(2);
  import_version(1);
  roll_back_pages(1);
  close_database();
  const std::filesystem::path table = find_file(".sst");
  ASSERT_TRUE(is_success(flip_bit(table, std::filesystem::file_size(table) / 2)));

  restart_database();
  EXPECT_EQ(find_last_origin(), 1);
}

TEST_F(PageDatabaseTest, FileThatIsReadableAgainAfterARollbackRestoresNoDiscardedVersion) {
  import_version(2);
  import_version(1);
  close_database();
  const std::size_t offset = std::filesystem::file_size(find_file(".sst")) / 2;
  ASSERT_TRUE(is_success(flip_bit(find_file(".sst"), offset)));
  restart_database();
  roll_back_pages(1);
  close_database();
  const std::filesystem::directory_iterator damaged_file(directory_.get_path() / "damaged");
  ASSERT_TRUE(is_success(flip_bit(damaged_file->path(), offset)));

  restart_database();
  EXPECT_EQ(find_last_origin(), 1);
  EXPECT_TRUE(database_->has_lost_keys());
}

}  // namespace
}  // namespace quorate
