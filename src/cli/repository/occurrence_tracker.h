#pragma once

#include "cli/repository/log_replay.h"

namespace quorate {

// How often the clocks had crossed the restore time, in either direction, when an entry was
// appended. The commits of an even phase are not later than that time.
using Phase = std::size_t;

// An instant at which a writer's clock may have shown the restore time.
struct TimeOccurrence {
  // The even phase that it ends.
  Phase phase = 0;
  // Of the commits before and after it, or 0 if the scanned log files have none.
  UnixTime last_commit_time = 0;
  UnixTime next_commit_time = 0;
  // The next commit was archived before the restore time, on the archiver's clock.
  bool omits_archived_commit = false;
  // The archiver's clock proves that the writers' time stepped over the restore time.
  bool is_skipped = false;
};

// B10: finds the occurrences of a restore time. No entry has a lower phase than its dependencies,
// so the entries through any phase are a closed snapshot.
class OccurrenceTracker {
 public:
  OccurrenceTracker(const ArchiveState& start, UnixTime time);

  // Requires that the dependencies of archived were added. It was chosen after the archive had been
  // complete through passed_time.
  void add_entry(const ArchivedEntry& archived, UnixTime passed_time);
  // Call it once, after the last entry.
  void finish_entries();

  // Returns the last entries through phase.
  [[nodiscard]] LogHeaders get_last_headers(Phase phase) const;
  // Returns those that include `required`, oldest first. A skipped one is listed only if there is
  // no other.
  [[nodiscard]] std::vector<TimeOccurrence> list_occurrences(const Snapshot& required) const;
  // Returns whether the writers' clocks differed at the restore time by enough to give a commit a
  // time on the wrong side of it (B11).
  [[nodiscard]] bool has_uncertain_commit() const;

 private:
  // Consecutive entries of one log and one phase.
  struct EntryRange {
    Phase phase = 0;
    EntryHeader last_header;
  };

  struct Log {
    // In ascending order, from phase 0.
    std::vector<EntryRange> ranges;
    EntryTimes last_commit;
    // The new time of its last clock step, except for steps between later times after time_.
    UnixTime clock_start_time = 0;
    // Those near the restore time.
    std::vector<ClockStep> forward_steps;
    // Of the last commit of each epoch that has ended near the restore time.
    std::vector<UnixTime> final_commit_times;
  };

  [[nodiscard]] Phase get_dependency_phase(const ArchivedEntry& archived) const;
  [[nodiscard]] bool is_sent_after_time(const ArchivedEntry& archived, UnixTime passed_time) const;
  [[nodiscard]] bool has_log_time_decreased(const ArchivedEntry& commit) const;
  [[nodiscard]] bool has_time_stepped_back(const ArchivedEntry& commit) const;
  [[nodiscard]] bool may_time_repeat_before(const ArchivedEntry& commit) const;
  [[nodiscard]] bool may_time_occur_before(const ArchivedEntry& commit) const;
  [[nodiscard]] bool is_time_skipped_before(const ArchivedEntry& commit) const;
  [[nodiscard]] bool may_have_ended_before_following(const Log& log, const ClockStep& step) const;
  // These return the phase of the entry, which is at least min_phase.
  Phase add_commit(const ArchivedEntry& commit, Phase min_phase);
  Phase add_clock_step(const ArchivedEntry& archived, const ClockStep& step, Phase min_phase);

  UnixTime time_;
  // Every other entry was chosen after the first occurrence of time_.
  Snapshot archived_before_time_;
  std::array<Log, kSlotCount> logs_;
  // One for each even phase.
  std::vector<TimeOccurrence> occurrences_{1};
  // Until there is one, the start of the archive stands in.
  EntryTimes last_commit_;
  // From time_ to the nearest commit.
  UnixTime min_commit_distance_ = std::numeric_limits<UnixTime>::max();
  // The new time of the clock step that has started the last phase, or 0.
  UnixTime step_back_time_ = 0;
};

}  // namespace quorate
