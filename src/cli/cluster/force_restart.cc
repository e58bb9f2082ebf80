#include "cli/cluster/force_restart.h"

#include <fmt/format.h>

#include <map>
#include <random>
#include <thread>

#include "node/control.h"
#include "protocol/placement.h"

namespace quorate {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(3);
constexpr Duration kRestartTimeout = std::chrono::seconds(60);
constexpr Duration kPollInterval = std::chrono::milliseconds(100);
// A forced restart closes every connection and ends the archive, so a working cluster must have
// been idle for this long.
constexpr Duration kMinIdleDuration = std::chrono::seconds(1);
constexpr int kMaxIdleCheckCount = 5;

// A storage node that is not excluded.
struct Participant {
  NodeConfig node;
  NodeReport report;
};

Result<std::vector<NodeConfig>> select_participants(const ClusterConfig& config,
                                                    const ForceRestartOptions& options) {
  std::vector<NodeConfig> nodes = get_nodes(config, NodeRole::kStorage);
  for (const std::string& name : options.excluded_names) {
    const NodeConfig excluded = TRY(find_node(config, name));
    if (excluded.role != NodeRole::kStorage) {
      return make_restart_refusal(fmt::format("{} is not a storage node", name));
    }
    std::erase(nodes, excluded);
  }
  if (nodes.size() < kQuorum) return make_quorum_refusal(nodes.size(), "storage nodes");
  return nodes;
}

// Fails unless every node answers.
Result<std::vector<Participant>> call_participants(const ClusterConfig& config,
                                                   const std::vector<NodeConfig>& nodes,
                                                   const ControlRequest& request) {
  std::vector<ControlCall> calls;
  calls.reserve(nodes.size());
  for (const NodeConfig& node : nodes) {
    calls.push_back({node, request});
  }
  std::vector<Result<NodeReport>> reports = TRY(call_nodes(config, calls, kCallTimeout));
  std::vector<Participant> participants;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (!reports[index]) {
      return make_error(ErrorCode::kUnavailable, "{}, which --without does not name, fails: {}",
                        nodes[index].name, reports[index].error()->message);
    }
    participants.push_back({nodes[index], std::move(*reports[index])});
  }
  return participants;
}

// A halted node does not answer, and a promoted one only after its retired node has (M3).
bool may_withhold_replies(const Participant& participant) {
  const auto is_promoted_in = [&](const ReplicaGroup& group) {
    return std::ranges::any_of(group.get_retirements(), [&](const Retirement& retirement) {
      return group.replicas.at(retirement.replica_index).node == participant.node.id;
    });
  };
  return participant.report.shows_loss ||
         std::ranges::any_of(participant.report.membership.groups, is_promoted_in);
}

Result<void> check_participant(const Participant& participant,
                               const std::vector<Participant>& participants) {
  const auto& [node, report] = participant;
  for (const Participant& peer : participants) {
    // R6: nodes with different forced restarts drop each other's messages.
    const bool has_other_restarts =
        report.disk && peer.report.disk &&
        report.disk->forced_restarts.restarts != peer.report.disk->forced_restarts.restarts;
    if (std::ranges::count(report.awaited_nodes, peer.node.id) > 0 && !may_withhold_replies(peer) &&
        !has_other_restarts) {
      return make_restart_refusal(fmt::format("{} does not reach {}", node.name, peer.node.name));
    }
  }
  return {};
}

// Nodes with different memberships drop each other's messages (M1), so this precedes the check of
// their links.
Result<void> check_memberships(const std::vector<Participant>& participants) {
  std::map<MembershipId, std::vector<std::string>> names_by_membership;
  for (const auto& [node, report] : participants) {
    if (report.is_fenced) return make_restart_refusal(fmt::format("{} is fenced", node.name));
    names_by_membership[Placement(report.membership).get_id()].push_back(node.name);
  }
  if (names_by_membership.size() <= 1) return {};
  std::vector<std::string> descriptions;
  descriptions.reserve(names_by_membership.size());
  for (const auto& [id, names] : names_by_membership) {
    descriptions.push_back(fmt::format("version {} on {}", id.version, fmt::join(names, ", ")));
  }
  return make_restart_refusal(fmt::format(
      "the nodes have different memberships: {}. Keep every directory, which may be the only copy. "
      "Stop every node, move all directories aside except those of the latest version, start the "
      "other "
      "nodes with empty ones, and retry. If that is refused, do the same for an earlier version",
      fmt::join(descriptions, "; ")));
}

