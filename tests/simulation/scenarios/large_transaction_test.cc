// A transaction that allocates thousands of pages commits them ahead of itself.

#include <random>

#include "tests/simulation/scenarios/scenario.h"
#include "txn/internal_trees.h"

namespace quorate::simulation {
namespace {

class LargeTransactionTest : public Scenario {
 protected:
  // Three rows fill a page.
  static constexpr std::size_t kRowCount = 8000;
  static constexpr std::size_t kRowBytes = 2500;

  // Incompressible, so that the size of a log entry shows how many rows it has.
  static std::string make_value(std::size_t row) {
    std::mt19937 random(row);
    std::string value(kRowBytes, ' ');
    std::ranges::generate(value, [&] { return static_cast<char>(random()); });
    return value;
  }

  static Result<TreeId> fill_new_tree(Transaction& transaction, std::size_t row_count = kRowCount) {
    const TreeId tree = TRY(transaction.create_tree());
    for (std::size_t row = 0; row < row_count; ++row) {
      TRY(transaction.insert(tree, fmt::format("{:08}", row), make_value(row)));
    }
    return tree;
  }

  static TransactionPlan plan_bulk_load() {
    return {.body = [](RecordingTransaction& recording) -> Result<void> {
      const TreeId tree = TRY(fill_new_tree(recording.get_transaction()));
      return recording.write_register(kZ, {.row_tree = tree});
    }};
  }

  // Returns the number of intact rows in the tree that kZ names.
  std::size_t count_rows(NodeId writer) {
    std::size_t row_count = 0;
    const auto scan = [&](RecordingTransaction& recording) -> Result<void> {
      row_count = 0;
      const std::optional<TreeId> tree = TRY(recording.read_register(kZ))->row_tree;
      if (!tree) return {};
      const auto cursor =
          recording.get_transaction().scan(*tree, {}, ScanDirection::kForward, ReadMode::kSnapshot);
      while (TRY(cursor->advance()) && cursor->get_value() == make_value(row_count)) {
        ++row_count;
      }
      return {};
    };
    commit(writer, {.body = scan, .options = {.is_strong = true}});
    return row_count;
  }

  void wait_for_early_commit() {
    wait_for_message<ChosenEntry>({kWriterA}, [](const ChosenEntry& chosen) {
      std::size_t page_count = 0;
      for_each_attempt(chosen.entry.attempts, [&](const AttemptRecords& attempt) {
        page_count += attempt.records.size();
      });
      return 3 * page_count > 100;
    });
  }
};

TEST_F(LargeTransactionTest, CommitsAtomicallyAcrossAReplicaRestart) {
  const TransactionRecord& load = start(kWriterA, plan_bulk_load());
  wait_for_early_commit();
  EXPECT_FALSE(load.has_ended());
  restart(select_storage({0, 1}));
  EXPECT_EQ(wait_for_outcome(load), Outcome::kCommitted);
  EXPECT_EQ(count_rows(kWriterB), kRowCount);
}

class SlowReplicaTest : public LargeTransactionTest {
 protected:
  void adjust_options(ClusterOptions& options) override {
    options.storage.log_retention_bytes = std::size_t{8} << 20U;
    options.storage.min_cold_log_bytes = 0;
    options.storage.checkpoint_interval = 100ms;
    options.engine.spill_page_count = 64;
  }

  // Returns the duration of a load of 20 MB.
  Duration run_load() {
    const auto load = [](RecordingTransaction& recording) -> Result<void> {
      Transaction& transaction = recording.get_transaction();
      const TreeId tree = TRY(transaction.create_tree());
      for (std::size_t row = 0; row < kRowCount; ++row) {
        TRY(transaction.insert(tree, fmt::format("{:08}", row), make_value(row)));
        if (row % 400 == 0) sleep_fiber(50ms);
      }
      return recording.write_register(kZ, {.row_tree = tree});
    };
    const Time start_time = get_time();
    commit(kWriterA, make_interactive({.body = load}));
    return get_time() - start_time;
  }

