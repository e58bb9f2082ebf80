#include "cli/repository/occurrence_tracker.h"

#include "cli/repository/repeated_time_search.h"
#include "runtime/hybrid_clock.h"

namespace quorate {
namespace {

// Allows for the latency of a commit, and of the archiver's reading of the writers' time.
constexpr UnixTime kTolerance = Duration(std::chrono::seconds(1)).count();
// A writer that has not followed another's step within this time has stopped serving (S4).
constexpr UnixTime kMaxRelayDuration = 2 * kTolerance;

// Returns whether the archiver's or the writers' clocks were behind the archive's complete time.
bool is_write_time_behind(const EntryTimes& times) {
  return times.write_time + kTolerance < times.previous_complete_time;
}

}  // namespace

OccurrenceTracker::OccurrenceTracker(const ArchiveState& start, UnixTime time)
    : time_(time),
      archived_before_time_(get_indexes(start.last_headers)),
      last_commit_{start.end.complete_time, start.end.complete_time, start.end.complete_time} {
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    logs_.at(slot) = {.ranges = {{0, start.last_headers.at(slot)}},
                      .last_commit = {.previous_complete_time = start.end.complete_time}};
  }
}

void OccurrenceTracker::add_entry(const ArchivedEntry& archived, UnixTime passed_time) {
  Phase phase = get_dependency_phase(archived);
  if (passed_time <= time_) {
    archived_before_time_[archived.slot] = archived.entry.header.position.index;
  } else if (phase == 0 && is_sent_after_time(archived, passed_time)) {
    phase = 1;
  }
  if (archived.times.commit_time > 0) {
    phase = add_commit(archived, phase);
  } else if (const std::optional<ClockStep> step = find_clock_step(archived.entry)) {
    phase = add_clock_step(archived, *step, phase);
  } else if (Log& log = logs_.at(archived.slot);
             archived.entry.header.kind != EntryKind::kCommit &&
             std::abs(time_ - log.last_commit.commit_time) <= 2 * kMaxRelayDuration) {
    log.final_commit_times.push_back(log.last_commit.commit_time);
  }
  std::vector<EntryRange>& ranges = logs_.at(archived.slot).ranges;
  if (phase > ranges.back().phase) ranges.push_back({.phase = phase});
  ranges.back().last_header = archived.entry.header;
}

// A clock that was ahead may have been corrected after the last commit, and then have shown time_.
void OccurrenceTracker::finish_entries() {
  const auto [commit_time, previous_complete_time, write_time] = last_commit_;
  // A lead of up to kMaxClockSkew ends without a step (B8).
  const bool may_step_back = commit_time - write_time + 2 * kTolerance > kMaxClockSkew.count();
  if (may_step_back && !is_write_time_behind(last_commit_) && previous_complete_time < time_ &&
      time_ < commit_time) {
    // It may be the archiver's clock that has stepped.
    occurrences_.back().is_skipped = false;
    occurrences_.push_back({.phase = 2 * occurrences_.size(), .last_commit_time = commit_time});
  }
}

Phase OccurrenceTracker::get_dependency_phase(const ArchivedEntry& archived) const {
  Phase phase = logs_.at(archived.slot).ranges.back().phase;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    const std::vector<EntryRange>& ranges = logs_.at(slot).ranges;
    const auto range = std::ranges::partition_point(ranges, [&](const EntryRange& candidate) {
      return candidate.last_header.position.index < archived.entry.header.dependencies[slot];
    });
    CHECK(range != ranges.end());
    phase = std::max(phase, range->phase);
  }
  return phase;
}

// Without one of these signs of a step, an entry that was chosen late can be a slow commit.
bool OccurrenceTracker::is_sent_after_time(const ArchivedEntry& archived,
                                           UnixTime passed_time) const {
  const auto& [slot, entry, times] = archived;
  // The commits of an epoch are sent after its marker is chosen.
  if (times.commit_time == 0) return entry.header.kind == EntryKind::kOpenMarker;
  return !archived_before_time_.includes(entry.header.dependencies) ||
         has_log_time_decreased(archived) || times.write_time + kTolerance < passed_time;
}

bool OccurrenceTracker::has_log_time_decreased(const ArchivedEntry& commit) const {
  return commit.times.commit_time + kTolerance < logs_.at(commit.slot).last_commit.commit_time;
}

