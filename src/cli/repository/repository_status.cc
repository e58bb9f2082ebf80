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
      .metrics = {{"archive_lag_milliseconds", static_cast<std::uint64_t>(lag.count() / 1000)},
                  {"archive_gaps_total", state.gaps.size()}}};
  if (const std::optional<BackupNumber> number = TRY(find_backup(repository, std::nullopt))) {
    const auto backup = TRY(read_record<BackupManifest>(repository.get_manifest_path(*number)));
    report.metrics.push_back({"last_backup_timestamp_seconds",
                              static_cast<std::uint64_t>(backup.consistent_time / 1'000'000)});
    if (state.gaps.size() > backup.start.archive.gaps.size()) {
      report.detail = fmt::format(
          "the archive has a gap after {}, and no later time can be restored: take a backup",
          format_unix_time(find_contiguous_end(backup.start.archive, state).complete_time));
    }
  } else {
    report.detail = "nothing can be restored yet: take a backup";
  }
  if (lag > kMaxLag) {
    report.detail =
        fmt::format("the archive is stalled: it is {} s behind{}{}", lag / std::chrono::seconds(1),
                    report.detail.empty() ? "" : "; ", report.detail);
  }
  report.is_ready = report.detail.empty();
  return report;
}

}  // namespace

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
    const Result<BackupManifest> manifest = read_record<BackupManifest>(path);
    if (!manifest) {
      add_row(number, is_existing_path(path) ? "unreadable" : "unfinished", "-", "-");
      continue;
    }
    const BackupManifest& backup = *manifest;
    const UnixTime end_time = find_contiguous_end(backup.start.archive, state).complete_time;
    add_row(number, backup.start.since ? "incremental" : "full",
            count_file_bytes(backup) / 1'000'000,
            backup.is_base_only ? "- (kept for the next backup)"
                                : fmt::format("{} .. {}", format_unix_time(backup.consistent_time),
                                              format_unix_time(end_time)));
  }
  return text + fmt::format("\nThe logs of cluster {} are archived through {}. Gaps: {}\n",
                            state.volume.cluster_id, format_unix_time(state.end.complete_time),
                            state.gaps.size());
}

}  // namespace quorate
