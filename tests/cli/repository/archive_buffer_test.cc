#include "cli/repository/archive_buffer.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

class ArchiveBufferTest : public testing::Test {
 protected:
  void add_entry(Slot slot, Priority commit_time) {
    const LogIndex index = buffer_.get_received().at(slot).position.index + 1;
    buffer_.add_entry(slot,
                      {{.position = {0, index}}, encode(AttemptRecords{.priority = commit_time})});
  }

  void add_target(UnixTime time, LogIndex first_log_index, LogIndex second_log_index) {
    buffer_.add_target(time, {{{0, first_log_index}, {0, second_log_index}}});
  }

  std::string release_entries() {
    buffer_.release_complete_entries();
    const Snapshot released = get_indexes(buffer_.get_released());
    return fmt::format("entries {} {}, time {}", released[0], released[1],
                       buffer_.get_complete_time());
  }

  ArchiveBuffer buffer_{ArchiveState()};
};

TEST_F(ArchiveBufferTest, HoldsACommitUntilAllEarlierOnesAreReceived) {
  add_target(10, 0, 1);
  add_entry(1, 12);
  EXPECT_EQ(release_entries(), "entries 0 0, time 0");
  add_target(20, 1, 2);
  add_entry(0, 11);
  add_entry(1, 21);
  EXPECT_EQ(release_entries(), "entries 1 1, time 10");
  add_target(30, 1, 2);
  EXPECT_EQ(release_entries(), "entries 1 2, time 30");
}

TEST_F(ArchiveBufferTest, IsNotCompleteWhileAForcedReleaseLacksEarlierCommits) {
  add_target(10, 0, 1);
  add_entry(1, 9);
  add_entry(1, 12);
  buffer_.release_all_entries();
  EXPECT_EQ(release_entries(), "entries 0 2, time 0");
  add_target(20, 1, 2);
  add_entry(0, 11);
  EXPECT_EQ(release_entries(), "entries 1 2, time 20");
}

}  // namespace
}  // namespace quorate
