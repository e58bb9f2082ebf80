#include "storage/write_ahead_log.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "storage/wal_frame.h"

namespace quorate {
namespace {

constexpr std::string_view kFilePrefix = "wal-";
constexpr std::size_t kMaxSpareFileCount = 16;
constexpr std::size_t kMaxBacklogBytes = std::size_t{128} << 20U;
constexpr std::size_t kMaxBacklogTaskCount = 16384;
constexpr Duration kRetryDelay = std::chrono::milliseconds(200);

void report_damage(const std::string& file_name, std::size_t offset) {
  PROBE("wal.found_damaged_frame");
  spdlog::error("WAL file {} is damaged at offset {}", file_name, offset);
}

}  // namespace

WriteAheadLog::Batch::Batch() : frame(kWalFrameHeaderBytes, '\0') {}

WriteAheadLog::WriteAheadLog(EventLoop& loop, Disk& disk, std::size_t file_bytes)
    : loop_(loop),
      disk_(disk),
      file_bytes_(file_bytes),
      start_write_(loop, [this] { start_write(); }) {}

Result<void> WriteAheadLog::replay(RecordVisitor visit_records, GapVisitor visit_gap) {
  struct ScannedFile {
    std::string contents;
    WalFileScan scan;
  };
  std::map<std::string, ScannedFile> files;
  for (std::string& name : TRY(disk_.list_files())) {
    if (!name.starts_with(kFilePrefix)) continue;
    Result<std::string> read_result = disk_.read_file(name);
    if (!read_result && read_result.error()->code == ErrorCode::kDataCorrupted) {
      spdlog::error("{}", read_result.error()->message);
      unreadable_files_.push_back(std::move(name));
      continue;
    }
    auto& [contents, scan] = files[name];
    contents = TRY(std::move(read_result));
    scan = TRY(scan_wal_file(contents));
    if (scan.frames.empty() || !full_files_.try_emplace(scan.file_sequence, name).second) {
      spare_files_.push_back(std::move(name));
    }
  }

  FileSequence last_sequence = 0;
  for (const auto& [sequence, name] : full_files_) {
    if (sequence != std::exchange(last_sequence, sequence) + 1) visit_gap();
    const WalFileScan& scan = files.at(name).scan;
    for (const auto& [damage_offset, records] : scan.frames) {
      if (damage_offset) {
        report_damage(name, *damage_offset);
        visit_gap();
      }
      TRY(visit_records(records));
    }
    if (scan.torn_frame_offset) {
      spdlog::warn("WAL file {} ends in a torn or damaged frame at offset {}", name,
                   *scan.torn_frame_offset);
    }
    files.erase(name);
  }

  const auto headless_file = std::ranges::find(spare_files_, last_sequence + 1, [&](auto& name) {
    return files.at(name).scan.other_file_sequence;
  });
  if (headless_file != spare_files_.end()) {
    report_damage(*headless_file, 0);
    visit_gap();
    full_files_.emplace(++last_sequence, std::move(*headless_file));
    spare_files_.erase(headless_file);
  }
  // An unreadable file may have been the last.
  if (is_suspended()) visit_gap();
  // The last file may end in a torn frame, so it is never continued.
  start_file(last_sequence + 1);
  return {};
}

void WriteAheadLog::resume_writes() {
  if (!is_suspended() || std::exchange(is_removing_file_, true)) return;
  if (!write_start_time_) write_start_time_ = loop_.get_time();
  disk_.remove_file(unreadable_files_.back(), [this](const Result<void>& result) {
    if (!result) {
      spdlog::warn("cannot remove an unreadable WAL file: {}", result.error()->message);
      loop_.schedule(kRetryDelay, [this] { is_removing_file_ = false; });
      return;
    }
    is_removing_file_ = false;
    unreadable_files_.pop_back();
    write_start_time_.reset();
    start_write_.request();
  });
}

void WriteAheadLog::start_file(FileSequence sequence) {
  file_ = {.sequence = sequence, .salt = loop_.generate_random()};
  if (spare_files_.empty()) {
    file_.name = fmt::format("{}{:016x}", kFilePrefix, file_.salt);
  } else {
    PROBE("wal.reused_file");
    file_.name = std::move(spare_files_.back());
    spare_files_.pop_back();
  }
}

void WriteAheadLog::release_files_before(FileSequence sequence) {
  while (!full_files_.empty() && full_files_.begin()->first < sequence) {
    std::string name = std::move(full_files_.extract(full_files_.begin()).mapped());
    if (spare_files_.size() < kMaxSpareFileCount) {
      spare_files_.push_back(std::move(name));
    } else {
      disk_.remove_file(name, [](const Result<void>& result) {
        if (!result) spdlog::warn("cannot remove a WAL file: {}", result.error()->message);
      });
    }
  }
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

void WriteAheadLog::start_write() {
  if (is_suspended() || writing_ || pending_.frame.size() == kWalFrameHeaderBytes) return;
  write_start_time_ = loop_.get_time();
  seal_wal_frame(writing_.emplace(std::exchange(pending_, {})).frame, file_.sequence, file_.salt);
  write_frame();
}

void WriteAheadLog::write_frame() {
  CHECK(writing_);
  disk_.write_durably(file_.name, file_.size, writing_->frame, [this](const Result<void>& result) {
    if (result) {
      finish_write();
      return;
    }
    // Nothing is assumed about a failed write: the whole frame is written again.
    PROBE("wal.retried_write");
    spdlog::warn("cannot write the WAL: {}", result.error()->message);
    loop_.schedule(kRetryDelay, [this] { write_frame(); });
  });
}

void WriteAheadLog::finish_write() {
  CHECK(writing_ && write_start_time_);
  report_stall("a WAL write", loop_.get_time() - *write_start_time_);
  file_.size += writing_->frame.size();
  if (file_.size >= file_bytes_) {
    full_files_.emplace(file_.sequence, std::move(file_.name));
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
