#pragma once

#include <span>

#include "tests/simulation/cluster/simulated_cluster.h"
#include "tests/simulation/workload/history_recorder.h"

namespace quorate::simulation {

// Makes the nodes' log messages part of the trace, or discards them.
void configure_logging(bool prints_trace);

// Validates the registers in validated, then adds one to those in written.
TransactionPlan plan_increment(std::vector<RegisterId> written,
                               std::vector<RegisterId> validated = {});

// A cluster together with the history of its clients, and the checks that end every run.
class Simulation {
 public:
  // Returns once the new volume is healthy.
  Simulation(const ClusterOptions& options, Dataset dataset);

  SimulatedCluster& get_cluster() { return cluster_; }
  Scheduler& get_scheduler() { return cluster_.get_scheduler(); }
  HistoryRecorder& get_recorder() { return recorder_; }

  // Starts a transaction in a new session of a running writer, without synchronizing first.
  const TransactionRecord& start_transaction(NodeId writer, TransactionPlan plan);

  // Runs the cluster until transaction has ended. Returns false if timeout elapses first.
  bool wait_for_end(const TransactionRecord& transaction, Duration timeout);

  // Starts one transaction after another until one commits, and returns that one.
  Result<const TransactionRecord*> commit_with_retries(NodeId writer, const TransactionPlan& plan,
                                                       Time deadline);

  // Returns whether a writer has just fetched a page. With a tiny cache, one transaction does so
  // for seconds, tree maintenance included.
  bool is_fetching_pages() { return get_scheduler().get_time() < fetch_end_time_; }

  // Returns whether a writer has just appended pages that it allocated. With a tiny max_log_bytes,
  // a transaction that spills does so for seconds, and waits for a checkpoint after each spill.
  bool is_allocating_pages() { return get_scheduler().get_time() < allocation_end_time_; }

  // Runs the cluster until is_satisfied holds, and returns false if timeout elapses first. Up to
  // five minutes during which is_busy holds do not count, so that timeout limits stalls, not work.
  bool poll_until(absl::FunctionRef<bool()> is_satisfied, Duration timeout,
                  absl::FunctionRef<bool()> is_busy);

  // Checks that each of writers commits within the recovery bound: to a page of its own, and to the
  // hot counters, on which failed writers may hold votes. The second may queue behind transactions
  // that take seconds, so it is not charged for the time during which is_executing holds.
  Result<void> check_recovery(std::span<const NodeId> writers,
                              absl::FunctionRef<bool()> is_executing);

  // Checks that every node becomes a ready member, that the replicas are spread evenly over the
  // nodes that are not draining, and that no other node keeps their pages.
  Result<void> check_membership_settles();

  // Checks that every node checkpoints every entry, and then retains none.
  Result<void> check_convergence();

  // Checks that the replicas converge, that nothing accumulates, and that the whole history keeps
  // every promise. Requires that all nodes are running, all faults have been repaired, and no long
  // transaction is running.
  Result<void> check_final_state();

  // Checks that each of writers commits an increment of registers within the recovery bound.
  Result<void> check_progress(std::span<const NodeId> writers,
                              const std::vector<RegisterId>& registers);

 private:
  Result<void> check_pages_are_freed(const Execution& final_read);
  // Waits until the page oracle has the base of every commit that it has seen.
  Result<void> check_dependencies_are_chosen();

  Time copy_end_time_{};
  Time move_end_time_{};
  MembershipVersion membership_version_ = kInitialMembershipVersion;
  Time fetch_end_time_{};
  Time allocation_end_time_{};
  std::array<std::uint64_t, kSlotCount> next_page_numbers_{};
  SimulatedCluster cluster_;
  HistoryRecorder recorder_;
};

}  // namespace quorate::simulation