Result<DiskSummaries> collect_disks(const std::vector<Participant>& participants) {
  TRY(check_memberships(participants));
  DiskSummaries disks;
  for (const Participant& participant : participants) {
    const auto& [node, report] = participant;
    TRY(check_participant(participant, participants));
    if (!report.disk) {
      return make_restart_refusal(fmt::format("{} has not opened its page store", node.name));
    }
    if (report.membership.find_member(node.id) != nullptr) disks[node.id] = *report.disk;
  }
  return disks;
}

bool is_blocked(const Participant& participant) {
  return participant.report.shows_loss || !participant.report.awaited_nodes.empty();
}

std::string describe_quarantine(const std::vector<Participant>& participants) {
  std::vector<std::string> snapshots;
  for (const auto& [node, report] : participants) {
    for (const std::string& name : report.quarantined_snapshots) {
      snapshots.push_back(fmt::format("quarantine/{} on {}", name, node.name));
    }
  }
  if (snapshots.empty()) return "";
  return fmt::format(". A salvage can also start from these earlier data directories: {}",
                     fmt::join(snapshots, ", "));
}

std::vector<NodeConfig> list_nodes(const std::vector<Participant>& participants) {
  std::vector<NodeConfig> nodes;
  std::ranges::transform(participants, std::back_inserter(nodes), &Participant::node);
  return nodes;
}

Result<LogPositions> query_available_entries(const ClusterConfig& config,
                                             const std::vector<NodeConfig>& nodes,
                                             bool suspends_appends) {
  const ControlRequest request{.describes_disk = true, .suspends_appends = suspends_appends};
  return find_available_entries(TRY(collect_disks(TRY(call_participants(config, nodes, request)))));
}

Failure make_growth_refusal() {
  return make_restart_refusal(
      "the logs of the remaining nodes are still growing. Stop the writers or their clients");
}

Result<void> wait_until_idle(const ClusterConfig& config, const std::vector<NodeConfig>& nodes) {
  std::optional<LogPositions> previous;
  for (int check_count = 0; check_count < kMaxIdleCheckCount; ++check_count) {
    const LogPositions available =
        TRY(query_available_entries(config, nodes, /*suspends_appends=*/false));
    if (std::exchange(previous, available) == available) return {};
    std::this_thread::sleep_for(kMinIdleDuration);
  }
  return make_growth_refusal();
}

Result<ForcedRestartPlan> plan_from_disks(const ClusterConfig& config,
                                          const std::vector<Participant>& candidates,
                                          const ForceRestartOptions& options) {
  const std::vector<NodeConfig> nodes = list_nodes(candidates);
  const bool is_working = std::ranges::none_of(candidates, is_blocked);
  if (is_working) TRY(wait_until_idle(config, nodes));
  const LogPositions available = TRY(query_available_entries(
      config, nodes, /*suspends_appends=*/is_working && options.accepts_data_loss));
  const std::vector<Participant> participants = TRY(
      call_participants(config, nodes, {.describes_disk = true, .available_entries = available}));
  const DiskSummaries disks = TRY(collect_disks(participants));
  if (find_available_entries(disks) != available) return make_growth_refusal();
  const auto count_cold_entries = [&](NodeId node, EntryId previous) -> Result<LogIndex> {
    const NodeConfig& holder = *std::ranges::find(nodes, node, &NodeConfig::id);
    return TRY(call_participants(config, {holder}, {.cold_log_check = previous}))
        .front()
        .report.cold_entry_count;
  };
  const std::uint64_t id =
      create_restart_id(compute_secret_fingerprint(config), std::random_device()());
  return plan_forced_restart(participants.front().report.membership, disks, id, count_cold_entries);
}

