#include "tests/promises/membership_scenarios.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "tests/support/wait.h"

namespace quorate::promises {
namespace {

constexpr auto kMoveTimeout = std::chrono::minutes(2);
// The groups with and without a log are balanced separately, each to within one replica.
constexpr int kMaxImbalance = 2;

Result<void> check_balance(const LocalCluster& cluster) {
  std::map<std::string, std::vector<int>> counts_by_zone;
  for (const LocalCluster::Node& node : TRY(cluster.get_status())) {
    if (node.state != "up") {
      return make_error(ErrorCode::kUnavailable, "{} is {}: {}", node.name, node.state,
                        node.detail);
    }
    if (node.role == "storage") counts_by_zone[node.zone].push_back(node.replica_count);
  }
  for (const auto& [zone, counts] : counts_by_zone) {
    if (std::ranges::max(counts) - std::ranges::min(counts) <= kMaxImbalance) continue;
    return make_error(ErrorCode::kUnavailable, "the nodes of zone {} hold {} replicas", zone,
                      fmt::join(counts, ", "));
  }
  const auto moves = nlohmann::json::parse(TRY(cluster.run_command("status", {"--json"})))["moves"];
  if (moves.empty()) return {};
  return make_error(ErrorCode::kUnavailable, "replicas are still moving: {}", moves.dump());
}

Result<void> wait_for_replica_count(FaultInjector& faults, const std::string& name, bool is_zero) {
  return retry_until_success(kMoveTimeout, [&]() -> Result<void> {
    const int count = TRY(faults.get_cluster().get_node(name)).replica_count;
    if ((count == 0) == is_zero) return {};
    return make_error(ErrorCode::kUnavailable, "{} still holds {} replicas", name, count);
  });
}

Result<void> wait_for_replacement(FaultInjector& faults, const std::string& name) {
  return wait_for_replica_count(faults, name, /*is_zero=*/true);
}

std::string draw_storage_node(FaultInjector& faults, std::string_view zone = "") {
  return faults.draw_nodes(faults.select_nodes("storage", zone), 1).front();
}

Result<void> kill_nodes_or_cluster(FaultInjector& faults, const NodeNames& names) {
  return faults.kill_nodes(faults.draw_integer(0, 1) == 0 ? faults.select_nodes("", "") : names);
}

// Drains a random node and cancels the drain. Returns the node once it is a learner.
Result<std::string> start_moves(FaultInjector& faults) {
  TRY(wait_for_balance(faults));
  std::string learner = draw_storage_node(faults);
  TRY(faults.change_membership("drain", {learner}));
  // Until they have recovered, the promoted replicas count towards the limit of three.
  faults.hold_faults(1000, 1500);
  TRY(faults.restore_cluster());
  // A slow learner takes seconds for its copies, and is promoted in several steps.
  if (faults.draw_integer(0, 1) == 0) TRY(faults.inject_fault("delay", {learner}, {"--ms", "100"}));
  TRY(faults.change_membership("drain", {learner, "--cancel"}));
  TRY(wait_for_replica_count(faults, learner, /*is_zero=*/false));
  return learner;
}

}  // namespace

Result<void> wait_for_balance(FaultInjector& faults) {
  return retry_until_success(kMoveTimeout, [&] { return check_balance(faults.get_cluster()); });
}

Result<void> add_and_remove_storage(FaultInjector& faults) {
  const std::string zone = faults.draw_zone();
  const std::string removed = draw_storage_node(faults, zone);
  TRY(faults.change_membership("add-node", {"storage", "--zone", zone}));
  faults.expect_full_service("a storage node added");
  TRY(faults.change_membership("remove-node", {removed}));
  faults.expect_full_service("a storage node removed");
  return wait_for_balance(faults);
}

Result<void> replace_destroyed_storage(FaultInjector& faults) {
  TRY(wait_for_balance(faults));
  const std::string destroyed = draw_storage_node(faults);
  TRY(faults.kill_nodes({destroyed}));
  TRY(faults.wipe_nodes({destroyed}));
  TRY(wait_for_replacement(faults, destroyed));
  faults.expect_full_service("a storage node replaced");
  // The two other nodes of its zone now hold every segment. One other zone is lost entirely.
  const NodeNames repaired_zone = faults.select_nodes("storage", faults.get_node(destroyed).zone);
  const std::string other = faults.draw_nodes(faults.get_storage_nodes(), 1, repaired_zone).front();
  const NodeNames lost_zone = faults.select_nodes("storage", faults.get_node(other).zone);
  const NodeNames lost =
      lost_zone + faults.draw_nodes(faults.get_storage_nodes(), 1, repaired_zone + lost_zone);
  TRY(faults.kill_nodes(lost + faults.get_writers()));
  return faults.wipe_nodes(lost);
}

Result<void> replace_isolated_storage(FaultInjector& faults) {
  TRY(wait_for_balance(faults));
  const std::string first = draw_storage_node(faults);
  const NodeNames first_zone = faults.select_nodes("storage", faults.get_node(first).zone);
  const std::string second = faults.draw_nodes(faults.get_storage_nodes(), 1, first_zone).front();
  // The first writer is the one that plans the moves.
  const NodeNames writer = faults.draw_nodes({faults.get_writers()[0], faults.get_writers()[1]}, 1);
  TRY(faults.inject_fault("partition", writer + NodeNames{first, second}));
  TRY(wait_for_replacement(faults, first));
  TRY(wait_for_replacement(faults, second));
  faults.expect_full_service("two isolated storage nodes replaced");
  // The stale side meets a cluster that is restarting.
  const NodeNames others =
      faults.draw_nodes(faults.select_nodes("", ""), SIZE_MAX, writer + NodeNames{first, second});
  return faults.draw_integer(0, 1) == 0 ? faults.kill_nodes(others) : Result<void>();
}

Result<void> replace_writers(FaultInjector& faults) {
  const std::vector<std::string> dsns = faults.get_writer_dsns();
  TRY(start_moves(faults));
  // The ports of a local cluster are counted from its first writer's.
  const NodeNames removed = faults.draw_nodes(faults.get_writers(), 1, {faults.get_writers()[0]});
  const std::string old_zone = faults.get_node(removed.front()).zone;
  faults.record_event(EventKind::kWriterCrash, "writer removal");
  if (faults.draw_integer(0, 1) == 0) TRY(faults.kill_nodes(removed));
  TRY(faults.change_membership("remove-node", removed));
  faults.expect_full_service("a writer removed");
  const std::string zone = old_zone == "a" ? "b" : "a";
  TRY(faults.change_membership("add-node", {"writer", "--zone", zone}));
  if (std::ranges::is_permutation(dsns, faults.get_writer_dsns())) return {};
  return make_error(ErrorCode::kInternalError, "the new writer is not at the address of {}",
                    removed.front());
}

Result<void> kill_during_moves(FaultInjector& faults) {
  const std::string learner = TRY(start_moves(faults));
  const std::vector<NodeNames> candidates = {
      {learner},
      faults.select_nodes("storage", faults.get_node(learner).zone),
      faults.get_writers(),
      faults.select_nodes("", "")};
  for (int repetition = 0; repetition < 3; ++repetition) {
    faults.hold_faults(0, 1500);
    const NodeNames& names = candidates[faults.draw_integer(0, 3)];
    const bool is_paused = faults.draw_integer(0, 3) == 0;
    TRY(is_paused ? faults.pause_nodes(names) : faults.kill_nodes(names));
    faults.hold_faults(0, is_paused ? 4000 : 500);
    TRY(faults.resume_paused_nodes());
    TRY(faults.restart_nodes());
  }
  return faults.kill_nodes(candidates.back());
}

Result<void> wipe_during_moves(FaultInjector& faults) {
  const NodeNames learner = {TRY(start_moves(faults))};
  // The first promotion comes about 1 s after the copy has started.
  faults.hold_faults(0, 2500);
  const NodeNames lost = learner + faults.draw_nodes(faults.get_storage_nodes(), 2, learner);
  TRY(kill_nodes_or_cluster(faults, lost));
  return faults.wipe_nodes(lost);
}

Result<void> lose_zone_during_moves(FaultInjector& faults) {
  TRY(start_moves(faults));
  faults.hold_faults(0, 2500);
  const NodeNames zone = faults.select_nodes("storage", faults.draw_zone());
  const NodeNames lost = zone + faults.draw_nodes(faults.get_storage_nodes(), 1, zone);
  TRY(kill_nodes_or_cluster(faults, lost));
  return faults.wipe_nodes(lost);
}

Result<void> kill_two_nodes_during_moves(FaultInjector& faults) {
  TRY(start_moves(faults));
  faults.hold_faults(0, 2500);
  TRY(faults.kill_nodes(faults.draw_nodes(faults.get_storage_nodes(), 2)));
  faults.expect_full_service("two storage nodes killed during moves");
  return {};
}

Result<void> roll_back_across_moves(FaultInjector& faults) {
  TRY(wait_for_balance(faults));
  const std::string drained = draw_storage_node(faults);
  // Both nodes' assignments change: one gives up its replicas, and the other takes them over.
  const NodeNames zone = faults.select_nodes("storage", faults.get_node(drained).zone);
  const NodeNames names = NodeNames{drained} + faults.draw_nodes(zone, 1, {drained});
  TRY(faults.back_up_nodes(names));
  TRY(faults.change_membership("drain", {drained}));
  TRY(faults.change_membership("drain", {drained, "--cancel"}));
  faults.hold_faults(0, 4000);
  TRY(kill_nodes_or_cluster(faults, names));
  return faults.roll_back_data_directories(names);
}

}  // namespace quorate::promises
