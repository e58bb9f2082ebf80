#include "btree/split.h"
#include "tests/simulation/scenarios/scenario.h"
#include "txn/internal_trees.h"
#include "txn/locks/lock_manager.h"
#include "txn/pages/page_transaction.h"

namespace quorate::simulation {
namespace {

class NamedLockScenario : public Scenario {
 protected:
  static constexpr std::size_t kStackBytes = std::size_t{1} << 20U;

  // One session on a writer, which has requested the lock that all of them use.
  struct Requester {
    explicit Requester(WriterProcess& process, LockMode mode = LockMode::kExclusive)
        : manager(process.loop, process.engine), fibers(process.loop, kStackBytes) {
      request.mode = mode;
      // Two managers of one writer would otherwise create equal owners.
      request.owner.process_id = static_cast<std::int32_t>(mode);
      fibers.spawn([this, &process] {
        is_granted = manager.acquire_lock(*process.engine.create_runner(), request, {}).value();
      });
    }

    void release_lock() {
      is_granted = false;
      manager.release_in_background({request});
    }

    LockManager manager;
    LockRequest request{.owner = manager.create_owner(/*process_id=*/0)};
    bool is_granted = false;
    FiberGroup fibers;
  };

  WriterProcess& get_writer(NodeId writer) { return *get_cluster().find_writer(writer); }
};

TEST_F(NamedLockScenario, RequestsAreGrantedInOrderAcrossWriters) {
  std::deque<Requester> requesters;
  for (const NodeId writer : {kWriterC, kWriterA, kWriterB}) {
    requesters.emplace_back(get_writer(writer));
    run_for(200ms);
  }
  for (Requester& holder : requesters) {
    ASSERT_TRUE(holder.is_granted);
    ASSERT_EQ(std::ranges::count_if(requesters, &Requester::is_granted), 1);
    holder.release_lock();
    run_for(200ms);
  }
}

// Gives each lock request a leaf of its own, as contention splits may.
Result<void> split_lock_leaves(Transaction& transaction) {
  for (std::uint64_t index = 0; index < kLockTreeCount; ++index) {
    const TreeId tree{static_cast<std::uint64_t>(kFirstLockTree) + index};
    const auto cursor = transaction.scan(tree, {}, ScanDirection::kForward, ReadMode::kSnapshot);
    while (TRY(cursor->advance())) {
      TRY(dynamic_cast<PageTransaction&>(transaction).restructure(tree, [&](PageSource& source) {
        return split_at_key(source, tree, cursor->get_key());
      }));
    }
  }
  return {};
}

TEST_F(NamedLockScenario, SharedWaiterDoesNotMissAnUpgradeWhenItsPredecessorGivesUp) {
  Requester holder(get_writer(kWriterA), LockMode::kShared);
  run_for(200ms);
  Requester predecessor(get_writer(kWriterB));
  run_for(200ms);
  const Requester waiter(get_writer(kWriterB), LockMode::kShared);
  run_for(200ms);
  Engine& engine = get_writer(kWriterA).engine;
  holder.fibers.spawn([&] { CHECK(engine.create_runner()->run_one_shot({}, split_lock_leaves)); });
  run_for(2000ms);

  const RuleId lag = drop<ChosenEntry>(kAnyNode, {kWriterB});
  bool is_upgraded = false;
  holder.fibers.spawn([&] {
    LockRequest upgrade{.owner = holder.request.owner};
    is_upgraded =
        holder.manager.acquire_lock(*engine.create_runner(), upgrade, {.has_other_requests = true})
            .value();
  });
  wait_until([&] { return is_upgraded; });
  predecessor.release_lock();
  run_for(200ms);
  remove_rule(lag);
  EXPECT_FALSE(waiter.is_granted);
}

TEST_F(NamedLockScenario, HolderOnAPausedWriterLosesItsLock) {
  const Requester holder(get_writer(kWriterA));
  run_for(200ms);
  const WriterEpoch epoch = holder.request.owner.writer_epoch;
  ASSERT_TRUE(holder.is_granted && holder.manager.check_epoch(epoch));

  set_paused(kWriterA, true);
  const Requester successor(get_writer(kWriterB));
  wait_until([&] { return successor.is_granted; });
  set_paused(kWriterA, false);
  wait_until_ready({kWriterA});

  EXPECT_FALSE(holder.manager.check_epoch(epoch));
}

}  // namespace
}  // namespace quorate::simulation
