#include "node/data_directory.h"

#include <absl/strings/ascii.h>

#include "base/checksum.h"

namespace quorate {
namespace {

constexpr std::string_view kLockFileName = "lock";
constexpr std::string_view kIdentityFileName = "identity";
constexpr std::string_view kNewVolumeFileName = "new-volume";
constexpr std::string_view kRestoreFileName = "awaits-restore";
// wal/ and pages/ each have an empty directory with this prefix, whose name identifies the node and
// the cluster. Unlike the contents of a file, a name survives a damaged block.
constexpr std::string_view kOwnerPrefix = "owner-";
// Absent from a data directory whose subdirectories were written by a release without owners.
constexpr std::string_view kOwnersFileName = "has-owners";
// Present from the first start on such subdirectories until their pages have matched the peers'.
constexpr std::string_view kUnverifiedPagesFileName = "unverified-pages";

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
  if (!TRY(probe_path(identity_path))) return replace_file(identity_path, identity + "\n");
  const std::string contents = TRY(read_whole_file(identity_path));
  const absl::string_view recorded_identity = absl::StripAsciiWhitespace(contents);
  if (recorded_identity == identity) return {};
  return make_error(ErrorCode::kConfigFileError,
                    "data directory {} belongs to \"{}\", expected \"{}\"", path.native(),
                    std::string(recorded_identity), identity);
}

// Returns whether subdirectory has contents but no owner. With requires_owner, that is an error.
Result<bool> check_owner(const std::filesystem::path& subdirectory, const std::string& owner_name,
                         bool requires_owner) {
  bool has_contents = false;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(subdirectory, error);
       !error && entry != end(entry); entry.increment(error)) {
    const std::string name = entry->path().filename();
    has_contents |= name != "lost+found";
    if (!name.starts_with(kOwnerPrefix) || name == owner_name) continue;
    return make_error(ErrorCode::kConfigFileError,
                      "{} belongs to another node or cluster: it has {}, expected {}",
                      subdirectory.native(), name, owner_name);
  }
  if (!has_contents || is_existing_path(subdirectory / owner_name)) return false;
  if (!requires_owner) return true;
  return make_error(ErrorCode::kConfigFileError,
                    "{} may belong to another node or cluster. If it is this node's, create the "
                    "directory {} in it; otherwise move it aside",
                    subdirectory.native(), owner_name);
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
  DataDirectory directory(path, std::move(lock));
  directory.owner_name_ = fmt::format("{}{:08x}-{}", kOwnerPrefix,
                                      compute_checksum(config.cluster_id), get_node_index(node.id));
  if (node.role != NodeRole::kStorage) return directory;
  const bool has_owners = TRY(probe_path(path / kOwnersFileName));
  bool lacks_owner = false;
  // A restore deletes both subdirectories, so they are checked before it too.
  for (const auto& subdirectory : {directory.get_wal_path(), directory.get_pages_path()}) {
    lacks_owner |= TRY(check_owner(subdirectory, directory.owner_name_, has_owners));
  }
  if (awaits_restore(path)) return directory;
  if (lacks_owner) TRY(replace_file(path / kUnverifiedPagesFileName, ""));
  TRY(directory.record_owners());
  return directory;
}

Result<void> DataDirectory::record_owners() {
  TRY(ensure_directory(get_wal_path() / owner_name_));
  // A node whose page store does not open still runs, and reports the cause.
  const std::filesystem::path owners_path = path_ / kOwnersFileName;
  if (!ensure_directory(get_pages_path() / owner_name_)) return remove_file_durably(owners_path);
  return is_existing_path(owners_path) ? Result<void>() : replace_file(owners_path, "");
}

Result<void> DataDirectory::copy_identity(const std::filesystem::path& copy_path) const {
  for (const std::string_view name : {kIdentityFileName, kUnverifiedPagesFileName}) {
    if (TRY(probe_path(path_ / name))) {
      TRY(replace_file(copy_path / name, TRY(read_whole_file(path_ / name))));
    }
  }
  DataDirectory copy(copy_path, FileDescriptor());
  copy.owner_name_ = owner_name_;
  return copy.record_owners();
}

Result<void> DataDirectory::create_volume(const std::filesystem::path& path,
                                          VolumeContents contents) {
  const DataDirectory directory(path, TRY(lock_directory(path)));
  if (TRY(probe_path(path / kIdentityFileName)) || TRY(probe_path(directory.get_wal_path())) ||
      TRY(probe_path(directory.get_pages_path()))) {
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
  TRY(record_owners());
  return remove_file_durably(path_ / kRestoreFileName);
}

bool DataDirectory::is_new_volume() const {
  return is_existing_path(path_ / kNewVolumeFileName);
}

bool DataDirectory::has_unverified_pages() const {
  return is_existing_path(path_ / kUnverifiedPagesFileName);
}

Result<void> DataDirectory::clear_unverified_pages_marker() {
  return remove_file_durably(path_ / kUnverifiedPagesFileName);
}

Result<void> DataDirectory::clear_new_volume_marker() {
  return remove_file_durably(path_ / kNewVolumeFileName);
}

}  // namespace quorate
