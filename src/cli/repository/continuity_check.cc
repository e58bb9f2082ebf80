#include "cli/repository/continuity_check.h"

#include <absl/container/flat_hash_map.h>

#include "cli/client/interrupt.h"
#include "cli/repository/log_replay.h"
#include "protocol/commit_time.h"
#include "storage/pages/page_history.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxPageCount = std::size_t{1} << 22U;
// No cluster stops, starts from other disks and commits again within this time.
constexpr Duration kMinRollbackDuration = std::chrono::milliseconds(100);

bool can_follow(const EntryHeader& previous, const EntryHeader& header) {
  if (header.kind != EntryKind::kCommit) return header.position.epoch > previous.position.epoch;
  return header.position.epoch == previous.position.epoch &&
         previous.kind != EntryKind::kCloseMarker &&
         header.low_water_mark >= previous.low_water_mark &&
         header.dependencies.includes(previous.dependencies);
}

class ContinuityCheck {
 public:
  explicit ContinuityCheck(const Repository& repository) : repository_(repository) {}

  // Requires that the earlier backups of its chain were added.
  Result<void> add_backup(const Backup& backup) {
    const BackupStart& start = backup.manifest.start;
    if (!start.since) {
      full_backup_ = &backup.manifest;
    } else if (!get_indexes(last_headers_).includes(get_indexes(start.archive.last_headers))) {
      // The log files since the previous backup are absent.
      is_prefix_unique_ = false;
      record_possible_rollback();
    }
    last_headers_ = start.archive.last_headers;
    start_snapshot_ = get_closure(last_headers_);
    last_time_ = start.archive.end.complete_time;
    for (const PageFileEntry& entry : backup.manifest.files) {
      TRY(client::check_for_interrupt());
      const PageFile file =
          TRY(repository_.read_page_file(backup.number, start, entry.range.first));
      for (const PageBlock& block : file.blocks) {
        for (const CopiedPage& page : TRY(block.decompress_value())) {
          add_page(page);
        }
      }
    }
    return {};
  }

  // Requires that the entries since the last backup include the dependencies of entry.
  Result<void> add_entry(Slot slot, const LogEntry& entry) {
    const LogIndex index = entry.header.position.index;
    // A later version of its pages can precede the backup's first log file.
    const bool is_in_backup = start_snapshot_.includes(EntryId{slot, index});
    if (can_follow(std::exchange(last_headers_.at(slot), entry.header), entry.header) &&
        (is_in_backup || advance_versions(entry))) {
      if (const UnixTime time = get_commit_time(entry); time > 0) add_commit(slot, time);
      // Every start from a copy opens new epochs, and the backup may have resumed after it.
      has_restart_in_full_backup_ |= entry.header.kind != EntryKind::kCommit &&
                                     full_backup_->required.includes(EntryId{slot, index});
      return {};
    }
    return make_error(ErrorCode::kDataCorrupted,
                      "the archive mixes two histories of the cluster: entry {} of log {} does not "
                      "continue the commits through {}. Restore to a time before the cluster went "
                      "back to copies of its disks, or after a later full backup",
                      index, slot, format_unix_time(last_time_));
  }

  // Returns the last time before the first possible rollback, if there is one.
  [[nodiscard]] std::optional<UnixTime> get_last_verified_time() const {
    return last_verified_time_;
  }

  // The pages of the full backup may then be of two histories.
  [[nodiscard]] bool has_restart_in_full_backup() const { return has_restart_in_full_backup_; }

 private:
  // The commit is the last entry of the log.
  void add_commit(Slot slot, UnixTime time) {
    const EntryHeader& header = last_headers_.at(slot);
    const bool is_in_full_backup =
        time <= full_backup_->consistent_time ||
        full_backup_->required.includes(EntryId{slot, header.position.index});
    if (!is_in_full_backup && !is_prefix_unique_ &&
        Duration(time - last_commit_time_) >= kMinRollbackDuration) {
      record_possible_rollback();
    }
    // Not even a first epoch is unique without an id: a cluster file can create a second volume.
    is_prefix_unique_ = get_epoch_id(header.low_water_mark) != 0;
    last_commit_time_ = std::max(last_commit_time_, time);
    last_time_ = std::max(last_time_, time);
  }

