#include "cli/cluster_commands.h"

#include "cli/cluster/fault.h"
#include "cli/cluster/force_restart.h"
#include "cli/cluster/init.h"
#include "cli/cluster/launcher.h"
#include "cli/cluster/status.h"
#include "cli/cluster/verify.h"
#include "cli/cluster/verify_tables.h"
#include "cli/cluster_location.h"
#include "cli/command_support.h"
#include "cli/membership_commands.h"

namespace quorate {
namespace {

void add_segments_option(CLI::App& command, std::optional<std::uint32_t>& segment_count) {
  add_count_option(
      command, "--segments", segment_count, 1, kMaxSegmentCount,
      fmt::format("Segments that data is striped over (default {})", kDefaultSegmentCount));
}

void add_base_port_option(CLI::App& command, std::optional<std::uint32_t>& base_port) {
  add_count_option(
      command, "--base-port", base_port, 1, kMaxBasePort,
      fmt::format("First of at most {} ports (default {})", kMaxPortCount, kDefaultBasePort));
}

void add_start_command(CLI::App& cluster) {
  const auto options = std::make_shared<ClusterStartOptions>();
  CLI::App& command = *cluster.add_subcommand(
      "start",
      "Create a local cluster or start its nodes that are down; print a connection string");
  add_data_directory_option(command, options->data_directory)->required();
  add_cluster_creation_options(command, *options);
  add_delay_option(command, "--zone-rtt-ms", options->zone_round_trip,
                   "Simulated round trip between zones");
  add_delay_option(command, "--cache-lag-ms", options->cache_lag,
                   "Delay on every writer-to-writer message");
  add_delay_option(command, "--slow-storage-ms", options->slow_storage_delay,
                   "Delay on one replica of every segment");
  set_action(command, [options]() -> Result<void> {
    fmt::print("{}\n", TRY(start_cluster(*options)));
    return {};
  });
}

void add_stop_command(CLI::App& cluster) {
  const auto path = std::make_shared<std::filesystem::path>();
  CLI::App& command = *cluster.add_subcommand("stop", "Stop every node of a local cluster");
  add_data_directory_option(command, *path)->required();
  set_action(command, [path] { return stop_cluster(*path); });
}

Result<ClusterStatus> get_status(const ClusterLocation& location) {
  return location.is_local() ? get_cluster_status(location.data_directory)
                             : get_remote_cluster_status(location.cluster_file);
}

void add_status_command(CLI::App& cluster) {
  struct Options : ClusterLocation {
    bool prints_json = false;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *cluster.add_subcommand("status", "List the nodes and their states");
  add_location_options(command, *options);
  command.add_flag("--json", options->prints_json,
                   "Print JSON, with connection strings and metrics");
  set_action(command, [options]() -> Result<void> {
    const ClusterStatus status = TRY(get_status(*options));
    fmt::print("{}",
               options->prints_json ? format_status_json(status) : format_status_table(status));
    return {};
  });
}

void add_verify_command(CLI::App& cluster) {
  const auto location = std::make_shared<ClusterLocation>();
  CLI::App& command =
      *cluster.add_subcommand("verify", "Check that the replicas of each segment are identical");
  add_location_options(command, *location);
  const CLI::Option* tables =
      command.add_flag("--tables")
          ->description("Instead check that tables agree with their indexes and constraints");
  set_action(command, [location, tables]() -> Result<void> {
    if (tables->empty()) return verify_replicas(TRY(location->load_config()));
    return verify_tables(TRY(wait_for_writer_dsns([&] { return get_status(*location); })));
  });
}

void add_force_restart_command(CLI::App& cluster) {
  struct Options : ClusterLocation, ForceRestartOptions {};
  const auto options = std::make_shared<Options>();
  CLI::App& command = *cluster.add_subcommand(
      "force-restart", "Continue from the running storage nodes' disks; may lose commits");
  command.footer(
      "For a cluster whose status says that a restart waits, or that commits are lost,\nand as the "
      "last step of going back to copies of every disk.\nFour "
      "replicas of each log must be running, if necessary with empty directories.");
  add_location_options(command, *options);
  command.add_option("--without", options->excluded_names, "Storage nodes to fence")
      ->delimiter(',');
  command.add_flag("--accept-data-loss", options->accepts_data_loss,
                   "Restart, instead of only showing what would be kept");
  set_action(command, [options]() -> Result<void> {
    TRY(options->check_addresses());
    return force_restart(TRY(options->load_config()), *options);
  });
}

void add_fault_command(CLI::App& cluster) {
  const auto options = std::make_shared<ClusterFaultOptions>();
  CLI::App& fault = *cluster.add_subcommand("fault", "Inject faults into a running local cluster");
  fault.require_subcommand(1)->footer(
      "Nodes are given as a comma-separated list of names, zone-a, zone-b, zone-c, writers and "
      "storage.\nFaults accumulate until `heal`.");
  add_data_directory_option(fault, options->data_directory)->required();
  const auto add_command = [&](const std::string& name, FaultKind kind,
                               const std::string& description) {
    CLI::App* command = fault.add_subcommand(name, description)->fallthrough();
    command->add_option("nodes", options->nodes, "Affected nodes")
        ->required(kind != FaultKind::kHeal);
    if (kind == FaultKind::kDropOutgoing || kind == FaultKind::kDelay) {
      command->add_option("--peers", options->peers, "The other side (default: all other nodes)");
    }
    set_action(*command, [options, kind] { return inject_cluster_fault(kind, *options); });
    return command;
  };
  add_command("partition", FaultKind::kDropOutgoing, "Drop the messages between nodes and peers")
      ->add_flag("--one-way", options->is_one_way, "Drop only the messages from nodes to peers");
  add_command("delay", FaultKind::kDelay, "Delay the messages from nodes to peers")
      ->add_option("--ms", options->delay_ms, "Delay in milliseconds")
      ->required()
      ->check(CLI::Range(0, 60'000));
  add_command("stall-disk", FaultKind::kStallDisk, "Make every disk operation hang");
  add_command("fill-disk", FaultKind::kFillDisk, "Make disk writes fail for lack of space");
  add_command("heal", FaultKind::kHeal, "Remove the faults of nodes (default: of all nodes)");
}

void add_init_command(CLI::App& cluster) {
  const auto options = std::make_shared<ClusterInitOptions>();
  CLI::App& command = *cluster.add_subcommand(
      "init", "Create the cluster file and certificates of a cluster on many machines");
  command.add_option("--output-dir", options->output_directory, "Directory to create them in")
      ->required();
  command.add_option("--writers", options->writer_hosts, "Writer hosts, in zones a, b, c, a, ...")
      ->delimiter(',')
      ->required();
  command
      .add_option("--storage-nodes", options->storage_hosts,
                  "Storage hosts, in zones a, b, c, a, ...")
      ->delimiter(',')
      ->required();
  add_base_port_option(command, options->base_port);
  add_segments_option(command, options->segment_count);
  command.add_flag("--allow-plaintext", options->allows_plaintext,
                   "Create no certificates and encrypt nothing");
  set_action(command, [options]() -> Result<void> {
    fmt::print("{}\n", TRY(initialize_cluster(*options)).native());
    return {};
  });
}

}  // namespace

void add_cluster_creation_options(CLI::App& command, ClusterStartOptions& options) {
  add_count_option(command, "--writers", options.writer_count, 1, kSlotCount,
                   fmt::format("Writer count (default {})", kDefaultNodeCount));
  add_count_option(command, "--storage-nodes", options.storage_node_count, kReplicaCount,
                   kMaxStorageNodeCount,
                   fmt::format("Storage node count (default {})", kDefaultNodeCount));
  add_base_port_option(command, options.base_port);
  add_segments_option(command, options.segment_count);
  add_count_option(command, "--cache-mb", options.cache_mb, kMinCacheMb, kMaxCacheMb,
                   "Page cache of each writer in MiB (default: by memory size, at most 2048)");
  add_count_option(command, "--writer-threads", options.writer_thread_count, 1,
                   kMaxWriterThreadCount,
                   "Threads on which each writer executes SQL (default: by core count)");
  add_count_option(
      command, "--replace-after-s", options.replace_after_s, 1, kMaxReplaceAfterSeconds,
      "Seconds of silence after which a storage node's replicas are replaced (default 60)");
  command.add_flag("--tls", options.uses_tls, "Create certificates and encrypt all connections");
}

void add_cluster_commands(CLI::App& application) {
  CLI::App& cluster = *application.add_subcommand("cluster", "Manage a cluster");
  cluster.require_subcommand(1);
  add_start_command(cluster);
  add_stop_command(cluster);
  add_status_command(cluster);
  add_verify_command(cluster);
  add_force_restart_command(cluster);
  add_fault_command(cluster);
  add_init_command(cluster);
  add_membership_commands(cluster);
}

}  // namespace quorate
