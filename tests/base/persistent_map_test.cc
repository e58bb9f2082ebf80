#include "base/persistent_map.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <vector>

namespace quorate {
namespace {

TEST(PersistentMapTest, EveryVersionKeepsItsContents) {
  constexpr int kKeyCount = 200;
  std::mt19937 random(1);
  std::vector<std::pair<PersistentMap<int, int>, std::map<int, int>>> versions(1);
  for (int value = 1; value <= 2000; ++value) {
    auto [map, expected] = versions.back();
    const int key = static_cast<int>(random() % kKeyCount);
    if (random() % 3 == 0) {
      map.erase_key(key);
      expected.erase(key);
    } else {
      map.put_value(key, value);
      expected[key] = value;
    }
    versions.emplace_back(map, expected);
  }
  for (const auto& [map, expected] : versions) {
    std::vector<int> values;
    map.visit_values([&](int value) { values.push_back(value); });
    ASSERT_TRUE(std::ranges::equal(values, expected, {}, {},
                                   [](const auto& entry) { return entry.second; }));
    for (int key = 0; key < kKeyCount; ++key) {
      ASSERT_EQ(map.get_value_or_default(key), expected.contains(key) ? expected.at(key) : 0);
    }
  }
}

TEST(PersistentMapTest, ChangeCopiesALogarithmicNumberOfEntries) {
  const auto value = std::make_shared<int>();
  PersistentMap<int, std::shared_ptr<int>> map;
  for (int key = 0; key < 4096; ++key) {
    map.put_value(key, value);
  }
  auto copy = map;
  copy.erase_key(4095);
  EXPECT_LE(value.use_count(), 4096 + 20);
}

}  // namespace
}  // namespace quorate
