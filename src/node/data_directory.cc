#include "node/data_directory.h"

#include <absl/strings/ascii.h>

namespace quorate {
namespace {

constexpr std::string_view kLockFileName = "lock";
constexpr std::string_view kIdentityFileName = "identity";
constexpr std::string_view kNewVolumeFileName = "new-volume";
constexpr std::string_view kRestoreFileName = "awaits-restore";

Result<FileDescriptor> lock_directory(const std::filesystem::path& path) {
  TRY(ensure_directory(path));
  std::optional<FileDescriptor> lock = TRY(try_lock_file(path / kLockFileName));
  if (lock) return std::move(*lock);
  return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                    "data directory {} is in use by another process", path.native());
}

Result<void> check_or_record_identity(const std::filesystem::path& path,
                                      const std::string& identity) {
  const std::filesystem::path identity_path = path / kIdentityFileName;
  if (!is_existing_path(identity_path)) return replace_file(identity_path, identity + "\n");
  const std::string contents = TRY(read_whole_file(identity_path));
  const absl::string_view recorded_identity = absl::StripAsciiWhitespace(contents);
  if (recorded_identity == identity) return {};
  return make_error(ErrorCode::kConfigFileError,
                    "data directory {} belongs to \"{}\", expected \"{}\"", path.native(),
                    std::string(recorded_identity), identity);
}

}  // namespace

Result<DataDirectory> DataDirectory::open(const std::filesystem::path& path,
                                          const ClusterConfig& config, const NodeConfig& node) {
  FileDescriptor lock = TRY(lock_directory(path));
  std::string identity = fmt::format(
      "format_version=1 node={} id={} zone={} cluster_id={} segments={}", node.name,
      get_node_index(node.id), get_zone_name(node.zone), config.cluster_id, config.segment_count);
  // A machine that was declared dead must not take the new generation from a new cluster file.
  if (node.role == NodeRole::kStorage && node.generation > 0) {
    identity += fmt::format(" generation={}", node.generation);
  }
  TRY(check_or_record_identity(path, identity));
  return DataDirectory(path, std::move(lock));
}

Result<void> DataDirectory::create_volume(const std::filesystem::path& path,
                                          VolumeContents contents) {
  const DataDirectory directory(path, TRY(lock_directory(path)));
  if (is_existing_path(path / kIdentityFileName) || is_existing_path(directory.get_wal_path()) ||
      is_existing_path(directory.get_pages_path())) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                      "cannot create a volume in {}: it already belongs to a cluster",
                      path.native());
  }
  const bool is_empty = contents == VolumeContents::kEmpty;
  TRY(remove_file_durably(path / (is_empty ? kRestoreFileName : kNewVolumeFileName)));
  return replace_file(path / (is_empty ? kNewVolumeFileName : kRestoreFileName), "");
}

bool DataDirectory::awaits_restore(const std::filesystem::path& path) {
  return is_existing_path(path / kRestoreFileName);
}

Result<void> DataDirectory::clear_restore_marker() {
  return remove_file_durably(path_ / kRestoreFileName);
}

bool DataDirectory::is_new_volume() const {
  return is_existing_path(path_ / kNewVolumeFileName);
}

Result<void> DataDirectory::clear_new_volume_marker() {
  return remove_file_durably(path_ / kNewVolumeFileName);
}

}  // namespace quorate
