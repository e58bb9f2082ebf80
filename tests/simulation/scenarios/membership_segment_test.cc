// The pages of a node that starts or stops storing a segment (M2, M6).

#include "tests/simulation/scenarios/membership_scenario.h"

namespace quorate::simulation {
namespace {

// The new node stores the segment of kY, and becomes a learner of that of kX.
class LearnerTest : public MembershipScenario {
 protected:
  void SetUp() override {
    MembershipScenario::SetUp();
    commit(kWriterA, plan_increment({kX, kY, kZ}));
    promote(kOldNode, kNewNode, 1);
    publish();
    wait_until_ready({kNewNode});
    wait_until_checkpointed(get_cluster().get_storage_nodes());
  }

  void complete_learner() {
    add_learner(kOldNode, kNewNode, 0);
    publish();
    wait_until_complete(kNewNode);
  }

  std::optional<std::int64_t> read_after_promotion(RegisterId id) {
    run_for(500ms);
    promote(kOldNode, kNewNode);
    publish();
    wait_until_ready({kNewNode});
    return read_from_replica(kNewNode, id);
  }
};

TEST_F(LearnerTest, CopiesWhatItAppliedBeforeItStoredTheSegment) {
  complete_learner();
  EXPECT_EQ(read_after_promotion(kX), 1);
}

TEST_F(LearnerTest, AppliesAllRecordsOfAnAttemptThatWasVoting) {
  const RuleId no_votes = drop<VoteReply>(kAnyNode, kAnyNode);
  const RuleId no_appends = drop<AppendRequest>({kWriterA}, kAnyNode);
  const TransactionRecord& transaction = start(kWriterA, plan_increment({kX, kY}));
  wait_for_message<VoteReply>({kNewNode});
  remove_rule(no_votes);
  complete_learner();
  remove_rule(no_appends);

  EXPECT_EQ(wait_for_outcome(transaction), Outcome::kCommitted);
  EXPECT_EQ(read_after_promotion(kX), 2);
}

TEST_F(LearnerTest, AppliesAllRecordsOfAnEntryThatWasNotYetChosen) {
  const RuleId no_appends = drop<AppendRequest>({kWriterA}, kAnyNode);
  const TransactionRecord& transaction = start(kWriterA, plan_increment({kX, kY}));
  wait_for_message<AppendRequest>({kWriterA});
  complete_learner();
  remove_rule(no_appends);

  EXPECT_EQ(wait_for_outcome(transaction), Outcome::kCommitted);
  EXPECT_EQ(read_after_promotion(kX), 2);
}

TEST_F(LearnerTest, DoesNotBypassAnEntryThatDidNotConcernItBefore) {
  // No source has the entry in its page store when the learner copies.
  for (const NodeId source : get_other_storage({kNewNode})) {
    get_device_conditions(source).store_latency = 3s;
  }
  const RuleId no_entries = drop<FetchReply>(kAnyNode, {kNewNode});
  const RuleId no_notices = drop<CommitNotice>(kAnyNode, {kNewNode});
  commit(kWriterA, plan_increment({kX}));
  run_for(10ms);
  add_learner(kOldNode, kNewNode, 0);
  remove_rule(no_notices);
  publish();
  commit(kWriterA, plan_increment({kZ}));
  wait_until_complete(kNewNode);
  remove_rule(no_entries);

  EXPECT_EQ(read_after_promotion(kX), 2);
}

class ShortRetentionTest : public MembershipScenario {
 protected:
  void adjust_options(ClusterOptions& options) override {
    MembershipScenario::adjust_options(options);
    options.storage.log_retention_bytes = 1;
  }
};

TEST_F(ShortRetentionTest, ReportFromBeforeAPromotionIsNoCopyOfAnEntry) {
  for (const NodeId node : select_storage({0, 4, 5})) {
    get_device_conditions(node).store_latency = 5s;
  }
  commit(kWriterA, plan_increment({kX}));
  wait_until_checkpointed(select_storage({1, 2, 3, 6}));
  run_for(200ms);
  const std::size_t log_bytes = get_storage_status(get_storage_id(1)).log_bytes;
  ASSERT_GT(log_bytes, 0);

  drop<CheckpointReport>({kNewNode}, kAnyNode);
  drop<AppendRequest>(get_cluster().get_writers(), kAnyNode);
  promote(kOldNode, kNewNode);
  publish();
  run_for(500ms);
  EXPECT_EQ(get_storage_status(get_storage_id(1)).log_bytes, log_bytes);
}

// The directory would expose erased pages, so these tests check M6 without it.
class NoDirectoryScenario : public MembershipScenario {
 protected:
  void SetUp() override {
    MembershipScenario::SetUp();
    add_rule<Message>({kOldNode, kNewNode}, kAnyNode, [this](const Envelope& envelope) {
      erase_directory(envelope.sender);
      return true;
    });
    drop<PageComparison>(kAnyNode, kAnyNode);
  }
};

class SlowCheckpointTest : public NoDirectoryScenario {
 protected:
  void adjust_options(ClusterOptions& options) override {
    MembershipScenario::adjust_options(options);
    options.storage.checkpoint_interval = 5s;
  }
};

TEST_F(SlowCheckpointTest, SegmentIsNotErasedWhileACheckpointListsIt) {
  commit(kWriterA, plan_increment({kX}));
  wait_until_checkpointed({kOldNode});
  promote(kOldNode, kNewNode);
  publish();
  run_for(1s);

  // The node is assigned again before it has read its checkpoint.
  get_device_conditions(kOldNode).store_latency = 100ms;
  restart({kOldNode});
  promote(kNewNode, kOldNode);
  publish();
  wait_until_ready({kOldNode});
  EXPECT_EQ(read_from_replica(kOldNode, kX), 1);
}

// Each round retires a node during a read from its page store, which takes effect seconds later.
// The erasure overtakes that read unless it happens to queue behind it, hence the repetition.
class ErasureTest : public NoDirectoryScenario {
 protected:
  void retire_during_reads(absl::FunctionRef<void(NodeId source, NodeId target)> start_read) {
    commit(kWriterA, plan_increment({kX}));
    NodeId source = kOldNode;
    NodeId target = kNewNode;
    for (int round = 0; round < 12; ++round, std::swap(source, target)) {
      wait_until_ready({source});
      wait_until_checkpointed({source});
      run_for(1s);
      start_read(source, target);
      get_device_conditions(source) = {};
      promote(source, target);
      publish();
      run_for(5s);
    }
  }
};

TEST_F(ErasureTest, ErasedPageIsNotServed) {
  retire_during_reads([&](NodeId source, NodeId /*target*/) {
    restart({kWriterC});
    wait_until_ready({kWriterC});
    run_for(500ms);
    const RuleId other_replicas = drop<PageRequest>({kWriterC}, get_other_storage({source}));
    const RuleId slow_read = add_rule<PageRequest>({kWriterC}, {source}, [&](const Envelope&) {
      get_device_conditions(source).file_latency = 2s;
      return true;
    });
    start(kWriterC, make_interactive(plan_increment({}, {kX})));
    wait_until([&] { return get_device_conditions(source).file_latency == 2s; });
    run_for(2ms);
    remove_rules({other_replicas, slow_read});
  });
}

TEST_F(ErasureTest, ErasedSegmentIsNotOfferedAsACopy) {
  add_rule<CopyPagesReply>(kAnyNode, kAnyNode, [&](const Envelope& envelope) {
    const CopyPagesReply& reply = *envelope.get_if<CopyPagesReply>();
    if (reply.nonce == 0) {
      EXPECT_FALSE(reply.pages.empty());
    }
    return true;
  });
  retire_during_reads([&](NodeId source, NodeId target) {
    get_device_conditions(source).file_latency = 2s;
    const CopyPagesRequest request{.nonce = 0, .pages = {get_first_page(0), get_last_page(0)}};
    get_cluster().get_network().inject(
        target, source, encode(Packet{get_cluster().get_placement().get_id(), request}));
    run_for(2ms);
  });
}

}  // namespace
}  // namespace quorate::simulation
