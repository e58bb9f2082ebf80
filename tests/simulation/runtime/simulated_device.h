#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "runtime/key_value_store.h"
#include "tests/simulation/runtime/simulated_event_loop.h"

namespace quorate::simulation {

// Everything that a storage node has durably written. A copy is a snapshot for a later rollback.
struct DeviceImage {
  struct StoreEntry {
    // Oldest first.
    std::vector<std::string> values;
    // Whether the last write was a merge, so that a read must call the merge function.
    bool has_merge_operand = false;
  };

  using Files = std::map<std::string, std::string>;

  // Those of the WAL.
  Files files;
  Files cold_log_files;
  std::map<std::string, StoreEntry> store_entries;
  // Keys in damaged blocks. Reading them fails, until the store reopens and loses values of them.
  std::set<std::string> corrupt_keys;
  // The manifest is damaged: the next opening loses arbitrary values, and reports every key.
  bool is_store_corrupt = false;
  // What the store reports as lost.
  std::vector<KeyInterval> lost_keys;
  // Keys that may lack values, of which the store reports nothing.
  std::set<std::string> omitted_keys;
  // See DiskSnapshots.
  std::map<std::string, std::shared_ptr<const DeviceImage>> snapshots;
};

// The values of a key are in different files, so some may survive.
void lose_store_values(DeviceImage& image, const std::string& key, Random& random);

struct DeviceConditions {
  // The latency of an operation is uniform in [latency, 2 * latency].
  Duration file_latency = 200us;
  Duration store_latency = 1ms;
  // No operation starts or completes.
  bool is_hung = false;
  // Writes fail with kDiskFull, file writes after writing an arbitrary subset of their sectors.
  bool is_full = false;
};

// The storage device of one node. It outlives the node's processes.
struct SimulatedDevice {
  DeviceImage image;
  DeviceConditions conditions;
  // The free space that the cold logs may take.
  std::uint64_t cold_log_capacity = 0;
};

// Runs the operations of one process on a device, one at a time and in call order. An operation
// takes effect some time before it completes, so a crash can fall in between.
class OperationQueue {
 public:
  OperationQueue(Scheduler& scheduler, SimulatedEventLoop& loop, const DeviceConditions& conditions,
                 const Duration& latency)
      : scheduler_(scheduler), loop_(loop), conditions_(conditions), latency_(latency) {}

  // Calls execute, even while the process is paused, and later passes its result to completion.
  template <typename T>
  void submit(absl::AnyInvocable<Result<T>()> execute, Completion<T> completion) {
    operations_.emplace_back(
        [execute = std::move(execute), completion = std::move(completion)]() mutable -> Task {
          return [result = execute(), completion = std::move(completion)]() mutable {
            completion(std::move(result));
          };
        });
    if (operations_.size() == 1) schedule_step();
  }

 private:
  void schedule_step();
  void run_step();

  Scheduler& scheduler_;
  SimulatedEventLoop& loop_;
  const DeviceConditions& conditions_;
  const Duration& latency_;
  // Each takes effect and returns its completion.
  std::deque<absl::AnyInvocable<Task()>> operations_;
  // Set once the first operation has taken effect.
  Task completion_;
};

}  // namespace quorate::simulation
