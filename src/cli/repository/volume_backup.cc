#include "cli/repository/volume_backup.h"

#include <future>
#include <thread>

#include "cli/backup/progress.h"
#include "cli/repository/archiver.h"
#include "cli/repository/optional_read.h"
#include "cli/repository/restore_point.h"
#include "cli/repository/segment_backup.h"
#include "cli/repository/segment_workers.h"
#include "cli/repository/volume_client.h"

namespace quorate {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = std::chrono::milliseconds(20);
constexpr auto kArchiveTimeout = std::chrono::seconds(60);
// The first status query can time out merely because it opens its connections.
constexpr Duration kStallReportDelay = std::chrono::seconds(3);

class VolumeBackup {
 public:
  // The archiver requests `stop` if it fails.
  VolumeBackup(const Repository& repository, RepositoryLock& lock, VolumeClient& client,
               const VolumeBackupOptions& options, std::stop_token stop)
      : repository_(repository),
        lock_(lock),
        client_(client),
        options_(options),
        stop_(std::move(stop)) {}

  Result<void> run() {
    const BackupNumber number = TRY(repository_.choose_backup_number(lock_));
    const Duration scan_interval = Duration(std::chrono::seconds(1)) *
                                   ReadPagesRequest::kScanBytes /
                                   (std::size_t{options_.node_mb_per_second} << 20U);
    const auto [start, headers] = TRY(start_or_resume(number));
    BackupJob job{.repository = repository_,
                  .lock = lock_,
                  .number = number,
                  .start = start,
                  .credentials = TRY(load_control_credentials(client_.get_config())),
                  .scheduler = SourceScheduler(scan_interval),
                  .history = HistoryTracker(repository_, lock_, start.backup_id, headers)};
    TRY(job.history.store_headers());
    BackupManifest manifest = TRY(copy_pages(job));

    const UnixTime local_end_time = get_unix_time();
    const UnixTime copy_end_time = client_.get_cluster_time();
    // This is later if this machine's clock is behind.
    const UnixTime node_end_time = TRY(wait_for_status({})).node_time;
    ArchiveState state = TRY(wait_for_archive(copy_end_time, manifest.required));
    TRY(check_for_gap(job.start, state));
    const RestorePoint point = TRY(find_restore_point(repository_, manifest, state.end, {}));
    // The archive's time is the latest if the writers' clocks were set back.
    const UnixTime commit_time = TRY(get_last_commit_time(job.start, point));
    manifest.consistent_time =
        std::max({copy_end_time, node_end_time, job.start.archive.end.complete_time, commit_time});
    if (Duration(manifest.consistent_time - get_unix_time()) > kArchiveTimeout) {
      return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                        "the backup can contain a commit of {}, which is over {} s in the future: "
                        "correct the clocks and repeat the command",
                        format_unix_time(manifest.consistent_time), kArchiveTimeout.count());
    }
    state = TRY(wait_for_archive(manifest.consistent_time, manifest.required));
    TRY(check_for_gap(job.start, state));
    TRY(confirm_history(state));
    if (!TRY(is_in_history(job.history.get_headers()))) return make_rollback_error();
    // If it is the cluster's time that is wrong, the pages can hold commits with later times that
    // the archive has never seen.
    if (!client_.is_clock_lead_confirmed()) {
      manifest.consistent_time = std::max(manifest.consistent_time, local_end_time);
    }
    TRY(write_record(lock_, repository_.get_end_path(number), state));
    TRY(repository_.finish_backup(lock_, number, manifest));
    progress_.print_line(fmt::format(
        "backup {} is complete and verified: {} MB scanned, {} MB in {} files ({} reused). It "
        "restores to {} or later",
        number, job.scanned_bytes / 1'000'000, count_file_bytes(manifest) / 1'000'000,
        manifest.files.size(), job.reused_file_count.load(),
        format_unix_time(manifest.consistent_time)));
    return {};
  }

