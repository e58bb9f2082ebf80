#include "tests/simulation/excess_loss_run.h"

#include "storage/pages/page_keys.h"
#include "tests/simulation/workload/programs.h"
#include "tests/simulation/workload/version_order.h"

namespace quorate::simulation {
namespace {

// The time within which a node's evidence must have reached the others.
constexpr Duration kDetectionBound = 3s;
constexpr Duration kReadTimeout = 120s;
// Messages that are in flight have arrived after this.
constexpr Duration kDrainDuration = 100ms;

// The pages of a node that lacks a segment cannot show the commits to it. Only its checkpoint can,
// so an earlier fault must not have left that in a damaged block.
void preserve_evidence(SimulatedCluster& cluster, NodeId witness) {
  const Placement& placement = cluster.get_placement();
  if (placement.get_stored_segments(witness).size() < placement.get_membership().segment_count) {
    cluster.get_device(witness).image.corrupt_keys.erase(std::string(kCheckpointKey));
  }
}

}  // namespace

ExcessLossRun::ExcessLossRun(Simulation& simulation, Random random, Duration duration)
    : simulation_(simulation), cluster_(simulation.get_cluster()), random_(random) {
  for (const NodeId node : cluster_.get_storage_nodes()) {
    cluster_.get_scheduler().schedule(random_.draw_jitter(duration), [this, node] {
      old_images_[node] = cluster_.get_device(node).image;
    });
  }
}

Result<bool> ExcessLossRun::inject_and_check() {
  Scheduler& scheduler = cluster_.get_scheduler();
  TRY(simulation_.check_convergence());
  std::map<NodeId, DeviceImage> current_images;
  for (const NodeId node : cluster_.get_storage_nodes()) {
    cluster_.crash_node(node);
    current_images[node] = cluster_.get_device(node).image;
  }
  cluster_.set_observing(false);
  const NodeId witness = lose_disks();

  // The others may restart the logs, and open new epochs, before they hear from the witness.
  const auto isolation = cluster_.add_filter([witness](const Envelope& envelope) {
    return (envelope.sender == witness) == (envelope.destination == witness);
  });
  for (const NodeId node : cluster_.get_storage_nodes()) {
    cluster_.start_node(node);
  }
  scheduler.run_for(random_.draw_duration(1ms, 3s));
  cluster_.remove_filter(isolation);
  scheduler.run_for(kDetectionBound);
  const bool has_refused = TRY(check_reads());

  for (const NodeId node : cluster_.get_all_nodes()) {
    cluster_.crash_node(node);
  }
  scheduler.run_for(kDrainDuration);
  cluster_.set_observing(true);
  for (auto& [node, image] : current_images) {
    cluster_.get_device(node).image = std::move(image);
    cluster_.start_node(node);
  }
  for (const NodeId writer : cluster_.get_writers()) {
    cluster_.start_node(writer);
  }
  return has_refused;
}

NodeId ExcessLossRun::lose_disks() {
  const NodeId witness = random_.draw_element(
      random_.draw_bool(0.4) ? cluster_.get_writers() : cluster_.get_storage_nodes());
  for (const NodeId writer : cluster_.get_writers()) {
    if (writer != witness) cluster_.crash_node(writer);
  }
  std::vector<NodeId> lost_nodes = cluster_.get_storage_nodes();
  if (std::ranges::count(lost_nodes, witness) > 0) preserve_evidence(cluster_, witness);
  random_.shuffle(lost_nodes);
  lost_nodes.resize(lost_nodes.size() - random_.draw_between(0, 2));
  for (const NodeId node : lost_nodes) {
    lose_disk(node, /*keeps_pages=*/node == witness || random_.draw_bool(0.1));
  }
  return witness;
}

void ExcessLossRun::lose_disk(NodeId node, bool keeps_pages) {
  DeviceImage& image = cluster_.get_device(node).image;
  const DeviceImage replacement =
      random_.draw_bool(wipe_probability_) ? DeviceImage() : old_images_.at(node);
  if (keeps_pages) {
    image.files = replacement.files;
  } else {
    image = replacement;
  }
  cluster_.get_scheduler().print_trace("node {} loses its {}", get_node_index(node),
                                       keeps_pages ? "WAL" : "disk");
}

Result<bool> ExcessLossRun::check_reads() {
  for (const NodeId writer : cluster_.get_writers()) {
    cluster_.start_node(writer);
  }
  cluster_.get_scheduler().run_for(kDetectionBound);
  const bool is_explained = is_refusal_explained();
  bool has_refused = false;
  for (const NodeId writer : cluster_.get_writers()) {
    const TransactionRecord& read =
        simulation_.start_transaction(writer, {.name = "read after excess loss",
                                               .body = read_everything,
                                               .options = {.is_strong = true}});
    if (!simulation_.wait_for_end(read, kReadTimeout)) {
      return make_violation("a read hangs after a loss beyond the limit");
    }
    has_refused |= read.outcome != Outcome::kCommitted;
  }
  if (has_refused && !is_explained) {
    return make_violation("a read fails after a loss beyond the limit, and no node reports why");
  }
  return has_refused;
}

bool ExcessLossRun::is_refusal_explained() {
  return std::ranges::any_of(cluster_.get_storage_nodes(), [&](NodeId node) {
    const StorageStatus status = cluster_.find_storage(node)->storage_node.get_status();
    return status.halt || status.is_wal_lost || status.restart_obstacles.shows_loss() ||
           !status.incomplete_segments.empty();
  });
}

}  // namespace quorate::simulation