// Returns whether the writers' time stepped back after last_commit_. A slow commit of another log
// has an earlier time too, so that needs a second sign.
bool OccurrenceTracker::has_time_stepped_back(const ArchivedEntry& commit) const {
  if (has_log_time_decreased(commit)) return true;
  const EntryTimes& times = commit.times;
  // Over the archiver's clock.
  const UnixTime min_previous_lead = last_commit_.commit_time - last_commit_.write_time;
  // The complete time does not follow a step back of that clock.
  const UnixTime archiver_time = is_write_time_behind(last_commit_) && is_write_time_behind(times)
                                     ? times.write_time
                                     : times.previous_complete_time;
  const UnixTime max_lead = std::max<UnixTime>(times.commit_time - archiver_time, 0);
  const UnixTime common_step = std::min(last_commit_.commit_time - times.commit_time,
                                        last_commit_.write_time - times.write_time);
  return std::max(min_previous_lead - max_lead, common_step) > kMaxClockSkew.count();
}

// Returns whether time_ may have occurred again between two commits with later times.
bool OccurrenceTracker::may_time_repeat_before(const ArchivedEntry& commit) const {
  if (last_commit_.commit_time <= time_ || !has_time_stepped_back(commit)) return false;
  UnixTime max_elapsed = commit.times.write_time - last_commit_.previous_complete_time;
  if (commit.times.write_time < last_commit_.write_time) max_elapsed = kMaxIdleDuration.count();
  return commit.times.commit_time - max_elapsed <= time_;
}

// Returns whether time_ may have occurred between two commits with earlier times.
bool OccurrenceTracker::may_time_occur_before(const ArchivedEntry& commit) const {
  if (last_commit_.commit_time > time_ || !has_time_stepped_back(commit)) return false;
  const UnixTime archive_time =
      std::max(commit.times.write_time, commit.times.previous_complete_time);
  const UnixTime max_elapsed =
      archive_time + kTolerance < last_commit_.write_time
          ? kMaxIdleDuration.count()
          : archive_time + kTolerance - last_commit_.previous_complete_time;
  return last_commit_.commit_time + max_elapsed >= time_;
}

// The clock of the previous commit had not reached time_, and the clock of this one was beyond it
// ever since the previous commit of its log.
bool OccurrenceTracker::is_time_skipped_before(const ArchivedEntry& commit) const {
  const UnixTime write_time = commit.times.write_time;
  const UnixTime max_time_before =
      last_commit_.commit_time + (write_time - last_commit_.previous_complete_time);
  const UnixTime min_time_after =
      commit.times.commit_time -
      (write_time - logs_.at(commit.slot).last_commit.previous_complete_time);
  return !is_write_time_behind(last_commit_) && !is_write_time_behind(commit.times) &&
         last_commit_.write_time <= write_time && write_time <= time_ &&
         max_time_before + kTolerance < time_ && time_ < min_time_after - kTolerance;
}

Phase OccurrenceTracker::add_commit(const ArchivedEntry& commit, Phase min_phase) {
  const EntryTimes& times = commit.times;
  const bool is_later = times.commit_time > time_;
  Phase phase = is_later == (min_phase % 2 == 1) ? min_phase : min_phase + 1;
  if (is_later && may_time_repeat_before(commit)) {
    phase = occurrences_.back().phase + 3;
    // Without that sign, it may be the archiver's clock that has stepped twice.
    occurrences_.back().is_skipped &= has_log_time_decreased(commit);
  } else if (phase == occurrences_.back().phase && may_time_occur_before(commit)) {
    phase += 2;
  }
  if (phase / 2 == occurrences_.size()) {
    occurrences_.push_back({.phase = 2 * occurrences_.size(),
                            .last_commit_time = is_later ? last_commit_.commit_time : 0});
  }
  TimeOccurrence& occurrence = occurrences_.at(phase / 2);
  if (!is_later) {
    occurrence.last_commit_time = std::max(occurrence.last_commit_time, times.commit_time);
  } else if (occurrence.next_commit_time == 0) {
    occurrence.next_commit_time = times.commit_time;
    occurrence.omits_archived_commit = times.write_time <= time_;
    occurrence.is_skipped = is_time_skipped_before(commit);
  }
  min_commit_distance_ = std::min(min_commit_distance_, std::abs(time_ - times.commit_time));
  last_commit_ = times;
  logs_.at(commit.slot).last_commit = times;
  return phase;
}

