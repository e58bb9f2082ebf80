#include "storage/log/durable_log.h"

#include <gtest/gtest.h>

#include "storage/log/wal_frame.h"

namespace quorate {
namespace {

LogEntryRecord make_entry_record(LogPosition previous, Epoch epoch) {
  return {.previous = previous, .entry = {.header = {.position = {epoch, previous.index + 1}}}};
}

// Holds entries 1 and 2 of epoch 1, followed by a gap in the WAL.
ReplayedLog make_log_with_gap() {
  ReplayedLog log;
  log.apply(make_entry_record({}, 1));
  log.apply(make_entry_record({1, 1}, 1));
  log.record_gap();
  return log;
}

TEST(ReplayedLogTest, EntriesBeforeALostOneAreKept) {
  ReplayedLog log = make_log_with_gap();
  log.apply(make_entry_record({1, 3}, 1));
  log.apply(LogStateRecord{.is_empty = false, .last_index = 4});

  EXPECT_FALSE(log.drop_disconnected_entries());
  EXPECT_EQ(log.entries.size(), 2);
}

TEST(ReplayedLogTest, GapMayHoldAPromise) {
  ReplayedLog log = make_log_with_gap();
  log.apply(make_entry_record({1, 2}, 1));

  EXPECT_FALSE(log.drop_disconnected_entries());
}

TEST(ReplayedLogTest, GapMayHoldAReplacementOfTheLastEntry) {
  ReplayedLog log = make_log_with_gap();
  log.apply(LogStateRecord{.is_empty = false, .last_index = 2});

  EXPECT_FALSE(log.drop_disconnected_entries());
}

TEST(ReplayedLogTest, LaterStateAndEntryShowThatTheGapHeldNothingNeeded) {
  ReplayedLog log = make_log_with_gap();
  log.apply(make_entry_record({1, 2}, 1));
  log.apply(LogStateRecord{.is_empty = false, .last_index = 3});

  EXPECT_TRUE(log.drop_disconnected_entries());
}

TEST(ReplayedLogTest, RewrittenEntriesReplaceThoseOfReleasedFiles) {
  for (const bool has_later_entry : {false, true}) {
    ReplayedLog log;
    log.record_gap();
    if (has_later_entry) log.apply(make_entry_record({1, 2}, 1));
    log.apply(RewrittenEntryRecord{make_entry_record({}, 1)});
    log.apply(RewrittenEntryRecord{make_entry_record({1, 1}, 1)});
    log.apply(LogStateRecord{.is_empty = false, .last_index = has_later_entry ? 3U : 2U});

    EXPECT_TRUE(log.drop_disconnected_entries());
    EXPECT_EQ(log.entries.size(), log.state.last_index);
  }
}

TEST(ReplayedLogTest, RewrittenEntryDoesNotConfirmALaterOneFromBeforeTheGap) {
  ReplayedLog log = make_log_with_gap();
  log.apply(RewrittenEntryRecord{make_entry_record({}, 1)});
  log.apply(LogStateRecord{.is_empty = false, .last_index = 2});

  EXPECT_FALSE(log.drop_disconnected_entries());
}

TEST(ReplayedLogTest, UnchosenMarkerAmongEpochStartsIsNoConflict) {
  const auto replay_starts = [](std::vector<LogPosition> positions) {
    ReplayedLog log;
    log.apply(EpochStartsRecord{.positions = std::move(positions)});
    return LogHistory{.epochs = log.epochs, .chosen_index = 200};
  };
  // This replica skipped to entry 200 while it had the unchosen marker of epoch 5.
  const LogHistory skipped = replay_starts({{4, 1}, {5, 100}, {6, 200}});
  const LogHistory peer = replay_starts({{4, 1}, {6, 100}});

  EXPECT_FALSE(skipped.conflicts_with(peer));
  EXPECT_TRUE(peer.conflicts_with(make_entry_history({4, 150}, /*low_water_mark=*/0)));
}

// Builds with version 2 drop the directory's write numbers, so they must not start on this data.
TEST(WalRecordTest, FrameHasAFormatVersionThatEarlierBuildsRefuse) {
  constexpr std::size_t kVersionOffset = 4;
  std::string frame(kWalFrameHeaderBytes, '\0');
  seal_wal_frame(frame, /*file_sequence=*/1, /*file_salt=*/1);
  EXPECT_GT(frame.at(kVersionOffset), 2);
}

TEST(WalRecordTest, DependencyEpochsFollowTheReleasedFieldsOfAHeader) {
  EntryHeader header{.position = {.epoch = 2, .index = 3}, .kind = EntryKind::kCommit};
  header.dependencies[1] = 4;
  std::string expected = encode(header);
  header.dependency_epochs.at(1) = 5;
  expected.at(2) = '\x42';
  expected += encode(header.dependency_epochs);
  ASSERT_EQ(encode(header), expected);

  const EntryHeader decoded = decode<EntryHeader>(expected).value();
  EXPECT_EQ(decoded.kind, EntryKind::kCommit);
  EXPECT_EQ(decoded.get_dependency(1), (LogPosition{.epoch = 5, .index = 4}));
}

TEST(WalRecordTest, ForcedRestartListKeepsItsStoredBytes) {
  const ForcedRestart restart{.last_positions = {{{.epoch = 2, .index = 4}}},
                              .boundary_epoch = 5,
                              .membership_version = 6,
                              .excluded_nodes = {NodeId{17}},
                              .id = 7};

  EXPECT_EQ(encode(WalRecord(ForcedRestartList{{restart}})),
            "\x03\x01\x02\x04" + std::string(30, '\0') + "\x05\x06\x01\x11\x07");
}

TEST(WalRecordTest, EpochStartsKeepTheirStoredBytes) {
  EXPECT_EQ(encode(WalRecord(EpochStartsRecord{2, {{.epoch = 3, .index = 5}}})),
            "\x04\x02\x01\x03\x05");
}

}  // namespace
}  // namespace quorate
