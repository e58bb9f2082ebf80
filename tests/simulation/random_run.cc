#include "tests/simulation/random_run.h"

#include <ranges>

#include "tests/simulation/excess_loss_run.h"
#include "tests/simulation/lasting_partition.h"
#include "tests/simulation/long_outage.h"
#include "tests/simulation/random_cluster.h"
#include "tests/simulation/simulation.h"
#include "tests/simulation/workload/client_pool.h"
#include "tests/simulation/workload/version_order.h"

namespace quorate::simulation {
namespace {

// Counts only the time during which no transaction is pausing, spilling or receiving pages.
constexpr Duration kClientDrainTimeout = 5s;
constexpr Duration kColdStartBound = 2s;

// Checks progress while up to two storage nodes and all writers but one stay down.
Result<void> check_progress_of_survivors(Simulation& simulation,
                                         absl::FunctionRef<bool()> is_executing,
                                         NodeSet failed_nodes, Random& random) {
  SimulatedCluster& cluster = simulation.get_cluster();
  const NodeId survivor = random.draw_element(cluster.get_writers());
  std::vector<NodeId> crashed_nodes;
  for (std::size_t count = random.draw_between(0, 2); count > 0 && failed_nodes.count() < 3;
       --count) {
    crashed_nodes.push_back(random.draw_element(cluster.get_storage_nodes()));
    failed_nodes.set(get_node_index(crashed_nodes.back()));
  }
  std::ranges::remove_copy(cluster.get_writers(), std::back_inserter(crashed_nodes), survivor);
  // By R4, a log with fewer than three active replicas would wait for the crashed nodes.
  const auto has_three_active_survivors = [&](Slot slot) {
    return std::ranges::count_if(cluster.get_placement().get_log_replicas(slot), [&](NodeId node) {
             return std::ranges::count(crashed_nodes, node) == 0 &&
                    cluster.find_storage(node)->storage_node.get_status().are_logs_active;
           }) >= 3;
  };
  const auto can_restart = [&] {
    return std::ranges::all_of(std::views::iota(Slot{0}, Slot{kSlotCount}),
                               has_three_active_survivors);
  };
  if (!simulation.poll_until(can_restart, kColdStartBound, [] { return false; })) {
    return make_violation("the logs do not restart although every node is running");
  }
  for (const NodeId node : crashed_nodes) {
    cluster.crash_node(node, CrashKind::kPowerLoss);
  }
  TRY(simulation.check_recovery({&survivor, 1}, is_executing));
  for (const NodeId node : crashed_nodes) {
    cluster.start_node(node);
  }
  return {};
}

// Mere slowness ends no epoch, and without faults no transaction fails except by conflict.
Result<void> check_stability(Simulation& simulation, FaultProfile profile,
                             const std::vector<Epoch>& initial_epochs) {
  for (std::size_t slot = 0; slot < initial_epochs.size(); ++slot) {
    const Epoch epoch =
        simulation.get_cluster().get_observer().get_highest_epoch(static_cast<Slot>(slot));
    if (epoch != initial_epochs[slot]) {
      return make_violation("log {} went from epoch {} to {} although no node failed", slot,
                            initial_epochs[slot], epoch);
    }
  }
  if (profile != FaultProfile::kNone) return {};
  for (const TransactionRecord& transaction :
       simulation.get_recorder().get_history().transactions) {
    const bool is_starved = transaction.error_code == ErrorCode::kSerializationFailure &&
                            transaction.is_one_shot &&
                            transaction.options.max_retries == TransactionOptions().max_retries;
    if (is_starved || transaction.error_code == ErrorCode::kUnavailable ||
        transaction.error_code == ErrorCode::kOutcomeUnknown ||
        transaction.error_code == ErrorCode::kSnapshotTooOld) {
      return make_violation("{}, started at {:.6f} s, failed with {} without any fault",
                            transaction.name, convert_to_seconds(transaction.start_time),
                            get_sqlstate(*transaction.error_code));
    }
  }
  return {};
}

}  // namespace

RunSummary summarize_run(Simulation& simulation, const FaultInjector& injector) {
  RunSummary summary{.trace_hash = simulation.get_scheduler().get_trace_hash()};
  summary.counters["virtual milliseconds"] = simulation.get_scheduler().get_time() / 1ms;
  for (const TransactionRecord& transaction :
       simulation.get_recorder().get_history().transactions) {
    const std::string outcome = transaction.error_code
                                    ? "failed with " + get_sqlstate(*transaction.error_code)
                                : transaction.has_ended() ? "committed"
                                                          : "cut off by a crash";
    ++summary.counters["transactions " + outcome];
  }
  for (const auto& [name, count] : injector.get_fault_counts()) {
    summary.counters[fmt::format("fault {}", name)] = count;
  }
  return summary;
}

Result<RunSummary> run_seed(std::uint64_t seed, bool prints_trace) {
  Random random(seed);
  const FaultProfile profile = draw_fault_profile(random);
  ClusterOptions options = draw_cluster_options(profile, random);
  options.prints_trace = prints_trace;
  Simulation simulation(options, generate_dataset(random, options.segment_count));
  SimulatedCluster& cluster = simulation.get_cluster();
  draw_latencies(cluster, random);
  std::vector<Epoch> initial_epochs;
  for (const NodeId writer : cluster.get_writers()) {
    initial_epochs.push_back(cluster.get_observer().get_highest_epoch(get_slot(writer)));
  }

  const Duration duration = random.draw_duration(1s, 8s);
  ClientPool clients(cluster, simulation.get_recorder(), random.fork(), random.draw_size(100, 800),
                     duration);
  FaultInjector injector(cluster, random.fork(), profile);
  std::optional<ExcessLossRun> excess_loss;
  if (profile == FaultProfile::kAll && !options.changes_membership && random.draw_bool(0.25)) {
    excess_loss.emplace(simulation, random.fork(), duration);
  }
  cluster.get_scheduler().run_for(duration);
  injector.stop();
  const auto is_executing = [&] {
    return clients.is_working(simulation.is_allocating_pages()) || simulation.is_fetching_pages();
  };

  if (profile == FaultProfile::kAll && random.draw_bool(0.2)) {
    TRY(check_progress_of_survivors(simulation, is_executing, injector.get_lost_nodes(), random));
  }
  TRY(simulation.check_recovery(cluster.get_writers(), is_executing));
  if (!simulation.poll_until([&] { return clients.has_finished(); }, kClientDrainTimeout,
                             is_executing)) {
    return make_violation("a transaction is still running long after the faults ended");
  }
  if (profile == FaultProfile::kAll && random.draw_bool(0.25)) {
    TRY(check_progress_in_lasting_partition(simulation, is_executing, random));
  }
  TRY(simulation.check_final_state());
  if (profile != FaultProfile::kAll) TRY(check_stability(simulation, profile, initial_epochs));
  // A node that reaches a lowered max_gap_count stops voting until a gap is filled.
  if (profile == FaultProfile::kAll && !options.changes_membership && !excess_loss &&
      options.storage.max_gap_count == StorageOptions().max_gap_count &&
      injector.get_lost_nodes().none() && random.draw_bool(0.4)) {
    TRY(check_progress_in_long_outage(simulation, random));
    TRY(simulation.check_final_state());
  }
  if (!excess_loss) return summarize_run(simulation, injector);

  const bool has_refused = TRY(excess_loss->inject_and_check());
  TRY(simulation.check_final_state());
  RunSummary summary = summarize_run(simulation, injector);
  ++summary.counters[has_refused ? "losses beyond the limit refused"
                                 : "losses beyond the limit survived"];
  return summary;
}

}  // namespace quorate::simulation
