#include "writer/page_cache.h"

#include <gtest/gtest.h>

#include "page/redo.h"
#include "tests/support/manual_event_loop.h"
#include "writer/thread_page_cache.h"
#include "writer/undecided_pages.h"

namespace quorate {
namespace {

constexpr PageId kPage{1};

class PageCacheTest : public testing::Test {
 protected:
  static constexpr std::size_t kCapacityPages = 8;

  void load(PageId page) {
    cache_.begin_load(page);
    cache_.finish_load(page, CommittedPage{.image = create_empty_page()});
  }

  // Version n adds the nth entry of the page, and is written by entry n of slot 0.
  void commit(PageVersion version) {
    const std::string redo = encode(PageOperation(InsertEntry{.key = "key"}));
    cache_.apply({.page = kPage, .base_version = version - 1, .redo = redo}, {.index = version},
                 nullptr);
  }

  ManualEventLoop loop_;
  SnapshotRegistry snapshots_{loop_};
  PageCache cache_{loop_, kCapacityPages* kPageBytes, snapshots_};
};

TEST_F(PageCacheTest, RecordsAppliedDuringALoadReachTheLoadedPage) {
  cache_.begin_load(kPage);
  commit(1);
  commit(2);
  cache_.finish_load(kPage, CommittedPage{.image = create_empty_page()});

  EXPECT_EQ(cache_.find_newest(kPage)->image->get_entry_count(), 2);
  EXPECT_EQ(cache_.find_at(kPage, {.indexes = {1}}), nullptr);
}

class ThreadPageCacheTest : public PageCacheTest {
 protected:
  // Returns the version that a read of kPage finds in the thread's cache, after many reads.
  std::optional<PageVersion> read_repeatedly() {
    for (int count = 0; count < 10; ++count) {
      cache_.visit_page(kPage,
                        [&](const PageEntry& entry) { copies_.record_shared_read(kPage, entry); });
    }
    const CommittedPage* const copy = copies_.find_newest(kPage);
    return copy != nullptr ? std::optional(copy->version) : std::nullopt;
  }

