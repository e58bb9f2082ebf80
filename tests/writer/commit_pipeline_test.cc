#include "writer/commit_pipeline.h"

#include <gtest/gtest.h>

#include "page/redo.h"
#include "tests/support/manual_event_loop.h"

namespace quorate {
namespace {

constexpr PageId kPage{1};
constexpr Epoch kEpoch = 1;
constexpr Slot kOtherSlot = 1;

Topology make_topology() {
  Topology topology;
  for (std::uint16_t index = 0; index < kReplicaCount; ++index) {
    topology.nodes.push_back(
        {.id = NodeId{index}, .zone = static_cast<std::uint8_t>(index % kZoneCount)});
  }
  topology.nodes.push_back({.id = NodeId{kReplicaCount}, .slot = 0});
  return topology;
}

// The test plays the storage nodes and the rest of the writer.
class CommitPipelineTest : public testing::Test, private Network, private CommitPipeline::Host {
 protected:
  CommitPipelineTest() {
    context_.adopt_membership(create_initial_membership(make_topology()));
    cache_.begin_load(kPage);
    cache_.finish_load(kPage, CommittedPage{.image = create_empty_page()});
    pipeline_.start_epoch({.position = {kEpoch, 1}}, /*previous_process_time=*/0);
    loop_.run_until_idle();
    report_durable(kReplicaCount);
  }

  AttemptRef submit_write(PageVersion base_version, const AttemptRef& predecessor = nullptr) {
    WriteSet write_set{.start = start_};
    write_set.pages.push_back(
        {.page = kPage, .tree = kPage, .base_version = base_version, .image = create_empty_page()});
    if (predecessor) write_set.predecessors.push_back({predecessor});
    AttemptRef attempt = pipeline_.try_submit(std::make_shared<Attempt>(std::move(write_set)));
    loop_.advance(kTickInterval);
    return attempt;
  }

  // Inserts key, which must be the lowest so far, into the newest version of the page.
  AttemptRef submit_insertion(std::string_view key) {
    const auto used_keys = std::make_shared<UsedKeys>();
    used_keys->add_key(kPage, key);
    WriteSet write_set{.start = start_, .used_keys = used_keys};
    PageAccess write{.page = kPage, .tree = kPage, .image = create_empty_page()};
    if (const UndecidedAccess* const newest = pipeline_.get_undecided().find_newest_write(kPage)) {
      write_set.predecessors.push_back(newest->make_predecessor(kPage));
      write.base_version = newest->page->base_version + 1;
      write.image = newest->page->image;
    }
    write.base_image = write.image;
    PageEditor(make_exclusive(write.image), write.redo).apply(InsertEntry{.key = key});
    write_set.pages.push_back(std::move(write));
    return pipeline_.try_submit(std::make_shared<Attempt>(std::move(write_set)));
  }

  void accept_attempt(const Attempt& attempt, std::uint16_t replica_count) {
    for (std::uint16_t index = 0; index < replica_count; ++index) {
      pipeline_.handle(NodeId{index},
                       VoteReply{.epoch = kEpoch, .acceptances = {attempt.get_sequence()}});
    }
    loop_.advance(kTickInterval);
  }

  void report_durable(std::uint16_t replica_count) {
    const LogStatusReport report{{.promised_epoch = kEpoch, .last = last_appended_}};
    for (std::uint16_t index = 0; index < replica_count; ++index) {
      for (LogEntry& entry : pipeline_.handle(NodeId{index}, report)) {
        EXPECT_TRUE(pipeline_.apply_entry(0, entry));
      }
    }
  }

  bool apply_foreign_write() {
    LogEntry entry{.header = {.position = {kEpoch, 1}},
                   .attempts = encode(AttemptRecords{.records = {{.page = kPage}}})};
    return pipeline_.apply_entry(kOtherSlot, entry);
  }

  ManualEventLoop loop_;
  NodeContext context_{make_topology(), NodeId{kReplicaCount}, loop_, *this,
                       [this] { pipeline_.handle_membership_change(); }};
  BatchTimer batch_timer_{loop_};
  SnapshotRegistry snapshots_{loop_};
  PageCache cache_{loop_, 8 * kPageBytes, snapshots_};
  CommitPipeline pipeline_{context_, batch_timer_, /*slot=*/0, cache_, *this};
  ExecutionStart start_ = pipeline_.get_execution_start();
  LogPosition last_appended_;

 private:
  void set_receiver(MessageReceiver& /*receiver*/) override {}
  void send(NodeId /*destination*/, std::string_view message) override {
    const Packet packet = decode<Packet>(message).value();
    if (const auto* const request = std::get_if<AppendRequest>(&packet.message)) {
      last_appended_ = request->entry.header.position;
    }
  }

  [[nodiscard]] const Snapshot& get_applied_snapshot() const override { return snapshot_; }
  [[nodiscard]] bool is_consistent() const override { return true; }
  void fetch_entries_through(EntryId /*entry*/) override {}
  void handle_attempt_changes() override {}

