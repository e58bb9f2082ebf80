#include "storage/log/commit_log.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

CommitLog make_log(std::initializer_list<Epoch> epochs) {
  CommitLog log;
  for (const Epoch epoch : epochs) {
    log.append({.header = {.position = {.epoch = epoch, .index = log.get_last().index + 1}}});
  }
  return log;
}

TEST(CommitLogTest, ChosenPositionOfTheSameEpochCoversAShorterLog) {
  CommitLog log = make_log({1, 2, 2});
  log.mark_chosen({.epoch = 2, .index = 7});
  EXPECT_EQ(log.get_chosen(), (LogPosition{2, 3}));
}

TEST(CommitLogTest, ChosenPositionOfAnotherEpochSaysNothingAboutTheLog) {
  CommitLog log = make_log({1, 1, 1});
  log.mark_chosen({.epoch = 2, .index = 3});
  log.mark_chosen({.epoch = 2, .index = 7});
  EXPECT_EQ(log.get_chosen(), LogPosition());
}

TEST(CommitLogTest, AppendReplacesTheSuffix) {
  CommitLog log = make_log({1, 1, 1});
  log.append({.header = {.position = {.epoch = 2, .index = 2}}});
  EXPECT_EQ(log.get_last(), (LogPosition{2, 2}));
  EXPECT_EQ(log.get_bytes(), make_log({1, 2}).get_bytes());
}

TEST(CommitLogTest, ByteLimitAppliesToChosenAndUnchosenEntries) {
  CommitLog log = make_log({1, 1, 1, 1, 1});
  log.mark_chosen({.epoch = 1, .index = 2});
  EXPECT_EQ(log.read_entries(0, 1, true).size(), 1);
  EXPECT_EQ(log.read_entries(2, 1, true).size(), 1);
  EXPECT_EQ(log.read_entries(0, 1'000'000, true).size(), 5);
  EXPECT_EQ(log.read_entries(0, 1'000'000, false).size(), 2);
}

TEST(CommitLogTest, TruncationKeepsTheSuffixAndASkipDropsIt) {
  CommitLog log = make_log({1, 1, 1, 1});
  log.mark_chosen({.epoch = 1, .index = 2});
  EXPECT_EQ(log.take_first_entry().header.position, (LogPosition{1, 1}));
  EXPECT_EQ(log.get_base().position, (LogPosition{1, 1}));
  EXPECT_EQ(log.get_last(), (LogPosition{1, 4}));

  log.skip_through({.position = {.epoch = 2, .index = 3}}, {});
  EXPECT_EQ(log.get_last(), (LogPosition{2, 3}));
  EXPECT_EQ(log.get_bytes(), 0);
}

}  // namespace
}  // namespace quorate
