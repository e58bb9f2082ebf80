#include "protocol/chosen_tracker.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

constexpr LogPosition kEntry{.epoch = 2, .index = 9};
constexpr LogStatus kHolder{.promised_epoch = 2, .last = kEntry};

ChosenTracker make_tracker_with_three_holders() {
  ChosenTracker tracker;
  for (const std::size_t replica_index : {0U, 1U, 2U}) {
    tracker.record(replica_index, kHolder);
  }
  return tracker;
}

TEST(ChosenTrackerTest, FourthDistinctHolderMakesEntryChosen) {
  ChosenTracker tracker = make_tracker_with_three_holders();
  tracker.record(2, kHolder);
  ASSERT_EQ(tracker.get_chosen(), LogPosition());

  LogStatus longer = kHolder;
  longer.last.index = 12;
  tracker.record(3, longer);

  EXPECT_EQ(tracker.get_chosen(), kEntry);
}

TEST(ChosenTrackerTest, HolderThatPromisedALaterEpochDoesNotCount) {
  ChosenTracker tracker = make_tracker_with_three_holders();
  LogStatus sealed = kHolder;
  sealed.promised_epoch = 3;

  tracker.record(3, sealed);

  EXPECT_EQ(tracker.get_chosen(), LogPosition());
}

TEST(ChosenTrackerTest, HolderThatHasRestartedSinceDoesNotCount) {
  ChosenTracker tracker = make_tracker_with_three_holders();
  LogStatus informed = kHolder;
  informed.incarnations[0].start_count = 1;

  tracker.record(3, informed);
  tracker.record(0, kHolder);
  ASSERT_EQ(tracker.get_chosen(), LogPosition());

  tracker.record(0, informed);
  EXPECT_EQ(tracker.get_chosen(), kEntry);
}

}  // namespace
}  // namespace quorate
