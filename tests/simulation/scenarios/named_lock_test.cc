#include "tests/simulation/scenarios/scenario.h"
#include "txn/lock_manager.h"

namespace quorate::simulation {
namespace {

class NamedLockScenario : public Scenario {
 protected:
  static constexpr std::size_t kStackBytes = std::size_t{1} << 20U;

  // One session on a writer, which has requested the lock that all of them use.
  struct Requester {
    explicit Requester(WriterProcess& process)
        : manager(process.loop, process.engine), fibers(process.loop, kStackBytes) {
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