  void record_possible_rollback() {
    if (last_verified_time_) return;
    last_verified_time_ = std::max(last_commit_time_, full_backup_->consistent_time);
  }

  void add_page(const CopiedPage& page) {
    PageRevision newest;
    for_each_revision(page.history, [&](const PageRevision& revision) {
      if (revision.version > newest.version) newest = revision;
    });
    versions_.erase(page.page);
    // The other half is for the pages that the logs write.
    if (start_snapshot_.includes(newest.origin) && versions_.size() < kMaxPageCount / 2) {
      versions_[page.page] = newest.version;
    }
  }

  // Returns whether each record has the expected base version.
  bool advance_versions(const LogEntry& entry) {
    if (versions_.size() > kMaxPageCount) versions_.clear();
    bool is_continuous = true;
    for_each_attempt(entry.attempts, [&](const AttemptRecords& attempt) {
      for (const Record& record : attempt.records) {
        PageVersion& version =
            versions_.try_emplace(record.page, record.base_version).first->second;
        is_continuous &= version++ == record.base_version;
      }
    });
    return is_continuous;
  }

  const Repository& repository_;
  Snapshot start_snapshot_;
  LogHeaders last_headers_;
  UnixTime last_time_ = 0;
  UnixTime last_commit_time_ = 0;
  const BackupManifest* full_backup_ = nullptr;
  // The archiver would have refused a history without the commits so far.
  bool is_prefix_unique_ = false;
  bool has_restart_in_full_backup_ = false;
  std::optional<UnixTime> last_verified_time_;
  // The current version of some pages.
  absl::flat_hash_map<PageId, PageVersion> versions_;
};

}  // namespace

Result<void> check_continuity(const Repository& repository, const BackupChain& chain,
                              const Snapshot& last, bool accepts_unverified_history) {
  if (has_epoch_ids(chain.front().manifest)) return {};
  ContinuityCheck check(repository);
  Result<void> continuity;
  const auto add_entry = [&](Slot slot, const LogEntry& entry) {
    return continuity = check.add_entry(slot, entry);
  };
  for (std::size_t index = 0; index + 1 < chain.size(); ++index) {
    TRY(check.add_backup(chain[index]));
    // The restore does not need these log files, which may be pruned or end at a gap.
    const Result<void> replay = replay_archive(
        repository, chain[index].manifest.start.archive,
        get_closure(chain[index + 1].manifest.start.archive.last_headers), add_entry);
    if (!continuity) return continuity;
    if (!replay && replay.error()->code != ErrorCode::kDataCorrupted)
      return Failure(replay.error());
  }
  TRY(check.add_backup(chain.back()));
  TRY(replay_archive(repository, chain.back().manifest.start.archive, last, add_entry));
  const std::optional<UnixTime> verified_time = check.get_last_verified_time();
  if (accepts_unverified_history) return {};
  if (check.has_restart_in_full_backup()) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                      "an earlier release wrote backup {} while a writer restarted, and it does "
                      "not show whether it mixes two histories of the cluster. Add "
                      "--accept-unverified-history if the cluster has not gone back to copies of "
                      "its disks since that backup started",
                      chain.front().number);
  }
  if (!verified_time) return {};
  return make_error(
      ErrorCode::kObjectNotInPrerequisiteState,
      "an earlier release wrote this repository, which does not show whether it "
      "mixes two histories of the cluster after {0}. Restore with --to-time {0}, or "
      "add --accept-unverified-history if the cluster has neither gone back to copies "
      "of its disks nor been created again since then",
      format_unix_time(*verified_time));
}

}  // namespace quorate
