#include <array>

#include "tests/simulation/faults/fault_kinds.h"
#include "tests/simulation/faults/wal_layout.h"

namespace quorate::simulation {
namespace {

void corrupt_file(DeviceImage::Files& files, Random& random) {
  if (files.empty()) return;
  const auto file = files.find(random.draw_element(files).first);
  std::string& contents = file->second;
  const std::size_t used_bytes = measure_wal_frames(contents);
  if (used_bytes == 0 || random.draw_bool(0.1)) {
    files.erase(file);
  } else if (random.draw_bool(0.2)) {
    contents.resize(random.draw_index(used_bytes));
  } else {
    // Blocks start with the data and end with padding.
    const std::size_t block = random.draw_index(used_bytes) / kDiskBlockBytes * kDiskBlockBytes;
    const std::size_t offset =
        std::min(block + random.draw_size(1, kDiskBlockBytes) - 1, used_bytes - 1);
    contents[offset] = static_cast<char>(contents[offset] ^ (1U << random.draw_index(8)));
  }
}

// No safety rule depends on the cold logs, so this needs no budget.
void corrupt_cold_logs(FaultContext& context, NodeId target) {
  for (const NodeId node : context.draw_storage_nodes(target, kReplicaCount)) {
    corrupt_file(context.cluster.get_device(node).image.cold_log_files, context.random);
  }
}

void reduce_free_space(FaultContext& context, NodeId target) {
  const std::uint64_t capacity = context.cluster.get_options().cold_log_capacity;
  for (const NodeId node : context.draw_storage_nodes(target, kReplicaCount)) {
    SimulatedDevice& device = context.cluster.get_device(node);
    device.cold_log_capacity = context.random.draw_between(0, 4) * kDiskBlockBytes;
    context.schedule_repair(context.draw_duration(),
                            [&device, capacity] { device.cold_log_capacity = capacity; });
  }
}

// Gaps then last into later faults.
void stall_copies(FaultContext& context, NodeId /*target*/) {
  const SimulatedCluster::FilterId filter = context.cluster.add_filter(
      [](const Envelope& envelope) { return !is_copy_request(envelope); });
  context.schedule_repair(context.random.draw_duration(500ms, 8s),
                          [&context, filter] { context.cluster.remove_filter(filter); });
}

template <bool DeviceConditions::* kCondition>
void disable_devices(FaultContext& context, NodeId target) {
  for (const NodeId node : context.draw_storage_nodes(target, 3)) {
    DeviceConditions& conditions = context.cluster.get_device(node).conditions;
    const Duration duration = context.draw_duration();
    if (conditions.*kCondition) continue;
    conditions.*kCondition = true;
    context.schedule_repair(duration, [&conditions] { conditions.*kCondition = false; });
  }
}

template <Duration DeviceConditions::* kLatency>
void slow_devices(FaultContext& context, NodeId target) {
  const Duration extra_latency = context.random.draw_duration(1ms, 200ms);
  const Duration duration = context.draw_duration();
  for (const NodeId node : context.draw_storage_nodes(target, kReplicaCount)) {
    Duration& latency = context.cluster.get_device(node).conditions.*kLatency;
    latency += extra_latency;
    context.schedule_repair(duration, [&latency, extra_latency] { latency -= extra_latency; });
  }
}

}  // namespace

void damage_device(FaultContext& context, NodeId node) {
  Random& random = context.random;
  if (!context.budget.record_loss(node)) return;
  DeviceImage& image = context.cluster.get_device(node).image;
  const std::vector<DeviceImage>& old_images = context.old_images[node];
  std::string_view damage;
  if (random.draw_bool(0.4)) {
    damage = "wiped";
    image = {};
  } else if (!old_images.empty() && random.draw_bool(0.7)) {
    damage = "rolled back";
    image = random.draw_element(old_images);
  } else if (random.draw_bool(0.7)) {
    damage = "corrupt in a file";
    corrupt_file(image.files, random);
  } else {
    damage = "corrupt in the store";
    image.is_store_corrupt = true;
  }
  context.cluster.get_scheduler().print_trace("the device of node {} is {}", get_node_index(node),
                                              damage);
}

std::span<const FaultKind> get_device_faults() {
  static constexpr std::array kFaults = {
      FaultKind{"hang_devices", disable_devices<&DeviceConditions::is_hung>, 1},
      FaultKind{"fill_devices", disable_devices<&DeviceConditions::is_full>, 1},
      FaultKind{"corrupt_cold_logs", corrupt_cold_logs, 0.3},
      FaultKind{"reduce_free_space", reduce_free_space, 0.3},
      FaultKind{"stall_copies", stall_copies, 0.7},
      FaultKind{"slow_files", slow_devices<&DeviceConditions::file_latency>, 0.7, true},
      FaultKind{"slow_stores", slow_devices<&DeviceConditions::store_latency>, 0.5, true},
  };
  return kFaults;
}

}  // namespace quorate::simulation
