// The order, the batches and the slots of the change feed (G1 to G6).

#include <gmock/gmock.h>

#include "base/probe.h"
#include "tests/simulation/scenarios/key_value_scenario.h"
#include "txn/feed/feed_batches.h"
#include "txn/feed/feed_reader.h"
#include "txn/feed/replication_slots.h"

namespace quorate::simulation {
namespace {

using testing::ElementsAre;

class ChangeFeedScenario : public KeyValueScenario {
 protected:
  static constexpr std::size_t kMaxLagBytes = 100'000;

  void adjust_options(ClusterOptions& options) override {
    options.engine.feed = {.max_slot_lag_bytes = kMaxLagBytes, .maintenance_interval = 2s};
  }

  // Stores changes in tree, and as the transaction's record.
  static TransactionPlan plan_change(TreeId tree, const std::string& changes) {
    return plan_one_shot([=](Transaction& transaction) {
      transaction.set_change_record(std::make_shared<ChangeRecord>(ChangeRecord{.bytes = changes}));
      return transaction.put(tree, "key", changes.substr(0, 10));
    });
  }

  template <typename T>
  T run_on(NodeId writer_id, absl::FunctionRef<Result<T>(TransactionRunner&)> script) {
    WriterProcess& writer = *get_cluster().find_writer(writer_id);
    std::optional<Result<T>> result;
    writer.clients.spawn([&] { result = script(*writer.engine.create_runner()); });
    wait_until([&] { return result.has_value(); });
    CHECK(*result, "{}", result->error()->message);
    return **result;
  }

  PendingBatch collect_batch(NodeId writer) {
    return run_on<PendingBatch>(writer, [](TransactionRunner& runner) -> Result<PendingBatch> {
      return collect_pending_batch(*TRY(runner.begin({.is_strong = true})));
    });
  }

  bool try_create_slot(const PendingBatch& batch) {
    bool is_appended = false;
    commit(kWriterC, plan_one_shot([&](Transaction& transaction) -> Result<void> {
             is_appended = TRY(try_append_batch(transaction, batch));
             if (!is_appended) return {};
             return insert_slot(transaction, {.name = "slot", .confirmed_lsn = batch.end_lsn});
           }));
    return is_appended;
  }

  void create_slot() { ASSERT_TRUE(try_create_slot(collect_batch(kWriterC))); }

  ReplicationSlot read_slot(NodeId writer = kWriterC) {
    return run_on<ReplicationSlot>(
        writer, [](TransactionRunner& runner) -> Result<ReplicationSlot> {
          return TRY(list_slots(*TRY(runner.begin({.is_strong = true})))).at(0);
        });
  }

  // Returns the changes after the position of the slot.
  std::vector<std::string> read_feed(NodeId writer) {
    std::vector<std::string> records;
    Lsn lsn = read_slot(writer).confirmed_lsn;
    run_on<bool>(writer, [&](TransactionRunner& runner) -> Result<bool> {
      const Lsn end_lsn = TRY(flush_feed(runner));
      const std::unique_ptr<Transaction> snapshot = TRY(runner.begin({}));
      while (lsn < end_lsn) {
        lsn = TRY(read_feed_batch(*snapshot, lsn, [&](const FeedRecord& record) -> Result<bool> {
          TRY(read_record_bytes(*snapshot, record,
                                [&, &bytes = records.emplace_back()](std::string_view part) {
                                  bytes += part;
                                  return Result<void>();
                                }));
          return true;
        }));
      }
      return true;
    });
    return records;
  }

  static std::uint64_t count_probe(std::string_view name) { return Probe::get_counts().at(name); }

