#pragma once

#include "runtime/fiber.h"
#include "storage/storage_node.h"
#include "tests/simulation/runtime/simulated_disk.h"
#include "tests/simulation/runtime/simulated_disk_snapshots.h"
#include "tests/simulation/runtime/simulated_key_value_store.h"
#include "tests/simulation/runtime/simulated_network.h"
#include "txn/engine.h"

namespace quorate::simulation {

// The volatile state of one node. Destroying it is a crash.
struct Process {
  Process(Scheduler& scheduler, SimulatedNetwork& network, NodeId node, Random random)
      : loop(scheduler, random), endpoint(network, node, loop) {}
  virtual ~Process() = default;

  SimulatedEventLoop loop;
  NetworkEndpoint endpoint;
};

struct StorageProcess final : Process {
  StorageProcess(Scheduler& scheduler, SimulatedNetwork& network, NodeId node, Random random,
                 const Topology& topology, const StorageOptions& options, SimulatedDevice& device)
      : Process(scheduler, network, node, random),
        disk(scheduler, loop, device),
        cold_disk(scheduler, loop, device, &DeviceImage::cold_log_files),
        store(scheduler, loop, device),
        snapshots(scheduler, loop, device),
        storage_node(topology, node, options, loop, endpoint, disk, cold_disk, store, snapshots) {
    poll_free_space(device);
  }

  void poll_free_space(const SimulatedDevice& device) {
    storage_node.set_cold_log_capacity(device.cold_log_capacity);
    loop.schedule(500ms, [this, &device] { poll_free_space(device); });
  }

  SimulatedDisk disk;
  SimulatedDisk cold_disk;
  SimulatedKeyValueStore store;
  SimulatedDiskSnapshots snapshots;
  StorageNode storage_node;
};

struct WriterProcess final : Process {
  static constexpr std::size_t kClientStackBytes = 256 * 1024;

  WriterProcess(Scheduler& scheduler, SimulatedNetwork& network, NodeId node, Random random,
                const Topology& topology, const EngineOptions& options, Slot slot)
      : Process(scheduler, network, node, random),
        engine(topology, slot, options, loop, endpoint),
        clients(loop, kClientStackBytes) {}

  Engine engine;
  FiberGroup clients;
  // What a SQL workload runs in this process.
  std::shared_ptr<void> sql_layer;
};

}  // namespace quorate::simulation
