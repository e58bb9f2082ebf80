#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <set>

#include "btree/contention_split.h"
#include "btree/merge.h"
#include "btree/range_estimate.h"
#include "btree/search.h"
#include "btree/sorted_update.h"
#include "btree/split.h"
#include "btree/tree_cursor.h"
#include "btree/update.h"

namespace quorate {
namespace {

constexpr TreeId kTree{1};

class MemoryPageSource final : public PageSource {
 public:
  Result<PageHandle> read_page(PageId id) override {
    PageRef& page = pages.try_emplace(id, create_empty_page()).first->second;
    return PageHandle{.id = id, .version = 1, .image = page, .is_committed = true};
  }

  void prefetch_pages(std::span<const PageId> ids) override {
    prefetched.insert(ids.begin(), ids.end());
  }

  PageEditor edit_page(PageHandle handle) override {
    handle.image.reset();
    return {make_exclusive(pages.at(handle.id)), redo[handle.id]};
  }

  PageHandle allocate_page() override { return read_page(PageId{pages.size() + 1}).value(); }
  void report_split(Separator separator) override { splits.insert(std::move(separator)); }
  void report_missing_separator(const Separator& separator) override { missing.insert(separator); }

  void report_underfull_leaf(TreeId /*tree*/, PageId leaf, std::string_view key) override {
    underfull_keys[leaf] = key;
  }

  void merge_underfull_leaves() {
    for (const auto& [leaf, key] : std::exchange(underfull_keys, {})) {
      ASSERT_TRUE(merge_page(*this, kTree, 0, key));
    }
  }

  [[nodiscard]] const Separator* find_shortcut(TreeId /*tree*/, std::uint8_t /*level*/,
                                               std::string_view /*key*/) const override {
    return nullptr;
  }

  void post_splits() {
    while (!splits.empty()) {
      ASSERT_TRUE(post_separator(*this, splits.extract(splits.begin()).value()));
    }
  }

