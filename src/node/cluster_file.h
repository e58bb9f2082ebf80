#pragma once

#include <filesystem>
#include <string_view>

#include "node/cluster_config.h"

namespace quorate {

// Parses and validates TOML text. path names it in errors and anchors relative paths.
Result<ClusterConfig> parse_cluster_file(std::string_view text, const std::filesystem::path& path);

// Refuses a file that every user can access, because it contains secrets.
Result<ClusterConfig> load_cluster_file(const std::filesystem::path& path);

// Validates config, creates its certificates if it has a tls_directory, and then creates the
// cluster file atomically. tls_directory is relative to the directory of path.
Result<void> create_cluster_file(const ClusterConfig& config, const std::filesystem::path& path);

// Replaces the file from which config was loaded, and issues certificates if it uses TLS.
Result<void> update_cluster_file(ClusterConfig config, const std::filesystem::path& path,
                                 std::span<const NodeConfig> uncertified_nodes);

}  // namespace quorate
