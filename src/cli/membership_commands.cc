#include "cli/membership_commands.h"

#include "cli/cluster/launcher.h"
#include "cli/cluster/membership.h"
#include "cli/cluster_location.h"
#include "cli/command_support.h"

namespace quorate {
namespace {

struct NodeSelection : ClusterLocation {
  std::string name;
};

void add_selection_options(CLI::App& command, NodeSelection& selection) {
  add_location_options(command, selection);
  command.add_option("name", selection.name, "The node")->required();
}

void print_start_instructions(const ClusterLocation& location, const std::string& name,
                              const std::string& host) {
  fmt::print(
      "copy {0} and any certificates of {1} to {2}, and start {1} there without create-volume\n",
      location.cluster_file, name, host);
}

void add_add_node_command(CLI::App& cluster) {
  struct Options : ClusterLocation {
    std::string role;
    std::string zone;
    std::string host = "127.0.0.1";
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *cluster.add_subcommand("add-node", "Add a writer or a storage node");
  add_location_options(command, *options);
  command.add_option("role", options->role, "Its role")
      ->required()
      ->check(CLI::IsMember({"writer", "storage"}));
  command.add_option("--zone", options->zone, "Its zone (default: the one with the fewest)")
      ->check(CLI::IsMember({"a", "b", "c"}));
  const CLI::Option* host =
      command.add_option("--host", options->host, "Its host; required with --cluster-file");
  set_action(command, [options, host]() -> Result<void> {
    if (options->is_local() == (host->count() > 0)) {
      return make_error(ErrorCode::kInvalidParameterValue,
                        "--host is required with --cluster-file, and not allowed with --data-dir");
    }
    TRY(options->check_addresses());
    const NodeConfig node =
        TRY(add_node(options->get_cluster_file(),
                     {.role = options->role == "writer" ? NodeRole::kWriter : NodeRole::kStorage,
                      .host = options->host,
                      .zone = parse_zone_name(options->zone)}));
    fmt::print("added {} in zone {}\n", node.name, get_zone_name(node.zone));
    if (options->is_local()) return start_local_node(options->data_directory, node);
    print_start_instructions(*options, node.name, options->host);
    return {};
  });
}

void add_drain_command(CLI::App& cluster) {
  struct Options : NodeSelection {
    bool cancels = false;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *cluster.add_subcommand(
      "drain", "Move a storage node's replicas to the other nodes of its zone, and wait for that");
  add_selection_options(command, *options);
  command.add_flag("--cancel", options->cancels, "Let the node hold replicas again");
  set_action(command, [options]() -> Result<void> {
    TRY(options->check_addresses());
    const ClusterConfig config = TRY(options->load_config());
    const NodeConfig node = TRY(find_node(config, options->name));
    return options->cancels ? set_node_draining(config, node, false) : drain_node(config, node);
  });
}

void add_remove_node_command(CLI::App& cluster) {
  const auto options = std::make_shared<NodeSelection>();
  CLI::App& command =
      *cluster.add_subcommand("remove-node", "Remove a writer, or drain and remove a storage node");
  add_selection_options(command, *options);
  set_action(command, [options]() -> Result<void> {
    TRY(options->check_addresses());
    const auto stop_node = [&](const NodeConfig& node) {
      return options->is_local() ? stop_local_nodes(options->data_directory, {node})
                                 : Result<void>();
    };
    const NodeConfig node = TRY(remove_node(options->get_cluster_file(), options->name, stop_node));
    if (options->is_local()) TRY(delete_local_node(options->data_directory, node));
    fmt::print("removed {}\n", node.name);
    return {};
  });
}

void add_move_node_command(CLI::App& cluster) {
  struct Options : NodeSelection {
    std::string host;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *cluster.add_subcommand(
      "move-node", "Give a dead node's identity to another machine; needs no quorum");
  command.add_option("--cluster-file", options->cluster_file, "The cluster file")->required();
  command.add_option("name", options->name, "The node")->required();
  command.add_option("--host", options->host, "Its new host")->required();
  command.add_flag("--confirm-dead")
      ->description(
          "Attest that its old process will never run again. If it is only cut off, both sides can "
          "accept commits, and those of one are lost")
      ->required();
  set_action(command, [options]() -> Result<void> {
    TRY(move_node(options->cluster_file, options->name, options->host));
    print_start_instructions(*options, options->name, options->host);
    return {};
  });
}

}  // namespace

void add_membership_commands(CLI::App& cluster) {
  add_add_node_command(cluster);
  add_drain_command(cluster);
  add_remove_node_command(cluster);
  add_move_node_command(cluster);
}

}  // namespace quorate
