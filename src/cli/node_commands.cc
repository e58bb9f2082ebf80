#include "cli/node_commands.h"

#include "cli/command_support.h"
#include "node/node_process.h"

namespace quorate {
namespace {

// These are hidden, because only `cluster start` passes them.
void add_fault_options(CLI::App& command, NodeOptions& options) {
  CLI::Option* const enable =
      command.add_flag("--enable-faults", options.enables_faults)->group("");
  for (const auto& [name, delay] : {std::pair("--zone-rtt-ms", &options.delays.zone_round_trip),
                                    std::pair("--cache-lag-ms", &options.delays.cache_lag),
                                    std::pair("--send-delay-ms", &options.delays.send_delay)}) {
    add_delay_option(command, name, *delay, "")->group("")->needs(enable);
  }
}

void add_node_command(CLI::App& application, NodeRole role, const std::string& description) {
  const auto options = std::make_shared<NodeOptions>();
  CLI::App& command = *application.add_subcommand(std::string(get_role_name(role)), description);
  command.add_option("--cluster-file", options->cluster_file, "TOML file that lists the nodes")
      ->required();
  command.add_option("--name", options->name, "This node's name in the cluster file")->required();
  command
      .add_option_function<std::string>(
          "--data-dir", [options](const std::string& path) { options->data_directory = path; },
          role == NodeRole::kStorage ? "Directory of the write-ahead log and the pages"
                                     : "Directory to lock; a writer stores no data")
      ->required(role == NodeRole::kStorage);
  add_address_option(command, "--listen", options->listen_address,
                     "Address to bind for other nodes (default: address in the cluster file)");
  if (role == NodeRole::kWriter) {
    add_address_option(command, "--sql-listen", options->sql_listen_address,
                       "Address to bind for clients (default: sql_address in the cluster file)");
    add_count_option(command, "--threads", options->thread_count, 1, kMaxWriterThreadCount,
                     "Threads that execute SQL (default: from the cluster file)");
  }
  add_count_option(command, "--cache-mb", options->cache_mb, kMinCacheMb, kMaxCacheMb,
                   "Cache size in MiB (default: from the cluster file)");
  add_fault_options(command, *options);
  set_action(command, [role, options] { return run_node(role, *options); });
}

void add_create_volume_command(CLI::App& application) {
  const auto path = std::make_shared<std::string>();
  CLI::App& command = *application.add_subcommand(
      "create-volume", "Prepare a storage node's directory for the first start of a new cluster");
  command.add_option("--data-dir", *path, "The storage node's data directory")->required();
  const CLI::Option* const for_restore =
      command.add_flag("--for-restore")
          ->description("The node will wait for `quorate restore --repository` to send its pages");
  set_action(command, [path, for_restore] {
    return DataDirectory::create_volume(
        *path, *for_restore ? VolumeContents::kRestored : VolumeContents::kEmpty);
  });
}

}  // namespace

void add_node_commands(CLI::App& application) {
  add_node_command(application, NodeRole::kWriter, "Run one writer");
  add_node_command(application, NodeRole::kStorage, "Run one storage node");
  add_create_volume_command(application);
}

}  // namespace quorate
