#include "page/page_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <string>

namespace quorate {
namespace {

TEST(PageMapTest, AgreesWithAnOrderedMapWhileGrowingAndShrinking) {
  std::mt19937_64 random(1);  // NOLINT(*-msc32-c, *-msc51-cpp): reproducible.
  PageMap<std::string> table;
  std::map<PageId, std::string> expected;
  for (const unsigned insert_percent : {90, 0, 50, 1}) {
    for (int step = 0; step < 20'000; ++step) {
      const PageId page{(random() % 4) << 48U | (1 + random() % 500)};
      const std::string* const value = table.find(page);
      ASSERT_EQ(value != nullptr, expected.contains(page));
      if (random() % 100 < insert_percent) {
        ASSERT_EQ(table[page] += 'x', expected[page] += 'x');
      } else {
        table.erase(page);
        expected.erase(page);
      }
    }
    std::map<PageId, std::string> actual;
    table.for_each([&](PageId page, const std::string& value) { actual[page] = value; });
    ASSERT_EQ(actual, expected);
    ASSERT_EQ(table.size(), expected.size());
  }
}

TEST(PageMapTest, ResetEmptiesTheTableAtAnySize) {
  PageMap<std::uint64_t> pages;
  for (const std::size_t reserved_count : {100, 1000, 500, 0}) {
    pages.reset(reserved_count);
    for (std::uint64_t id = 1; id <= 300; ++id) {
      ASSERT_EQ(std::exchange(pages[PageId{id}], id), 0);
    }
    EXPECT_EQ(pages.size(), 300);
    EXPECT_EQ(pages[PageId{7}], 7);
  }
}

}  // namespace
}  // namespace quorate