  void expect_no_gap(absl::FunctionRef<void()> load) {
    drop<VoteRequest>(kAnyNode, slow_node_);
    delay<FetchRequest>(slow_node_, kAnyNode, 100ms);
    bool has_skipped = false;
    const RuleId rule = add_rule<FetchReply>(kAnyNode, slow_node_, [&](const Envelope& envelope) {
      const FetchReply& reply = *envelope.get_if<FetchReply>();
      has_skipped |=
          reply.skipped_through && reply.skipped_through->position.index >
                                       get_storage_status(slow_node_.front()).applied[reply.slot];
      return true;
    });
    load();
    run_for(2s);
    remove_rule(rule);
    EXPECT_FALSE(has_skipped);
  }

  const Nodes slow_node_ = select_storage({0});
};

TEST_F(SlowReplicaTest, LoadSlowsDownInsteadOfCausingAGap) {
  expect_no_gap([&] { run_load(); });
}

TEST_F(SlowReplicaTest, LoadOfSmallBatchesSlowsDownToo) {
  // Each batch spills its filled leaves, but allocates fewer than spill_page_count.
  const auto load_batch = [](RecordingTransaction& recording) -> Result<void> {
    Transaction& transaction = recording.get_transaction();
    return transaction.drop_tree(TRY(fill_new_tree(transaction, /*row_count=*/60)));
  };
  expect_no_gap([&] {
    for (std::size_t row_count = 0; row_count < 2 * kRowCount; row_count += 60) {
      commit(kWriterA, {.body = load_batch});
    }
  });
}

TEST_F(SlowReplicaTest, StoppedReplicaDelaysALoadOnlyBriefly) {
  commit(kWriterA, plan_increment({kX}));
  drop<VoteRequest>(kAnyNode, slow_node_);
  drop<FetchRequest>(slow_node_, kAnyNode);
  // The peers count the node for 3 s. Until its gap, the waits would take 12 s.
  EXPECT_LT(run_load(), 7s);
}

TEST_F(LargeTransactionTest, WriterHasItsOwnListAndEmptiesItInFewCommits) {
  const auto has_entries = [&](Slot slot) {
    bool is_found = false;
    const auto search = [&](RecordingTransaction& recording) -> Result<void> {
      is_found = TRY(recording.get_transaction()
                         .scan(get_spilled_page_tree(slot, /*list_index=*/0), {},
                               ScanDirection::kForward, ReadMode::kSnapshot)
                         ->advance());
      return {};
    };
    commit(kWriterC, {.body = search, .options = {.is_strong = true}});
    return is_found;
  };
  // The load has over 10 entries, and each commit takes 200 ms.
  delay<VoteRequest>({kWriterB}, kAnyNode, 200ms);
  commit(kWriterB, plan_bulk_load());
  EXPECT_FALSE(has_entries(0));
  EXPECT_TRUE(has_entries(1));
  run_for(1500ms);
  EXPECT_FALSE(has_entries(1));
}

TEST_F(LargeTransactionTest, ConcurrentLoadsOfOneWriterDoNotConflictOnTheList) {
  const auto load = [](RecordingTransaction& recording) -> Result<void> {
    TRY(fill_new_tree(recording.get_transaction(), /*row_count=*/1000));
    return make_error(ErrorCode::kQueryCanceled, "canceled");
  };
  const auto measure_loads = [&](std::size_t load_count) {
    const Time start_time = get_time();
    std::vector<const TransactionRecord*> loads;
    while (loads.size() < load_count) {
      loads.push_back(&start(kWriterA, {.body = load}));
    }
    wait_until([&] { return std::ranges::all_of(loads, &TransactionRecord::has_ended); });
    return get_time() - start_time;
  };
  const RuleId rule = delay<VoteRequest>({kWriterA}, kAnyNode, 200ms);
  const Duration single_duration = measure_loads(1);
  run_for(3s);
  EXPECT_LT(measure_loads(6), 2 * single_duration);
  remove_rule(rule);
}

TEST_F(LargeTransactionTest, OtherWritersDoNotReceiveItsSpilledPages) {
  std::size_t streamed_bytes = 0;
  const RuleId rule = add_rule<ChosenEntry>({kWriterA}, {kWriterB}, [&](const Envelope& envelope) {
    streamed_bytes += envelope.get_if<ChosenEntry>()->entry.attempts.size();
    return true;
  });
  commit(kWriterA, plan_bulk_load());
  EXPECT_EQ(count_rows(kWriterB), kRowCount);
  remove_rule(rule);
  EXPECT_LT(streamed_bytes, kRowCount * kRowBytes / 10);
}

TEST_F(LargeTransactionTest, WriterThatMissesTheStreamDoesNotFetchItsPages) {
  drop<ChosenEntry>({kWriterA}, {kWriterB});
  std::size_t fetched_bytes = 0;
  const RuleId rule = add_rule<FetchReply>(kAnyNode, {kWriterB}, [&](const Envelope& envelope) {
    for (const LogEntry& entry : envelope.get_if<FetchReply>()->entries) {
      fetched_bytes += entry.attempts.size();
    }
    return true;
  });
  commit(kWriterA, plan_bulk_load());
  EXPECT_EQ(count_rows(kWriterB), kRowCount);
  remove_rule(rule);
  EXPECT_LT(fetched_bytes, kRowCount * kRowBytes / 10);
}

TEST_F(LargeTransactionTest, PageIdsThatASecondProcessHasReusedAreNotFreed) {
  bool may_continue = false;
  const auto allocate_and_spill = [&](RecordingTransaction& recording) -> Result<void> {
    TRY(fill_new_tree(recording.get_transaction(), /*row_count=*/30));
    while (!may_continue) {
      sleep_fiber(10ms);
    }
    TRY(fill_new_tree(recording.get_transaction()));
    return {};
  };
  const TransactionRecord& load = start(kWriterA, make_interactive({.body = allocate_and_spill}));
  run_for(1ms);
  set_paused(kWriterA, true);
  restart({kRivalOfA});
  wait_until_ready({kRivalOfA});
  commit(kRivalOfA, plan_bulk_load());
  run_for(3s);
  crash({kRivalOfA});
  set_paused(kWriterA, false);
  commit(kWriterA, plan_increment({kX}));

  may_continue = true;
  EXPECT_EQ(wait_for_outcome(load), Outcome::kFailed);
  run_for(3s);
  EXPECT_EQ(count_rows(kWriterB), kRowCount);
}

TEST_F(LargeTransactionTest, PagesOfACrashedTransactionAreNeitherVisibleNorReused) {
  start(kWriterA, plan_bulk_load());
  wait_for_early_commit();
  restart({kWriterA});
  EXPECT_EQ(count_rows(kWriterB), 0);

  commit(kWriterA, plan_bulk_load());
  EXPECT_EQ(count_rows(kWriterB), kRowCount);
}

TEST_F(LargeTransactionTest, SpillOfARetryDoesNotWaitForAYoungerClaim) {
  constexpr Duration kFirstExecutionDuration = 3s;
  int execution_count = 0;
  const auto load_slowly = [&](RecordingTransaction& recording) -> Result<void> {
    TRY(recording.read_register(kZ));
    sleep_fiber(++execution_count == 1 ? kFirstExecutionDuration : 100ms);
    // Without an earlier spill, the root of kSpilledPageTree is its only leaf.
    return (execution_count == 1 ? plan_increment({kZ}) : plan_bulk_load()).body(recording);
  };
  const TransactionRecord& load = start(kWriterA, {.body = load_slowly});
  run_for(100ms);
  commit(kWriterB, plan_increment({kZ}));
  wait_until([&] { return execution_count == 2; });

  // Writer B renews such a claim while its reclamation of spilled pages waits for the retry's turn.
  const WallTime claim_time = get_cluster().find_process(kWriterB)->loop.get_wall_time();
  const Priority priority = claim_time.time_since_epoch().count() * kSlotCount + 1;
  const Message claim =
      ClaimUpdate{.slot = 1, .claims = {{.page = kSpilledPageTree, .id = 1, .priority = priority}}};
  const Time deadline = get_time() + kFirstExecutionDuration;
  while (!load.has_ended() && get_time() < deadline) {
    for (const NodeId node : get_other_storage({})) {
      get_cluster().get_network().inject(
          kWriterB, node, encode(Packet{get_cluster().get_placement().get_id(), claim}));
    }
    run_for(20ms);
  }
  EXPECT_TRUE(load.has_ended());
  EXPECT_EQ(wait_for_outcome(load), Outcome::kCommitted);
}

// In the following tests, the final checks fail unless every unreachable page is freed.

TEST_F(LargeTransactionTest, PagesOfAFailedTransactionAreFreed) {
  const auto load_and_fail = [](RecordingTransaction& transaction) -> Result<void> {
    TRY(plan_bulk_load().body(transaction));
    return make_error(ErrorCode::kQueryCanceled, "canceled");
  };
  EXPECT_EQ(run(kWriterA, {.body = load_and_fail}), Outcome::kFailed);
}

TEST_F(LargeTransactionTest, RollbackToASavepointFreesOnlyTheLaterPages) {
  const auto load_twice = [](RecordingTransaction& recording) -> Result<void> {
    TRY(plan_bulk_load().body(recording));
    Transaction& transaction = recording.get_transaction();
    const SavepointId savepoint = transaction.create_savepoint();
    TRY(fill_new_tree(transaction));
    transaction.roll_back_to(savepoint);
    return {};
  };
  commit(kWriterA, {.body = load_twice});
  run_for(3s);
  EXPECT_EQ(count_rows(kWriterB), kRowCount);
}

TEST_F(LargeTransactionTest, PagesOfAnUndecidedTransactionAreNotFreed) {
  std::optional<RuleId> held_reports;
  const auto load_and_hold_reports = [&](RecordingTransaction& transaction) -> Result<void> {
    TRY(plan_bulk_load().body(transaction));
    sleep_fiber(2s);
    held_reports = hold<LogStatusReport>(kAnyNode, kAnyNode);
    return {};
  };
  const TransactionRecord& load = start(kWriterA, {.body = load_and_hold_reports});
  wait_until([&] { return held_reports.has_value(); });
  run_for(700ms);
  remove_rule(held_reports.value());

  EXPECT_EQ(wait_for_outcome(load), Outcome::kCommitted);
  run_for(3s);
  EXPECT_EQ(count_rows(kWriterB), kRowCount);
}

TEST_F(LargeTransactionTest, TransactionThatOutlivesItsEpochDoesNotReadItsFreedPages) {
  Result<std::optional<std::string_view>> late_read;
  const auto load_and_read_later = [&](RecordingTransaction& recording) -> Result<void> {
    const TreeId tree = TRY(fill_new_tree(recording.get_transaction()));
    // Waits for the last spill, whose loss would fail the late read too.
    TRY(recording.get_transaction().get(tree, "00002000", ReadMode::kSnapshot));
    set_paused(kWriterA, true);
    sleep_fiber(5s);
    late_read = recording.get_transaction().get(tree, "00001000", ReadMode::kSnapshot);
    TRY(late_read);
    return {};
  };
  const TransactionRecord& load = start(kWriterA, make_interactive({.body = load_and_read_later}));
  run_for(4s);
  set_paused(kWriterA, false);

  wait_for_outcome(load);
  ASSERT_FALSE(late_read);
  EXPECT_EQ(late_read.error()->code, ErrorCode::kSerializationFailure);
}

TEST_F(LargeTransactionTest, RollbackToASavepointDoesNotHideAnEarlierSpillThatFailed) {
  bool is_spilling = false;
  const RuleId no_spills =
      add_rule<VoteRequest>({kWriterA}, kAnyNode, [&](const Envelope& envelope) {
        const bool is_spill = envelope.get_if<VoteRequest>()->attempts.size() > kRowBytes * 100;
        is_spilling = is_spilling || is_spill;
        return !is_spill;
      });
  Result<std::optional<std::string_view>> late_read;
  const auto load_and_read_twice = [&](RecordingTransaction& recording) -> Result<void> {
    Transaction& transaction = recording.get_transaction();
    const TreeId tree = TRY(transaction.create_tree());
    for (std::size_t row = 0; !is_spilling; ++row) {
      TRY(transaction.insert(tree, fmt::format("{:08}", row), make_value(row)));
      sleep_fiber(100us);
    }
    const SavepointId savepoint = transaction.create_savepoint();
    EXPECT_FALSE(transaction.get(tree, "00000050", ReadMode::kSnapshot));
    transaction.roll_back_to(savepoint);
    late_read = transaction.get(tree, "00000050", ReadMode::kSnapshot);
    TRY(late_read);
    return {};
  };
  const TransactionRecord& load = start(kWriterA, make_interactive({.body = load_and_read_twice}));
  run_for(6s);
  remove_rule(no_spills);

  EXPECT_NE(wait_for_outcome(load), Outcome::kCommitted);
  ASSERT_FALSE(late_read);
  EXPECT_EQ(late_read.error()->code, ErrorCode::kSerializationFailure);
}

class EarlySpillTest : public Scenario {
 protected:
  static TransactionPlan plan_put_rows(std::size_t begin_row, std::size_t end_row) {
    return {.body = [=](RecordingTransaction& transaction) -> Result<void> {
      for (std::size_t row = begin_row; row < end_row; ++row) {
        TRY(transaction.put_row(row, 2500));
      }
      return {};
    }};
  }

