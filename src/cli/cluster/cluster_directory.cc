#include "cli/cluster/cluster_directory.h"

#include "cli/cluster/daemon.h"
#include "cli/cluster/init.h"
#include "node/cluster_file.h"

namespace quorate {

ClusterDirectory::ClusterDirectory(const std::filesystem::path& path)
    : path_(std::filesystem::current_path() / path) {}

std::filesystem::path ClusterDirectory::get_cluster_file() const {
  return path_ / kClusterFileName;
}

std::filesystem::path ClusterDirectory::get_data_directory(const NodeConfig& node) const {
  return path_ / node.name;
}

std::filesystem::path ClusterDirectory::get_log_file(const NodeConfig& node) const {
  return path_ / "logs" / (node.name + ".log");
}

std::filesystem::path ClusterDirectory::get_lock_file(const NodeConfig& node) const {
  return path_ / "run" / (node.name + ".lock");
}

Result<ClusterConfig> ClusterDirectory::load_config() const {
  return load_cluster_file(get_cluster_file());
}

std::optional<pid_t> ClusterDirectory::find_process(const NodeConfig& node) const {
  return find_daemon(get_lock_file(node));
}

}  // namespace quorate