  Snapshot snapshot_;
};

TEST_F(CommitPipelineTest, CommitNeedsFourAcceptancesAndThenFourDurableCopies) {
  const AttemptRef attempt = submit_write(0);
  accept_attempt(*attempt, 3);
  EXPECT_TRUE(attempt->is_voting());
  accept_attempt(*attempt, 4);
  EXPECT_EQ(attempt->get_log_index(), last_appended_.index);
  report_durable(3);
  EXPECT_FALSE(attempt->has_result());
  report_durable(4);
  EXPECT_TRUE(attempt->is_committed());
  EXPECT_EQ(cache_.find_version(kPage)->version, 1);
}

TEST_F(CommitPipelineTest, WriteSetMustFollowTheUndecidedVersion) {
  const AttemptRef first = submit_write(0);
  const AttemptRef stale = submit_write(0);
  ASSERT_TRUE(stale->is_aborted());
  EXPECT_EQ(stale->get_abort_reason().page, kPage);
  EXPECT_TRUE(submit_write(1, first)->is_voting());
}

TEST_F(CommitPipelineTest, SpilledPageNeedsAKnownVersionWithoutAnUndecidedWrite) {
  const auto submit_private_write = [&](PageId page, PageVersion base_version) {
    WriteSet write_set{.start = start_};
    write_set.pages.push_back({.page = page,
                               .tree = page,
                               .base_version = base_version,
                               .is_private = true,
                               .image = create_empty_page()});
    return pipeline_.try_submit(std::make_shared<Attempt>(std::move(write_set)));
  };
  EXPECT_TRUE(submit_private_write(PageId{2}, /*base_version=*/0)->is_voting());
  EXPECT_TRUE(submit_private_write(PageId{3}, /*base_version=*/1)->is_aborted());
  ASSERT_TRUE(apply_foreign_write());
  EXPECT_TRUE(submit_write(1)->is_voting());
  EXPECT_TRUE(submit_private_write(kPage, /*base_version=*/1)->is_aborted());
}

TEST_F(CommitPipelineTest, AcceptedAttemptWaitsForItsPredecessorAndAbortsWithIt) {
  const AttemptRef first = submit_write(0);
  const AttemptRef second = submit_write(1, first);
  accept_attempt(*second, kReplicaCount);
  EXPECT_TRUE(second->is_voting());
  pipeline_.abort_attempt(*first, AbortCause::kInterrupted);
  EXPECT_EQ(second->get_abort_reason().cause, AbortCause::kPredecessorAborted);
}

TEST_F(CommitPipelineTest, OnlyASuccessorAboveTheFenceIsKept) {
  const AttemptRef loser = submit_insertion("c");
  const AttemptRef below_fence = submit_insertion("b");
  pipeline_.create_fence(NodeId{0});
  const AttemptRef above_fence = submit_insertion("a");
  pipeline_.abort_attempt(*loser, AbortCause::kInterrupted);
  EXPECT_TRUE(below_fence->is_aborted());
  EXPECT_TRUE(above_fence->is_voting());
  EXPECT_EQ(above_fence->pages.front().image->get_entry_count(), 1);
}

TEST_F(CommitPipelineTest, ExecutionThatReadAVersionBeforeItsRebuildIsRefused) {
  const AttemptRef loser = submit_insertion("b");
  submit_insertion("a");
  const WriteSet write_set{
      .start = start_,
      .predecessors = {
          pipeline_.get_undecided().find_newest_write(kPage)->make_predecessor(kPage)}};
  EXPECT_FALSE(pipeline_.validate_write_set(write_set));
  pipeline_.abort_attempt(*loser, AbortCause::kInterrupted);
  EXPECT_TRUE(write_set.predecessors.front().is_voting());
  EXPECT_TRUE(pipeline_.validate_write_set(write_set));
}

TEST_F(CommitPipelineTest, ForeignWriteAbortsAVotingAttempt) {
  const AttemptRef attempt = submit_write(0);
  EXPECT_TRUE(apply_foreign_write());
  EXPECT_EQ(attempt->get_abort_reason().conflicting_slot, kOtherSlot);
}

TEST_F(CommitPipelineTest, OnlyTheLogDecidesAnAppendedAttempt) {
  const AttemptRef attempt = submit_write(0);
  accept_attempt(*attempt, kQuorum);
  EXPECT_FALSE(apply_foreign_write());
  pipeline_.end_epoch();
  EXPECT_FALSE(attempt->has_result());

  LogEntry marker{.header = {.position = {kEpoch + 1, attempt->get_log_index()}}};
  EXPECT_TRUE(pipeline_.apply_entry(0, marker));
  EXPECT_EQ(attempt->get_abort_reason().cause, AbortCause::kWriterRecovered);
  EXPECT_EQ(submit_write(1)->get_abort_reason().cause, AbortCause::kWriterRecovered);
}

TEST_F(CommitPipelineTest, SchemaChangeAbortsAndRefusesOlderWork) {
  const AttemptRef attempt = submit_write(0);
  LogEntry change{.header = {.position = {kEpoch, 1}, .altered_trees = {kPage}}};
  EXPECT_TRUE(pipeline_.apply_entry(kOtherSlot, change));
  EXPECT_EQ(attempt->get_abort_reason().cause, AbortCause::kSchemaChanged);
  EXPECT_EQ(submit_write(0)->get_abort_reason().cause, AbortCause::kSchemaChanged);
}

}  // namespace
}  // namespace quorate