// A survivor that a repair had replaced cannot take part, because it has an earlier membership
// (M1). The plan excludes it if the other nodes hold all its entries.
Result<ForcedRestartPlan> plan_at_latest_version(const ClusterConfig& config,
                                                 const std::vector<Participant>& participants,
                                                 const ForceRestartOptions& options) {
  const Result<void> agreement = check_memberships(participants);
  if (agreement) return plan_from_disks(config, participants, options);
  MembershipVersion latest_version = 0;
  for (const auto& [node, report] : participants) {
    latest_version = std::max(latest_version, report.membership.version);
  }
  const auto is_replaced = [&](const Participant& participant) {
    const NodeReport& report = participant.report;
    return report.membership.version < latest_version && !report.is_fenced && report.disk &&
           report.disk->held_positions != LogPositions();
  };
  std::vector<Participant> replaced;
  std::vector<Participant> current;
  std::ranges::partition_copy(participants, std::back_inserter(replaced),
                              std::back_inserter(current), is_replaced);
  if (std::ranges::none_of(current, is_blocked)) return Failure(agreement.error());
  Result<ForcedRestartPlan> plan = plan_from_disks(config, current, options);
  if (!plan) return Failure(agreement.error());
  const DiskSummaries disks = TRY(collect_disks(current));
  for (const auto& [node, report] : replaced) {
    if (!report.disk || !keeps_all_entries(*plan, disks, *report.disk))
      return Failure(agreement.error());
  }
  return plan;
}

// A participant that learns of a restart from its peers, and not from this command, fences itself.
std::optional<ForcedRestartPlan> find_interrupted_plan(
    const std::vector<Participant>& participants) {
  DiskSummaries disks;
  Membership membership;
  for (const auto& [node, report] : participants) {
    if (!report.disk) return std::nullopt;
    if (report.membership.version > membership.version) membership = report.membership;
    if (report.membership.find_member(node.id) != nullptr) disks[node.id] = *report.disk;
  }
  return find_interrupted_restart(membership, disks);
}

Result<ForcedRestartPlan> plan_restart(const ClusterConfig& config,
                                       const std::vector<NodeConfig>& nodes,
                                       const ForceRestartOptions& options) {
  const std::vector<Participant> participants =
      TRY(call_participants(config, nodes, {.describes_disk = true}));
  if (std::optional<ForcedRestartPlan> plan = find_interrupted_plan(participants)) {
    fmt::print(stderr, "The last forced restart was interrupted. This continues it.\n");
    return std::move(*plan);
  }
  if (!options.excluded_names.empty() && std::ranges::none_of(participants, is_blocked)) {
    TRY(check_memberships(participants));
    return make_restart_refusal(
        "none of the remaining nodes is waiting for one. To declare a rollback, omit --without");
  }
  Result<ForcedRestartPlan> plan = plan_at_latest_version(config, participants, options);
  if (!plan) plan.error()->message += describe_quarantine(participants);
  return plan;
}

// Reads the pages that restart would roll back, because an erased entry cannot be brought back.
Result<void> check_rollback(const ClusterConfig& config, const NodeConfig& node,
                            const ForcedRestart& restart) {
  for (std::optional<PageId> page = PageId::kNone; page;) {
    const ControlCall call{
        node, {.rollback_check = DigestRequest{get_indexes(restart.last_positions), *page}}};
    const Result<NodeReport> report = TRY(call_nodes(config, {call}, kRestartTimeout)).front();
    if (!report) {
      return make_restart_refusal(fmt::format(
          "the pages of {} cannot go back to the entries that the remaining logs hold: {}. Keep "
          "its directory, which may be the only copy. Bring back another disk, or restore a backup",
          node.name, report.error()->message));
    }
    page = report->next_unchecked_page;
  }
  return {};
}

