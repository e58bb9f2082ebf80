#pragma once

#include <filesystem>

#include "node/cluster_config.h"

namespace quorate {

// The files of a cluster that runs on this machine:
//
//   cluster.toml      written last, so its existence commits the creation of the cluster
//   <name>/           a node's data directory
//   logs/<name>.log
//   run/<name>.lock   locked by the node's process
class ClusterDirectory {
 public:
  explicit ClusterDirectory(const std::filesystem::path& path);

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] std::filesystem::path get_cluster_file() const;
  [[nodiscard]] std::filesystem::path get_data_directory(const NodeConfig& node) const;
  [[nodiscard]] std::filesystem::path get_log_file(const NodeConfig& node) const;
  [[nodiscard]] std::filesystem::path get_lock_file(const NodeConfig& node) const;

  [[nodiscard]] Result<ClusterConfig> load_config() const;

  // Returns the pid of the process of node, if it is running or paused.
  [[nodiscard]] std::optional<pid_t> find_process(const NodeConfig& node) const;

 private:
  std::filesystem::path path_;
};

}  // namespace quorate
