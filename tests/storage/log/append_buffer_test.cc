#include "storage/log/append_buffer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace quorate {
namespace {

using testing::ElementsAre;

constexpr std::size_t kMaxBytes = 25'000;

AppendRequest make_append(LogIndex index, std::size_t attempt_bytes) {
  return {.entry = {.header = {.position = {.epoch = 1, .index = index}},
                    .attempts = std::string(attempt_bytes, 'x')}};
}

std::vector<LogIndex> drain_indexes(AppendBuffer& buffer) {
  std::vector<LogIndex> indexes;
  while (!buffer.is_empty()) {
    indexes.push_back(buffer.pop_first().entry.header.position.index);
  }
  return indexes;
}

TEST(AppendBufferTest, DropsTheLowestPositionsBeyondTheByteLimit) {
  AppendBuffer buffer(kMaxBytes);
  for (const LogIndex index : {3, 2, 4, 4, 5}) {
    buffer.insert(make_append(index, 10'000));
  }
  EXPECT_THAT(drain_indexes(buffer), ElementsAre(4, 5));
}

TEST(AppendBufferTest, KeepsOneAppendAboveTheByteLimit) {
  AppendBuffer buffer(kMaxBytes);
  buffer.insert(make_append(1, 10));
  buffer.insert(make_append(2, 2 * kMaxBytes));
  EXPECT_THAT(drain_indexes(buffer), ElementsAre(2));
}

}  // namespace
}  // namespace quorate
