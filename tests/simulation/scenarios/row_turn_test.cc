#include "tests/simulation/scenarios/scenario.h"
#include "txn/waiting/row_waiter.h"

namespace quorate::simulation {
namespace {

class RowTurnScenario : public Scenario {
 protected:
  static constexpr std::size_t kStackBytes = std::size_t{1} << 20U;

  // One transaction, which has claimed the row that all of them use.
  struct Claimant {
    explicit Claimant(WriterProcess& process)
        : runner(process.engine.create_runner()), fibers(process.loop, kStackBytes) {
      fibers.spawn([this] {
        RowWaiter& waiter = runner->get_row_waiter();
        waiter.set_option_source([] {
          return RowWaitOptions{.deadlock_timeout = 1s, .list_lock_queues = [] {
                                  return Result<std::vector<LockQueue>>();
                                }};
        });
        waiter.request_row(/*relation_id=*/1, get_system_tree(0), "row", RowMode::kUpdate);
        has_turn = waiter.acquire_turns().value();
      });
    }

    void release_turn() const { runner->get_row_waiter().end_transaction(); }

    std::unique_ptr<TransactionRunner> runner;
    bool has_turn = false;
    FiberGroup fibers;
  };

  WriterProcess& get_writer(NodeId writer) { return *get_cluster().find_writer(writer); }
};

TEST_F(RowTurnScenario, RestartedReplicasGrantNothingUntilTheyKnowTheHolder) {
  const Claimant holder(get_writer(kWriterA));
  wait_until([&] { return holder.has_turn; });
  const RuleId updates = drop<RowClaimUpdate>({kWriterA}, kAnyNode);
  for (const NodeId node : get_other_storage({})) {
    restart({node});
    wait_until_ready({node});
  }

  const Claimant waiter(get_writer(kWriterB));
  run_for(1s);
  ASSERT_FALSE(waiter.has_turn);
  remove_rule(updates);
  run_for(1s);
  ASSERT_FALSE(waiter.has_turn);

  holder.release_turn();
  run_for(50ms);
  EXPECT_TRUE(waiter.has_turn);
}

TEST_F(RowTurnScenario, LostReleaseAndLostGrantOnlyDelayTheNextHolder) {
  const Claimant holder(get_writer(kWriterA));
  wait_until([&] { return holder.has_turn; });
  const Claimant waiter(get_writer(kWriterB));
  run_for(100ms);

  const RuleId updates = drop<RowClaimUpdate>({kWriterA}, kAnyNode);
  const RuleId notices = drop<RowTurnNotice>(kAnyNode, {kWriterB});
  holder.release_turn();
  run_for(50ms);
  remove_rule(updates);
  run_for(300ms);
  ASSERT_FALSE(waiter.has_turn);

  remove_rule(notices);
  run_for(200ms);
  EXPECT_TRUE(waiter.has_turn);
}

}  // namespace
}  // namespace quorate::simulation
