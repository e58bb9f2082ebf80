#include "tests/promises/scenarios.h"

#include <fmt/format.h>

#include <future>

#include "cli/client/connection.h"
#include "tests/promises/disk_scenarios.h"
#include "tests/promises/membership_scenarios.h"
#include "tests/support/wait.h"

namespace quorate::promises {
namespace {

using client::Connection;

constexpr auto kTimeout = std::chrono::seconds(30);

// Longer than both the failure detector's timeout and the staleness bound.
Result<void> hold_past_timeouts(FaultInjector& faults) {
  faults.hold_faults(1500, 3000);
  return {};
}

std::vector<std::string> make_peer_options(const NodeNames& peers) {
  return {"--peers", fmt::to_string(fmt::join(peers, ","))};
}

NodeNames draw_writer(FaultInjector& faults) {
  return faults.draw_nodes(faults.get_writers(), 1);
}

NodeNames draw_storage_nodes(FaultInjector& faults, std::size_t count) {
  return faults.draw_nodes(faults.get_storage_nodes(), count);
}

NodeNames draw_zone_and_one_replica(FaultInjector& faults) {
  const NodeNames zone = faults.select_nodes("storage", faults.draw_zone());
  return zone + faults.draw_nodes(faults.get_storage_nodes(), 1, zone);
}

Result<void> kill_writers(FaultInjector& faults) {
  const int count = faults.draw_integer(1, static_cast<int>(faults.get_writers().size()) - 1);
  faults.record_event(EventKind::kWriterCrash, "writer crash");
  TRY(faults.kill_nodes(faults.draw_nodes(faults.get_writers(), count)));
  return hold_past_timeouts(faults);
}

Result<void> pause_writer(FaultInjector& faults) {
  TRY(faults.pause_nodes(draw_writer(faults)));
  return hold_past_timeouts(faults);
}

// The writer resumes, or restarts, at about the time that its epoch is being ended.
Result<void> race_writer_recovery(FaultInjector& faults) {
  TRY(faults.pause_nodes(draw_writer(faults)));
  faults.hold_faults(900, 1200);
  TRY(faults.restore_cluster());
  return faults.kill_nodes(draw_writer(faults));
}

Result<void> kill_storage(FaultInjector& faults) {
  TRY(faults.kill_nodes(draw_storage_nodes(faults, 2)));
  faults.expect_full_service("two storage nodes killed");
  return {};
}

Result<void> pause_storage(FaultInjector& faults) {
  const NodeNames names = draw_storage_nodes(faults, 3);
  TRY(faults.pause_nodes({names[0], names[1]}));
  faults.expect_full_service("two storage nodes paused");
  TRY(faults.pause_nodes({names[2]}));
  return hold_past_timeouts(faults);
}

Result<void> lose_zone(FaultInjector& faults) {
  const NodeNames zone = faults.select_nodes("", faults.draw_zone());
  faults.record_event(EventKind::kWriterCrash, "zone loss");
  TRY(faults.kill_nodes(zone));
  TRY(faults.wipe_nodes(zone));
  return hold_past_timeouts(faults);
}

// The latest commits are on only four replicas, three of which are then lost. The fourth is
// silent during their restart, which must wait for it.
Result<void> wipe_three_of_four_current_replicas(FaultInjector& faults) {
  const NodeNames lagging = draw_storage_nodes(faults, 2);
  TRY(faults.inject_fault("partition", lagging));
  faults.hold_faults(500, 1500);
  const NodeNames lost = faults.draw_nodes(faults.get_storage_nodes(), 3, lagging);
  TRY(faults.kill_nodes(lost + faults.get_writers()));
  TRY(faults.wipe_nodes(lost));
  const NodeNames survivor = faults.draw_nodes(faults.get_storage_nodes(), 1, lagging + lost);
  TRY(faults.inject_fault("heal", survivor));
  TRY(faults.pause_nodes(survivor));
  TRY(faults.inject_fault("heal", lagging));
  auto restart = std::async(std::launch::async, [&] { return faults.restart_nodes(); });
  faults.hold_faults(5000, 6000);
  TRY(faults.resume_paused_nodes());
  return restart.get();
}

// Every replica forgets its votes while a slow writer still counts on them.
Result<void> restart_all_storage(FaultInjector& faults) {
  TRY(faults.inject_fault("delay", draw_writer(faults), {"--ms", "300"}));
  faults.hold_faults(500, 1000);
  TRY(faults.kill_nodes(faults.get_storage_nodes()));
  return faults.restart_nodes();
}

Result<void> roll_back_storage(FaultInjector& faults) {
  const NodeNames names = draw_storage_nodes(faults, 3);
  TRY(faults.back_up_nodes(names));
  faults.hold_faults(500, 1500);
  TRY(faults.kill_nodes(names + draw_writer(faults)));
  return faults.roll_back_data_directories(names);
}

// Always on the nodes of one zone, because damage that nobody has found yet counts as a failure.
Result<void> damage_files(FaultInjector& faults) {
  const NodeNames names = faults.select_nodes("storage", "a");
  TRY(faults.kill_nodes(faults.draw_nodes(names, 1)));
  TRY(faults.damage_files(names));
  faults.expect_full_service("damaged files on two nodes");
  return {};
}

Result<void> isolate_writer(FaultInjector& faults) {
  TRY(faults.inject_fault("partition", draw_writer(faults)));
  return hold_past_timeouts(faults);
}

Result<void> isolate_zone(FaultInjector& faults) {
  TRY(faults.inject_fault("partition", faults.select_nodes("", faults.draw_zone())));
  faults.expect_full_service("one zone isolated");
  return {};
}

// One writer's requests reach nobody. Another's reach storage, but no reply comes back.
Result<void> partition_one_way(FaultInjector& faults) {
  const NodeNames writers = faults.draw_nodes(faults.get_writers(), 2);
  TRY(faults.inject_fault("partition", {writers[0]}, {"--one-way"}));
  TRY(faults.inject_fault("partition", faults.get_storage_nodes(),
                          {"--peers", writers[1], "--one-way"}));
  return hold_past_timeouts(faults);
}

// A writer dies while its records and entries reach only one, two or three replicas.
Result<void> kill_writer_with_partial_writes(FaultInjector& faults) {
  const NodeNames writer = draw_writer(faults);
  const NodeNames unreachable = draw_storage_nodes(faults, faults.draw_integer(3, 5));
  TRY(faults.inject_fault("partition", writer, make_peer_options(unreachable)));
  faults.hold_faults(0, 300);
  TRY(faults.kill_nodes(writer + faults.draw_nodes(unreachable, 2)));
  return hold_past_timeouts(faults);
}

Result<void> cut_writer_links(FaultInjector& faults) {
  const NodeNames writers = faults.get_writers();
  TRY(faults.inject_fault("partition", writers, make_peer_options(writers)));
  faults.expect_full_service("no writer-to-writer links");
  return {};
}

// Each writer keeps direct links to four replicas, and each storage node loses at least two peers.
Result<void> cut_random_links(FaultInjector& faults) {
  for (const std::string& name : faults.select_nodes("", "")) {
    const NodeNames peers = faults.draw_nodes(faults.get_storage_nodes(), 2, {name});
    TRY(faults.inject_fault("partition", {name}, make_peer_options(peers)));
  }
  faults.expect_full_service("random links cut");
  return kill_writers(faults);
}

Result<void> delay_messages(FaultInjector& faults) {
  const NodeNames writers = faults.get_writers();
  TRY(faults.inject_fault("delay", draw_storage_nodes(faults, 2), {"--ms", "100"}));
  TRY(faults.inject_fault("delay", writers, make_peer_options(writers) + NodeNames{"--ms", "50"}));
  TRY(faults.inject_fault("delay", draw_writer(faults),
                          {"--ms", std::to_string(faults.draw_integer(200, 1200))}));
  return hold_past_timeouts(faults);
}

// One writer learns of all commits late, but soon enough to keep serving.
Result<void> lag_one_writer(FaultInjector& faults) {
  const std::string writer = draw_writer(faults).front();
  const NodeNames others = faults.draw_nodes(faults.select_nodes("", ""), SIZE_MAX, {writer});
  TRY(faults.inject_fault("delay", others, {"--peers", writer, "--ms", "150"}));
  faults.expect_full_service("one lagging writer");
  return {};
}

Result<void> break_disks(FaultInjector& faults, const std::string& kind) {
  const NodeNames names = draw_storage_nodes(faults, 3);
  TRY(faults.inject_fault(kind, {names[0], names[1]}));
  faults.expect_full_service(kind + " on two nodes");
  // Three working disks cannot make anything durable on four replicas.
  TRY(faults.inject_fault(kind, {names[2]}));
  const Time start_time = get_current_time();
  TRY(hold_past_timeouts(faults));
  faults.record_event(EventKind::kQuorumLoss, kind + " on three nodes", start_time);
  return {};
}

Result<void> stall_disks(FaultInjector& faults) {
  return break_disks(faults, "stall-disk");
}

Result<void> fill_disks(FaultInjector& faults) {
  return break_disks(faults, "fill-disk");
}

Result<void> kill_everything(FaultInjector& faults) {
  return faults.kill_nodes(faults.draw_nodes(faults.select_nodes("", ""), SIZE_MAX));
}

Result<void> kill_writers_and_wipe_three_replicas(FaultInjector& faults) {
  const NodeNames lost = draw_zone_and_one_replica(faults);
  TRY(faults.kill_nodes(faults.get_writers() + lost));
  return faults.wipe_nodes(lost + faults.get_writers());
}

Result<void> require_refused_write(Connection& connection) {
  const auto result = connection.execute("INSERT INTO promise_lists VALUES (-1, '')");
  if (!result && result.error()->code == ErrorCode::kUnavailable) return {};
  return make_error(ErrorCode::kInternalError, "without a quorum, a write got {}, expected 57P03",
                    result ? "no error" : client::describe_error(result.error()));
}

Result<void> require_refused_connection(const std::string& dsn) {
  const auto result = Connection::open(dsn, kTimeout);
  // libpq reports the cause only as text.
  if (!result && result.error()->message.find("Connection refused") != std::string::npos) return {};
  return make_error(ErrorCode::kInternalError,
                    "without a quorum, connecting got {}, expected a refused connection",
                    result ? "no error" : result.error()->message);
}

Result<void> lose_quorum(FaultInjector& faults) {
  const std::string dsn = faults.get_node(draw_writer(faults).front()).dsn;
  Connection connection = TRY(Connection::open(dsn, kTimeout));
  const NodeNames lost = draw_zone_and_one_replica(faults);
  TRY(faults.kill_nodes(lost));
  const Time start_time = get_current_time();
  TRY(faults.wipe_nodes(lost));
  TRY(hold_past_timeouts(faults));
  TRY(require_refused_write(connection));
  TRY(retry_until_success(kTimeout, [&] { return require_refused_connection(dsn); }));
  // In half of the rounds the writers live on, and must resume by themselves.
  if (faults.draw_integer(0, 1) == 0) TRY(faults.kill_nodes(faults.get_writers()));
  faults.record_event(EventKind::kQuorumLoss, "three replicas lost", start_time);
  return {};
}

// Overlapping faults on random nodes.
Result<void> combine_random_faults(FaultInjector& faults) {
  const NodeNames names =
      draw_storage_nodes(faults, 3) + faults.draw_nodes(faults.get_writers(), 2);
  // A paused node cannot receive a fault command, so pauses come last.
  NodeNames nodes_to_pause;
  for (const std::string& name : faults.draw_nodes(names, names.size())) {
    const int choice = faults.draw_integer(0, 4);
    if (choice <= 1) TRY(faults.kill_nodes({name}));
    if (choice == 1) TRY(faults.wipe_nodes({name}));
    if (choice == 2) nodes_to_pause.push_back(name);
    if (choice == 3) TRY(faults.inject_fault("partition", {name}, {"--one-way"}));
    if (choice == 4) TRY(faults.inject_fault("delay", {name}, {"--ms", "300"}));
    faults.hold_faults(0, 700);
  }
  TRY(faults.pause_nodes(nodes_to_pause));
  faults.hold_faults(0, 2000);
  return {};
}

}  // namespace

const std::map<std::string, Scenario>& get_scenarios() {
  static const std::map<std::string, Scenario> kScenarios = {
      {"no_faults", {hold_past_timeouts}},
      {"kill_writers", {kill_writers}},
      {"pause_writer", {pause_writer}},
      {"race_writer_recovery", {race_writer_recovery}},
      {"partial_writes", {kill_writer_with_partial_writes}},
      {"kill_storage", {kill_storage}},
      {"pause_storage", {pause_storage}},
      {"lose_zone", {lose_zone}},
      {"wipe_current_replicas", {wipe_three_of_four_current_replicas}},
      {"restart_all_storage", {restart_all_storage}},
      {"roll_back_storage", {roll_back_storage}},
      {"damage_files", {damage_files}},
      {"damage_all_replicas", {damage_all_replicas}},
      {"pause_current_replicas", {pause_current_replicas}},
      {"exceed_loss_limit", {exceed_loss_limit}},
      {"force_restart", {force_restart_without_zone}},
      {"cut_random_links", {cut_random_links}},
      {"isolate_writer", {isolate_writer}},
      {"isolate_zone", {isolate_zone}},
      {"partition_one_way", {partition_one_way}},
      {"cut_writer_links", {cut_writer_links}},
      {"delay_messages", {delay_messages}},
      {"lag_one_writer", {lag_one_writer}},
      {"stall_disks", {stall_disks}},
      {"fill_disks", {fill_disks}},
      {"long_outage",
       {.inject_round = outlast_log_retention,
        .settings = "log_retention_mb = 1\nrepair_mb_per_s = 2\n"}},
      {"kill_everything", {kill_everything}},
      {"kill_writers_and_wipe", {kill_writers_and_wipe_three_replicas}},
      {"lose_quorum", {lose_quorum}},
      {"random_faults", {combine_random_faults}},
      {"add_and_remove_storage", {add_and_remove_storage, true}},
      {"replace_destroyed_storage", {replace_destroyed_storage, true}},
      {"replace_isolated_storage", {replace_isolated_storage, true}},
      {"replace_writers", {replace_writers, true}},
      {"kill_during_moves", {kill_during_moves, true}},
      {"wipe_during_moves", {wipe_during_moves, true}},
      {"lose_zone_during_moves", {lose_zone_during_moves, true}},
      {"kill_two_during_moves", {kill_two_nodes_during_moves, true}},
      {"roll_back_across_moves", {roll_back_across_moves, true}},
  };
  return kScenarios;
}

}  // namespace quorate::promises
