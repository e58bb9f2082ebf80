#include "cli/repository/log_replay.h"

#include <ranges>

#include "cli/client/interrupt.h"
#include "cli/repository/optional_read.h"
#include "protocol/commit_time.h"
#include "protocol/log_history.h"

namespace quorate {
namespace {

constexpr std::uint64_t kPrefetchedFileCount = 16;

// An archive whose state file was deleted may have continued from a copy that is older than start.
bool is_descendant(const ArchiveState& start, const ArchiveState& state) {
  return start.volume == state.volume && start.end.file_count <= state.end.file_count &&
         std::ranges::mismatch(start.gaps, state.gaps).in1 == start.gaps.end();
}

bool may_share_history(const EntryHeader& left, const EntryHeader& right) {
  return !make_entry_history(left.position, left.low_water_mark)
              .conflicts_with(make_entry_history(right.position, right.low_water_mark));
}

}  // namespace

std::optional<UnixTime> LogReplay::find_first_queued_time() const {
  std::optional<UnixTime> first_time;
  for (const ArchivedEntry& queued : std::views::join(queues_)) {
    const UnixTime time = queued.times.commit_time;
    if (time > 0) first_time = std::min(time, first_time.value_or(time));
  }
  return first_time;
}

Result<LogFile> LogReplay::read_next_file() {
  if (!committed_file_count_) {
    committed_file_count_ = repository_.read_state().value_or(state_).end.file_count;
  }
  const std::uint64_t next_number = state_.end.file_count;
  const std::uint64_t end_number =
      std::min(next_number + 1 + kPrefetchedFileCount, *committed_file_count_);
  for (std::uint64_t number = next_number + 1; number < end_number; ++number) {
    if (prefetched_files_.contains(number)) continue;
    prefetched_files_[number] = std::async(std::launch::async, &Repository::read_log_file,
                                           repository_, state_.volume, number);
  }
  auto prefetched = prefetched_files_.extract(next_number);
  return prefetched ? prefetched.mapped().get()
                    : repository_.read_log_file(state_.volume, next_number);
}

Result<void> LogReplay::queue_entries(const LogFile& file, EntriesBySlot entries) {
  const std::filesystem::path path = repository_.get_log_file_path(state_.end.file_count);
  Snapshot received = get_indexes(state_.last_headers);
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    // A copy of the repository has the same archive_id, and may have followed a copy of the
    // cluster.
    if (!may_share_history(state_.last_headers.at(slot), entries.at(slot).empty()
                                                             ? file.state.last_headers.at(slot)
                                                             : entries.at(slot).front().header)) {
      return make_damaged_file_error(path,
                                     fmt::format("it continues another history of log {}", slot));
    }
    for (LogEntry& entry : entries.at(slot)) {
      if (const LogIndex index = entry.header.position.index; index != ++received[slot]) {
        return make_damaged_file_error(
            path, fmt::format("log {} has entry {}, expected {}", slot, index, received[slot]));
      }
      const EntryTimes times{get_commit_time(entry), state_.end.complete_time, file.write_time};
      queues_.at(slot).push_back({slot, std::move(entry), times});
    }
  }
  state_ = file.state;
  if (received == get_indexes(state_.last_headers)) return {};
  return make_damaged_file_error(path, "it follows a gap that was not recorded");
}

std::optional<ArchivedEntry> LogReplay::take_ready_entry() {
  ArchivedEntry* earliest = nullptr;
  for (std::deque<ArchivedEntry>& queue : queues_) {
    if (queue.empty() || !taken_.includes(queue.front().entry.header.dependencies)) continue;
    if (earliest == nullptr || queue.front().times.commit_time < earliest->times.commit_time) {
      earliest = &queue.front();
    }
  }
  if (earliest == nullptr) return std::nullopt;
  ArchivedEntry ready = std::move(*earliest);
  queues_.at(ready.slot).pop_front();
  ++taken_[ready.slot];
  return ready;
}

bool have_different_histories(const LogHeaders& left, const LogHeaders& right) {
  return !std::ranges::equal(left, right, may_share_history);
}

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

Result<void> replay_archive(const Repository& repository, const ArchiveState& start,
                            const Snapshot& last, EntryVisitor visit) {
  for (LogReplay replay(repository, start); !replay.get_taken().includes(last);) {
    TRY(client::check_for_interrupt());
    const LogFile file = TRY(replay.read_next_file());
    TRY(replay.queue_entries(file, TRY(file.entries.decompress_value())));
    while (const std::optional<ArchivedEntry> ready = replay.take_ready_entry()) {
      if (last.includes(EntryId{ready->slot, ready->entry.header.position.index})) {
        TRY(visit(ready->slot, ready->entry));
      }
    }
  }
  return {};
}

void for_each_entry_revision(Slot slot, const LogEntry& entry,
                             absl::FunctionRef<void(PageId, const PageRevision&)> visit) {
  const EntryId origin{slot, entry.header.position.index};
  for_each_attempt(entry.attempts, [&](const AttemptRecords& attempt) {
    for (const Record& record : attempt.records) {
      visit(record.page,
            {.version = record.base_version + 1, .origin = origin, .redo = record.redo});
    }
  });
}

std::vector<UnixTime> list_commit_times(const EntriesBySlot& entries) {
  std::vector<UnixTime> times;
  for (const LogEntry& entry : std::views::join(entries)) {
    if (const UnixTime time = get_commit_time(entry); time > 0) times.push_back(time);
  }
  return times;
}

Result<std::vector<UnixTime>> read_commit_times(const Repository& repository,
                                                const VolumeIdentity& volume,
                                                std::uint64_t file_number) {
  const LogFile file = TRY(repository.read_log_file(volume, file_number));
  return list_commit_times(TRY(file.entries.decompress_value()));
}

Result<UnixTime> find_last_commit_time(const Repository& repository, const ArchiveState& state) {
  for (std::uint64_t count = state.end.file_count; count > 0; --count) {
    const auto times = TRY(read_optional_files(
        repository, [&] { return read_commit_times(repository, state.volume, count - 1); }));
    if (!times) break;
    if (!times->empty()) return std::ranges::max(*times);
  }
  return 0;
}

}  // namespace quorate
