#include "tests/promises/disk_scenarios.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <future>

#include "cli/cluster/cluster_directory.h"
#include "node/control.h"
#include "tests/support/file_damage.h"
#include "tests/support/wait.h"

namespace quorate::promises {
namespace {

constexpr auto kTimeout = std::chrono::minutes(1);

// `cluster start` returns only when the writers accept commits or the cluster reports a loss.
std::future<Result<void>> begin_restart(FaultInjector& faults) {
  return std::async(std::launch::async, [&] { return faults.restart_nodes(); });
}

// Fails if the node has no table file, or has just compacted the chosen one.
Result<void> damage_table_file(FaultInjector& faults, const std::string& name) {
  const auto path = find_largest_table(faults.get_node(name).data_directory / "pages");
  std::error_code error;
  const std::uintmax_t size = file_size(path, error);
  if (error) return make_error(ErrorCode::kIoError, "{} has no table file", name);
  // The end of a file holds its index, without which all its pages count as damaged.
  const std::uintmax_t offset = size * faults.draw_integer(0, 800) / 1000;
  TRY(flip_bit(path, offset));
  faults.record_event(EventKind::kFault, fmt::format("damage {} at {}", path.string(), offset));
  return {};
}

Result<std::size_t> count_forced_restarts(const LocalCluster& cluster, const std::string& name) {
  const ClusterConfig config = TRY(ClusterDirectory(cluster.get_directory()).load_config());
  const ControlCall call{TRY(find_node(config, name)), {.describes_disk = true}};
  const NodeReport report = TRY(TRY(call_nodes(config, {call}, kTimeout)).front());
  if (!report.disk) return make_error(ErrorCode::kUnavailable, "{} describes no disk", name);
  return report.disk->forced_restarts.restarts.size();
}

// A resumed node is still up until a peer tells it of the forced restart of participant.
Result<void> wipe_fenced_nodes(FaultInjector& faults, const NodeNames& names,
                               const std::string& participant) {
  const LocalCluster& cluster = faults.get_cluster();
  const std::size_t restart_count = TRY(count_forced_restarts(cluster, participant));
  for (const std::string& name : names) {
    std::string state;
    TRY(retry_until_success(kTimeout, [&]() -> Result<void> {
      const std::size_t known_count = count_forced_restarts(cluster, name).value_or(0);
      state = TRY(cluster.get_node(name)).state;
      if (state == "fenced" || (state == "up" && known_count == restart_count)) return {};
      return make_error(ErrorCode::kUnavailable,
                        "{} is {} with {} forced restarts, expected fenced, or up with {}", name,
                        state, known_count, restart_count);
    }));
    if (state == "up") continue;
    TRY(faults.kill_nodes({name}));
    TRY(faults.wipe_nodes({name}));
  }
  return {};
}

Result<void> wait_for_cold_logs(FaultInjector& faults, const NodeNames& names) {
  for (const std::string& name : names) {
    const std::filesystem::path directory = faults.get_node(name).data_directory / "wal";
    TRY(retry_until_success(3 * kTimeout, [&]() -> Result<void> {
      for (const auto& entry : std::filesystem::directory_iterator(directory)) {
        if (entry.path().filename().string().starts_with("log-")) return {};
      }
      return make_error(ErrorCode::kUnavailable, "{} has no cold log file", name);
    }));
  }
  return {};
}

}  // namespace

Result<void> damage_all_replicas(FaultInjector& faults) {
  // This makes every node write a checkpoint.
  TRY(faults.wait_for_equal_replicas());
  // Without their caches, the writers and half of the replicas read the damaged blocks.
  TRY(faults.kill_nodes(faults.get_writers() + faults.draw_nodes(faults.get_storage_nodes(), 3)));
  for (const std::string& name : faults.get_storage_nodes()) {
    TRY(retry_until_success(kTimeout, [&] { return damage_table_file(faults, name); }));
  }
  TRY(faults.restart_nodes());
  return faults.wait_for_equal_replicas();
}

Result<void> pause_current_replicas(FaultInjector& faults) {
  const NodeNames storage_nodes = faults.get_storage_nodes();
  const NodeNames rolled_back = faults.draw_nodes(storage_nodes, faults.draw_integer(2, 3));
  const NodeNames lagging = faults.draw_nodes(storage_nodes, 2, rolled_back);
  const NodeNames current = faults.draw_nodes(storage_nodes, SIZE_MAX, rolled_back + lagging);
  TRY(faults.back_up_nodes(rolled_back));
  TRY(faults.inject_fault("partition", lagging));
  faults.hold_faults(500, 1500);
  TRY(faults.kill_nodes(rolled_back + faults.get_writers()));
  TRY(faults.roll_back_data_directories(rolled_back));
  TRY(faults.inject_fault("heal", current));
  TRY(faults.pause_nodes(current));
  TRY(faults.inject_fault("heal", lagging));
  TRY(faults.kill_nodes(faults.draw_nodes(lagging, faults.draw_integer(0, 2))));
  auto restart = begin_restart(faults);
  faults.hold_faults(8000, 12'000);
  TRY(faults.resume_paused_nodes());
  return restart.get();
}

Result<void> exceed_loss_limit(FaultInjector& faults) {
  const NodeNames storage_nodes = faults.get_storage_nodes();
  const NodeNames lost = faults.draw_nodes(storage_nodes, faults.draw_integer(4, 6));
  const NodeNames lagging = faults.draw_nodes(storage_nodes, SIZE_MAX, lost);
  const NodeNames rolled_back = faults.draw_nodes(lost, faults.draw_integer(1, 6));
  TRY(faults.back_up_nodes(rolled_back));
  if (!lagging.empty()) TRY(faults.inject_fault("partition", lagging));
  faults.expect_full_service("at most two storage nodes isolated");
  TRY(faults.kill_nodes(lost));
  const Time start_time = get_current_time();
  TRY(faults.detach_data_directories(lost));
  TRY(faults.roll_back_data_directories(rolled_back));
  TRY(faults.inject_fault("heal", lagging + faults.get_writers()));
  const Result<void> restart = faults.restart_nodes();
  if (restart || !absl::StrContains(restart.error()->message, " lost: ")) {
    return make_error(ErrorCode::kInternalError, "the restart got {}, expected a report of loss",
                      restart ? "no error" : restart.error()->message);
  }
  faults.hold_faults(1500, 3000);
  TRY(faults.kill_nodes(faults.select_nodes("", "")));
  faults.record_event(EventKind::kQuorumLoss, "more than three disks lost", start_time);
  return faults.reattach_data_directories(lost);
}

Result<void> force_restart_without_zone(FaultInjector& faults) {
  const NodeNames absent = faults.select_nodes("storage", faults.draw_zone());
  const NodeNames remaining = faults.draw_nodes(faults.get_storage_nodes(), SIZE_MAX, absent);
  // The latest commits then reach only two of the remaining replicas.
  TRY(faults.inject_fault("delay", absent + faults.get_writers(),
                          {"--peers", remaining[0] + "," + remaining[1], "--ms", "300"}));
  faults.hold_faults(500, 1000);
  TRY(faults.pause_nodes(absent));
  TRY(faults.kill_nodes(remaining + faults.draw_nodes(faults.get_writers(), 2)));
  auto restart = begin_restart(faults);
  const std::vector<std::string> arguments = {"--without", fmt::to_string(fmt::join(absent, ",")),
                                              "--accept-data-loss"};
  // The command refuses until the remaining nodes have started.
  TRY(retry_until_success(kTimeout, [&]() -> Result<void> {
    TRY(faults.get_cluster().run_command("force-restart", arguments));
    return {};
  }));
  TRY(restart.get());
  TRY(faults.inject_fault("heal", faults.get_writers()));
  faults.expect_full_service("a forced restart");
  TRY(faults.resume_paused_nodes());
  return wipe_fenced_nodes(faults, absent, remaining.front());
}

Result<void> outlast_log_retention(FaultInjector& faults) {
  const NodeNames zone = faults.select_nodes("storage", faults.draw_zone());
  const NodeNames others = faults.draw_nodes(faults.get_storage_nodes(), SIZE_MAX, zone);
  TRY(faults.kill_nodes(zone));
  TRY(wait_for_cold_logs(faults, others));
  faults.expect_full_service("a zone behind the log retention");
  TRY(faults.restart_nodes());
  TRY(faults.kill_nodes({others[0]}));
  faults.expect_full_service("a zone catches up, and another node is down");
  TRY(faults.restore_cluster());

  TRY(faults.inject_fault("partition", zone));
  TRY(faults.kill_nodes({others[1]}));
  TRY(faults.wipe_nodes({others[1]}));
  TRY(faults.restart_nodes());
  faults.expect_full_service("an empty node copies pages, and a zone is isolated");

  TRY(faults.inject_fault("fill-disk", {others[2]}));
  const Time start_time = get_current_time();
  faults.hold_faults(1500, 3000);
  faults.record_event(EventKind::kQuorumLoss, "a full disk in the only quorum", start_time);
  TRY(faults.inject_fault("heal", {others[2]}));
  faults.expect_full_service("the full disk has space again");
  return {};
}

}  // namespace quorate::promises