 private:
  // Also returns the initial headers of the HistoryTracker.
  Result<std::pair<BackupStart, LogHeaders>> start_or_resume(BackupNumber number) {
    // Also measures the lead of this machine's clock. If the archive were behind these entries, it
    // could be that of a cluster from which this one has diverged.
    const Snapshot chosen = get_indexes(TRY(wait_for_status({})).get_last_chosen());
    BackupStart start{.backup_id = generate_id(),
                      .archive = TRY(wait_for_archive(client_.get_cluster_time(), chosen))};
    TRY(confirm_history(start.archive));
    const std::optional<BackupStart> interrupted = TRY(read_optional_files(repository_, [&] {
      return repository_.read_record<BackupStart>(repository_.get_start_path(number));
    }));
    const bool is_full = options_.is_full || number == 1 || (interrupted && !interrupted->since);
    if (!is_full) {
      Result<BackupChain> chain = load_backup_chain(repository_, start.archive.volume, number - 1);
      if (!chain) chain.error()->message += "; take a backup with --full";
      const LogHeaders previous = TRY(chain).back().manifest.start.archive.last_headers;
      // B2: the nodes remember a limited number of epochs.
      if (has_epoch_ids(chain->front().manifest) &&
          TRY(match_history(previous)) == HistoryMatch::kSame) {
        start.since = get_closure(previous);
      }
    }
    if (interrupted && interrupted->since == start.since &&
        TRY(can_resume(*interrupted, start.archive))) {
      const auto headers = TRY(HistoryTracker::load_headers(repository_, interrupted->backup_id));
      if (headers && TRY(match_history(*headers)) == HistoryMatch::kSame) {
        progress_.print_line(fmt::format("resuming backup {}", number));
        return std::pair(*interrupted, *headers);
      }
    }
    TRY(repository_.start_backup(lock_, number, start));
    progress_.print_line(
        fmt::format("starting {} backup {}", start.since ? "incremental" : "full", number));
    return std::pair(start, start.archive.last_headers);
  }

  Result<VolumeStatus> wait_for_status(const LogHeaders& entries) {
    Result<VolumeStatus> status = client_.query_status(std::nullopt, entries);
    for (const auto deadline = Clock::now() + kArchiveTimeout;
         !status && Clock::now() < deadline;) {
      TRY(check_for_stop(stop_));
      client_.get_control().sleep_for(kPollInterval);
      status = client_.query_status(std::nullopt, entries);
    }
    return status;
  }

  Result<HistoryMatch> match_history(const LogHeaders& entries) {
    return combine_matches(TRY(wait_for_status(entries)));
  }

  // Returns kOther if any log does, and kSame if all do.
  static HistoryMatch combine_matches(const VolumeStatus& status) {
    HistoryMatch match = HistoryMatch::kSame;
    for (Slot slot = 0; slot < kSlotCount && match != HistoryMatch::kOther; ++slot) {
      if (status.get_match(slot) != HistoryMatch::kSame) match = status.get_match(slot);
    }
    return match;
  }

  Result<bool> is_in_history(const LogHeaders& entries) {
    for (const auto deadline = Clock::now() + kArchiveTimeout; Clock::now() < deadline;
         client_.get_control().sleep_for(kPollInterval)) {
      TRY(check_for_stop(stop_));
      const HistoryMatch match = TRY(match_history(entries));
      if (match == HistoryMatch::kSame) return true;
      if (match == HistoryMatch::kOther) break;
    }
    return false;
  }

  static Failure make_rollback_error() {
    return make_error(
        ErrorCode::kObjectNotInPrerequisiteState,
        "the cluster has gone back to copies of its disks during the backup; use a new repository");
  }

  // B6: the archiver can be another process, and follow a copy of this cluster.
  Result<void> confirm_history(const ArchiveState& state) {
    if (TRY(is_in_history(state.last_headers))) return {};
    return make_error(
        ErrorCode::kObjectNotInPrerequisiteState,
        "the cluster lacks the last entries of the archive in {}, so one is of a copy "
        "of the other's disks; use a new repository",
        repository_.get_path().native());
  }

  // A gap, a damaged log file or a commit time in the future would make every attempt fail.
  [[nodiscard]] Result<bool> can_resume(const BackupStart& start, const ArchiveState& state) const {
    if (has_gap_since(start.archive, state)) return false;
    const std::optional<RestorePoint> point = TRY(read_optional_files(repository_, [&] {
      return find_restore_point(repository_, {.start = start}, state.end, {});
    }));
    return point && TRY(get_last_commit_time(start, *point)) <
                        get_unix_time() + Duration(kArchiveTimeout).count();
  }

  [[nodiscard]] Result<UnixTime> get_last_commit_time(const BackupStart& start,
                                                      const RestorePoint& point) const {
    return std::max(point.selected.last_commit_time,
                    TRY(find_last_commit_time(repository_, start.archive)));
  }

