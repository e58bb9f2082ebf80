#include "cli/cluster_location.h"

#include "cli/cluster/cluster_directory.h"
#include "cli/cluster/status.h"
#include "cli/command_support.h"
#include "node/cluster_file.h"

namespace quorate {

std::filesystem::path ClusterLocation::get_cluster_file() const {
  if (is_local()) return ClusterDirectory(data_directory).get_cluster_file();
  return cluster_file;
}

Result<ClusterConfig> ClusterLocation::load_config() const {
  return is_local() ? ClusterDirectory(data_directory).load_config()
                    : load_cluster_file(cluster_file);
}

Result<void> ClusterLocation::check_addresses() const {
  return is_local() ? check_addresses_are_own(data_directory) : Result<void>();
}

CLI::Option* add_data_directory_option(CLI::App& command, std::filesystem::path& path) {
  return command.add_option_function<std::string>(
      "--data-dir", [&path](const std::string& text) { path = text; },
      "Directory of the local cluster");
}

void add_location_options(CLI::App& command, ClusterLocation& location) {
  CLI::App& group = *command.add_option_group("Cluster")->require_option(1);
  add_data_directory_option(group, location.data_directory);
  group.add_option("--cluster-file", location.cluster_file, "File of a cluster on many machines");
}

}  // namespace quorate
