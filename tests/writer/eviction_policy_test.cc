#include "writer/eviction_policy.h"

#include <gtest/gtest.h>

#include <map>

namespace quorate {
namespace {

class EvictionPolicyTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kCapacityPages = 1000;

  // Accesses each page of a range three times, as a scan or an update does. Returns the miss count.
  std::uint64_t read_pages(std::uint64_t first_page, std::uint64_t page_count) {
    std::uint64_t miss_count = 0;
    for (std::uint64_t id = first_page; id < first_page + page_count; ++id) {
      const auto [entry, is_miss] = cache_.try_emplace(PageId{id});
      if (is_miss) {
        ++miss_count;
        entry->second = policy_.admit_page(entry->first);
      }
      for (int access = 0; access < 3; ++access) {
        policy_.record_access(entry->second);
      }
      if (cache_.size() > kCapacityPages) {
        cache_.erase(policy_.evict_page([this](PageId page) -> auto& { return cache_.at(page); }));
      }
    }
    EXPECT_EQ(policy_.get_page_count(), cache_.size());
    return miss_count;
  }

  EvictionPolicy policy_{kCapacityPages};
  std::map<PageId, EvictionPolicy::Usage> cache_;
};

TEST_F(EvictionPolicyTest, RepeatedScansOfALargeTableKeepTheWorkingSet) {
  read_pages(10'000, 5'000);
  read_pages(0, 800);
  read_pages(0, 800);
  read_pages(0, 800);

  // The last pages of the working set mature during this scan, and are then used again.
  read_pages(10'000, 50);
  read_pages(0, 800);

  read_pages(10'000, 20'000);
  read_pages(10'000, 20'000);

  EXPECT_EQ(read_pages(0, 800), 0);
}

TEST_F(EvictionPolicyTest, NewWorkingSetReplacesTheOldOne) {
  for (const std::uint64_t first_page : {0, 5'000}) {
    for (int pass = 0; pass < 4; ++pass) {
      read_pages(first_page, 800);
    }
    EXPECT_EQ(read_pages(first_page, 800), 0);
  }
}

}  // namespace
}  // namespace quorate
