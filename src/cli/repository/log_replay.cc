#include "cli/repository/log_replay.h"

#include <deque>
#include <ranges>

#include "cli/client/interrupt.h"
#include "cli/repository/continuity_check.h"
#include "protocol/commit_time.h"
#include "runtime/hybrid_clock.h"

namespace quorate {
namespace {

// An archive whose state file was deleted may have continued from a copy that is older than start.
bool is_descendant(const ArchiveState& start, const ArchiveState& state) {
  return start.volume == state.volume && start.end.file_count <= state.end.file_count &&
         std::ranges::mismatch(start.gaps, state.gaps).in1 == start.gaps.end();
}

// Compares the archiver's times with the commit times of consecutive log files.
class ClockComparison {
 public:
  explicit ClockComparison(UnixTime complete_time) : complete_time_(complete_time) {}

  void add_file(const LogFile& file, const std::vector<UnixTime>& commit_times) {
    const UnixTime previous_time = std::exchange(complete_time_, file.state.end.complete_time);
    if (commit_times.empty()) return;
    first_commit_time_ = std::ranges::min(commit_times);
    // The last commit was chosen between previous_time and the write.
    const UnixTime last_commit_time = std::ranges::max(commit_times);
    max_lead_ = std::min(max_lead_, file.write_time - last_commit_time);
    if (previous_time > 0) {
      ++compared_count_;
      is_ahead_ =
          is_ahead_.value_or(true) && previous_time > last_commit_time + kCommitLatency.count();
    }
  }

  [[nodiscard]] UnixTime get_archiver_lead() const {
    // A slow commit looks like a lead, but only in its own file.
    const bool is_significant =
        compared_count_ >= kMinComparedCount || max_lead_ > kMaxClockSkew.count();
    return is_significant && is_ahead_.value_or(false) ? max_lead_ : 0;
  }

  // These return whether that clock rules out a commit until `time` in a later file.
  [[nodiscard]] bool has_archiver_passed(UnixTime time) const {
    return complete_time_ - get_archiver_lead() - kMaxClockSkew.count() > time;
  }
  [[nodiscard]] bool have_writers_passed(UnixTime time) const {
    return first_commit_time_ - kMaxClockSkew.count() > time;
  }

 private:
  static constexpr Duration kCommitLatency = std::chrono::milliseconds(500);
  static constexpr std::size_t kMinComparedCount = 4;

  UnixTime complete_time_;
  // Of the last file with commits.
  UnixTime first_commit_time_ = 0;
  UnixTime max_lead_ = std::numeric_limits<UnixTime>::max();
  std::optional<bool> is_ahead_;
  std::size_t compared_count_ = 0;
};

std::vector<UnixTime> list_commit_times(const EntriesBySlot& entries) {
  std::vector<UnixTime> times;
  for (const LogEntry& entry : std::views::join(entries)) {
    if (const UnixTime time = get_commit_time(entry); time > 0) times.push_back(time);
  }
  return times;
}

class LogReplay {
 public:
  LogReplay(const LogHeaders& start, RestoreLimit limit, EntryVisitor visit)
      : time_(limit.time),
        visit_(visit),
        point_{.last_headers = start, .limit = limit},
        received_(get_indexes(start)),
        visited_(received_) {}

  [[nodiscard]] const Snapshot& get_visited() const { return visited_; }

  [[nodiscard]] RestorePoint get_point() const {
    RestorePoint point = point_;
    for (const Log& log : logs_) {
      for (const auto& [entry, time] : log.queue) {
        record_blocked_commit(point, time);
      }
    }
    return point;
  }

  Result<void> queue_entries(const LogFile& file, EntriesBySlot entries) {
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      for (LogEntry& entry : entries.at(slot)) {
        if (entry.header.position.index != ++received_[slot]) {
          return make_error(ErrorCode::kDataCorrupted, "log {} has entry {}, expected {}", slot,
                            entry.header.position.index, received_[slot]);
        }
        UnixTime time = get_commit_time(entry);
        if (point_.limit.clamps_commit_times) {
          time = std::min(time, file.write_time + kMaxClockSkew.count());
        }
        Log& log = logs_.at(slot);
        if (time_ && time > *time_) {
          log.has_ended = true;
          point_.omits_archived_commit |= file.write_time <= *time_;
        } else if (log.has_ended) {
          record_blocked_commit(point_, time);
        } else {
          log.queue.push_back({std::move(entry), time});
        }
      }
    }
    if (received_ == get_indexes(file.state.last_headers)) return {};
    return make_error(ErrorCode::kDataCorrupted, "it follows a gap that was not recorded");
  }

