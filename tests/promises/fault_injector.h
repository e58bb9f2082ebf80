#pragma once

#include <random>
#include <set>
#include <string>
#include <vector>

#include "tests/promises/history.h"
#include "tests/support/local_cluster.h"

namespace quorate::promises {

using NodeNames = std::vector<std::string>;

NodeNames operator+(NodeNames left, const NodeNames& right);

// Injects faults into a local cluster and records when it did.
class FaultInjector {
 public:
  FaultInjector(LocalCluster& cluster, std::uint64_t seed) : cluster_(cluster), random_(seed) {}

  // creation_options are further arguments of the first `cluster start`.
  Result<void> start_cluster(int writer_count, int zone_round_trip_ms, int cache_mb,
                             const std::vector<std::string>& creation_options = {});
  // Restarts the cluster with further lines in its cluster file.
  Result<void> add_settings(std::string_view settings);

  [[nodiscard]] std::vector<std::string> get_writer_dsns() const;
  [[nodiscard]] NodeNames get_writers() const { return select_nodes("writer", ""); }
  [[nodiscard]] NodeNames get_storage_nodes() const { return select_nodes("storage", ""); }
  [[nodiscard]] const LocalCluster::Node& get_node(const std::string& name) const;

  // Returns the nodes with the given role and zone. An empty argument matches all.
  [[nodiscard]] NodeNames select_nodes(std::string_view role, std::string_view zone) const;

  // Returns count random candidates that are not in excluded, in random order.
  NodeNames draw_nodes(NodeNames candidates, std::size_t count, const NodeNames& excluded = {});
  std::string draw_zone();
  int draw_integer(int minimum, int maximum);

  // Sends all signals before it waits for any process, so that the nodes die together.
  Result<void> kill_nodes(const NodeNames& names);
  Result<void> pause_nodes(const NodeNames& names);
  Result<void> resume_paused_nodes();

  // Kills the nodes, copies their directories for roll_back_data_directories, and restores the
  // cluster.
  Result<void> back_up_nodes(const NodeNames& names);

  // These require that the nodes were killed.
  Result<void> wipe_nodes(const NodeNames& names);
  Result<void> roll_back_data_directories(const NodeNames& names);
  // A node whose directory is detached starts with an empty one, unless that is rolled back.
  Result<void> detach_data_directories(const NodeNames& names);
  Result<void> reattach_data_directories(const NodeNames& names);

  // Overwrites a few bytes in about half of the WAL and page store files of each node, which may be
  // running.
  Result<void> damage_files(const NodeNames& names);

  // Runs `quorate cluster fault <kind> <names> <options>`.
  Result<void> inject_fault(const std::string& kind, const NodeNames& names,
                            const std::vector<std::string>& options = {});

  // Runs `quorate cluster <command> <arguments>`, which may add or remove a node.
  Result<void> change_membership(const std::string& command,
                                 const std::vector<std::string>& arguments);

  [[nodiscard]] const LocalCluster& get_cluster() const { return cluster_; }

  // Sleeps for a random time in the given range.
  void hold_faults(int minimum_ms, int maximum_ms);

  // Sleeps for 3 to 4 s, during which writes and both read modes must work.
  void expect_full_service(std::string description);

  // Starts the killed nodes and waits until the writers accept commits. The faults of running nodes
  // stay. Fails if a node has exited without being killed.
  Result<void> restart_nodes();

  // Ends all faults, restarts the killed nodes and waits until every node is up.
  Result<void> restore_cluster();

  // Waits until `cluster verify` passes, which also starts the repair of the damage that it finds.
  Result<void> wait_for_equal_replicas();

  // Adds an event that lasts from start_time until now.
  void record_event(EventKind kind, std::string description, Time start_time = get_current_time());

  [[nodiscard]] const std::vector<Event>& get_events() const { return events_; }

 private:
  Result<void> signal_nodes(const NodeNames& names, int signal_number);
  // Renames the path with old_suffix after the data directory of each node to that with new_suffix.
  Result<void> rename_data_directories(const NodeNames& names, std::string_view old_suffix,
                                       std::string_view new_suffix) const;
  Result<void> check_node_states(bool expects_all_up);

  LocalCluster& cluster_;
  std::vector<std::string> start_options_;
  std::vector<LocalCluster::Node> nodes_;
  std::mt19937_64 random_;
  std::set<std::string> killed_names_;
  NodeNames paused_names_;
  std::vector<Event> events_;
};

}  // namespace quorate::promises
