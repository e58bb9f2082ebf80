#include "cli/repository/repository_status.h"

#include "cli/repository/backup_chain.h"
#include "cli/repository/log_replay.h"

namespace quorate {
namespace {

constexpr Duration kMaxLag = std::chrono::seconds(5);

Result<NodeReport> create_report(const Repository& repository, UnixTime now) {
  const ArchiveState state = TRY(repository.read_state());
  const Duration lag(std::max<UnixTime>(now - state.end.complete_time, 0));
  NodeReport report{
      .metrics = {{kArchiveLagMetricName, static_cast<std::uint64_t>(lag.count() / 1000)},
                  {"archive_gaps_total", state.gaps.size()}}};
  if (const std::optional<BackupNumber> number =
          TRY(find_backup(repository, state, std::nullopt))) {
    const auto backup =
        TRY(repository.read_record<BackupManifest>(repository.get_manifest_path(*number)));
    report.metrics.push_back({"last_backup_timestamp_seconds",
                              static_cast<std::uint64_t>(backup.consistent_time / 1'000'000)});
    if (has_gap_since(backup.start.archive, state)) {
      report.detail = fmt::format(
          "the archive has a gap after {}, and no later time can be restored: take a backup",
          format_unix_time(find_contiguous_end(backup.start.archive, state).complete_time));
    }
  } else {
    report.detail = "nothing can be restored yet: take a backup";
  }
  if (lag > kMaxLag) {
    report.detail = fmt::format(
        "the archive is stalled: it is {} s behind this machine's clock{}{}",
        lag / std::chrono::seconds(1), report.detail.empty() ? "" : "; ", report.detail);
  }
  report.is_ready = report.detail.empty();
  return report;
}

Result<void> check_files_exist(const Repository& repository, const ArchiveState& state,
                               BackupNumber number) {
  const BackupChain chain = TRY(load_backup_chain(repository, state.volume, number));
  const ArchiveState& start = chain.back().manifest.start.archive;
  return repository.check_log_files_exist(start.end.file_count,
                                          find_contiguous_end(start, state).file_count);
}

std::string format_restore_times(const Repository& repository, const ArchiveState& state,
                                 BackupNumber number, const BackupManifest& backup) {
  if (backup.is_base_only) return "- (kept for the next backup)";
  if (const Result<void> result = check_files_exist(repository, state, number); !result) {
    return fmt::format("- ({})", result.error()->message);
  }
  return fmt::format(
      "{} .. {}", format_unix_time(get_first_restore_time(backup, state)),
      format_unix_time(find_contiguous_end(backup.start.archive, state).complete_time));
}

}  // namespace

Result<void> check_newest_backup(const Repository& repository) {
  const ArchiveState state = TRY(repository.read_state());
  const std::optional<BackupNumber> number = TRY(find_backup(repository, state, std::nullopt));
  return number ? check_files_exist(repository, state, *number) : Result<void>();
}

NodeReport get_repository_report(const Repository& repository, UnixTime now) {
  Result<NodeReport> report = create_report(repository, now);
  return report ? std::move(*report) : NodeReport{.detail = report.error()->message};
}

Result<std::string> format_backup_table(const Repository& repository) {
  const ArchiveState state = TRY(repository.read_state());
  std::string text;
  const auto add_row = [&](const auto&... cells) {
    text += fmt::format("{:<7} {:<12} {:>10}  {}\n", cells...);
  };
  add_row("BACKUP", "KIND", "MB", "RESTORES TO");
  for (const BackupNumber number : TRY(repository.list_backups())) {
    const std::filesystem::path path = repository.get_manifest_path(number);
    const Result<BackupManifest> manifest = repository.read_record<BackupManifest>(path);
    if (!manifest) {
      add_row(number, repository.has_file(path).value_or(true) ? "unreadable" : "unfinished", "-",
              "-");
      continue;
    }
    const BackupManifest& backup = *manifest;
    add_row(number, backup.start.since ? "incremental" : "full",
            count_file_bytes(backup) / 1'000'000,
            format_restore_times(repository, state, number, backup));
  }
  return text + fmt::format("\nThe logs of cluster {} are archived through {}. Gaps: {}\n",
                            state.volume.cluster_id, format_unix_time(state.end.complete_time),
                            state.gaps.size());
}

}  // namespace quorate