  Result<BackupManifest> copy_pages(BackupJob& job) {
    const std::uint32_t segment_count = job.start.archive.volume.segment_count;
    const std::size_t node_count = get_nodes(client_.get_config(), NodeRole::kStorage).size();
    std::vector<std::vector<VerifiedPageFile>> files_by_segment(segment_count);
    const auto copy_segment = [&](SegmentId segment, const std::stop_token& stop) -> Result<void> {
      files_by_segment[segment] = TRY(back_up_segment(job, segment, stop));
      return {};
    };
    Clock::time_point update_time = Clock::now();
    const auto monitor = [&](std::uint32_t finished_count) -> Result<void> {
      const Result<HistoryMatch> update = update_status(job);
      if (update && *update == HistoryMatch::kOther) return make_rollback_error();
      if (update) update_time = Clock::now();
      const bool is_stalled = !update && Clock::now() - update_time > kStallReportDelay;
      progress_.print_line_if_due(fmt::format("{} of {} segments, {} MB scanned{}", finished_count,
                                              segment_count, job.scanned_bytes / 1'000'000,
                                              is_stalled ? "; " + update.error()->message : ""));
      TRY(check_for_stop(stop_));
      const ArchiveState state = TRY(repository_.read_state());
      job.scheduler.set_archive_lag(Duration(client_.get_cluster_time() - state.end.complete_time));
      return check_for_gap(job.start, state);
    };
    TRY(process_segments(segment_count, SourceScheduler::kMaxScansPerNode * node_count,
                         copy_segment, monitor));

    BackupManifest manifest{.start = job.start,
                            .required = get_closure(job.start.archive.last_headers)};
    for (const std::vector<VerifiedPageFile>& files : files_by_segment) {
      for (const auto& [entry, origins] : files) {
        manifest.files.push_back(entry);
        manifest.required.unite(origins);
      }
    }
    return manifest;
  }

  // Returns whether the cluster still has the history of the copied pages.
  Result<HistoryMatch> update_status(BackupJob& job) {
    const LogHeaders headers = job.history.get_headers();
    const VolumeStatus status = TRY(client_.query_status(std::nullopt, headers));
    std::vector<NodeConfig> nodes;
    std::ranges::transform(status.nodes, std::back_inserter(nodes), &DescribedNode::node);
    job.scheduler.set_sources(status.nodes.front().description.membership, std::move(nodes));
    const HistoryMatch match = combine_matches(status);
    if (match == HistoryMatch::kSame) job.history.set_headers(status.get_last_chosen(headers));
    return match;
  }

  // Waits until the archive is complete through time, and has reached entries.
  Result<ArchiveState> wait_for_archive(UnixTime time, const Snapshot& entries) {
    for (const auto deadline = Clock::now() + kArchiveTimeout; Clock::now() < deadline;
         std::this_thread::sleep_for(kPollInterval)) {
      TRY(check_for_stop(stop_));
      const std::optional<ArchiveState> state = TRY(repository_.find_state());
      if (!state) continue;
      TRY(client_.check_volume(state->volume));
      if (state->end.complete_time >= time && get_indexes(state->last_headers).includes(entries)) {
        return *state;
      }
    }
    return make_error(ErrorCode::kUnavailable, "the archive has not reached {} within {} s",
                      format_unix_time(time), kArchiveTimeout.count());
  }

  static Result<void> check_for_gap(const BackupStart& start, const ArchiveState& state) {
    if (!has_gap_since(start.archive, state)) return {};
    return make_error(ErrorCode::kUnavailable,
                      "the archive has a gap since the start of the backup; repeat the command");
  }

  const Repository& repository_;
  RepositoryLock& lock_;
  VolumeClient& client_;
  const VolumeBackupOptions& options_;
  std::stop_token stop_;
  ProgressPrinter progress_;
};

}  // namespace

Result<void> back_up_volume(const std::filesystem::path& cluster_file, const Repository& repository,
                            const VolumeBackupOptions& options) {
  const std::unique_ptr<VolumeClient> client = TRY(VolumeClient::create(cluster_file));
  const std::unique_ptr<RepositoryLock> lock = TRY(repository.lock_backups(/*may_create=*/true));
  std::stop_source stop;
  std::future<Result<void>> archiver = std::async(std::launch::async, [&] {
    Result<void> result = archive_logs(cluster_file, repository, stop.get_token());
    stop.request_stop();
    return result;
  });
  Result<void> result = VolumeBackup(repository, *lock, *client, options, stop.get_token()).run();
  stop.request_stop();
  TRY(archiver.get());
  return result;
}

}  // namespace quorate
