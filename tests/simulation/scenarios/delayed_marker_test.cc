// An election is overtaken between its grants and its marker.

#include "tests/simulation/scenarios/scenario.h"

namespace quorate::simulation {
namespace {

// Writer A's last entry is on nodes 0 and 1. Node 5 has obtained the next epoch from nodes 2 to 5,
// and its marker, which would replace that entry, is delayed. No replica copies, and no other
// election runs.
class DelayedMarkerTest : public Scenario {
 protected:
  static constexpr NodeId kCloser = get_storage_id(5);

  void SetUp() override {
    Scenario::SetUp();
    const Nodes holders = select_storage({0, 1});
    drop<AppendRequest>({kWriterA}, get_other_storage(holders));
    no_copies_ = hold<CopyLogReply>(kAnyNode, kAnyNode);
    transaction_ = &start(kWriterA, plan_increment({kX}));
    run_for(10ms);

    drop<Heartbeat>({kWriterA}, kAnyNode);
    drop<EpochRequest>({kWriterA}, kAnyNode);
    const std::vector<RuleId> election_rules = {
        drop<EpochRequest>(kAnyNode, holders),
        drop<EpochRequest>(get_other_storage({kCloser}), kAnyNode)};
    late_marker_ = hold<AppendRequest>({kCloser}, get_other_storage(holders));
    drop<AppendRequest>({kCloser}, holders);
    wait_for_message<AppendRequest>({kCloser});
    run_for(1ms);
    remove_rules(election_rules);
    no_elections_ = drop<EpochRequest>(kAnyNode, kAnyNode);
  }

  // Makes node 1 read every entry from replica. To keep replica from truncating, drop the
  // checkpoint reports to it.
  void rebuild_pages_from_log_of(NodeId replica) {
    const Nodes rebuilt = select_storage({1});
    drop<FetchRequest>(rebuilt, get_other_storage({replica}));
    wipe(rebuilt);
    restart(rebuilt);
    wait_until_ready(rebuilt);
  }

  const TransactionRecord* transaction_ = nullptr;
  RuleId no_copies_{};
  RuleId late_marker_{};
  RuleId no_elections_{};

 private:
  // Each reply carries one chosen entry, and each WAL file one frame.
  void adjust_options(ClusterOptions& options) override {
    options.storage.transfer_bytes = sizeof(LogEntry);
    options.storage.wal_file_bytes = kDiskBlockBytes;
  }
};

TEST_F(DelayedMarkerTest, EntryCopiedAfterALaterPromiseIsNotChosen) {
  remove_rule(no_copies_);
  run_for(300ms);
  EXPECT_NE(transaction_->outcome, Outcome::kCommitted);

  remove_rule(late_marker_);
  run_for(300ms);
  remove_rule(no_elections_);
  EXPECT_EQ(read_number(kWriterB, kX), 0);
}

TEST_F(DelayedMarkerTest, MarkerDoesNotReplaceAnEntryThatALaterEpochHasChosen) {
  // Nodes 0 to 3 close the log after the entry.
  const Nodes uninformed = select_storage({4, 5});
  drop<EpochRequest>(uninformed, kAnyNode);
  drop<EpochRequest>(kAnyNode, uninformed);
  drop<AppendRequest>(get_other_storage(uninformed), uninformed);
  add_rule<CopyLogReply>(kAnyNode, uninformed, [](const Envelope& envelope) {
    const CopyLogReply& reply = *envelope.get_if<CopyLogReply>();
    return reply.entries.size() == 1 && reply.entries.front().header.kind == EntryKind::kCommit;
  });
  remove_rule(no_elections_);
  wait_for_message<AppendRequest>(get_other_storage(uninformed));
  remove_rule(no_copies_);
  wait_for_message<LogStatusReport>({uninformed.front()}, [&](const LogStatusReport& report) {
    const LogIndex marker_index = get_cluster().get_observer().get_chosen_snapshot()[0];
    return report.status.slot == 0 && report.status.chosen.index + 1 == marker_index &&
           get_cluster().get_observer().get_last_chosen_header(0).kind == EntryKind::kCloseMarker;
  });

  remove_rule(late_marker_);
  run_for(100ms);
  EXPECT_EQ(read_number(kWriterB, kX), 1);
}

TEST_F(DelayedMarkerTest, ReplacedEntryDoesNotReturnWhenTheWalLosesItsReplacement) {
  drop<CheckpointReport>(kAnyNode, select_storage({0}));
  const NodeId holder = get_storage_id(0);
  auto& files = get_cluster().get_device(holder).image.files;
  const auto files_before_marker = files;
  remove_rule(late_marker_);
  run_for(10ms);
  const auto files_with_marker = files;
  remove_rule(no_elections_);
  remove_rule(no_copies_);
  crash({kWriterA});
  restart({kRivalOfA});
  commit(kRivalOfA, plan_increment({kY}));

  crash({holder});
  for (const auto& [name, contents] : files_with_marker) {
    const auto old_file = files_before_marker.find(name);
    if (old_file == files_before_marker.end() || old_file->second != contents) {
      files.at(name).front() ^= 1;
    }
  }
  restart({holder});
  wait_until_ready({holder});

  rebuild_pages_from_log_of(holder);
  EXPECT_EQ(read_number(kWriterB, kX), 0);
}

TEST_F(DelayedMarkerTest, ReplicaThatMissedTheMarkerAppendsNothingAfterTheReplacedEntry) {
  drop<CheckpointReport>(kAnyNode, select_storage({0}));
  const Nodes holders = select_storage({0, 1});
  const LogIndex entry_index = get_cluster().get_observer().get_chosen_snapshot()[0] + 1;
  add_rule<AppendRequest>(kAnyNode, holders, [=](const Envelope& envelope) {
    return envelope.get_if<AppendRequest>()->entry.header.position.index > entry_index;
  });
  drop<EpochRequest>(kAnyNode, holders);
  drop<EpochRequest>({kCloser}, kAnyNode);
  crash({kWriterA});
  remove_rule(no_elections_);
  wait_until([&] { return get_cluster().get_observer().get_chosen_snapshot()[0] == entry_index; });
  restart({kRivalOfA});
  commit(kRivalOfA, plan_increment({kY}));

  remove_rule(no_copies_);
  rebuild_pages_from_log_of(holders.front());
  EXPECT_EQ(read_number(kWriterB, kX), 0);
}

TEST_F(DelayedMarkerTest, LateCopyOfTheOldEntryDoesNotReplaceTheChosenMarker) {
  // Only node 5 learns that its marker is chosen.
  const RuleId no_gossip = drop<LogStatusReport>(kAnyNode, get_other_storage({kCloser}));
  crash({kWriterA});
  remove_rule(late_marker_);
  run_for(30ms);
  ASSERT_EQ(get_cluster().get_observer().get_last_chosen_header(0).kind, EntryKind::kCloseMarker);
  crash({kCloser});

  remove_rule(no_copies_);
  run_for(10ms);
  remove_rules({no_gossip, no_elections_});
  run_for(1s);
  EXPECT_EQ(read_number(kWriterB, kX), 0);
}

TEST_F(DelayedMarkerTest, WipedReplicasKeepTheirPromise) {
  remove_rule(no_copies_);
  wipe(select_storage({2, 3}));
  restart(select_storage({2, 3}));
  run_for(500ms);
  EXPECT_NE(transaction_->outcome, Outcome::kCommitted);

  remove_rule(late_marker_);
  run_for(300ms);
  remove_rule(no_elections_);
  EXPECT_EQ(read_number(kWriterB, kX), 0);
}

}  // namespace
}  // namespace quorate::simulation