  Result<void> visit_ready_entries() {
    for (bool has_progressed = true; std::exchange(has_progressed, false);) {
      for (Slot slot = 0; slot < kSlotCount; ++slot) {
        for (auto& queue = logs_.at(slot).queue;
             !queue.empty() && visited_.includes(queue.front().entry.header.dependencies);
             queue.pop_front()) {
          const auto& [entry, commit_time] = queue.front();
          if (!continuity_.accept_entry(point_.last_headers.at(slot), entry)) {
            return make_error(ErrorCode::kDataCorrupted,
                              "the archive mixes two histories of the cluster: entry {} of log {} "
                              "does not continue the commits through {}. Restore to a time before "
                              "the cluster went back to copies of its disks",
                              entry.header.position.index, slot,
                              format_unix_time(point_.last_commit_time));
          }
          TRY(visit_(slot, entry));
          ++visited_[slot];
          point_.last_headers.at(slot) = entry.header;
          point_.last_commit_time = std::max(point_.last_commit_time, commit_time);
          has_progressed = true;
        }
      }
    }
    return {};
  }

 private:
  struct QueuedEntry {
    LogEntry entry;
    UnixTime commit_time = 0;
  };

  struct Log {
    std::deque<QueuedEntry> queue;
    // An entry was committed after time_.
    bool has_ended = false;
  };

  static void record_blocked_commit(RestorePoint& point, UnixTime time) {
    if (time > 0) {
      point.first_blocked_time = std::min(time, point.first_blocked_time.value_or(time));
    }
  }

  std::optional<UnixTime> time_;
  EntryVisitor visit_;
  RestorePoint point_;
  ContinuityCheck continuity_;
  Snapshot received_;
  Snapshot visited_;
  std::array<Log, kSlotCount> logs_;
};

}  // namespace

bool has_gap_since(const ArchiveState& start, const ArchiveState& state) {
  return !is_descendant(start, state) || state.gaps.size() > start.gaps.size() ||
         (state.end.file_count == start.end.file_count &&
          get_indexes(state.last_headers) != get_indexes(start.last_headers));
}

ArchiveEnd find_contiguous_end(const ArchiveState& start, const ArchiveState& state) {
  if (!has_gap_since(start, state)) return state.end;
  return is_descendant(start, state) && state.gaps.size() > start.gaps.size()
             ? state.gaps[start.gaps.size()]
             : start.end;
}

Result<RestorePoint> replay_archive(const Repository& repository, const BackupManifest& backup,
                                    ArchiveEnd end, RestoreLimit limit, EntryVisitor visit) {
  const std::optional<UnixTime> time = limit.time;
  const ArchiveState& start = backup.start.archive;
  LogReplay replay(start.last_headers, limit, visit);
  ClockComparison clocks(start.end.complete_time);
  for (std::uint64_t number = start.end.file_count; number < end.file_count; ++number) {
    TRY(client::check_for_interrupt());
    const Result<LogFile> file = repository.read_log_file(start.volume, number);
    if (!file && time && (clocks.has_archiver_passed(*time) || clocks.have_writers_passed(*time))) {
      break;
    }
    if (!file) return Failure(file.error());
    EntriesBySlot entries = TRY(file->entries.decompress_value());
    clocks.add_file(*file, list_commit_times(entries));
    if (const Result<void> result = replay.queue_entries(*file, std::move(entries)); !result) {
      return make_damaged_file_error(repository.get_log_file_path(number), result.error()->message);
    }
    TRY(replay.visit_ready_entries());
    if (time && clocks.has_archiver_passed(*time) && clocks.have_writers_passed(*time)) break;
    if (!time && file->state.end.complete_time == end.complete_time &&
        replay.get_visited().includes(backup.required)) {
      break;
    }
  }
  RestorePoint point = replay.get_point();
  point.archiver_lead = clocks.get_archiver_lead();
  if (get_indexes(point.last_headers).includes(backup.required)) return point;
  return make_error(ErrorCode::kDataCorrupted,
                    "the archive in {} ends before commits that the backup's pages contain",
                    repository.get_path().native());
}

Result<RestorePoint> find_restore_point(const Repository& repository, const BackupManifest& backup,
                                        ArchiveEnd end, std::optional<UnixTime> time) {
  const auto ignore_entry = [](Slot /*slot*/, const LogEntry& /*entry*/) { return Result<void>(); };
  RestorePoint point = TRY(replay_archive(repository, backup, end, {time}, ignore_entry));
  if (!time || !point.first_blocked_time) return point;
  return replay_archive(repository, backup, end, {.time = time, .clamps_commit_times = true},
                        ignore_entry);
}

UnixTime find_last_commit_time(const Repository& repository, const ArchiveState& state) {
  for (std::uint64_t count = state.end.file_count; count > 0; --count) {
    const Result<LogFile> file = repository.read_log_file(state.volume, count - 1);
    if (!file) break;
    const std::vector<UnixTime> times =
        list_commit_times(file->entries.decompress_value().value_or(EntriesBySlot()));
    if (!times.empty()) return std::ranges::max(times);
  }
  return 0;
}

}  // namespace quorate
