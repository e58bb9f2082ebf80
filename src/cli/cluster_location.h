#pragma once

#include <CLI/App.hpp>
#include <filesystem>
#include <string>

#include "node/cluster_config.h"

namespace quorate {

// The cluster that a command acts on. Exactly one member is set.
struct ClusterLocation {
  std::filesystem::path data_directory;
  std::string cluster_file;

  [[nodiscard]] bool is_local() const { return cluster_file.empty(); }
  [[nodiscard]] std::filesystem::path get_cluster_file() const;
  [[nodiscard]] Result<ClusterConfig> load_config() const;
  // Precedes a change. Fails if the nodes of another local cluster would receive it.
  [[nodiscard]] Result<void> check_addresses() const;
};

CLI::Option* add_data_directory_option(CLI::App& command, std::filesystem::path& path);

// Adds --data-dir and --cluster-file, of which one is required.
void add_location_options(CLI::App& command, ClusterLocation& location);

}  // namespace quorate