void print_warning(const ForceRestartOptions& options, const ForcedRestartPlan& plan) {
  fmt::print(stderr, "WARNING: a forced restart can lose acknowledged commits.\n");
  const ForcedRestart& restart = plan.list.restarts.back();
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    const LogPosition held = plan.held_positions.at(slot);
    const bool is_damaged = std::ranges::count(plan.damaged_logs, slot) > 0;
    if (held.index == 0 && !is_damaged) continue;
    fmt::print(stderr, "  log {} is kept through entry {}\n", slot,
               restart.last_positions.at(slot).index);
    if (is_damaged) {
      fmt::print(stderr,
                 "    its later entries are LOST, because every remaining WAL is damaged\n");
    }
    if (restart.discards_entry(slot, held)) {
      fmt::print(stderr,
                 "    its entries through {} are ERASED from the remaining disks, because the logs "
                 "lack them or their dependencies\n",
                 held.index);
    }
  }
  fmt::print(stderr,
             "Any later commit is lost. There is none if three of the remaining replicas of each "
             "log have disks that were not wiped, damaged or restored from a copy.\n"
             "A node that was started with an empty directory must not also run elsewhere with its "
             "old one: both copies of the volume could accept commits.\n");
  if (options.excluded_names.empty()) return;
  fmt::print(stderr,
             "Fencing {}: a node that returns with later entries keeps its disk, takes no part, "
             "and reports them in `cluster status`.\n",
             fmt::join(options.excluded_names, ", "));
}

// Repeats the plan, because a node that erases entries starts a new process.
Result<void> check_markers(const ClusterConfig& config, const std::vector<NodeConfig>& nodes,
                           const ForcedRestartPlan& plan) {
  const auto has_marker = [&](const LogSummary& log) {
    return log.last.epoch > plan.list.restarts.back().boundary_epoch;
  };
  for (const auto& [node, report] :
       TRY(call_participants(config, nodes, {.describes_disk = true, .forced_restart = plan}))) {
    if (report.disk && !report.is_fenced && std::ranges::all_of(report.disk->logs, has_marker))
      continue;
    return make_error(ErrorCode::kUnavailable, "the logs of {} have not restarted after {} s: {}",
                      node.name, kRestartTimeout / std::chrono::seconds(1), report.detail);
  }
  return {};
}

Result<void> wait_for_markers(const ClusterConfig& config, const std::vector<NodeConfig>& nodes,
                              const ForcedRestartPlan& plan) {
  const auto deadline = std::chrono::steady_clock::now() + kRestartTimeout;
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    Result<void> result = check_markers(config, nodes, plan);
    if (result || std::chrono::steady_clock::now() > deadline) return result;
  }
}

}  // namespace

Result<void> force_restart(const ClusterConfig& config, const ForceRestartOptions& options) {
  std::vector<NodeConfig> nodes = TRY(select_participants(config, options));
  const ForcedRestartPlan plan = TRY(plan_restart(config, nodes, options));
  const ForcedRestart& restart = plan.list.restarts.back();
  for (const NodeId excluded : restart.excluded_nodes) {
    const auto node = std::ranges::find(nodes, excluded, &NodeConfig::id);
    if (node == nodes.end()) continue;
    fmt::print(stderr,
               "{} has an earlier membership and no further commit. It rejoins afterwards.\n",
               node->name);
    nodes.erase(node);
  }
  if (restart.discards_any_entry(plan.held_positions)) {
    for (const NodeConfig& node : nodes) {
      TRY(check_rollback(config, node, restart));
    }
  }
  print_warning(options, plan);
  if (!options.accepts_data_loss) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                      "nothing was changed; add --accept-data-loss to continue");
  }
  TRY(call_participants(config, nodes, {.forced_restart = plan}));
  TRY(wait_for_markers(config, nodes, plan));
  fmt::print("the commit logs have restarted\n");
  return {};
}

}  // namespace quorate