  ThreadPageCache copies_{cache_.get_table(), kCapacityPages};
};

TEST_F(ThreadPageCacheTest, CommitInvalidatesTheCopyAndLeavesItsImageUnchanged) {
  load(kPage);
  ASSERT_EQ(read_repeatedly(), 0);
  const PageRef image = copies_.find_newest(kPage)->image;
  EXPECT_NE(image, cache_.find_newest(kPage)->image);

  commit(1);

  EXPECT_EQ(copies_.find_newest(kPage), nullptr);
  EXPECT_EQ(image->get_entry_count(), 0);
  EXPECT_EQ(read_repeatedly(), 1);
}

TEST_F(ThreadPageCacheTest, ClearingTheSharedCacheInvalidatesTheCopy) {
  load(kPage);
  ASSERT_EQ(read_repeatedly(), 0);
  cache_.clear();
  EXPECT_EQ(read_repeatedly(), std::nullopt);
}

TEST_F(ThreadPageCacheTest, PageWithAnUndecidedWriteHasNoCopy) {
  load(kPage);
  ASSERT_EQ(read_repeatedly(), 0);
  UndecidedPages undecided(cache_.get_table());
  const auto attempt = std::make_shared<Attempt>(WriteSet{.pages = {{.page = kPage}}});

  undecided.add(attempt);
  EXPECT_EQ(read_repeatedly(), std::nullopt);
  undecided.remove(*attempt);
  EXPECT_EQ(read_repeatedly(), 0);
}

TEST_F(PageCacheTest, RedoThatDoesNotApplyDropsOnlyItsImage) {
  constexpr PageId kPinnedPage{2};
  constexpr PageId kLoadingPage{3};
  load(kPage);
  load(kPinnedPage);
  ASSERT_TRUE(cache_.pin(kPinnedPage, cache_.get_generation()));
  cache_.begin_load(kLoadingPage);
  const std::string redo = encode(PageOperation(EraseEntry{.index = 1000}));
  for (const PageId page : {kPage, kPinnedPage, kLoadingPage}) {
    cache_.apply({.page = page, .redo = redo}, {.index = 1}, nullptr);
  }
  cache_.finish_load(kLoadingPage, CommittedPage{.image = create_empty_page()});

  EXPECT_EQ(cache_.find_version(kPage), nullptr);
  EXPECT_EQ(cache_.find_version(kLoadingPage), nullptr);
  EXPECT_EQ(cache_.find_newest(kPinnedPage), nullptr);
  EXPECT_EQ(cache_.find_version(kPinnedPage)->version, 1);
  for (std::uint64_t id = 4; id < 100; ++id) {
    load(PageId{id});
  }
  loop_.run_until_idle();
  EXPECT_EQ(cache_.get_bytes(), kCapacityPages * kPageBytes);
}

TEST_F(PageCacheTest, SupersededVersionIsKeptOnlyWhileASnapshotReadsIt) {
  load(kPage);
  commit(1);
  const Snapshot snapshot{.indexes = {1}};
  {
    const auto pin = snapshots_.register_state({.snapshot = snapshot});
    commit(2);
    commit(3);
    loop_.run_until_idle();
    EXPECT_EQ(cache_.find_at(kPage, snapshot)->image->get_entry_count(), 1);
    EXPECT_EQ(cache_.get_bytes(),
              cache_.find_newest(kPage)->image->get_memory_bytes() + kPageBytes);
  }
  commit(4);
  loop_.run_until_idle();
  EXPECT_EQ(cache_.find_at(kPage, snapshot), nullptr);
}

TEST_F(PageCacheTest, EachSnapshotFindsItsOwnSupersededVersion) {
  load(kPage);
  commit(1);
  auto first_pin = snapshots_.register_state({.snapshot = {.indexes = {1}}});
  commit(2);
  commit(3);
  const auto second_pin = snapshots_.register_state({.snapshot = {.indexes = {3}}});
  commit(4);
  EXPECT_EQ(cache_.find_at(kPage, {.indexes = {1}})->version, 1);
  EXPECT_EQ(cache_.find_at(kPage, {.indexes = {2}}), nullptr);

  first_pin.reset();
  loop_.run_until_idle();
  EXPECT_EQ(cache_.find_at(kPage, {.indexes = {1}}), nullptr);
  EXPECT_EQ(cache_.find_at(kPage, {.indexes = {3}})->version, 3);
}

TEST_F(PageCacheTest, VersionsOfAnUnreadPageAreKeptOnlyForLongTransactions) {
  load(kPage);
  PageVersion version = 0;
  // Commits a version while a snapshot of the given age is open.
  const auto commit_during_snapshot = [&](Duration age) {
    const auto state = snapshots_.register_state({.snapshot = {.indexes = {version}}});
    loop_.advance(age);
    snapshots_.tick();
    commit(++version);
    loop_.run_until_idle();
    return cache_.get_bytes() >= 2 * kPageBytes ? "kept" : "overwritten";
  };
  EXPECT_STREQ(commit_during_snapshot({}), "kept");
  while (version < 20) {
    commit_during_snapshot({});
  }
  EXPECT_STREQ(commit_during_snapshot({}), "overwritten");
  EXPECT_STREQ(commit_during_snapshot(std::chrono::seconds(1)), "kept");
  EXPECT_STREQ(commit_during_snapshot({}), "overwritten");
  ASSERT_NE(cache_.find_newest(kPage), nullptr);
  EXPECT_STREQ(commit_during_snapshot({}), "kept");
}

TEST_F(PageCacheTest, EvictionBoundsMemoryAndKeepsTrackingPinnedVersions) {
  load(kPage);
  ASSERT_TRUE(cache_.pin(kPage, cache_.get_generation()));
  for (std::uint64_t id = 2; id < 100; ++id) {
    load(PageId{id});
  }
  loop_.run_until_idle();
  commit(1);

  EXPECT_EQ(cache_.get_bytes(), kCapacityPages * kPageBytes);
  EXPECT_EQ(cache_.find_newest(kPage), nullptr);
  EXPECT_EQ(cache_.find_version(kPage)->version, 1);
  cache_.unpin(kPage);
  EXPECT_EQ(cache_.find_version(kPage), nullptr);
}

}  // namespace
}  // namespace quorate
