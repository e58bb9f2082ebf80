#pragma once

#include <filesystem>

#include "node/cluster_config.h"
#include "runtime/file.h"

namespace quorate {

// What a new volume starts with.
enum class VolumeContents : std::uint8_t { kEmpty, kRestored };

// A node's locked data directory, which records whose data it holds.
class DataDirectory {
 public:
  // Creates the directory if necessary. Fails if another process uses it, or if it, its WAL or its
  // pages belong to another node or cluster.
  static Result<DataDirectory> open(const std::filesystem::path& path, const ClusterConfig& config,
                                    const NodeConfig& node);

  // Marks the directory as part of a new volume. An unmarked empty directory counts as a lost
  // disk, whose contents the node recovers from its peers. Fails if a node has run in it.
  static Result<void> create_volume(const std::filesystem::path& path,
                                    VolumeContents contents = VolumeContents::kEmpty);
  [[nodiscard]] static bool awaits_restore(const std::filesystem::path& path);

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] std::filesystem::path get_wal_path() const { return path_ / "wal"; }
  [[nodiscard]] std::filesystem::path get_pages_path() const { return path_ / "pages"; }
  [[nodiscard]] bool is_new_volume() const;
  // See StorageOptions::has_unverified_pages.
  [[nodiscard]] bool has_unverified_pages() const;

  Result<void> clear_unverified_pages_marker();
  // Call once the node's own files show that it has been active.
  Result<void> clear_new_volume_marker();
  // Call once the restored WAL and pages are durable.
  Result<void> clear_restore_marker();

  // Makes a data directory of this node from copy_path, which holds copies of the WAL and the
  // pages.
  Result<void> copy_identity(const std::filesystem::path& copy_path) const;

 private:
  DataDirectory(std::filesystem::path path, FileDescriptor lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}

  Result<void> record_owners();

  std::filesystem::path path_;
  std::string owner_name_;
  FileDescriptor lock_;
};

}  // namespace quorate
