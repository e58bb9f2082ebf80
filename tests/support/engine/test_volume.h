#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "tests/simulation/cluster/simulated_cluster.h"
#include "tests/support/manual_event_loop.h"

namespace quorate {

// The simulated cluster behind TestWriters. Its time passes only while a call waits for it.
class TestVolume {
 public:
  explicit TestVolume(const TransactionLimits& limits = {});

  // Returns once the writer is available.
  Engine& start_writer(Slot slot);
  void stop_writer(Slot slot);

  // Disconnects the writer until storage has closed its epoch, and waits for its next epoch.
  void end_epoch(Slot slot);

  // Waits until every running writer has applied what the writer of slot has.
  void replicate_commits(Slot slot);

  // Runs the cluster and the fibers of BlockingCallers. Aborts if is_satisfied never holds.
  void run_until(absl::FunctionRef<bool()> is_satisfied);

  simulation::SimulatedCluster& get_cluster() { return cluster_; }
  EventLoop& get_fiber_loop() { return fiber_loop_; }
  // Returns the trees that committed transactions have written and not dropped.
  std::set<TreeId>& get_written_trees() { return written_trees_; }

 private:
  Engine& get_engine(Slot slot);

  simulation::SimulatedCluster cluster_;
  ManualEventLoop fiber_loop_;
  std::set<TreeId> written_trees_;
};

// Turns a call that suspends its fiber into one that blocks, so that a test needs no fiber.
class BlockingCaller {
 public:
  explicit BlockingCaller(TestVolume& volume)
      : volume_(volume), fibers_(volume.get_fiber_loop(), kStackBytes) {}

  // Posts the start of function on a fiber, which runs during TestVolume::run_until.
  void start_call(Task function) { fibers_.spawn(std::move(function)); }

  template <typename Function>
  auto run_call(Function function) {
    std::optional<std::invoke_result_t<Function&>> result;
    start_call([&] { result.emplace(function()); });
    volume_.run_until([&] { return result.has_value(); });
    CHECK(result);
    return std::move(*result);
  }

 private:
  static constexpr std::size_t kStackBytes = std::size_t{256} << 10U;

  TestVolume& volume_;
  FiberGroup fibers_;
};

}  // namespace quorate
