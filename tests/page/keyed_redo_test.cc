#include "page/keyed_redo.h"

#include <gtest/gtest.h>

#include <random>

#include "base/codec.h"
#include "page/redo.h"

namespace quorate {
namespace {

void apply_random_operation(PageEditor editor, std::mt19937& random) {
  const Page& page = editor.get_page();
  const std::string key = fmt::format("{:02}", random() % 40);
  const auto index = static_cast<std::uint16_t>(page.find_lower_bound(key));
  if (random() % 20 == 0) {
    editor.apply(TruncatePage{.entry_count = index, .right_sibling = PageId{7}, .high_key = key});
  } else if (index == page.get_entry_count() || page.get_key(index) != key) {
    editor.apply(InsertEntry{.index = index, .key = key, .value = "value"});
  } else if (random() % 2 == 0) {
    editor.apply(EraseEntry{.index = index});
  } else {
    editor.apply(PatchValue{.index = index, .offset = 1, .bytes = std::to_string(random() % 1000)});
  }
}

TEST(KeyedRedoTest, ConvertedRedoGivesTheSamePage) {
  std::mt19937 random(1);  // NOLINT(cert-msc*): reproducible on purpose.
  Page expected;
  Page actual;
  for (int trial = 0; trial < 2000; ++trial) {
    std::string redo;
    for (std::size_t operation_count = 1 + random() % 16; operation_count > 0; --operation_count) {
      apply_random_operation({expected, redo}, random);
    }
    ASSERT_TRUE(apply_redo(actual, convert_to_keyed_redo(actual, redo).value_or("invalid")));
    ASSERT_EQ(encode_page_image(actual), encode_page_image(expected));
  }
}

TEST(KeyedRedoTest, RedoOnTheWholePageIsNotConverted) {
  EXPECT_FALSE(convert_to_keyed_redo(Page(), ""));
  EXPECT_FALSE(convert_to_keyed_redo(Page(), encode(PageOperation(FormatPage()))));
  std::string redo = encode(PageOperation(InsertEntry{.key = "key"}));
  redo += encode(PageOperation(CompressedRedo{.block = std::string_view("\0", 1)}));
  EXPECT_FALSE(convert_to_keyed_redo(Page(), redo));
}

TEST(KeyedRedoTest, OperationOnTheWrongEntryIsRejected) {
  Page page;
  page.insert_entry(0, "b", "value");
  EXPECT_FALSE(apply_redo(page, encode(PageOperation(InsertKey{.key = "b"}))));
  EXPECT_FALSE(apply_redo(page, encode(PageOperation(EraseKey{.key = "a"}))));
  EXPECT_FALSE(apply_redo(page, encode(PageOperation(PatchKey{.key = "a"}))));
  EXPECT_FALSE(apply_redo(page, encode(PageOperation(PatchKey{.key = "b", .offset = 6}))));
}

}  // namespace
}  // namespace quorate
