#include "protocol/log_history.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace quorate {
namespace {

LogHistory make_history(std::initializer_list<Epoch> epochs, LogIndex chosen_index,
                        std::uint64_t random_number = 0) {
  LogHistory history;
  LogIndex index = 0;
  for (const Epoch epoch : epochs) {
    history.append_entry(
        {.position = {epoch, ++index}, .low_water_mark = make_first_sequence(random_number)});
  }
  history.chosen_index = chosen_index;
  return history;
}

TEST(LogHistoryTest, PrefixAndUnchosenEntriesDoNotConflict) {
  const LogHistory history = make_history({1, 1, 3, 3}, 4);
  EXPECT_FALSE(history.conflicts_with(make_history({1}, 1)));
  EXPECT_FALSE(history.conflicts_with(make_history({1, 1, 1, 2}, 2)));
}

TEST(LogHistoryTest, ChosenEntryWithTwoEpochsConflicts) {
  const LogHistory longer = make_history({1, 1, 1, 1, 3}, 5);
  const LogHistory shorter = make_history({1, 2}, 2).get_suffix(1);
  EXPECT_TRUE(longer.conflicts_with(shorter));
  EXPECT_TRUE(shorter.conflicts_with(longer));
}

TEST(LogHistoryTest, EpochWithTwoIdsConflicts) {
  EXPECT_TRUE(make_history({1, 1}, 2, 7).conflicts_with(make_history({1}, 0, 8)));
}

TEST(LogHistoryTest, EpochWithTwoIdsConflictsAfterManyEpochs) {
  LogHistory history = make_history({1}, 1, 7);
  for (Epoch epoch = 2; epoch <= 16'385; ++epoch) {
    history.append_entry({.position = {epoch, epoch}, .low_water_mark = make_first_sequence(7)});
  }
  const LogHistory old_history = make_history({1}, 1, 8);
  EXPECT_TRUE(history.conflicts_with(old_history));
  EXPECT_TRUE(old_history.conflicts_with(history));
  EXPECT_FALSE(history.contradicts(old_history));
  EXPECT_FALSE(history.conflicts_with(LogHistory()));
  EXPECT_FALSE(history.conflicts_with(history.get_suffix(1)));
}

// An expected failure: there are 65,534 epoch ids.
TEST(LogHistoryTest, EpochWithAnyTwoRandomNumbersConflicts) {
  const bool has_conflict = make_history({1}, 1, 7).conflicts_with(make_history({1}, 1, 65'541));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_conflict), "has_conflict");
}

TEST(LogHistoryTest, EntryOfAnEndedEpochProvesNothing) {
  EXPECT_FALSE(
      make_history({1}, 1).conflicts_with(make_entry_history({1, 1}, kEndedEpochSequence)));
}

}  // namespace
}  // namespace quorate
