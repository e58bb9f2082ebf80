#include "storage/pages/directory_cache.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

constexpr PageId kPage{5};
constexpr PageId kOtherBucketPage{1024 + 5};

TEST(DirectoryCacheTest, WritesRaiseTheVersionsOfCachedBucketsOnly) {
  DirectoryCache cache;
  cache.add_bucket(get_bucket(kPage), VersionRuns{{kPage, 1, 2}, {kPage, 7, 7}}, 0);
  cache.start_write();
  cache.record_runs(get_bucket(kPage), VersionRuns{{kPage, 3, 6}, {PageId{100}, 1, 4}});
  cache.record_runs(get_bucket(kOtherBucketPage), VersionRuns{{kOtherBucketPage, 9, 9}});

  EXPECT_EQ(cache.find_highest_version(kPage), 7);
  EXPECT_EQ(cache.find_highest_version(PageId{100}), 4);
  EXPECT_EQ(cache.find_highest_version(PageId{1000}), 0);
  EXPECT_EQ(cache.find_highest_version(kOtherBucketPage), std::nullopt);
}

TEST(DirectoryCacheTest, ReadThatOverlapsAWriteIsNotCached) {
  DirectoryCache cache;
  const auto add_bucket = [&](std::uint64_t finished_write_count) {
    cache.add_bucket(get_bucket(kPage), VersionRuns{{kPage, 1, 2}}, finished_write_count);
    return cache.find_highest_version(kPage);
  };
  cache.start_write();
  const std::uint64_t earlier_count = cache.get_finished_write_count();
  EXPECT_EQ(add_bucket(earlier_count), std::nullopt);
  cache.finish_write();
  EXPECT_EQ(add_bucket(earlier_count), std::nullopt);
  EXPECT_EQ(add_bucket(cache.get_finished_write_count()), 2);
}

TEST(DirectoryCacheTest, FullCacheStartsOver) {
  DirectoryCache cache(/*max_page_count=*/4);
  for (const PageId page : {kPage, kOtherBucketPage}) {
    cache.add_bucket(get_bucket(page), VersionRuns{{page, 1, 2}}, 0);
  }
  EXPECT_EQ(cache.find_highest_version(kPage), std::nullopt);
  EXPECT_EQ(cache.find_highest_version(kOtherBucketPage), 2);
}

}  // namespace
}  // namespace quorate
