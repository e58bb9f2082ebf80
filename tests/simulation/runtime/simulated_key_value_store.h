#pragma once

#include <deque>
#include <string>
#include <vector>

#include "runtime/key_value_store.h"
#include "tests/simulation/runtime/simulated_device.h"

namespace quorate::simulation {

// The key-value store of a device as one process sees it. It uses every freedom of the interface:
// batches are filled late, reads overtake each other, and values are merged in arbitrary runs.
class SimulatedKeyValueStore final : public KeyValueStore, private KeyValueStore::Reader {
 public:
  SimulatedKeyValueStore(Scheduler& scheduler, SimulatedEventLoop& loop, SimulatedDevice& device);

  void open(MergeFunction merge, Completion<std::vector<KeyInterval>> completion) override;
  void clear_quarantine(Completion<void> completion) override;
  void write(absl::AnyInvocable<void(Batch&)> fill, Completion<void> completion) override;
  void erase_range(std::string begin, std::string end, Completion<void> completion) override;
  void purge_replaced_values(Completion<void> completion) override;
  void read(Query query, Completion<void> completion) override;

 private:
  class RecordingBatch;

  Result<void> execute_write(absl::AnyInvocable<void(Batch&)>& fill);
  Result<std::vector<KeyInterval>> execute_open();
  Result<std::vector<KeyValue>> scan(const std::string& begin, const std::string& end,
                                     std::size_t byte_limit) override;
  Result<std::string> read(const std::string& key) override;
  void merge_random_run(const std::string& key, std::vector<std::string>& values);

  SimulatedDevice& device_;
  Random random_;
  MergeFunction merge_;
  bool is_open_ = false;
  OperationQueue writes_;
  // One queue for each background thread.
  std::deque<OperationQueue> readers_;
};

}  // namespace quorate::simulation
