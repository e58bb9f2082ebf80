#include "cli/repository/restore_point.h"

#include "cli/client/interrupt.h"
#include "protocol/log_history.h"
#include "runtime/hybrid_clock.h"

namespace quorate {
namespace {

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

class RestorePointSearch {
 public:
  RestorePointSearch(const Repository& repository, const BackupManifest& backup, RestoreLimit limit)
      : repository_(repository), backup_(backup), limit_(limit) {}

  Result<void> scan_files(ArchiveEnd end) {
    const std::optional<UnixTime> time = limit_.time;
    while (replay_.get_end().file_count < end.file_count) {
      TRY(client::check_for_interrupt());
      const bool is_optional =
          time && (clocks_.has_archiver_passed(*time) || clocks_.have_writers_passed(*time));
      if (Result<void> result = scan_next_file(); !result) {
        const bool is_damaged = result.error()->code == ErrorCode::kDataCorrupted;
        return is_optional && is_damaged ? Result<void>() : std::move(result);
      }
      if (time ? has_passed_time(*time) : has_reached_end(end)) return {};
    }
    tracker_.finish_entries();
    return {};
  }

  [[nodiscard]] Result<RestorePoint> select_point() const {
    RestorePoint point{.occurrences = tracker_.list_occurrences(backup_.required),
                       .archiver_lead = clocks_.get_archiver_lead(),
                       .file_count = replay_.get_end().file_count};
    if (point.occurrences.empty()) {
      return make_error(ErrorCode::kDataCorrupted,
                        "the archive in {} ends before commits that the backup's pages contain",
                        repository_.get_path().native());
    }
    point.selected =
        point.occurrences.at(std::min(limit_.occurrence_index, point.occurrences.size() - 1));
    point.last_headers = tracker_.get_last_headers(point.selected.phase);
    if (!limit_.time) return point;
    point.has_uncertain_commit = tracker_.has_uncertain_commit();
    point.has_passed_time = clocks_.have_writers_passed(*limit_.time);
    if (has_blocked_commit(*limit_.time)) {
      point.first_blocked_time = replay_.find_first_queued_time();
    }
    return point;
  }

 private:
  Result<void> scan_next_file() {
    const LogFile file = TRY(replay_.read_next_file());
    EntriesBySlot entries = TRY(file.entries.decompress_value());
    clocks_.add_file(file, list_commit_times(entries));
    passed_time_ = std::max(passed_time_, replay_.get_end().complete_time);
    TRY(replay_.queue_entries(file, std::move(entries)));
    while (const std::optional<ArchivedEntry> ready = replay_.take_ready_entry()) {
      scan_entry(*ready);
    }
    return {};
  }

  void scan_entry(const ArchivedEntry& ready) {
    const EntryHeader& header = ready.entry.header;
    // The releases without epoch ids took the complete time from the archiver's clock alone.
    const UnixTime max_lead = get_epoch_id(header.low_water_mark) == 0
                                  ? clocks_.get_archiver_lead() + kMaxClockSkew.count()
                                  : 0;
    tracker_.add_entry(ready, passed_time_ - max_lead);
  }

  [[nodiscard]] bool has_blocked_commit(UnixTime time) const {
    const std::optional<UnixTime> first_time = replay_.find_first_queued_time();
    return first_time && *first_time <= time;
  }

  [[nodiscard]] bool has_passed_time(UnixTime time) const {
    return clocks_.has_archiver_passed(time) && clocks_.have_writers_passed(time) &&
           replay_.get_end().file_count >= limit_.min_file_count && !has_blocked_commit(time);
  }

  // B7
  [[nodiscard]] bool has_reached_end(ArchiveEnd end) const {
    return replay_.get_end().complete_time == end.complete_time &&
           replay_.get_taken().includes(backup_.required);
  }

  const Repository& repository_;
  const BackupManifest& backup_;
  RestoreLimit limit_;
  LogReplay replay_{repository_, backup_.start.archive};
  ClockComparison clocks_{backup_.start.archive.end.complete_time};
  OccurrenceTracker tracker_{backup_.start.archive,
                             limit_.time.value_or(std::numeric_limits<UnixTime>::max())};
  // The highest complete time before the last file.
  UnixTime passed_time_ = 0;
};

}  // namespace

Result<RestorePoint> find_restore_point(const Repository& repository, const BackupManifest& backup,
                                        ArchiveEnd end, RestoreLimit limit) {
  RestorePointSearch search(repository, backup, limit);
  TRY(search.scan_files(end));
  return search.select_point();
}

}  // namespace quorate
