#include "storage/pages/page_history.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "base/codec.h"
#include "page/redo.h"
#include "tests/support/result_assertions.h"

namespace quorate {
namespace {

// Version n adds the nth entry of the page, and is written by entry n of slot 0.
std::string make_revision(PageVersion version) {
  const std::string key = std::to_string(version);
  const std::string redo = encode(
      PageOperation(InsertEntry{.index = static_cast<std::uint16_t>(version - 1), .key = key}));
  return encode(PageRevision{.version = version, .origin = {.index = version}, .redo = redo});
}

Snapshot make_snapshot(LogIndex index) {
  return {.indexes = {index}};
}

std::string compact(std::string_view history, LogIndex horizon) {
  return compact_histories({&history, 1}, {.horizon = make_snapshot(horizon)});
}

Result<std::size_t> count_entries(std::string_view history, LogIndex snapshot_index) {
  Page page;
  TRY(apply_redo(page, TRY(materialize_page(history, make_snapshot(snapshot_index))).image));
  return page.get_entry_count();
}

TEST(PageHistoryTest, OrderAndDuplicatesDoNotMatter) {
  const std::string history =
      make_revision(3) + make_revision(1) + make_revision(2) + make_revision(1);
  for (LogIndex index = 0; index <= 3; ++index) {
    EXPECT_EQ(count_entries(history, index).value(), index);
  }
}

TEST(PageHistoryTest, CompactionKeepsExactlyTheVersionsFromTheHorizonOn) {
  const std::string history = compact(make_revision(1) + make_revision(2) + make_revision(3), 2);

  EXPECT_EQ(count_entries(history, 3).value(), 3);
  EXPECT_EQ(count_entries(history, 2).value(), 2);
  EXPECT_EQ(count_entries(history, 1).error()->code, ErrorCode::kSnapshotTooOld);
}

TEST(PageHistoryTest, InvalidRedoFailsEachVersionUntilThePageIsFormatted) {
  const auto make_operation = [](PageVersion version, const PageOperation& operation) {
    return encode(PageRevision{version, {.index = version}, false, encode(operation)});
  };
  const std::string history = make_revision(1) + make_operation(2, EraseEntry{.index = 9}) +
                              make_operation(3, EraseEntry()) + make_operation(4, FormatPage());
  for (const std::string& stored : {history, compact(history, 3)}) {
    EXPECT_EQ(get_result_sqlstate(count_entries(stored, 3)), "XX001");
    const MaterializedPage page = materialize_partial_page(stored, make_snapshot(3)).value();
    EXPECT_TRUE(page.is_partial);
    EXPECT_EQ(page.version, 3);
    EXPECT_EQ(page.image,
              encode(PageOperation(FormatPage())) + encode(PageOperation(InsertEntry{.key = "1"})));
    EXPECT_EQ(count_entries(stored, 4).value(), 0);
  }
  EXPECT_EQ(count_entries(compact(history, 4), 3).error()->code, ErrorCode::kSnapshotTooOld);
}

TEST(PageHistoryTest, RevisionsWithoutTheirBaseSurviveCompaction) {
  const std::string later = compact(make_revision(2) + make_revision(3), 3);
  EXPECT_EQ(count_entries(make_revision(1) + later, 3).value(), 3);
}

TEST(PageHistoryTest, OldVersionIsNotServedInPlaceOfOneThatACopiedImageReplaced) {
  const std::string image = compact(make_revision(1) + make_revision(2) + make_revision(3), 3);
  EXPECT_EQ(count_entries(make_revision(1) + image, 2).error()->code, ErrorCode::kSnapshotTooOld);
}

TEST(PageHistoryTest, GapBeyondTheSnapshotDoesNotFailTheRead) {
  EXPECT_EQ(count_entries(make_revision(1) + make_revision(3), 1).value(), 1);
}

std::string make_image(PageVersion version) {
  return encode(PageOperation(FormatPage{.right_sibling = PageId{version}}));
}

TEST(PageHistoryTest, LongSnapshotsKeepOnlyTheirVersions) {
  constexpr PageVersion kVersionCount = 100'000;
  RetainedSnapshots retained{.horizon = make_snapshot(10),
                             .pinned = {{make_snapshot(49'000), make_snapshot(51'000)}}};
  std::vector<PageVersion> readable_versions = {10, 49'001, 50'999, 98'500, kVersionCount};
  for (PageVersion version = 1000; version < kVersionCount; version += 1000) {
    retained.pinned.push_back({make_snapshot(version), make_snapshot(version)});
    readable_versions.push_back(version);
  }
  std::string history;
  for (PageVersion version = 1; version <= kVersionCount; ++version) {
    encode_to(history, PageRevision{version, {.index = version}, false, make_image(version)});
    if (version % 5000 != 0) continue;
    const std::string_view stored = history;
    retained.recent = make_snapshot(version - 3000);
    history = compact_histories({&stored, 1}, retained);
  }

  std::size_t revision_count = 0;
  for_each_revision(history, [&](const PageRevision& /*revision*/) { ++revision_count; });
  EXPECT_LT(revision_count, 5300);
  for (const PageVersion version : readable_versions) {
    EXPECT_EQ(materialize_page(history, make_snapshot(version)).value().image, make_image(version));
  }
  for (const LogIndex index : {25'500, 75'500}) {
    EXPECT_EQ(count_entries(history, index).error()->code, ErrorCode::kSnapshotTooOld);
  }
}

TEST(PageHistoryTest, CompactionOfRevisionsInAnyOrderKeepsEveryRetainedVersion) {
  constexpr PageVersion kVersionCount = 200;
  std::mt19937 random(1);
  for (int round = 0; round < 100; ++round) {
    RetainedSnapshots retained{.horizon = make_snapshot(random() % 3),
                               .recent = make_snapshot(180 + random() % 30)};
    for (int count = 0; count < 6; ++count) {
      const LogIndex first = 2 + random() % kVersionCount;
      retained.pinned.push_back({make_snapshot(first), make_snapshot(first + random() % 3)});
    }
    std::vector<PageVersion> versions(kVersionCount);
    std::iota(versions.begin(), versions.end(), 1);
    for (int count = 0; count < round; ++count) {
      std::swap(versions[random() % kVersionCount], versions[random() % kVersionCount]);
    }
    std::string history;
    for (const PageVersion version : versions) {
      history += make_revision(version);
      const std::string_view stored = history;
      history = compact_histories({&stored, 1}, retained);
    }
    for (LogIndex index = 0; index <= kVersionCount; ++index) {
      const bool is_retained =
          index == retained.horizon[0] || index >= retained.recent[0] ||
          std::ranges::any_of(retained.pinned, [&](const SnapshotRange& range) {
            return range.first[0] <= index && index <= range.last[0];
          });
      const Result<std::size_t> count = count_entries(history, index);
      ASSERT_TRUE(count ? *count == index
                        : !is_retained && count.error()->code == ErrorCode::kSnapshotTooOld)
          << "round " << round << ", index " << index;
    }
  }
}

// Version 1 stores a large value, and version 2 erases every entry, as freeing the page does.
class FreedPageHistoryTest : public testing::Test {
 protected:
  static std::string compact_beside_old_snapshot(std::string_view history) {
    return compact_histories({&history, 1}, {.recent = make_snapshot(2), .pinned = {{}}});
  }

  const std::string history_ =
      encode(PageRevision{1,
                          {.index = 1},
                          false,
                          encode(PageOperation(InsertEntry{.value = std::string(8000, 'x')}))}) +
      encode(PageRevision{2, {.index = 2}, false, make_image(2)});
  const std::string compacted_ = compact_beside_old_snapshot(history_);
};

TEST_F(FreedPageHistoryTest, EarlierSnapshotRetainsNoContents) {
  EXPECT_LT(compacted_.size(), 64);
  EXPECT_EQ(compact_beside_old_snapshot(compacted_), compacted_);
  EXPECT_EQ(materialize_page(compacted_, make_snapshot(0)).value().version, 0);
  EXPECT_EQ(materialize_page(compacted_, make_snapshot(2)).value().image, make_image(2));
  EXPECT_EQ(select_revisions(compacted_, make_snapshot(0)).value(), "");
}

TEST_F(FreedPageHistoryTest, CollectedVersionIsNeitherServedNorRestored) {
  for (const std::string& history : {compacted_, compact(compacted_, 1)}) {
    EXPECT_EQ(get_result_sqlstate(count_entries(history, 1)), "72000");
    EXPECT_EQ(get_result_sqlstate(select_revisions(history, make_snapshot(1))), "72000");
  }
}

TEST_F(FreedPageHistoryTest, MergeWithAFullCopyKeepsTheContents) {
  EXPECT_EQ(count_entries(compact(compacted_ + history_, 1), 1).value(), 1);
  EXPECT_EQ(count_entries(compact(history_ + compacted_, 1), 1).value(), 1);
}

TEST(PageHistoryTest, OneVersionIn256NeedsANewImage) {
  EXPECT_FALSE(needs_new_image(255));
  EXPECT_TRUE(needs_new_image(256));
  EXPECT_FALSE(needs_new_image(257));
}

TEST(PageHistoryTest, DamageIsReportedAndNotCompactedAway) {
  const std::string damaged = make_revision(1) + make_revision(2).substr(0, 5);
  EXPECT_EQ(count_entries(compact(damaged, 2), 2).error()->code, ErrorCode::kDataCorrupted);
}

}  // namespace
}  // namespace quorate
