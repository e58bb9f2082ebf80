#include "tests/simulation/simulation.h"

#include <fmt/format.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <numeric>

#include "tests/simulation/workload/history_checker.h"
#include "tests/simulation/workload/programs.h"
#include "tests/simulation/workload/version_order.h"

namespace quorate::simulation {
namespace {

constexpr Duration kRecoveryBound = 5s;
constexpr Duration kConvergenceBound = 20s;
// A seed can copy or fetch a thousand pages one at a time, with every client queued behind that.
constexpr Duration kMaxBusyDuration = 300s;
// A series of page copies or fetches counts as running for this long after each reply.
constexpr Duration kTransferInterval = 50ms;
// A series of spills counts as running for this long after each entry with new pages.
constexpr Duration kSpillInterval = 500ms;
// Moves count as progressing for this long after each membership change.
constexpr Duration kMoveInterval = 2s;
constexpr Duration kFinalReadTimeout = 120s;
constexpr Duration kPollInterval = 10ms;
// The spare WAL files, and a few in use.
constexpr std::size_t kMaxIdleFileCount = 20;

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
  if (!cluster.get_device(node).image.cold_log_files.empty()) {
    return make_violation("node {} keeps cold log files that no node needs", get_node_index(node));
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

Result<void> check_balance(const Membership& membership) {
  std::array<std::vector<std::size_t>, kZoneCount> group_counts;
  for (const auto& [info, is_draining] : membership.members) {
    if (info.slot) continue;
    const std::size_t count = membership.count_groups(info.id);
    if (is_draining && count > 0) {
      return make_violation("draining node {} holds {} groups", get_node_index(info.id), count);
    }
    if (!is_draining) group_counts.at(info.zone).push_back(count);
  }
  for (const std::vector<std::size_t>& counts : group_counts) {
    const std::size_t total = std::reduce(counts.begin(), counts.end());
    if (total != kReplicasPerZone * membership.groups.size() ||
        std::ranges::max(counts) > std::ranges::min(counts) + 1) {
      return make_violation("the nodes of a zone hold {} groups", fmt::join(counts, ", "));
    }
  }
  return {};
}

Result<void> check_settled_member(SimulatedCluster& cluster, NodeId node) {
  const Placement& placement = cluster.get_placement();
  if (placement.get_membership().find_member(node) == nullptr || !cluster.is_ready(node) ||
      cluster.find_storage(node)->storage_node.get_placement().get_id() != placement.get_id()) {
    return make_violation("node {} is not a ready member at version {}", get_node_index(node),
                          placement.get_version());
  }
  for (const auto& [key, entry] : cluster.get_device(node).image.store_entries) {
    // A page's key is a prefix byte and its big-endian id.
    if (!key.starts_with('p')) continue;
    const SegmentId segment = static_cast<std::uint8_t>(key[2]);
    if (!placement.stores_page(node, get_first_page(segment))) {
      return make_violation("node {} keeps pages of segment {}", get_node_index(node), segment);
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
  cluster_.add_filter([this](const Envelope& envelope) {
    const Time end_time = get_scheduler().get_time() + kTransferInterval;
    if (envelope.get_if<CopyPagesReply>() != nullptr ||
        envelope.get_if<BackfillReply>() != nullptr) {
      copy_end_time_ = end_time;
    }
    const MembershipVersion version = cluster_.get_placement().get_version();
    if (std::exchange(membership_version_, version) != version) {
      move_end_time_ = get_scheduler().get_time() + kMoveInterval;
    }
    const auto* const reply = envelope.get_if<PageReply>();
    if (reply != nullptr && reply->status == PageReplyStatus::kFound) fetch_end_time_ = end_time;
    const auto* const append = envelope.get_if<AppendRequest>();
    if (append != nullptr &&
        append->entry.header.next_page_number > next_page_numbers_.at(append->slot)) {
      next_page_numbers_.at(append->slot) = append->entry.header.next_page_number;
      allocation_end_time_ = get_scheduler().get_time() + kSpillInterval;
    }
    return true;
  });
  CHECK(poll_until([&] { return cluster_.is_healthy(); }, kRecoveryBound, [] { return false; }),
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

bool Simulation::poll_until(absl::FunctionRef<bool()> is_satisfied, Duration timeout,
                            absl::FunctionRef<bool()> is_busy) {
  for (Duration busy_timeout = kMaxBusyDuration; !is_satisfied();
       get_scheduler().run_for(kPollInterval)) {
    if (timeout <= Duration() || busy_timeout <= Duration()) return false;
    (is_busy() ? busy_timeout : timeout) -= kPollInterval;
  }
  return true;
}

Result<void> Simulation::check_recovery(std::span<const NodeId> writers,
                                        absl::FunctionRef<bool()> is_executing) {
  const Dataset& dataset = recorder_.get_dataset();
  const Time deadline = get_scheduler().get_time() + kRecoveryBound;
  TRY(check_progress(writers, {dataset.get_progress_register()}));

  std::vector<const TransactionRecord*> increments(writers.size());
  const auto retry_increments = [&] {
    for (std::size_t index = 0; index < writers.size(); ++index) {
      const TransactionRecord*& increment = increments[index];
      if (increment == nullptr || increment->error_code) {
        increment = &start_transaction(writers[index], plan_increment(dataset.counters));
      }
    }
    return std::ranges::all_of(increments, [](const TransactionRecord* increment) {
      return increment->outcome == Outcome::kCommitted;
    });
  };
  if (poll_until(retry_increments, deadline - get_scheduler().get_time(), is_executing)) {
    return {};
  }
  return make_violation("not every writer has committed to the counters by {:.3f} s",
                        convert_to_seconds(get_scheduler().get_time()));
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
  TRY(check_membership_settles());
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
        TRY(commit_with_retries(writer, plan, get_scheduler().get_time() + kFinalReadTimeout));
  }
  TRY(check_history(recorder_.get_dataset(), recorder_.get_history(), *final_read->last_execution));
  TRY(check_dependencies_are_chosen());
  cluster_.get_observer().check_served_pages();
  return check_pages_are_freed(recorder_.get_history().executions[*final_read->last_execution]);
}

Result<void> Simulation::check_dependencies_are_chosen() {
  const auto is_closed = [&] { return cluster_.get_observer().is_chosen_snapshot_closed(); };
  if (poll_until(is_closed, kRecoveryBound, [] { return false; })) return {};
  return make_violation("a chosen entry depends on one that is not chosen");
}

Result<void> Simulation::check_pages_are_freed(const Execution& final_read) {
  std::vector<TreeId> trees;
  for (const Read& read : final_read.reads) {
    const Content& content = recorder_.get_history().versions[read.version].content;
    if (content.row_tree) trees.push_back(*content.row_tree);
  }
  const ProtocolObserver& observer = cluster_.get_observer();
  // Each pass must free something.
  for (std::size_t previous_count = SIZE_MAX;;) {
    TRY(check_dependencies_are_chosen());
    const std::vector<PageId> leaked = observer.get_pages().find_leaked_pages(trees);
    if (leaked.empty()) return {};
    if (std::exchange(previous_count, leaked.size()) == leaked.size()) {
      return make_violation("{} unreachable pages are never freed, including {:x}", leaked.size(),
                            static_cast<std::uint64_t>(leaked.front()));
    }
    poll_until([] { return false; }, kRecoveryBound, [&] { return is_fetching_pages(); });
  }
}

Result<void> Simulation::check_membership_settles() {
  Result<void> result;
  const auto is_settled = [&] {
    result = check_balance(cluster_.get_placement().get_membership());
    return result && std::ranges::all_of(cluster_.get_storage_nodes(), [&](NodeId node) {
             return (result = check_settled_member(cluster_, node)).has_value();
           });
  };
  poll_until(is_settled, kConvergenceBound,
             [&] { return get_scheduler().get_time() < std::max(copy_end_time_, move_end_time_); });
  return result;
}

Result<void> Simulation::check_convergence() {
  Result<void> result;
  const auto is_every_node_idle = [&] {
    return std::ranges::all_of(cluster_.get_storage_nodes(), [&](NodeId node) {
      return (result = check_idle_state(cluster_, node)).has_value();
    });
  };
  poll_until(is_every_node_idle, kConvergenceBound,
             [&] { return get_scheduler().get_time() < copy_end_time_; });
  return result;
}

}  // namespace quorate::simulation
