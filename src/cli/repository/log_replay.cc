#include "cli/repository/log_replay.h"

#include <deque>

#include "cli/client/interrupt.h"

namespace quorate {
namespace {

// Bounds the effect of a writer whose clock disagrees with the archiver's.
constexpr UnixTime kMaxClockSkew = Duration(std::chrono::seconds(10)).count();

// Returns 0 for an entry without attempts. See AttemptRecords::priority.
UnixTime get_commit_time(const LogEntry& entry) {
  AttemptRecords first;
  return Decoder(entry.attempts).read(first) ? static_cast<UnixTime>(first.priority) : 0;
}

class LogReplay {
 public:
  LogReplay(const LogHeaders& start, std::optional<UnixTime> time, EntryVisitor visit)
      : time_(time),
        visit_(visit),
        point_{.last_headers = start},
        received_(get_indexes(start)),
        visited_(received_) {}

  [[nodiscard]] RestorePoint get_point() const {
    RestorePoint point = point_;
    for (const Log& log : logs_) {
      for (const auto& [entry, time] : log.queue) {
        if (time > 0)
          point.first_blocked_time = std::min(time, point.first_blocked_time.value_or(time));
      }
    }
    return point;
  }

  Result<void> queue_entries(const LogFile& file) {
    EntriesBySlot entries = TRY(file.entries.decompress_value());
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      for (LogEntry& entry : entries.at(slot)) {
        if (entry.header.position.index != ++received_[slot]) {
          return make_error(ErrorCode::kDataCorrupted, "log {} has entry {}, expected {}", slot,
                            entry.header.position.index, received_[slot]);
        }
        const UnixTime time = std::min(get_commit_time(entry), file.write_time + kMaxClockSkew);
        Log& log = logs_.at(slot);
        log.has_ended |= time_ && time > *time_;
        if (!log.has_ended) log.queue.push_back({std::move(entry), time});
      }
    }
    return {};
  }

  Result<void> visit_ready_entries() {
    for (bool has_progressed = true; std::exchange(has_progressed, false);) {
      for (Slot slot = 0; slot < kSlotCount; ++slot) {
        for (auto& queue = logs_.at(slot).queue;
             !queue.empty() && visited_.includes(queue.front().entry.header.dependencies);
             queue.pop_front()) {
          const auto& [entry, commit_time] = queue.front();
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

  std::optional<UnixTime> time_;
  EntryVisitor visit_;
  RestorePoint point_;
  Snapshot received_;
  Snapshot visited_;
  std::array<Log, kSlotCount> logs_;
};

}  // namespace

ArchiveEnd find_contiguous_end(const ArchiveState& start, const ArchiveState& state) {
  return state.gaps.size() > start.gaps.size() ? state.gaps[start.gaps.size()] : state.end;
}

Result<RestorePoint> replay_archive(const Repository& repository, const BackupManifest& backup,
                                    ArchiveEnd end, std::optional<UnixTime> time,
                                    EntryVisitor visit) {
  const ArchiveState& start = backup.start.archive;
  LogReplay replay(start.last_headers, time, visit);
  for (std::uint64_t number = start.end.file_count; number < end.file_count; ++number) {
    TRY(client::check_for_interrupt());
    const LogFile file = TRY(repository.read_log_file(start.volume, number));
    if (const Result<void> result = replay.queue_entries(file); !result) {
      return make_damaged_file_error(repository.get_log_file_path(number), result.error()->message);
    }
    TRY(replay.visit_ready_entries());
    if (time && file.state.end.complete_time - kMaxClockSkew > *time) break;
  }
  RestorePoint point = replay.get_point();
  if (get_indexes(point.last_headers).includes(backup.required)) return point;
  return make_error(ErrorCode::kDataCorrupted,
                    "the archive in {} ends before commits that the backup's pages contain",
                    repository.get_path().native());
}

Result<RestorePoint> find_restore_point(const Repository& repository, const BackupManifest& backup,
                                        ArchiveEnd end, std::optional<UnixTime> time) {
  return replay_archive(repository, backup, end, time,
                        [](Slot /*slot*/, const LogEntry& /*entry*/) { return Result<void>(); });
}

}  // namespace quorate
