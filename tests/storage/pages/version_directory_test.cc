#include "storage/pages/version_directory.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "storage/pages/page_history.h"

namespace quorate {
namespace {

constexpr PageId kPage{1024 + 5};

TEST(VersionDirectoryTest, ImageStandsForEarlierVersionsButNotForALaterGap) {
  const std::string history = encode(PageRevision{.version = 9}) +
                              encode(PageRevision{.version = 7}) +
                              encode(PageRevision{.version = 6, .is_image = true});
  VersionRuns runs;
  ASSERT_TRUE(append_history_runs(kPage, history, runs));
  normalize_runs(runs);

  EXPECT_EQ(runs, VersionRuns({{kPage, 1, 7}, {kPage, 9, 9}}));
  EXPECT_TRUE(includes_runs(runs, VersionRuns{{kPage, 2, 7}}));
  EXPECT_FALSE(includes_runs(runs, VersionRuns{{kPage, 7, 9}}));
  EXPECT_FALSE(includes_runs(runs, VersionRuns{{kPage, 10, 10}}));
  EXPECT_FALSE(includes_runs(runs, VersionRuns{{PageId{1024}, 1, 1}}));
}

TEST(VersionDirectoryTest, BucketsMergeAsSetsAndKeepTheirEncoding) {
  const std::string older = encode_bucket(VersionRuns{{kPage, 2, 3}});
  const std::string newer = encode_bucket(VersionRuns{{kPage, 4, 9}, {PageId{2047}, 1, 1}});
  const std::string merged = merge_buckets(std::array<std::string_view, 3>{newer, older, newer});

  EXPECT_EQ(absl::BytesToHexString(merged), "050207ff070100");
  VersionRuns runs;
  decode_bucket(get_bucket(kPage).first, merged, runs);
  EXPECT_EQ(runs, VersionRuns({{kPage, 2, 9}, {PageId{2047}, 1, 1}}));
}

}  // namespace
}  // namespace quorate
