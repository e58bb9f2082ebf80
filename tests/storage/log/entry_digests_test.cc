#include "storage/log/entry_digests.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

// Returns a log of chosen commits.
CommitLog make_log(LogIndex entry_count, Priority commit_time, MembershipVersion version = 1) {
  CommitLog log;
  for (LogIndex index = 1; index <= entry_count; ++index) {
    log.append({{.position = {1, index}, .kind = EntryKind::kCommit, .membership_version = version},
                encode(AttemptRecords{.sequence = index, .priority = commit_time})});
  }
  log.mark_chosen(log.get_last());
  return log;
}

DigestMatch compare_logs(const CommitLog& own, const CommitLog& other) {
  LogHistory history = other.get_history();
  history.entry_digests = create_entry_digests(other);
  return compare_entry_digests(own, history);
}

TEST(EntryDigestsTest, OnlyAnEqualEntryWithACommitTimeShowsTheSameCluster) {
  EXPECT_EQ(compare_logs(make_log(9, 100), make_log(5, 100)), DigestMatch::kSame);
  EXPECT_EQ(compare_logs(make_log(9, 100), make_log(5, 200)), DigestMatch::kConflict);
  EXPECT_EQ(compare_logs(make_log(9, 0), make_log(5, 0)), DigestMatch::kUnknown);
}

TEST(EntryDigestsTest, DroppedEntryConflictsOnlyByALaterMembership) {
  CommitLog log = make_log(9, 100);
  log.mark_chosen(log.get_header(8).position);
  while (log.get_base().position.index < 8) {
    log.take_first_entry();
  }
  EXPECT_EQ(compare_logs(log, make_log(5, 200)), DigestMatch::kUnknown);
  EXPECT_EQ(compare_logs(log, make_log(5, 200, /*version=*/2)), DigestMatch::kConflict);
}

}  // namespace
}  // namespace quorate
