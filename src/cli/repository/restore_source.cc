#include "cli/repository/restore_source.h"

namespace quorate {
namespace {

// Earlier releases could skip entries without a trace in the list of gaps. If the last log file
// ends before the entries of state, this records that gap.
void add_unrecorded_gap(const Repository& repository, const ArchiveState& start,
                        ArchiveState& state) {
  if (state.end.file_count <= start.end.file_count || has_gap_since(start, state)) return;
  const Result<LogFile> last = repository.read_log_file(state.volume, state.end.file_count - 1);
  if (last && get_indexes(last->state.last_headers) != get_indexes(state.last_headers)) {
    state.gaps.push_back(last->state.end);
  }
}

Result<void> check_coverage(const ArchiveState& state, const RestoreSource& source) {
  const UnixTime end_time = source.end.complete_time - source.point.archiver_lead;
  const bool has_gap = has_gap_since(source.chain.back().manifest.start.archive, state);
  if (source.time ? *source.time <= end_time : !has_gap) return {};
  return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                    "the archive {0} after {1}: the closest earlier point is --to-time {1}",
                    has_gap ? "has a gap" : "may lack commits", format_unix_time(end_time));
}

}  // namespace

Result<RestoreSource> select_restore_source(const Repository& repository,
                                            std::optional<UnixTime> time,
                                            ProgressPrinter& progress) {
  ArchiveState state = TRY(repository.read_state());
  if (!time && !is_existing_path(repository.get_state_path())) {
    return make_error(ErrorCode::kDataCorrupted,
                      "{} is missing, so the last log files may be too: the latest known point is "
                      "--to-time {}",
                      repository.get_state_path().native(),
                      format_unix_time(state.end.complete_time));
  }
  const std::optional<BackupNumber> number = TRY(find_backup(repository, state, time));
  if (!number) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState, "{} has no complete backup{}",
                      repository.get_path().native(),
                      time ? " from before " + format_unix_time(*time) : "");
  }
  RestoreSource source{.repository = repository,
                       .volume = state.volume,
                       .chain = TRY(load_backup_chain(repository, state.volume, *number)),
                       .time = time};
  const BackupManifest& last = source.chain.back().manifest;
  // The backup may have finished since the first read.
  state = TRY(repository.read_state());
  add_unrecorded_gap(repository, last.start.archive, state);
  source.end = find_contiguous_end(last.start.archive, state);
  TRY(check_coverage(state, source));
  progress.print_line(fmt::format("using backups {} to {} of cluster {}, and the logs through {}",
                                  source.chain.front().number, *number, state.volume.cluster_id,
                                  format_unix_time(time.value_or(source.end.complete_time))));
  source.point = TRY(find_restore_point(repository, last, source.end, time));
  // A backup's own time stays restorable, or a gap right after it would leave none.
  if (time > last.consistent_time) TRY(check_coverage(state, source));
  if (source.point.last_commit_time > 0) {
    progress.print_line("the last commit is of " + format_unix_time(source.point.last_commit_time));
  }
  if (source.point.limit.clamps_commit_times && !source.point.first_blocked_time) {
    progress.print_line(
        "a writer's clock was far ahead: its commits count as 10 s later than they were archived");
  }
  if (source.point.omits_archived_commit) {
    progress.print_line(
        "the writers' clocks were ahead of the archiver's: --to-time is a time on the writers' "
        "clocks, as clock_timestamp() shows it");
  }
  return source;
}

Result<void> check_no_commit_omitted(const RestoreSource& source) {
  if (!source.time || !source.point.first_blocked_time) return {};
  return make_error(
      ErrorCode::kObjectNotInPrerequisiteState,
      "the writers' clocks differed: the result is consistent, but omits some commits from {} on, "
      "because they follow commits with later times. A later --to-time includes them",
      format_unix_time(*source.point.first_blocked_time));
}

}  // namespace quorate
