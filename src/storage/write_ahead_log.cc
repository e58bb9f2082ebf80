#include "storage/write_ahead_log.h"

#include <spdlog/spdlog.h>

#include <bit>
#include <cstring>

#include "base/checksum.h"
#include "base/probe.h"

namespace quorate {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
constexpr std::string_view kFilePrefix = "wal-";
constexpr std::size_t kMaxSpareFileCount = 16;
constexpr std::size_t kMaxBacklogBytes = std::size_t{128} << 20U;
constexpr std::size_t kMaxBacklogTaskCount = 16384;
constexpr Duration kRetryDelay = std::chrono::milliseconds(200);

// Starts each frame, on a block boundary.
struct FrameHeader {
  // Of the rest of the header, and the records.
  std::uint32_t checksum = 0;
  std::uint32_t format_version = kFormatVersion;
  std::uint64_t file_sequence = 0;
  std::uint64_t file_salt = 0;
  std::uint64_t frame_bytes = 0;
};
static_assert(std::endian::native == std::endian::little, "FrameHeader is stored as it is");

std::size_t round_up_to_block(std::size_t bytes) {
  return (bytes + kDiskBlockBytes - 1) / kDiskBlockBytes * kDiskBlockBytes;
}

std::uint32_t compute_frame_checksum(std::string_view frame) {
  return compute_checksum(frame.substr(sizeof(FrameHeader::checksum)));
}

// Returns the header of the frame at the start of data, if that frame is intact.
std::optional<FrameHeader> read_frame_header(std::string_view data) {
  FrameHeader header;
  if (data.size() < sizeof(header)) return std::nullopt;
  std::memcpy(&header, data.data(), sizeof(header));
  if (header.frame_bytes < sizeof(header) || header.frame_bytes > data.size() ||
      header.checksum != compute_frame_checksum(data.substr(0, header.frame_bytes))) {
    return std::nullopt;
  }
  return header;
}

Result<void> replay_file(std::string_view data,
                         absl::FunctionRef<Result<void>(std::string_view)> visit) {
  std::optional<FrameHeader> header = read_frame_header(data);
  const std::uint64_t salt = header.value_or(FrameHeader()).file_salt;
  for (; header && header->file_salt == salt; header = read_frame_header(data)) {
    if (header->format_version != kFormatVersion) {
      return make_error(ErrorCode::kFeatureNotSupported,
                        "WAL format version {} is not supported, expected {}",
                        header->format_version, kFormatVersion);
    }
    TRY(visit(data.substr(0, header->frame_bytes).substr(sizeof(FrameHeader))));
    data.remove_prefix(std::min(data.size(), round_up_to_block(header->frame_bytes)));
  }
  return {};
}

}  // namespace

WriteAheadLog::Batch::Batch() : frame(sizeof(FrameHeader), '\0') {}

WriteAheadLog::WriteAheadLog(EventLoop& loop, Disk& disk, std::size_t file_bytes)
    : loop_(loop),
      disk_(disk),
      file_bytes_(file_bytes),
      start_write_(loop, [this] { start_write(); }) {}

Result<void> WriteAheadLog::replay(absl::FunctionRef<Result<void>(std::string_view)> visit) {
  std::map<FileSequence, std::string> contents;
  for (std::string& name : TRY(disk_.list_files())) {
    if (!name.starts_with(kFilePrefix)) continue;
    std::string data = TRY(disk_.read_file(name));
    const std::optional<FrameHeader> header = read_frame_header(data);
    if (header && contents.try_emplace(header->file_sequence, std::move(data)).second) {
      full_files_.emplace(header->file_sequence, std::move(name));
    } else {
      spare_files_.push_back(std::move(name));
    }
  }
  for (auto& [sequence, data] : contents) {
    TRY(replay_file(std::exchange(data, {}), visit));
  }
  // The last file may end in a torn frame, so it is never continued.
  start_file(contents.empty() ? 1 : contents.rbegin()->first + 1);
  return {};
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
  if (pending_.frame.size() > sizeof(FrameHeader)) {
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
  if (writing_ || pending_.frame.size() == sizeof(FrameHeader)) return;
  write_start_time_ = loop_.get_time();
  std::string& frame = writing_.emplace(std::exchange(pending_, {})).frame;
  FrameHeader header{
      .file_sequence = file_.sequence, .file_salt = file_.salt, .frame_bytes = frame.size()};
  std::memcpy(frame.data(), &header, sizeof(header));
  header.checksum = compute_frame_checksum(frame);
  std::memcpy(frame.data(), &header, sizeof(header));
  frame.resize(round_up_to_block(frame.size()));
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
