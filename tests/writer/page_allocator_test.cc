#include "writer/page_allocator.h"

#include <gtest/gtest.h>

#include <set>

#include "tests/support/test_membership.h"

namespace quorate {
namespace {

constexpr int kPageCount = 1'000'000;

// Allocates kPageCount pages, from each of slots in turn. Returns the fraction of them that are on
// the nodes of their writer's log.
double measure_local_fraction(const Placement& placement, const std::vector<Slot>& slots) {
  std::vector<PageAllocator> allocators;
  allocators.reserve(slots.size());
  for (const Slot slot : slots) {
    allocators.emplace_back(placement, slot);
  }
  double local_count = 0;
  for (std::size_t number = 0; number < kPageCount; ++number) {
    const std::size_t index = number % slots.size();
    const PageId page = allocators[index].allocate_page();
    for (PageAllocator& allocator : allocators) {
      allocator.record_new_page(page);
    }
    if (placement.get_page_replicas(page) == placement.get_log_replicas(slots[index])) {
      ++local_count;
    }
  }
  return local_count / kPageCount;
}

TEST(PageAllocatorTest, PageIdsAreDistinctAndCoverEverySegment) {
  // With 36 nodes, the nodes of some logs have no segment.
  for (const int node_count : {6, 12, 36}) {
    const Placement placement(make_membership(node_count, 5));
    std::set<PageId> pages;
    std::set<SegmentId> segments;
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      PageAllocator allocator(placement, slot);
      for (int number = 0; number < 1000; ++number) {
        const PageId page = allocator.allocate_page();
        ASSERT_TRUE(pages.insert(page).second);
        segments.insert(get_segment(page));
      }
    }
    EXPECT_EQ(segments, (std::set<SegmentId>{0, 1, 2, 3, 4}));
  }
}

TEST(PageAllocatorTest, WritersWithEqualRatesAllocateLocally) {
  EXPECT_EQ(measure_local_fraction(Placement(make_membership(12, 200)), {0, 1}), 1);
}

TEST(PageAllocatorTest, SingleWriterFillsEveryGroup) {
  const double fraction = measure_local_fraction(Placement(make_membership(12, 200)), {0});
  EXPECT_GT(fraction, 0.5);
  EXPECT_LT(fraction, 0.6);
}

TEST(PageAllocatorTest, WritersOfOneGroupShareItsLimit) {
  EXPECT_LT(measure_local_fraction(Placement(make_membership(12, 200)), {0, 2, 4}), 0.6);
}

TEST(PageAllocatorTest, LocalSegmentsFollowTheMembership) {
  Placement placement(make_membership(6, 16));
  PageAllocator allocator(placement, /*slot=*/1);
  placement = Placement(make_membership(12, 16));
  allocator.handle_membership_change();
  for (int number = 0; number < 1000; ++number) {
    ASSERT_EQ(placement.get_page_replicas(allocator.allocate_page()),
              placement.get_log_replicas(1));
  }
}

}  // namespace
}  // namespace quorate
