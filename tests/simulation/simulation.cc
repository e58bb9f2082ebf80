#include "tests/simulation/simulation.h"

#include <fmt/format.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "tests/simulation/workload/history_checker.h"
#include "tests/simulation/workload/programs.h"
#include "tests/simulation/workload/version_order.h"

namespace quorate::simulation {
namespace {

constexpr Duration kRecoveryBound = 5s;
// A seed can copy or fetch a thousand pages one at a time.
constexpr Duration kConvergenceBound = 120s;
constexpr Duration kPollInterval = 10ms;
// The spare WAL files, and a few in use.
constexpr std::size_t kMaxIdleFileCount = 20;

// Like Scheduler::run_until, for a predicate that is too costly to evaluate after every event.
bool poll_until(Scheduler& scheduler, absl::FunctionRef<bool()> is_satisfied, Duration timeout) {
  const Time deadline = scheduler.get_time() + timeout;
  while (!is_satisfied()) {
    if (scheduler.get_time() >= deadline) return false;
    scheduler.run_for(kPollInterval);
  }
  return true;
}

// In an idle cluster, every node has everything in its page store and needs nothing else.
Result<void> check_idle_state(SimulatedCluster& cluster, NodeId node) {
  const StorageStatus status = cluster.find_storage(node)->storage_node.get_status();
  const Snapshot chosen = cluster.get_observer().get_chosen_snapshot();
  const std::size_t file_count = cluster.get_device(node).image.files.size();
  if (!status.is_ready || status.is_disk_stalled || status.checkpointed != chosen ||
      status.log_bytes > 0 || status.held_attempt_bytes > 0 || file_count > kMaxIdleFileCount) {
    return make_violation(
        "node {} does not converge: is_ready {}, is_disk_stalled {}, checkpointed {} of {}, "
        "log_bytes {}, held_attempt_bytes {}, file_count {}",
        get_node_index(node), status.is_ready, status.is_disk_stalled,
        fmt::join(status.checkpointed.indexes, ","), fmt::join(chosen.indexes, ","),
        status.log_bytes, status.held_attempt_bytes, file_count);
  }
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    const LogIndex index = cluster.get_observer().get_reported_position(slot, node).index;
    if (index != chosen[slot] &&
        find_replica_index(cluster.get_placement().get_log_replicas(slot), node)) {
      return make_violation("node {} has {} of the {} entries of log {}", get_node_index(node),
                            index, chosen[slot], slot);
    }
  }
  return {};
}

}  // namespace

void configure_logging(bool prints_trace) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(
      "simulator", std::make_shared<spdlog::sinks::stderr_sink_st>()));
  spdlog::set_pattern("           log: %v");
  spdlog::set_level(prints_trace ? spdlog::level::debug : spdlog::level::off);
}

TransactionPlan plan_increment(std::vector<RegisterId> written, std::vector<RegisterId> validated) {
  return {.body = [written = std::move(written), validated = std::move(validated)](
                      RecordingTransaction& transaction) -> Result<void> {
    for (const RegisterId id : validated) {
      TRY(transaction.read_register(id, ReadMode::kValidated));
    }
    for (const RegisterId id : written) {
      TRY(transaction.add_to_register(id, 1));
    }
    return {};
  }};
}

Simulation::Simulation(const ClusterOptions& options, Dataset dataset)
    : cluster_(options), recorder_(cluster_.get_scheduler(), std::move(dataset)) {
  CHECK(poll_until(
            get_scheduler(), [&] { return cluster_.is_healthy(); }, kRecoveryBound),
        "the new volume does not become healthy");
}

const TransactionRecord& Simulation::start_transaction(NodeId writer, TransactionPlan plan) {
  const TransactionId id = recorder_.add_transaction(recorder_.add_client(), plan);
  WriterProcess* const process = cluster_.find_writer(writer);
  CHECK(process != nullptr, "writer {} is down", get_node_index(writer));
  process->clients.spawn([this, id, process, plan = std::move(plan)] {
    recorder_.run_transaction(id, plan, process->engine, *process->engine.create_runner());
  });
  return recorder_.get_history().transactions[id];
}

bool Simulation::wait_for_end(const TransactionRecord& transaction, Duration timeout) {
  return get_scheduler().run_until([&] { return transaction.has_ended(); }, timeout);
}

Result<const TransactionRecord*> Simulation::commit_with_retries(NodeId writer,
                                                                 const TransactionPlan& plan,
                                                                 Time deadline) {
  while (get_scheduler().get_time() < deadline) {
    const TransactionRecord& transaction = start_transaction(writer, plan);
    wait_for_end(transaction, deadline - get_scheduler().get_time());
    if (transaction.outcome == Outcome::kCommitted) return &transaction;
    get_scheduler().run_for(kPollInterval);
  }
  return make_violation("writer {} has not committed the {} transaction by {:.3f} s",
                        get_node_index(writer), plan.name, convert_to_seconds(deadline));
}

Result<void> Simulation::check_progress(std::span<const NodeId> writers,
                                        const std::vector<RegisterId>& registers) {
  const Time deadline = get_scheduler().get_time() + kRecoveryBound;
  for (const NodeId writer : writers) {
    TRY(commit_with_retries(writer, plan_increment(registers), deadline));
  }
  return {};
}

Result<void> Simulation::check_final_state() {
  TRY(check_progress(cluster_.get_writers(), recorder_.get_dataset().counters));
  TRY(check_convergence());
  const auto read_all = [](RecordingTransaction& transaction) -> Result<void> {
    TRY(transaction.read_register(transaction.get_dataset().get_progress_register()));
    return read_everything(transaction);
  };
  const TransactionPlan plan = {
      .name = "final read", .body = read_all, .options = {.is_strong = true}};
  const TransactionRecord* final_read = nullptr;
  for (const NodeId writer : cluster_.get_writers()) {
    final_read =
        TRY(commit_with_retries(writer, plan, get_scheduler().get_time() + kConvergenceBound));
  }
  TRY(check_history(recorder_.get_dataset(), recorder_.get_history(), *final_read->last_execution));
  cluster_.get_observer().check_served_pages();
  return {};
}

Result<void> Simulation::check_convergence() {
  for (const NodeId node : cluster_.get_storage_nodes()) {
    Result<void> result;
    poll_until(
        get_scheduler(), [&] { return (result = check_idle_state(cluster_, node)).has_value(); },
        kConvergenceBound);
    TRY(std::move(result));
  }
  return {};
}

}  // namespace quorate::simulation
