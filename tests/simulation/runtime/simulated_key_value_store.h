#pragma once

#include <deque>
#include <string>
#include <vector>

#include "runtime/key_value_store.h"
#include "tests/simulation/runtime/simulated_device.h"

namespace quorate::simulation {

// The key-value store of a device as one process sees it. It uses every freedom of the interface:
// batches are filled late, reads overtake each other, and values are merged in arbitrary runs.
class SimulatedKeyValueStore final : public KeyValueStore {
 public:
  SimulatedKeyValueStore(Scheduler& scheduler, SimulatedEventLoop& loop, SimulatedDevice& device);

  void open(MergeFunction merge, bool discards_contents, Completion<void> completion) override;
  void write(absl::AnyInvocable<void(Batch&)> fill, Completion<void> completion) override;
  void read(std::string key, Completion<std::string> completion) override;
  void scan(std::string begin, std::string end, std::size_t byte_limit,
            Completion<std::vector<KeyValue>> completion) override;

 private:
  class RecordingBatch;

  Result<void> execute_write(absl::AnyInvocable<void(Batch&)>& fill);
  Result<std::vector<KeyValue>> execute_scan(const std::string& begin, const std::string& end,
                                             std::size_t byte_limit);
  Result<std::string> read_value(const std::string& key);
  void merge_random_run(std::vector<std::string>& values);

  SimulatedDevice& device_;
  Random random_;
  MergeFunction merge_;
  bool is_open_ = false;
  OperationQueue writes_;
  // One queue for each background thread.
  std::deque<OperationQueue> readers_;
};

}  // namespace quorate::simulation
