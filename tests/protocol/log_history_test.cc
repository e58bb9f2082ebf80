#include "protocol/log_history.h"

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

TEST(LogHistoryTest, EpochWithAnyTwoRandomNumbersConflicts) {
  EXPECT_TRUE(make_history({1}, 1, 7).conflicts_with(make_history({1}, 1, 65'541)));
  for (unsigned bit = 0; bit < 64; ++bit) {
    EXPECT_TRUE(make_history({1}, 1).conflicts_with(make_history({1}, 1, 1ULL << bit))) << bit;
  }
}

TEST(LogHistoryTest, EncodedMarkKeepsItsEpochId) {
  for (const std::uint64_t random_number : {7UL, 65'541UL, 0x123456789ABCDEF0UL, UINT64_MAX}) {
    const LowWaterMark mark = make_first_sequence(random_number);
    EXPECT_EQ(get_epoch_id(decode<LowWaterMark>(encode(mark)).value()), get_epoch_id(mark));
    // The encoding of earlier releases.
    EXPECT_EQ(encode(LowWaterMark(mark.low)), encode(mark.low));
    EXPECT_EQ(get_epoch_id(decode<LowWaterMark>(encode(mark.low)).value()), mark.low >> 48U);
  }
}

TEST(LogHistoryTest, EntryOfAnEndedEpochProvesNothing) {
  EXPECT_FALSE(
      make_history({1}, 1).conflicts_with(make_entry_history({1, 1}, kEndedEpochSequence)));
}

}  // namespace
}  // namespace quorate