  TreeId hot_ = get_tree(0);
  TreeId cold_ = get_tree(1);
};

TEST_F(ChangeFeedScenario, EveryWriterServesOverwritesInTheirOrder) {
  create_slot();
  const std::string large(30'000, 'x');
  commit(kWriterB, plan_change(hot_, "first"));
  commit(kWriterB, make_interactive(plan_change(hot_, large)));
  commit(kWriterA, plan_change(hot_, "third"));
  commit(kWriterB, plan_change(hot_, "fourth"));
  for (const NodeId writer : {kWriterC, kWriterA, kWriterB}) {
    EXPECT_THAT(read_feed(writer), ElementsAre("first", large, "third", "fourth"));
  }
}

TEST_F(ChangeFeedScenario, ConcurrentCommitsNeitherConflictNorGetLost) {
  constexpr std::size_t kCommitCount = 40;
  create_slot();
  // Registers fewer lanes than the concurrent commits need.
  commit(kWriterA, plan_change(hot_, "first"));
  std::vector<const TransactionRecord*> transactions;
  for (std::size_t index = 0; index < kCommitCount; ++index) {
    TransactionPlan plan = plan_change(get_tree(index), std::to_string(index));
    plan.options.max_retries = 0;
    transactions.push_back(&start(kWriterA, std::move(plan)));
  }
  for (const TransactionRecord* transaction : transactions) {
    EXPECT_EQ(wait_for_outcome(*transaction), Outcome::kCommitted);
  }
  EXPECT_EQ(read_feed(kWriterB).size(), kCommitCount + 1);
}

TEST_F(ChangeFeedScenario, UndecidedCommitOfADeadWriterIsNeverSent) {
  create_slot();
  commit(kWriterA, plan_change(hot_, "committed"));
  const RuleId rule = drop<AppendRequest>({kWriterA}, kAnyNode);
  start(kWriterA, plan_change(hot_, "undecided"));
  run_for(50ms);
  EXPECT_THAT(read_feed(kWriterB), ElementsAre("committed"));
  crash({kWriterA});
  remove_rule(rule);
  restart({kWriterA});
  wait_until_ready({kWriterA});
  commit(kWriterA, plan_change(hot_, "later"));
  EXPECT_THAT(read_feed(kWriterC), ElementsAre("committed", "later"));
}

// Writer B sees the page that writer A is about to commit, but none of the commits before it.
TEST_F(ChangeFeedScenario, RecordFollowsWhatItsSpeculationDependsOn) {
  create_slot();
  commit(kWriterA, plan_change(cold_, "a"));
  commit(kWriterB, plan_change(hot_, "b"));
  run_for(300ms);
  const std::vector rules = {hold<ChosenEntry>(kAnyNode, {kWriterB}),
                             hold<FetchReply>(kAnyNode, {kWriterB}),
                             hold<WatchReply>(kAnyNode, {kWriterB})};
  for (const char* changes : {"c", "d", "e"}) {
    commit(kWriterA, plan_change(cold_, changes));
  }
  const RuleId append_rule = hold<AppendRequest>({kWriterA}, kAnyNode);
  start(kWriterA, plan_one_shot([this](Transaction& transaction) -> Result<void> {
          return transaction.put(hot_, "key", TRY(read_key(transaction, cold_, "key")));
        }));
  run_for(10ms);
  const std::uint64_t speculation_count = count_probe("speculation.started");
  const TransactionRecord& dependent = start(kWriterB, plan_change(hot_, "f"));
  run_for(10ms);
  EXPECT_GT(count_probe("speculation.started"), speculation_count);
  remove_rule(append_rule);
  remove_rules(rules);
  EXPECT_EQ(wait_for_outcome(dependent), Outcome::kCommitted);
  EXPECT_THAT(read_feed(kWriterC), ElementsAre("a", "b", "c", "d", "e", "f"));
}

TEST_F(ChangeFeedScenario, BatchOfAnOutdatedSnapshotIsRefused) {
  commit(kWriterA, plan_change(hot_, "before"));
  const PendingBatch batch = collect_batch(kWriterC);
  commit(kWriterA, plan_change(hot_, "after"));
  run_on<Lsn>(kWriterB, flush_feed);
  EXPECT_FALSE(try_create_slot(batch));
}

TEST_F(ChangeFeedScenario, SlotCannotStartAtADiscardedPosition) {
  const PendingBatch empty_batch = collect_batch(kWriterC);
  commit(kWriterA, plan_change(hot_, "discarded"));
  run_for(6s);
  EXPECT_FALSE(try_create_slot(empty_batch));
}

TEST_F(ChangeFeedScenario, AbandonedSlotIsInvalidatedAndItsPagesAreFreed) {
  create_slot();
  const std::string changes(kMaxLagBytes * 2 / 3, 'x');
  commit(kWriterA, plan_change(hot_, changes));
  run_for(6s);
  EXPECT_THAT(read_feed(kWriterB), ElementsAre(changes));
  const std::uint64_t freed_page_count = count_probe("feed.freed_page");
  commit(kWriterA, plan_change(hot_, changes));
  run_for(10s);
  EXPECT_EQ(read_slot().invalidation, SlotInvalidation::kLagLimit);
  EXPECT_GE(count_probe("feed.freed_page") - freed_page_count, 2 * changes.size() / kPageBytes);
  const FeedStatus status = get_cluster().find_writer(kWriterA)->engine.get_status().feed;
  EXPECT_EQ(status.invalid_slot_count, 1);
  EXPECT_EQ(status.retained_bytes, 0);
}

TEST_F(ChangeFeedScenario, SlotOfAnotherHistoryIsInvalid) {
  create_slot();
  ReplicationSlot slot = read_slot();
  EXPECT_TRUE(slot.is_valid());
  ++slot.history_id;
  commit(kWriterA,
         plan_one_shot([&](Transaction& transaction) { return write_slot(transaction, slot); }));
  EXPECT_EQ(read_slot().invalidation, SlotInvalidation::kOtherHistory);
}

TEST_F(ChangeFeedScenario, AcquisitionSeesALaterCommittedPosition) {
  create_slot();
  const Lsn expected_lsn = read_slot(kWriterB).confirmed_lsn + 1;
  Lsn acquired_lsn = 0;
  TransactionPlan plan = plan_one_shot([&](Transaction& transaction) -> Result<void> {
    ReplicationSlot slot = TRY(find_slot(transaction, "slot")).value_or(ReplicationSlot());
    acquired_lsn = slot.confirmed_lsn;
    sleep_fiber(100ms);
    slot.plugin_name = "acquired";
    return write_slot(transaction, slot);
  });
  plan.options = {.is_strong = true};
  const TransactionRecord& acquisition = start(kWriterB, plan);
  wait_until([&] { return acquired_lsn != 0; });
  commit(kWriterA, plan_one_shot([&](Transaction& transaction) {
           return write_slot_position(transaction, "slot", expected_lsn);
         }));
  EXPECT_EQ(wait_for_outcome(acquisition), Outcome::kCommitted);
  EXPECT_EQ(acquired_lsn, expected_lsn);
}

}  // namespace
}  // namespace quorate::simulation
