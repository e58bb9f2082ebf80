#include "cli/repository/restore_source.h"

#include "cli/repository/continuity_check.h"
#include "cli/repository/repeated_time_search.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxListedOccurrenceCount = 8;

// Earlier releases could skip entries without a trace in the list of gaps. If the last log file
// ends before the entries of state, this records that gap.
Result<void> add_unrecorded_gap(const Repository& repository, const ArchiveState& start,
                                ArchiveState& state) {
  if (state.end.file_count <= start.end.file_count || has_gap_since(start, state)) return {};
  const auto last =
      TRY(ignore_damage(repository.read_log_file(state.volume, state.end.file_count - 1)));
  if (last && get_indexes(last->state.last_headers) != get_indexes(state.last_headers)) {
    state.gaps.push_back(last->state.end);
  }
  return {};
}

Result<void> check_coverage(const ArchiveState& state, const RestoreSource& source) {
  const UnixTime end_time = source.end.complete_time - source.point.archiver_lead;
  const bool has_gap = has_gap_since(source.chain.back().manifest.start.archive, state);
  if (source.target.time ? *source.target.time <= end_time : !has_gap) return {};
  return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                    "the archive {0} after {1}: the closest earlier point is --to-time {1}",
                    has_gap ? "has a gap" : "may lack commits", format_unix_time(end_time));
}

Result<void> set_restore_point(RestoreSource& source, std::uint64_t min_file_count) {
  const RestoreTarget& target = source.target;
  source.point = TRY(
      find_restore_point(source.repository, source.chain.back().manifest, source.end,
                         {target.time, target.occurrence_number.value_or(1) - 1, min_file_count}));
  return {};
}

// Returns source with the newest backup that precedes a log file, if it reaches the same point.
Result<std::optional<RestoreSource>> find_earlier_source(RestoreSource source,
                                                         const ArchiveState& state,
                                                         std::uint64_t file_number) {
  for (BackupNumber number = source.chain.back().number - 1; number > 0; --number) {
    auto chain = TRY(ignore_damage(load_backup_chain(source.repository, source.volume, number)));
    if (!chain) break;
    source.chain = std::move(*chain);
    const BackupManifest& backup = source.chain.back().manifest;
    if (backup.is_base_only || find_contiguous_end(backup.start.archive, state) != source.end)
      break;
    if (backup.start.archive.end.file_count > file_number ||
        get_first_restore_time(backup, state) > source.target.time) {
      continue;
    }
    if (Result<void> result = set_restore_point(source, source.point.file_count); !result) {
      if (result.error()->code == ErrorCode::kDataCorrupted) break;
      return Failure(std::move(result.error()));
    }
    return source;
  }
  return std::nullopt;
}

// B10: extends source to the occurrences of time that lie outside the log files it has read.
Result<void> add_distant_occurrences(RestoreSource& source, const ArchiveState& state,
                                     UnixTime time) {
  const std::uint64_t start_number = source.chain.back().manifest.start.archive.end.file_count;
  // A step right after the last file shows only in comparison with that file.
  const std::uint64_t first_number =
      source.point.file_count - (source.point.has_passed_time ? 1 : 0);
  if (const std::optional<RepeatedTime> later =
          TRY(find_repeated_time(source.repository, source.volume, first_number,
                                 state.end.file_count, time, SearchDirection::kForward))) {
    TRY(set_restore_point(source, later->file_number + 1));
    source.has_unreachable_occurrence =
        later->is_proven && later->file_number >= source.point.file_count;
  }
  const std::optional<RepeatedTime> earlier = TRY(find_repeated_time(
      source.repository, source.volume, 0, start_number, time, SearchDirection::kBackward));
  if (!earlier) return {};
  if (auto earlier_source = TRY(find_earlier_source(source, state, earlier->file_number))) {
    source = std::move(*earlier_source);
  } else {
    source.has_unreachable_occurrence |= earlier->is_proven;
  }
  return {};
}

