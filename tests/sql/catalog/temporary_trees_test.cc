#include "sql/catalog/temporary_trees.h"

#include <gtest/gtest.h>

#include "tests/support/does_yield.h"

namespace quorate {
namespace {

TEST(TemporaryTreesTest, EachPassOverTheEntriesYields) {
  constexpr TreeId kTree = make_temporary_tree(kFirstTemporaryObjectId);
  MemoryPool pool;
  TemporaryTrees trees(pool);
  const auto write_entry = [&] { ASSERT_TRUE(trees.write_entry(kTree, "key", "value")); };
  write_entry();
  EXPECT_TRUE(does_yield([&] { trees.roll_back_to(0); }));
  write_entry();
  EXPECT_TRUE(does_yield([&] { trees.commit_writes(); }));
  EXPECT_TRUE(does_yield([&] { trees.retain_trees({}); }));
  EXPECT_TRUE(trees.is_empty());
  write_entry();
  auto free_data = trees.extract_data();
  EXPECT_TRUE(trees.is_empty());
  EXPECT_TRUE(does_yield([&] { free_data(); }));
}

}  // namespace
}  // namespace quorate
