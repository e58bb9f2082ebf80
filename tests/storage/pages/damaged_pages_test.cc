#include "storage/pages/damaged_pages.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "protocol/placement.h"

namespace quorate {
namespace {

std::string format_damage(const DamagedPages& damage) {
  std::string text;
  for (const auto& [pages, entries] : damage.find_all({PageId::kNone, kLastPage})) {
    text += fmt::format("{}-{}@{} ", fmt::underlying(pages.first), fmt::underlying(pages.last),
                        entries[0]);
  }
  return text;
}

TEST(DamagedPagesTest, CopyRepairsOnlyTheDamageWhoseEntriesItsSourceHolds) {
  DamagedPages damage;
  damage.add({{PageId{10}, kLastPage}, {{1}}});
  damage.erase({PageId{41}, kLastPage});
  damage.add({{PageId{20}, PageId{29}}, {{2}}});
  ASSERT_EQ(format_damage(damage), "10-19@1 20-29@2 30-40@1 ");

  damage.record_copy({PageId{15}, PageId{35}}, {{1}});
  EXPECT_EQ(format_damage(damage), "10-14@1 20-29@2 36-40@1 ");
  damage.record_copy({PageId::kNone, kLastPage}, {{2}});
  EXPECT_EQ(damage.get_range_count(), 0);
}

}  // namespace
}  // namespace quorate