  std::map<PageId, PageRef> pages;
  std::map<PageId, std::string> redo;
  std::set<PageId> prefetched;
  std::set<Separator> splits;
  std::set<Separator> missing;
  std::map<PageId, std::string> underfull_keys;
};

using Entries = std::vector<std::pair<std::string, std::string>>;

Entries scan(PageSource& source, KeyRange range, ScanDirection direction) {
  Entries entries;
  TreeCursor cursor(source, kTree, std::move(range), direction);
  while (cursor.advance([](const PageHandle&) {}).value()) {
    entries.emplace_back(cursor.get_key(), cursor.get_value());
  }
  return entries;
}

void put(PageSource& source, std::string_view key, std::string_view value) {
  ASSERT_TRUE(store_entry(source, kTree, key, value, OnExistingKey::kReplace));
}

TEST(EntryStampTest, StampsSurviveSplitsAndMerges) {
  std::mt19937_64 random(1);
  MemoryPageSource source;
  std::map<std::string, EntryStamp> expected_stamps;
  for (std::uint64_t step = 1; step <= 3000; ++step) {
    const std::string key = fmt::format("{:03}", random() % 100);
    if (step % 20 == 0) {
      source.merge_underfull_leaves();
    } else if (random() % 4 == 0) {
      ASSERT_TRUE(split_around_key(source, kTree, key));
    } else if (random() % 4 == 0) {
      ASSERT_TRUE(erase_entry(source, kTree, key));
      expected_stamps.erase(key);
    } else {
      const EntryStamp new_stamp{.insertion_epoch = 1, .insertion_number = step};
      ASSERT_TRUE(store_entry(source, kTree, key, std::string(random() % 2 * 2000, 'v'),
                              OnExistingKey::kReplace, encode_stamp(new_stamp)));
      const auto [entry, is_new] = expected_stamps.emplace(key, new_stamp);
      if (!is_new) entry->second.record_use(EntryUse::kWrite);
    }
    source.post_splits();
    for (const auto& [stored_key, stamp] : expected_stamps) {
      const PageRef leaf = find_position(source, kTree, stored_key).value().page.image;
      ASSERT_EQ(find_stamp(*leaf, stored_key), stamp) << "step " << step << ", key " << stored_key;
    }
  }
}

class BtreeRandomTest : public testing::TestWithParam<std::size_t> {};

TEST_P(BtreeRandomTest, BehavesLikeAnOrderedMap) {
  const std::size_t max_key_padding = GetParam();
  std::mt19937_64 random(max_key_padding);
  const auto make_key = [&] {
    const std::size_t number = random() % 3000;
    return fmt::format("{:04}", number) + std::string(number * 7919 % (max_key_padding + 1), 'k');
  };
  MemoryPageSource source;
  std::map<std::string, std::string> expected;
  for (int step = 1; step <= 12'000; ++step) {
    const std::string key = make_key();
    if (random() % 4 == 0) {
      ASSERT_EQ(erase_entry(source, kTree, key).value(), expected.erase(key) == 1);
    } else {
      const std::size_t max_size = random() % 8 == 0 ? kMaxEntryBytes - key.size() : 3;
      const std::string value(random() % (max_size + 1), static_cast<char>(random()));
      ASSERT_EQ(store_entry(source, kTree, key, value, OnExistingKey::kReplace).value(),
                expected.insert_or_assign(key, value).second);
    }
    if (step % 211 == 1) {
      std::map<std::string, std::string> batch;
      for (std::size_t count = random() % 300; count > 0; --count) {
        batch[make_key()] = std::string(random() % 40, 'v');
      }
      std::vector<std::string_view> keys;
      std::vector<std::string_view> values;
      for (const auto& [batch_key, value] : batch) {
        keys.push_back(batch_key);
        values.push_back(expected[batch_key] = value);
      }
      ASSERT_TRUE(store_sorted_entries(source, kTree, keys, values, /*new_stamp=*/{},
                                       step % 2 == 0 ? LeafFill::kFull : LeafFill::kWithReserve));
    }
    if (step % 500 == 0) source.post_splits();
    if (step % 700 == 0) source.merge_underfull_leaves();
    if (step % 50 == 0) ASSERT_TRUE(split_at_key(source, kTree, make_key()));
    if (step % 97 != 0) continue;
    const std::string end = std::max(key, make_key());
    Entries range(expected.lower_bound(key), expected.lower_bound(end));
    ASSERT_EQ(scan(source, {key, end}, ScanDirection::kForward), range);
    std::ranges::reverse(range);
    ASSERT_EQ(scan(source, {key, end}, ScanDirection::kBackward), range);
  }
  EXPECT_EQ(scan(source, {}, ScanDirection::kBackward),
            Entries(expected.rbegin(), expected.rend()));

  for (const auto& [id, redo] : source.redo) {
    Page replica;
    ASSERT_TRUE(apply_redo(replica, redo));
    ASSERT_EQ(encode_page_image(replica), encode_page_image(*source.pages.at(id)));
  }
}

INSTANTIATE_TEST_SUITE_P(KeyPaddings, BtreeRandomTest, testing::Values(0, 100, kMaxKeyBytes - 4));

TEST(BtreeTest, InterleavedAscendingRunsFillTheirPages) {
  constexpr int kRunCount = 10;
  constexpr int kRowCount = 3000;
  const std::string value(90, 'v');
  MemoryPageSource source;
  for (int row = 0; row < kRowCount; ++row) {
    for (int run = 0; run < kRunCount; ++run) {
      put(source, fmt::format("{}{:05}", run, row), value);
    }
    source.post_splits();
  }
  const std::size_t bytes = (Page::kEntryOverhead + 6 + value.size()) * kRunCount * kRowCount;
  EXPECT_LT(source.pages.size() * Page::kCapacity, bytes * 11 / 10);
}

TEST(BtreeTest, SortedLoadWithReserveLeavesRoomForLaterInsertions) {
  constexpr int kRowCount = 20'000;
  constexpr std::size_t kStepSize = 50;
  std::vector<std::string> loaded_keys;
  for (int row = 0; row < kRowCount; ++row) {
    loaded_keys.push_back(fmt::format("{:012}0", row));
  }
  const std::vector<std::string_view> keys(loaded_keys.begin(), loaded_keys.end());
  const std::vector<std::string_view> values(kStepSize, "");
  MemoryPageSource source;
  for (std::span rest = keys; !rest.empty(); rest = rest.subspan(kStepSize)) {
    ASSERT_TRUE(store_sorted_entries(source, kTree, rest.first(kStepSize), values, /*new_stamp=*/{},
                                     LeafFill::kWithReserve));
    source.post_splits();
  }
  const std::size_t page_count = source.pages.size();
  const std::size_t bytes = (Page::kEntryOverhead + keys[0].size()) * kRowCount;
  EXPECT_LT(page_count * Page::kCapacity, bytes * 6 / 5);

  for (int row = 0; row < kRowCount; row += 12) {
    put(source, fmt::format("{:012}1", row), "");
  }
  EXPECT_EQ(source.pages.size(), page_count);
}

TEST(BtreeTest, HeightIsLogarithmicForLongKeysInAnyOrder) {
  constexpr int kRowCount = 1024;
  const std::map<std::string, int (*)(int)> orders = {
      {"ascending", [](int row) { return row; }},
      {"descending", [](int row) { return kRowCount - row; }},
      {"converging", [](int row) { return row % 2 == 0 ? row : 2 * kRowCount - row; }},
      {"ascending below other keys", [](int row) { return row < 64 ? kRowCount + row : row; }}};
  for (const std::size_t key_bytes : {std::size_t{1400}, std::size_t{1700}, kMaxKeyBytes}) {
    for (const auto& [name, get_number] : orders) {
      MemoryPageSource source;
      for (int row = 0; row < kRowCount; ++row) {
        put(source, fmt::format("{:0{}}", get_number(row), key_bytes), "");
        source.post_splits();
        if (source.pages.at(kTree)->get_level() > 10) break;
      }
      EXPECT_LE(source.pages.at(kTree)->get_level(), 10) << name << ", key_bytes " << key_bytes;
      EXPECT_EQ(scan(source, {}, ScanDirection::kBackward).size(), kRowCount);
    }
  }
}

TEST(BtreeTest, SearchReportsAnUnpostedSplitUntilItIsPosted) {
  MemoryPageSource source;
  for (int row = 0; source.splits.empty(); ++row) {
    put(source, fmt::format("{:05}", row), std::string(500, 'v'));
  }
  ASSERT_TRUE(find_position(source, kTree, "99999"));
  EXPECT_EQ(source.missing, source.splits);

  source.post_splits();
  source.missing.clear();
  ASSERT_TRUE(find_position(source, kTree, "99999"));
  EXPECT_TRUE(source.missing.empty());
}

TEST(BtreeTest, LongScanPrefetchesTheLeavesOfItsRangeOnly) {
  MemoryPageSource source;
  for (int row = 0; row < 20'000; ++row) {
    put(source, fmt::format("{:05}", row), std::string(500, 'v'));
    source.post_splits();
  }
  for (const ScanDirection direction : {ScanDirection::kForward, ScanDirection::kBackward}) {
    source.prefetched.clear();
    scan(source, {.begin = "05000", .end = "05020"}, direction);
    EXPECT_TRUE(source.prefetched.empty());

    scan(source, {.begin = "05000", .end = "15000"}, direction);
    std::size_t row_count = 0;
    for (const PageId id : source.prefetched) {
      const Page& leaf = *source.pages.at(id);
      EXPECT_GT(leaf.get_high_key(), "05000");
      EXPECT_LE(leaf.get_key(0), "15000");
      row_count += leaf.get_entry_count();
    }
    EXPECT_GT(row_count, 9900);
  }
}

TEST(BtreeTest, CursorReturnsEachKeyOnceWhileItsUpdatesSplitPages) {
  MemoryPageSource source;
  for (int row = 0; row < 2000; ++row) {
    put(source, fmt::format("{:05}", row), "short");
  }
  int row_count = 0;
  TreeCursor cursor(source, kTree, {}, ScanDirection::kForward);
  for (; cursor.advance([](const PageHandle&) {}).value(); ++row_count) {
    ASSERT_EQ(cursor.get_key(), fmt::format("{:05}", row_count));
    put(source, cursor.get_key(), std::string(300, 'v'));
  }
  EXPECT_EQ(row_count, 2000);
}

TEST(BtreeTest, MergesFreeThePagesOfErasedRowsAtEveryLevel) {
  MemoryPageSource source;
  const auto make_key = [](int row) { return fmt::format("{:0400}", row); };
  for (int row = 0; row < 20'000; ++row) {
    put(source, make_key(row), "value");
    source.post_splits();
  }
  for (int row = 0; row < 19'999; ++row) {
    ASSERT_TRUE(erase_entry(source, kTree, make_key(row)).value());
  }
  source.merge_underfull_leaves();

  const auto live_count =
      std::ranges::count_if(source.pages, [](const auto& page) { return !is_freed(*page.second); });
  EXPECT_EQ(live_count, source.pages.at(kTree)->get_level() + 1);
  EXPECT_EQ(scan(source, {}, ScanDirection::kForward), (Entries{{make_key(19'999), "value"}}));
}

// Each character is the value of the row whose key is its index. A space is an absent row.
Page make_page(std::string_view rows) {
  Page page;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    if (rows[index] == ' ') continue;
    page.insert_entry(page.get_entry_count(), std::to_string(index), rows.substr(index, 1));
  }
  return page;
}

using Keys = std::vector<std::string>;

Keys isolate(std::string_view base, std::string_view changed) {
  return find_isolating_keys(make_page(base), make_page(changed));
}

TEST(ContentionSplitTest, IsolatesTheChangedRow) {
  EXPECT_EQ(isolate("aaaaa", "aabaa"), (Keys{"2", "3"}));
  EXPECT_EQ(isolate("aaaaa", "baaaa"), Keys{"1"});
  EXPECT_EQ(isolate("aaaaa", "aaaab"), Keys{"4"});
  EXPECT_EQ(isolate("a  a", "ab a"), (Keys{"1", "3"}));
  EXPECT_EQ(isolate("a", "b"), Keys());
}

TEST(ContentionSplitTest, IgnoresTheHeadOfAQueue) {
  EXPECT_EQ(isolate("aaa", " aa"), Keys());
  EXPECT_EQ(isolate("aa a", " aaa"), Keys());
}

TEST(ContentionSplitTest, LeavesAppendsAndRowsWrittenTogether) {
  EXPECT_EQ(isolate("aaa", "aaab"), Keys());
  EXPECT_EQ(isolate("aaa", "bab"), Keys());
}

TEST(ContentionSplitTest, DividesALeafEvenly) {
  EXPECT_EQ(find_dividing_keys(make_page("aaaaaaaaa"), 3), (Keys{"3", "6"}));
  EXPECT_EQ(find_dividing_keys(make_page("aaa"), 8), (Keys{"1", "2"}));
  EXPECT_EQ(find_dividing_keys(make_page(""), 8), Keys());
}

TEST(BtreeTest, SameSizeUpdateLogsOnlyTheChangedBytes) {
  MemoryPageSource source;
  std::string value(1000, 'v');
  put(source, "key", value);
  source.redo.clear();
  value[500] = 'x';
  put(source, "key", value);
  EXPECT_LT(source.redo.at(kTree).size(), 10);
}

TEST(BtreeTest, OversizedEntriesAreRefused) {
  MemoryPageSource source;
  for (const auto& [key_bytes, value_bytes] :
       {std::pair(kMaxKeyBytes + 1, std::size_t{0}), std::pair(std::size_t{1}, kMaxEntryBytes)}) {
    const Result<bool> result = store_entry(source, kTree, std::string(key_bytes, 'k'),
                                            std::string(value_bytes, 'v'), OnExistingKey::kKeep);
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error()->code, ErrorCode::kProgramLimitExceeded);
  }
}

TEST(RangeEstimateTest, IsProportionalToTheLeavesOfTheRange) {
  constexpr int kKeyCount = 20'000;
  // Long keys make the tree four levels deep.
  const auto make_long_key = [](int number) { return fmt::format("{:0400}", number); };
  MemoryPageSource source;
  EXPECT_EQ(estimate_leaf_count(source, kTree, {}).value(), 0);
  for (int index = 0; index < kKeyCount; ++index) {
    ASSERT_TRUE(store_entry(source, kTree, make_long_key(index * 7919 % kKeyCount), "",
                            OnExistingKey::kKeep));
    source.post_splits();
  }
  const auto leaf_count = static_cast<double>(std::ranges::count_if(
      source.pages, [](const auto& entry) { return entry.second->is_leaf(); }));
  for (const int key_count : {0, 100, 1000, 15'000}) {
    const KeyRange range{make_long_key(3000), make_long_key(3000 + key_count)};
    const double expected = leaf_count * key_count / kKeyCount;
    EXPECT_NEAR(estimate_leaf_count(source, kTree, range).value(), expected, expected / 2);
  }
}

}  // namespace
}  // namespace quorate
