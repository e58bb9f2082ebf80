// The frames that commits need, and the reads that must not wait for delayed commit notices.

#include <set>

#include "tests/simulation/scenarios/scenario.h"

namespace quorate::simulation {
namespace {

constexpr std::size_t kCommitCount = 100;

class FrameCountTest : public Scenario {
 protected:
  // Returns the frames from sender to destination while writer A commits kCommitCount times.
  std::size_t count_frames(NodeId sender, NodeId destination, Duration pause) {
    std::set<Time> send_times;
    const RuleId rule = add_rule<Message>({sender}, {destination}, [&](const Envelope&) {
      send_times.insert(get_time());
      return true;
    });
    for (std::size_t count = 0; count < kCommitCount; ++count) {
      commit(kWriterA, plan_increment({kX}));
      run_for(pause);
    }
    remove_rule(rule);
    return send_times.size();
  }
};

TEST_F(FrameCountTest, CommitNoticesShareTheFramesOfLaterVotes) {
  // A vote request and an append per commit, and a few heartbeats.
  EXPECT_LT(count_frames(kWriterA, get_storage_id(0), 2ms), 2 * kCommitCount + kCommitCount / 5);
}

TEST_F(FrameCountTest, CommitsCauseNoFramesBetweenStorageNodes) {
  const Time start_time = get_time();
  const std::size_t frame_count = count_frames(get_storage_id(0), get_storage_id(1), 10ms);
  // The periodic gossip, and the reply to the peer's sync_logs request.
  const std::size_t interval_count =
      (get_time() - start_time) / (kTicksPerHeartbeat * kTickInterval) + 1;
  EXPECT_LE(frame_count, 2 * interval_count);
}

TEST_F(FrameCountTest, OverlappingSyncRoundsArePacedLikeBatches) {
  delay({kWriterA}, get_cluster().get_storage_nodes(), 8ms);
  // The writer learns the round trip from its votes.
  count_frames(kWriterA, get_storage_id(0), 0ms);
  std::size_t round_count = 0;
  const RuleId counter =
      add_rule<SyncRequest>({kWriterA}, select_storage({0}), [&](const Envelope&) {
        ++round_count;
        return true;
      });
  TransactionPlan strong_read = plan_increment({});
  strong_read.options.is_strong = true;
  for (int count = 0; count < 400; ++count) {
    start(kWriterA, strong_read);
    run_for(250us);
  }
  remove_rule(counter);
  // Four per round trip, instead of the eight that may be outstanding.
  EXPECT_NEAR(round_count, 50, 10);
}

TEST_F(FrameCountTest, PageReadDoesNotWaitForEntriesOnOtherPages) {
  commit(kWriterA, plan_increment({kX, kZ}));
  run_for(200ms);
  drop<CommitNotice>(kAnyNode, kAnyNode);
  drop<FetchReply>(kAnyNode, get_cluster().get_storage_nodes());
  commit(kWriterA, plan_increment({kX}));
  EXPECT_EQ(read_number(kWriterB, kZ), 1);
}

TEST_F(FrameCountTest, PageReadIncludesARecentEntryOnThePage) {
  run_for(200ms);
  commit(kWriterA, plan_increment({kX}));
  EXPECT_EQ(read_number(kWriterB, kX), 1);
}

class ShortLogTest : public Scenario {
 protected:
  void adjust_options(ClusterOptions& options) override { options.storage.log_retention_bytes = 1; }
};

TEST_F(ShortLogTest, PageReadIncludesARecentlySkippedEntry) {
  drop<ChosenEntry>(kAnyNode, {kWriterB});
  const RuleId fetch_rule = drop<FetchReply>(kAnyNode, {kWriterB});
  commit(kWriterA, plan_increment({kX}));
  commit(kWriterA, plan_increment({kZ}));
  run_for(2s);
  remove_rule(fetch_rule);
  EXPECT_EQ(read_number(kWriterB, kX), 1);
}

}  // namespace
}  // namespace quorate::simulation
