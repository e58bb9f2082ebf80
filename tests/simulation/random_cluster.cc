#include "tests/simulation/random_cluster.h"

namespace quorate::simulation {

FaultProfile draw_fault_profile(Random& random) {
  return random.draw_bool(0.85)
             ? FaultProfile::kAll
             : random.draw_one_of({FaultProfile::kNone, FaultProfile::kSlowness});
}

ClusterOptions draw_cluster_options(FaultProfile profile, Random& random) {
  ClusterOptions options = {
      .seed = random.draw_bits(),
      .storage_node_count = random.draw_one_of<std::size_t>({6, 6, 6, 6, 6, 7, 9, 12}),
      .writer_count = random.draw_one_of<std::size_t>({1, 2, 2, 2, 3, 3, 3, 4, 6}),
      .segment_count = random.draw_one_of({1U, 1U, 2U, 3U, 5U})};
  options.storage = {.wal_file_bytes = random.draw_size(kDiskBlockBytes, 256 * 1024),
                     .checkpoint_interval = random.draw_duration(20ms, 1s),
                     .transfer_bytes = random.draw_size(500, 256 * 1024),
                     .scrub_bytes = random.draw_size(500, 16 * 1024)};
  // Limits this low are faults in themselves: they refuse writes and cut off lagging writers.
  if (profile == FaultProfile::kAll) {
    options.storage.log_retention_bytes = random.draw_size(100, 1024 * 1024);
    options.storage.max_log_bytes =
        options.storage.log_retention_bytes + random.draw_size(16 * 1024, 16 * 1024 * 1024);
    options.storage.silent_writer_timeout = random.draw_duration(500ms, 10s);
    options.storage.checkpoint_bytes = random.draw_size(1024, 1024 * 1024);
    options.storage.hot_page_version_bits = random.draw_between(2, 10);
    if (random.draw_bool(0.2)) options.storage.max_gap_count = random.draw_between(1, 3);
    if (random.draw_bool(0.7)) {
      options.cold_log_capacity = random.draw_size(kDiskBlockBytes, 64 * 1024 * 1024);
    }
  }
  options.engine = {.cache_bytes = random.draw_size(1, 1000) * kPageBytes,
                    .merge_delay = random.draw_duration(1ms, 1s),
                    .spill_page_count = random.draw_size(2, 200)};
  options.changes_membership = profile == FaultProfile::kAll && random.draw_bool(0.35);
  if (options.changes_membership) {
    options.storage_node_count = random.draw_between(kReplicaCount, 12);
    options.engine.membership = {.replacement_delay = random.draw_duration(300ms, 3s),
                                 .change_interval = random.draw_duration(10ms, 300ms)};
  }
  if (random.draw_bool()) options.preemption_probability = random.draw_log_uniform(0.003, 0.2);
  // A seed has too few clients for the default. The lower thresholds keep a writer loaded.
  options.engine.load_conditions.min_attempt_count = random.draw_log_uniform(0.01, 4);
  options.engine.early_stream_round_count = options.seed % 8;
  return options;
}

void draw_latencies(SimulatedCluster& cluster, Random& random) {
  NetworkConditions& network = cluster.get_network().get_conditions();
  network.latency = random.draw_duration(20us, 2ms);
  network.jitter = random.draw_duration(10us, 3ms);
  for (const NodeId node : cluster.get_storage_nodes()) {
    cluster.get_device(node).conditions = {.file_latency = random.draw_duration(50us, 3ms),
                                           .store_latency = random.draw_duration(200us, 30ms)};
  }
}

}  // namespace quorate::simulation
