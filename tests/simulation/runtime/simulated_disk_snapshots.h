#pragma once

#include "runtime/disk_snapshots.h"
#include "tests/simulation/runtime/simulated_device.h"

namespace quorate::simulation {

// The snapshots of a device as one process sees them.
class SimulatedDiskSnapshots final : public DiskSnapshots {
 public:
  SimulatedDiskSnapshots(Scheduler& scheduler, SimulatedEventLoop& loop, SimulatedDevice& device)
      : device_(device),
        operations_(scheduler, loop, device.conditions, device.conditions.store_latency) {}

  Result<std::vector<std::string>> load_names() override;
  void create_snapshot(const std::string& name, Completion<void> completion) override;
  void remove_snapshot(const std::string& name, Completion<void> completion) override;

 private:
  SimulatedDevice& device_;
  OperationQueue operations_;
};

}  // namespace quorate::simulation