// B11
Phase OccurrenceTracker::add_clock_step(const ArchivedEntry& archived, const ClockStep& step,
                                        Phase min_phase) {
  Log& log = logs_.at(archived.slot);
  const auto [previous_time, new_time] = step;
  const bool has_passed_time = log.clock_start_time <= time_ && time_ <= previous_time;
  // A step between two later times must not hide that this clock has shown time_.
  if (!has_passed_time || new_time <= time_) log.clock_start_time = new_time;
  // Between two epochs, the time advances without a step.
  const bool is_within_epoch = log.ranges.back().last_header.kind == EntryKind::kCommit;
  if (is_within_epoch && previous_time > 0 && previous_time < new_time &&
      std::abs(time_ - new_time) <= kMaxRelayDuration) {
    log.forward_steps.push_back(step);
  }
  // A writer can apply later commits before it logs a step. Their phase proves a step back only at
  // the start of an epoch, where previous_time may be unknown or outdated.
  if (new_time > time_ || (is_within_epoch && previous_time < time_)) return min_phase;
  if (!has_passed_time && min_phase % 2 == 0) return min_phase;

  // Each writer logs a step that all have made.
  const Phase last_phase = occurrences_.back().phase;
  const bool is_repeated = std::abs(new_time - step_back_time_) <= kMaxRelayDuration &&
                           log.ranges.back().phase < last_phase;
  const Phase phase = is_repeated && min_phase <= last_phase ? last_phase : last_phase + 2;
  if (phase > last_phase) {
    occurrences_.push_back({.phase = phase, .last_commit_time = last_commit_.commit_time});
    step_back_time_ = new_time;
  }
  // The next commit must not show this step again.
  last_commit_ = {new_time, archived.times.previous_complete_time, archived.times.write_time};
  log.last_commit = last_commit_;
  return phase;
}

// Returns whether the writer of log may have committed after another's step, and stopped before it
// logged a step of its own.
bool OccurrenceTracker::may_have_ended_before_following(const Log& log,
                                                        const ClockStep& step) const {
  const UnixTime step_size = step.new_time - step.previous_time;
  return min_commit_distance_ < step_size &&
         std::ranges::any_of(
             log.final_commit_times,
             [&](UnixTime commit_time) {
               const auto is_following_step = [&](const ClockStep& own_step) {
                 return step.previous_time < own_step.new_time && own_step.new_time <= commit_time;
               };
               return step.previous_time <= commit_time && time_ < commit_time + step_size &&
                      commit_time <= step.new_time + kMaxRelayDuration &&
                      std::ranges::none_of(log.forward_steps, is_following_step);
             });
}

// From the first writer's step until the last has followed it, each has a time of its own.
bool OccurrenceTracker::has_uncertain_commit() const {
  const auto precedes_time = [&](const ClockStep& step) { return step.previous_time <= time_; };
  const auto follows_time = [&](const ClockStep& step) {
    return time_ <= step.new_time && min_commit_distance_ < step.new_time - step.previous_time;
  };
  return std::ranges::any_of(logs_, [&](const Log& leader) {
    return std::ranges::any_of(leader.forward_steps, [&](const ClockStep& step) {
      return precedes_time(step) && std::ranges::any_of(logs_, [&](const Log& follower) {
               return &follower != &leader &&
                      (std::ranges::any_of(follower.forward_steps, follows_time) ||
                       may_have_ended_before_following(follower, step));
             });
    });
  });
}

LogHeaders OccurrenceTracker::get_last_headers(Phase phase) const {
  LogHeaders headers;
  std::ranges::transform(logs_, headers.begin(), [&](const Log& log) {
    return std::prev(std::ranges::upper_bound(log.ranges, phase, {}, &EntryRange::phase))
        ->last_header;
  });
  return headers;
}

std::vector<TimeOccurrence> OccurrenceTracker::list_occurrences(const Snapshot& required) const {
  const auto first = std::ranges::find_if(occurrences_, [&](const TimeOccurrence& occurrence) {
    return get_indexes(get_last_headers(occurrence.phase)).includes(required);
  });
  std::vector<TimeOccurrence> occurrences;
  std::remove_copy_if(first, occurrences_.end(), std::back_inserter(occurrences),
                      std::mem_fn(&TimeOccurrence::is_skipped));
  if (occurrences.empty() && first != occurrences_.end()) occurrences.push_back(*first);
  return occurrences;
}

}  // namespace quorate
