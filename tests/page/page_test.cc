#include "page/page.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>
#include <string>
#include <thread>
#include <vector>

namespace quorate {
namespace {

// Few distinct bytes, including zero, make keys that share their head or only pad it.
std::string generate_key(std::mt19937& random) {
  constexpr std::string_view kBytes("\0\x01\xFF", 3);
  std::string key(random() % 12, '\0');
  for (char& byte : key) {
    byte = kBytes[random() % kBytes.size()];
  }
  return key;
}

TEST(PageTest, SearchOfACopyAgreesWithAnOrderedSetAtEveryEntryCount) {
  std::mt19937 random(1);  // NOLINT(*-msc32-c, *-msc51-cpp): reproducible.
  std::set<std::string> keys;
  Page page;
  while (page.get_free_bytes() > 32) {
    const std::string key = generate_key(random);
    const auto [position, is_new] = keys.insert(key);
    const std::size_t expected_index = std::distance(keys.begin(), position);
    ASSERT_EQ(Page(page).find_lower_bound(key), expected_index);
    if (is_new) page.insert_entry(expected_index, key, "");
    ASSERT_EQ(page.find_lower_bound(key), expected_index);
  }
}

struct ModelledPage {
  PageRef page = create_empty_page();
  std::map<std::string, std::string> entries;
};

// Inserts, erases or patches one entry.
void change_randomly(ModelledPage& version, const std::string& prefix, std::mt19937& random) {
  Page& page = make_exclusive(version.page);
  const std::string key = prefix + generate_key(random).substr(0, 4);
  const std::size_t index = page.find_lower_bound(key);
  const auto entry = version.entries.find(key);
  const char byte = static_cast<char>(random());
  if (entry == version.entries.end()) {
    const std::string value(1 + random() % 200, byte);
    if (Page::kEntryOverhead + key.size() + value.size() > page.get_free_bytes()) return;
    page.insert_entry(index, key, version.entries[key] = value);
  } else if (random() % 4 == 0) {
    page.erase_entry(index);
    version.entries.erase(entry);
  } else {
    const std::size_t offset = random() % entry->second.size();
    page.patch_value(index, offset, {&byte, 1});
    entry->second[offset] = byte;
  }
}

class PageThreadingTest : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(IsConcurrent, PageThreadingTest, testing::Bool());

TEST_P(PageThreadingTest, VersionsThatShareCellsDoNotSeeEachOthersChanges) {
  const PageThreading threading(/*is_concurrent=*/GetParam());
  std::mt19937 random(1);  // NOLINT(*-msc32-c, *-msc51-cpp): reproducible.
  for (const std::string& prefix : {std::string(), std::string(40, 'p')}) {
    std::vector<ModelledPage> versions(4);
    for (int step = 0; step < 5000; ++step) {
      ModelledPage& changed = versions[random() % versions.size()];
      if (random() % 4 == 0) changed = versions[random() % versions.size()];
      change_randomly(changed, prefix, random);
      for (const auto& [page, entries] : versions) {
        ASSERT_EQ(page->get_entry_count(), entries.size());
        for (std::size_t index = 0; const auto& [key, value] : entries) {
          ASSERT_EQ(page->find_lower_bound(key), index);
          ASSERT_EQ(page->get_value(index++), value);
        }
      }
    }
  }
}

TEST(PageTest, ThreadsChangeCopiesOfOnePageIndependently) {
  std::vector<PageRef> originals(2000);
  for (PageRef& original : originals) {
    original = create_empty_page();
    make_exclusive(original).insert_entry(0, "key", "original");
  }
  const auto change_copies = [&](std::string_view value) {
    std::vector<PageRef> copies = originals;
    for (PageRef& copy : copies) {
      make_exclusive(copy).patch_value(0, 0, value);
      for (int count = 0; count < 100; ++count) {
        make_exclusive(copy).insert_entry(1, "last", value);
      }
    }
    for (const PageRef& copy : copies) {
      for (std::size_t index = 0; index < copy->get_entry_count(); ++index) {
        ASSERT_EQ(copy->get_value(index), value);
      }
    }
  };
  std::thread other_thread(change_copies, "thread 1");
  change_copies("thread 0");
  other_thread.join();
  for (const PageRef& original : originals) {
    ASSERT_EQ(original->get_value(0), "original");
  }
}

}  // namespace
}  // namespace quorate
