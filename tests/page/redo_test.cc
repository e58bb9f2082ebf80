#include "page/redo.h"

#include <gtest/gtest.h>

#include <random>

#include "base/codec.h"

namespace quorate {
namespace {

TEST(RedoTest, RecordedRedoRebuildsThePage) {
  Page page;
  std::string redo;
  PageEditor editor(page, redo);
  editor.apply(InsertEntry{.index = 0, .key = "b", .value = "second"});
  editor.apply(InsertEntry{.index = 0, .key = "a", .value = "first"});
  editor.apply(InsertEntry{.index = 2, .key = "c", .value = "third"});
  editor.apply(PatchValue{.index = 1, .offset = 1, .bytes = "XY"});
  editor.apply(
      TruncatePage{.entry_count = 2, .right_sibling = PageId{7}, .high_key = page.get_key(2)});
  editor.apply(EraseEntry{.index = 0});

  Page copy;
  ASSERT_TRUE(apply_redo(copy, redo));

  ASSERT_EQ(copy.get_entry_count(), 1);
  EXPECT_EQ(copy.get_key(0), "b");
  EXPECT_EQ(copy.get_value(0), "sXYond");
  EXPECT_EQ(copy.get_high_key(), "c");
  EXPECT_EQ(copy.get_right_sibling(), PageId{7});
  EXPECT_EQ(encode_page_image(copy), encode_page_image(page));
}

TEST(RedoTest, ErasedSpaceIsReusedUpToTheExactCapacity) {
  Page page;
  std::string redo;
  PageEditor editor(page, redo);
  const std::string value(Page::kCapacity / 2 - Page::kEntryOverhead - 1, 'v');
  editor.apply(InsertEntry{.index = 0, .key = "a", .value = value});
  editor.apply(InsertEntry{.index = 1, .key = "b", .value = value});
  editor.apply(EraseEntry{.index = 0});
  editor.apply(InsertEntry{.index = 1, .key = "c", .value = value});

  EXPECT_EQ(page.get_free_bytes(), 0);
  EXPECT_EQ(page.get_value(0), value);
  EXPECT_FALSE(apply_redo(page, encode(PageOperation(InsertEntry{.index = 0}))));
}

TEST(RedoTest, MutatedRedoIsRejectedOrLeavesAConsistentPage) {
  Page original;
  std::string redo;
  PageEditor editor(original, redo);
  for (std::uint16_t index = 0; index < 40; ++index) {
    editor.apply(InsertEntry{.index = index, .key = "key", .value = std::string(150, 'v')});
    editor.apply(PatchValue{.index = index, .offset = 140, .bytes = "patch"});
  }
  editor.apply(TruncatePage{.entry_count = 30, .right_sibling = PageId{1}, .high_key = "z"});

  std::mt19937 random(1);  // NOLINT(cert-msc*): reproducible on purpose.
  int rejected_count = 0;
  for (int trial = 0; trial < 20'000; ++trial) {
    std::string mutated = redo;
    mutated[random() % mutated.size()] = static_cast<char>(random());
    Page page;
    rejected_count += apply_redo(page, mutated) ? 0 : 1;
    Page copy;
    ASSERT_TRUE(apply_redo(copy, encode_page_image(page)));
    ASSERT_EQ(copy.get_free_bytes(), page.get_free_bytes());
  }
  EXPECT_GT(rejected_count, 0);
}

TEST(RedoTest, CompressedRedoGivesTheSamePage) {
  Page expected;
  std::string redo;
  PageEditor editor(expected, redo);
  for (std::uint16_t index = 0; index < 50; ++index) {
    const std::string key = fmt::format("{:04}", index);
    editor.apply(InsertEntry{.index = index, .key = key, .value = std::string(100, ' ')});
  }
  std::string compressed = redo;
  compress_redo(compressed);
  ASSERT_LT(compressed.size(), redo.size() / 4);

  Page actual;
  ASSERT_TRUE(apply_redo(actual, compressed));
  EXPECT_EQ(encode_page_image(actual), encode_page_image(expected));
  EXPECT_FALSE(apply_redo(actual, encode(PageOperation(CompressedRedo{100, "not LZ4"}))));
}

TEST(PageTest, MakeExclusiveCopiesOnlyASharedPage) {
  PageRef page = create_empty_page();
  const Page* const address = page.get();
  EXPECT_EQ(&make_exclusive(page), address);

  const PageRef reader = page;
  make_exclusive(page).insert_entry(0, "key", "value");
  EXPECT_EQ(reader->get_entry_count(), 0);
  EXPECT_EQ(page->get_entry_count(), 1);
}

TEST(StampRedoTest, FullPageTakesStampsAndKeepsThemInItsImage) {
  PageRef page = create_empty_page();
  while (page->get_free_bytes() >= Page::kEntryOverhead + 4) {
    const std::size_t index = page->get_entry_count();
    make_exclusive(page).insert_entry(index, std::to_string(1000 + index), "");
  }
  const PageRef original = page;
  std::string redo;
  for (std::size_t count = 0; count < 200 * page->get_entry_count(); ++count) {
    const auto index = static_cast<std::uint16_t>(count % page->get_entry_count());
    PageEditor(make_exclusive(page), redo).apply(RecordUse{index, EntryUse::kKeyLock});
  }
  Page copy;
  ASSERT_TRUE(apply_redo(copy, encode_page_image(*page)));
  for (std::size_t index = 0; index < original->get_entry_count(); ++index) {
    ASSERT_EQ(original->get_stamp(index), EntryStamp());
    ASSERT_EQ(copy.get_stamp(index), EntryStamp{.key_lock_count = 200});
    ASSERT_EQ(copy.get_key(index), original->get_key(index));
  }
}

}  // namespace
}  // namespace quorate