std::string format_occurrences(const std::vector<TimeOccurrence>& occurrences) {
  const auto format_commit = [](UnixTime time, std::string_view fallback) {
    return time > 0 ? "the commit of " + format_unix_time(time) : std::string(fallback);
  };
  std::string text;
  for (std::size_t number = 0; const TimeOccurrence& occurrence : occurrences) {
    ++number;
    if (number >= kMaxListedOccurrenceCount && number < occurrences.size()) continue;
    text += fmt::format("\n  --occurrence {}: between {} and {}", number,
                        format_commit(occurrence.last_commit_time, "the backup"),
                        format_commit(occurrence.next_commit_time, number < occurrences.size()
                                                                       ? "a step of the clocks"
                                                                       : "the end of the archive"));
  }
  return text;
}

}  // namespace

Result<RestoreSource> select_restore_source(const Repository& repository, RestoreTarget target,
                                            ProgressPrinter& progress) {
  const std::optional<UnixTime> time = target.time;
  ArchiveState state = TRY(repository.read_state());
  if (!time && !TRY(repository.has_file(repository.get_state_path()))) {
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
                       .target = target};
  const BackupManifest& last = source.chain.back().manifest;
  // The backup may have finished since the first read.
  state = TRY(repository.read_state());
  Result<void> gap_check = add_unrecorded_gap(repository, last.start.archive, state);
  source.end = find_contiguous_end(last.start.archive, state);
  TRY(check_coverage(state, source));
  TRY(set_restore_point(source, 0));
  // A backup's own time stays restorable, or a gap right after it would leave none.
  if (time > last.consistent_time) TRY(check_coverage(state, source));
  if (time) TRY(add_distant_occurrences(source, state, *time));
  // Such a gap follows the last log file, so it is irrelevant to a restore that ends earlier.
  if (!time || source.point.file_count >= state.end.file_count) TRY(std::move(gap_check));
  if (const std::size_t count = source.point.occurrences.size(); target.occurrence_number > count) {
    return make_error(ErrorCode::kInvalidParameterValue, "--occurrence is {}, expected one of:{}",
                      target.occurrence_number.value_or(1),
                      format_occurrences(source.point.occurrences));
  }
  progress.print_line(fmt::format("using backups {} to {} of cluster {}, and the logs through {}",
                                  source.chain.front().number, source.chain.back().number,
                                  state.volume.cluster_id,
                                  format_unix_time(time.value_or(source.end.complete_time))));
  TRY(check_continuity(repository, source.chain, get_indexes(source.point.last_headers),
                       target.accepts_unverified_history));
  const TimeOccurrence& selected = source.point.selected;
  if (selected.last_commit_time > 0) {
    progress.print_line("the last commit is of " + format_unix_time(selected.last_commit_time));
  }
  if (selected.omits_archived_commit) {
    progress.print_line(
        "the writers' clocks were ahead of the archiver's: --to-time is a time on the writers' "
        "clocks, as clock_timestamp() shows it");
  }
  return source;
}

Result<void> check_restore_point(const RestoreSource& source) {
  const RestorePoint& point = source.point;
  if (source.target.occurrence_number.value_or(1) == point.occurrences.size() &&
      point.first_blocked_time) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                      "the result is consistent, but omits some commits from {} on, because the "
                      "archive lacks commits that they follow. Use an earlier --to-time",
                      format_unix_time(*point.first_blocked_time));
  }
  if (source.target.occurrence_number) return {};
  if (point.occurrences.size() > 1 || source.has_unreachable_occurrence) {
    return make_error(
        ErrorCode::kObjectNotInPrerequisiteState,
        "--to-time is ambiguous, because the writers' clocks went back or differed{}. The result "
        "is that of --occurrence 1. Repeat the command with one of:{}",
        source.has_unreachable_occurrence ? ", and one occurrence cannot be restored" : "",
        format_occurrences(point.occurrences));
  }
  if (point.has_uncertain_commit) {
    return make_error(
        ErrorCode::kObjectNotInPrerequisiteState,
        "at --to-time, a writer had not yet followed a step of another's clock, so the result can "
        "omit an earlier commit or include a later one. Repeat the command with another time, or "
        "with:{}",
        format_occurrences(point.occurrences));
  }
  if (!point.selected.is_skipped) return {};
  return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                    "the writers' clocks stepped over --to-time, and the result omits the commits "
                    "after that step. Repeat the command with a later --to-time, or with:{}",
                    format_occurrences(point.occurrences));
}

}  // namespace quorate
