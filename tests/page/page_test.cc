#include "page/page.h"

#include <gtest/gtest.h>

#include <random>
#include <set>
#include <string>

namespace quorate {
namespace {

// Few distinct bytes, including zero, make keys that share their first word or only pad it.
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

}  // namespace
}  // namespace quorate