  static TransactionPlan plan_read_row(std::size_t row) {
    return {.body = [=](RecordingTransaction& transaction) {
      return transaction.read_row(row, ReadMode::kSnapshot);
    }};
  }

 private:
  void adjust_options(ClusterOptions& options) override { options.engine.spill_page_count = 2; }
};

TEST_F(EarlySpillTest, ManySmallSpillsAreReclaimedInFewCommits) {
  const auto spill_and_fail = [](RecordingTransaction& recording) -> Result<void> {
    Transaction& transaction = recording.get_transaction();
    const TreeId tree = TRY(transaction.create_tree());
    for (std::size_t row = 0; row < 2000; ++row) {
      TRY(transaction.insert(tree, fmt::format("{:08}", row), std::string(2500, 'x')));
    }
    return make_error(ErrorCode::kQueryCanceled, "canceled");
  };
  std::size_t entry_count = 0;
  const auto count_entries = [&](RecordingTransaction& recording) -> Result<void> {
    const auto cursor = recording.get_transaction().scan(
        kSpilledPageTree, {}, ScanDirection::kForward, ReadMode::kSnapshot);
    for (entry_count = 0; TRY(cursor->advance());) {
      ++entry_count;
    }
    return {};
  };
  ASSERT_EQ(run(kWriterA, {.body = spill_and_fail}), Outcome::kFailed);
  commit(kWriterB, {.body = count_entries});
  ASSERT_GT(entry_count, 150);

  delay<VoteRequest>({kWriterA}, kAnyNode, 100ms);
  run_for(3s);
  commit(kWriterB, {.body = count_entries});
  EXPECT_EQ(entry_count, 0);
}

TEST_F(EarlySpillTest, SearchThroughAnUndecidedLeafLinksNoSpilledPageIntoTheTree) {
  commit(kWriterA, plan_put_rows(0, 6));
  run_for(100ms);
  // Spills have priority 0. The first attempt that neither spills nor registers a spill is the load
  // itself.
  std::optional<AttemptSequence> load_sequence;
  const RuleId no_votes =
      add_rule<VoteRequest>({kWriterA}, kAnyNode, [&](const Envelope& envelope) {
        bool has_load = false;
        for_each_attempt(
            envelope.get_if<VoteRequest>()->attempts, [&](const AttemptRecords& attempt) {
              if (!load_sequence && attempt.priority != 0 &&
                  std::ranges::count(attempt.records, kSpilledPageTree, &Record::page) == 0) {
                load_sequence = attempt.sequence;
              }
              has_load = has_load || attempt.sequence == load_sequence;
            });
        return !has_load;
      });
  start(kWriterA, plan_put_rows(6, 40));
  wait_until([&] { return load_sequence.has_value(); });
  start(kWriterA, plan_read_row(39));
  run_for(100ms);
  crash({kWriterA});
  remove_rule(no_votes);

  EXPECT_EQ(run(kWriterB, plan_read_row(30)), Outcome::kCommitted);
}

}  // namespace
}  // namespace quorate::simulation
