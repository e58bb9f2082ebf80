#include "storage/log/write_ahead_log.h"

#include <spdlog/spdlog.h>

#include <boost/align/align_up.hpp>

#include "base/probe.h"
#include "storage/log/wal_frame.h"

namespace quorate {
namespace {

constexpr std::string_view kFilePrefix = "wal-";
// Replaces the unreadable files, so that a crash after their removal does not hide the loss.
constexpr std::string_view kGapMarkerName = "records-lost";
// Holds a copy of the newest file's empty frame, so that the loss of that whole file is a gap.
constexpr std::string_view kNewestFileRecordName = "written-sequence";
// A file grows by this much beyond the frame that needs it. The following writes then change no
// file system metadata, which about halves their latency (journal/decisions/wal-write-mode.md).
constexpr std::size_t kExtensionBytes = std::size_t{256} << 10U;
constexpr std::size_t kMaxSpareFileCount = 16;
constexpr std::size_t kMaxBacklogBytes = std::size_t{128} << 20U;
constexpr std::size_t kMaxBacklogTaskCount = 16384;
constexpr Duration kRetryDelay = std::chrono::milliseconds(200);

void report_damage(const std::string& file_name, std::size_t offset) {
  PROBE("wal.found_damaged_frame");
  spdlog::error("WAL file {} is damaged at offset {}", file_name, offset);
}

// Returns 0 if the record is unreadable or damaged. It holds no records, so that is no gap.
Result<WriteAheadLog::FileSequence> read_newest_sequence(Disk& disk) {
  Result<std::string> contents = disk.read_file(std::string(kNewestFileRecordName));
  if (!contents && contents.error()->code == ErrorCode::kDataCorrupted) {
    spdlog::warn("{}", contents.error()->message);
    return 0;
  }
  return TRY(scan_wal_file(TRY(std::move(contents)))).file_sequence;
}

}  // namespace

WriteAheadLog::Batch::Batch() : frame(kWalFrameHeaderBytes, '\0') {}

WriteAheadLog::WriteAheadLog(EventLoop& loop, Disk& disk, std::size_t file_bytes)
    : loop_(loop),
      disk_(disk),
      file_bytes_(file_bytes),
      start_write_(loop, [this] { start_write(); }) {}

bool WriteAheadLog::is_own_file(std::string_view name) {
  return name.starts_with(kFilePrefix) || name == kGapMarkerName || name == kNewestFileRecordName;
}

Result<void> WriteAheadLog::replay(RecordVisitor visit_records, GapVisitor visit_gap) {
  std::map<std::string, WalFileScan> scans;
  FileSequence newest_sequence = 0;
  for (std::string& name : TRY(disk_.list_files())) {
    if (name == kNewestFileRecordName) newest_sequence = TRY(read_newest_sequence(disk_));
    if (name == kGapMarkerName) gap_markers_.push_back(name);
    if (!name.starts_with(kFilePrefix)) continue;
    Result<std::string> read_result = disk_.read_file(name);
    if (!read_result && read_result.error()->code == ErrorCode::kDataCorrupted) {
      spdlog::error("{}", read_result.error()->message);
      unreadable_files_.push_back(std::move(name));
      continue;
    }
    WalFileScan& scan = scans[name];
    const std::string contents = TRY(std::move(read_result));
    scan = TRY(scan_wal_file(contents));
    const StoredFile file{name, scan.initialized_bytes};
    if (scan.is_sequence_lost) {
      report_damage(name, 0);
      gap_markers_.push_back(name);
    } else if (scan.frames.empty() || !full_files_.try_emplace(scan.file_sequence, file).second) {
      spare_files_.push_back(file);
    }
  }

  FileSequence last_sequence = 0;
  for (const auto& [sequence, file] : full_files_) {
    if (sequence != std::exchange(last_sequence, sequence) + 1) visit_gap();
    const std::string& name = file.name;
    const WalFileScan& scan = scans.at(name);
    for (const auto& [damage_offset, records] : scan.frames) {
      if (damage_offset) {
        report_damage(name, *damage_offset);
        visit_gap();
      }
      if (!records.empty()) TRY(visit_records(records));
    }
    if (scan.damaged_tail_offset) {
      report_damage(name, *scan.damaged_tail_offset);
      visit_gap();
    }
    if (scan.torn_frame_offset) {
      spdlog::warn("WAL file {} ends in a torn or damaged frame at offset {}", name,
                   *scan.torn_frame_offset);
    }
    scans.erase(name);
  }

  const auto headless_file = std::ranges::find(spare_files_, last_sequence + 1, [&](auto& file) {
    return scans.at(file.name).other_file_sequence;
  });
  if (headless_file != spare_files_.end()) {
    report_damage(headless_file->name, 0);
    visit_gap();
    full_files_.emplace(++last_sequence, std::move(*headless_file));
    spare_files_.erase(headless_file);
  }
  // An unreadable file may have been the last.
  if (is_suspended() || !gap_markers_.empty()) {
    visit_gap();
  } else if (newest_sequence > last_sequence) {
    PROBE("wal.lacked_newest_file");
    spdlog::error("the newest WAL file is missing: expected file sequence {}, found {}",
                  newest_sequence, last_sequence);
    visit_gap();
    // The unused sequence keeps the gap visible after the record is overwritten.
    last_sequence = newest_sequence;
  }
  // The last file may end in a torn frame, so it is never continued.
  start_file(last_sequence + 1);
  return {};
}

void WriteAheadLog::resume_writes() {
  if (!is_suspended() || std::exchange(is_removing_file_, true)) return;
  write_start_time_ = loop_.get_time();
  const std::string marker(kGapMarkerName);
  if (std::ranges::count(gap_markers_, marker) == 0) gap_markers_.push_back(marker);
  const auto finish_removal = [this] {
    write_start_time_.reset();
    start_write_.request();
  };
  // The marker is empty, so that it fits on a full disk.
  write_data(
      marker, 0, [] { return std::string(); },
      [this, finish_removal] { remove_files(unreadable_files_, finish_removal); });
}

void WriteAheadLog::start_file(FileSequence sequence) {
  const std::uint64_t salt = loop_.generate_random();
  StoredFile stored{.name = fmt::format("{}{:016x}", kFilePrefix, salt)};
  if (!spare_files_.empty()) {
    PROBE("wal.reused_file");
    stored = std::move(spare_files_.back());
    spare_files_.pop_back();
  }
  file_ = {std::move(stored), sequence, salt};
}

void WriteAheadLog::release_files_before(FileSequence sequence) {
  while (!full_files_.empty() && full_files_.begin()->first < sequence) {
    StoredFile file = std::move(full_files_.extract(full_files_.begin()).mapped());
    if (spare_files_.size() < kMaxSpareFileCount) {
      spare_files_.push_back(std::move(file));
    } else {
      disk_.remove_file(file.name, [](const Result<void>& result) {
        if (!result) spdlog::warn("cannot remove a WAL file: {}", result.error()->message);
      });
    }
  }
}

void WriteAheadLog::run_with_deferred_write(absl::FunctionRef<void()> append_records) {
  const bool was_deferred = std::exchange(is_write_deferred_, true);
  append_records();
  is_write_deferred_ = was_deferred;
}

void WriteAheadLog::run_when_durable(const void* owner, Task task) {
  if (pending_.frame.size() > kWalFrameHeaderBytes) {
    pending_.tasks.push_back({owner, std::move(task)});
  } else if (writing_) {
    writing_->tasks.push_back({owner, std::move(task)});
  } else {
    task();
  }
}

void WriteAheadLog::cancel_tasks(const void* owner) {
  const auto is_owned = [&](const WaitingTask& waiting) { return waiting.owner == owner; };
  std::erase_if(pending_.tasks, is_owned);
  if (writing_) std::erase_if(writing_->tasks, is_owned);
}

bool WriteAheadLog::is_backlogged() const {
  return pending_.frame.size() > kMaxBacklogBytes ||
         pending_.tasks.size() + (writing_ ? writing_->tasks.size() : 0) > kMaxBacklogTaskCount;
}

bool WriteAheadLog::postpone_write() {
  const Duration delay = deferred_write_time_ - loop_.get_time();
  if (pending_.is_urgent || delay <= Duration::zero()) return false;
  if (std::exchange(is_timer_set_, true)) return true;
  PROBE("wal.postponed_write");
  loop_.schedule(delay, [this] {
    is_timer_set_ = false;
    start_write_.request();
  });
  return true;
}

void WriteAheadLog::start_write() {
  if (is_suspended() || writing_ || pending_.frame.size() == kWalFrameHeaderBytes) return;
  if (postpone_write()) return;
  deferred_write_time_ = loop_.get_time() + kDeferredWriteInterval;
  write_start_time_ = loop_.get_time();
  seal_wal_frame(writing_.emplace(std::exchange(pending_, {})).frame, file_.sequence, file_.salt);
  write_frame();
}

void WriteAheadLog::write_frame() {
  CHECK(writing_);
  // A file starts with an empty frame, so that every frame with records has a predecessor.
  const std::uint64_t frame_end = std::max(file_.size, kDiskBlockBytes) + writing_->frame.size();
  if (file_.initialized_bytes <= frame_end) {
    const std::uint64_t end = boost::alignment::align_up(
        frame_end + std::min(kExtensionBytes, file_bytes_), kDiskBlockBytes);
    write_data(
        file_.name, file_.initialized_bytes,
        [this, end] { return make_blank_wal_sectors(end - file_.initialized_bytes); },
        [this, end] {
          file_.initialized_bytes = end;
          write_frame();
        });
  } else if (file_.size == 0) {
    const auto make_empty_frame = [this] {
      std::string frame = Batch().frame;
      seal_wal_frame(frame, file_.sequence, file_.salt);
      return frame;
    };
    // The record follows the file's creation, and precedes its first records.
    write_data(file_.name, 0, make_empty_frame, [this, make_empty_frame] {
      write_data(std::string(kNewestFileRecordName), 0, make_empty_frame, [this] {
        file_.size = kDiskBlockBytes;
        write_frame();
      });
    });
  } else {
    write_data(
        file_.name, file_.size, [&frame = writing_->frame] { return frame; },
        [this] { remove_files(gap_markers_, [this] { finish_write(); }); });
  }
}

void WriteAheadLog::write_data(const std::string& name, std::uint64_t offset,
                               absl::AnyInvocable<std::string()> make_data, Task on_durable) {
  std::string data = make_data();
  auto finish = [this, name, offset, make_data = std::move(make_data),
                 on_durable = std::move(on_durable)](const Result<void>& result) mutable {
    if (result) {
      on_durable();
      return;
    }
    // Nothing is assumed about a failed write: all of it is repeated.
    PROBE("wal.retried_write");
    spdlog::warn("cannot write the WAL: {}", result.error()->message);
    loop_.schedule(kRetryDelay, [this, name, offset, make_data = std::move(make_data),
                                 on_durable = std::move(on_durable)]() mutable {
      write_data(name, offset, std::move(make_data), std::move(on_durable));
    });
  };
  disk_.write_durably(name, offset, std::move(data), std::move(finish));
}

void WriteAheadLog::remove_files(std::vector<std::string>& names, Task on_removed) {
  if (names.empty()) {
    on_removed();
    return;
  }
  disk_.remove_file(names.back(), [this, &names, on_removed = std::move(on_removed)](
                                      const Result<void>& result) mutable {
    if (result) {
      names.pop_back();
      remove_files(names, std::move(on_removed));
      return;
    }
    spdlog::warn("cannot remove a WAL file: {}", result.error()->message);
    loop_.schedule(kRetryDelay, [this, &names, on_removed = std::move(on_removed)]() mutable {
      remove_files(names, std::move(on_removed));
    });
  });
}

void WriteAheadLog::finish_write() {
  CHECK(writing_ && write_start_time_);
  report_stall("a WAL write", loop_.get_time() - *write_start_time_);
  file_.size += writing_->frame.size();
  if (file_.size >= file_bytes_) {
    full_files_.emplace(file_.sequence, StoredFile{file_.name, file_.initialized_bytes});
    start_file(file_.sequence + 1);
  }
  std::vector<WaitingTask> tasks = std::move(writing_->tasks);
  writing_.reset();
  write_start_time_.reset();
  start_write_.request();
  for (WaitingTask& waiting : tasks) {
    waiting.task();
  }
}

}  // namespace quorate
