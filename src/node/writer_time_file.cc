#include "node/writer_time_file.h"

#include <fcntl.h>

#include "base/checksum.h"
#include "runtime/file.h"

namespace quorate {
namespace {

// Less than a restart of every node takes.
constexpr Duration kWriteInterval = std::chrono::milliseconds(100);
// The writers keep their clocks running while every disk stalls, and earlier builds left the file
// to the kernel's writeback, which takes up to this long.
constexpr Duration kMaxFileAge = std::chrono::seconds(35);
constexpr std::uint32_t kFormatVersion = 1;

struct StoredTime {
  std::uint32_t format_version = kFormatVersion;
  std::int64_t unix_microseconds = 0;
};

std::string encode_file(const StoredTime& time) {
  const std::string contents = encode(time);
  return contents + encode(compute_checksum(contents));
}

// Overwrites one sector in place, which needs no commit of the file system's journal.
Result<void> overwrite_file_durably(const std::filesystem::path& path, std::string_view contents) {
  if (!TRY(probe_path(path))) return replace_file(path, contents);
  const FileDescriptor file = TRY(open_file(path, O_WRONLY | O_DSYNC));
  return write_at_offset(file, path, 0, contents);
}

}  // namespace

void WriterTimeFile::start() {
  const std::string contents = read_whole_file(path_).value_or("");
  // A longer checksum of an earlier write can leave bytes at the end.
  if (StoredTime time; Decoder(contents).read(time) && time.format_version == kFormatVersion &&
                       contents.starts_with(encode_file(time))) {
    const WallTime last_time = WallTime(Duration(time.unix_microseconds)) + kWriteInterval;
    const bool has_stepped_back = last_time > loop_.get_system_time() + kMaxClockSkew;
    node_.restore_writer_time(last_time, has_stepped_back ? kMaxFileAge : Duration::zero());
  }
  schedule_write();
}

void WriterTimeFile::schedule_write() {
  loop_.schedule(kWriteInterval, [this] { write_time(); });
}

void WriterTimeFile::write_time() {
  const std::optional<WallTime> time = node_.find_writer_time();
  if (!time) {
    schedule_write();
    return;
  }
  const std::string contents = encode_file({.unix_microseconds = time->time_since_epoch().count()});
  // The WAL reports a failing disk, and the file of any other node suffices.
  loop_.run_in_background(
      [path = path_, contents] { std::ignore = overwrite_file_durably(path, contents); },
      [this] { schedule_write(); });
}

}  // namespace quorate
