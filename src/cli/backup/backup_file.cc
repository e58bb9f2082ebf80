#include "cli/backup/backup_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>

#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "sql/copy/big_endian.h"

namespace quorate {
namespace {

constexpr std::string_view kMagic = "QUORATE BACKUP\r\n";
constexpr std::uint32_t kFormatVersion = 1;
constexpr std::size_t kFileHeaderBytes = kMagic.size() + sizeof(kFormatVersion);
// The size of the payload, then its checksum.
constexpr std::size_t kFrameHeaderBytes = 2 * sizeof(std::uint32_t);
// Bounds what a damaged size makes a reader allocate. A row of COPY has at most 256 MiB.
constexpr std::size_t kMaxPayloadBytes = std::size_t{300} << 20U;

std::uint32_t load_word(std::string_view bytes, std::size_t offset) {
  return load_big_endian<std::uint32_t>(&bytes[offset]);
}

std::filesystem::path get_partial_path(std::filesystem::path path) {
  return path += ".partial";
}

// Fails if new_path exists.
Result<void> rename_exclusively(const std::filesystem::path& old_path,
                                const std::filesystem::path& new_path) {
  if (renameat2(AT_FDCWD, old_path.c_str(), AT_FDCWD, new_path.c_str(), RENAME_NOREPLACE) == 0) {
    return {};
  }
  if (errno != EINVAL && errno != ENOSYS) return make_file_error("create", new_path);
  // Some file systems, such as NFS, lack RENAME_NOREPLACE. An empty file then reserves the name.
  TRY(open_file(new_path, O_WRONLY | O_CREAT | O_EXCL));
  if (std::rename(old_path.c_str(), new_path.c_str()) == 0) return {};
  return make_file_error("rename", old_path);
}

}  // namespace

Result<BackupWriter> BackupWriter::create(const std::filesystem::path& path) {
  if (is_existing_path(path)) return make_file_error("create", path, EEXIST);
  const std::optional<FileDescriptor> old_file = TRY(try_lock_file(get_partial_path(path)));
  if (!old_file) {
    return make_error(ErrorCode::kObjectInUse, "another process is writing {}", path.native());
  }
  BackupWriter writer(path, TRY(replace_with_locked_file(get_partial_path(path))));
  std::string header(kMagic);
  append_big_endian(kFormatVersion, header);
  TRY(writer.append_bytes(header));
  return writer;
}

BackupWriter::BackupWriter(std::filesystem::path path, FileDescriptor file)
    : path_(std::move(path)), partial_path_(get_partial_path(path_)), file_(std::move(file)) {}

BackupWriter::~BackupWriter() {
  if (file_.get_number() >= 0) unlink(partial_path_.c_str());
}

Result<void> BackupWriter::finish() {
  TRY(append_frame(std::nullopt));
  if (fsync(file_.get_number()) != 0) return make_file_error("sync", partial_path_);
  TRY(rename_exclusively(partial_path_, path_));
  file_ = FileDescriptor();
  return sync_parent_directory(path_);
}

Result<void> BackupWriter::append_frame(const std::optional<BackupStep>& step) {
  const std::string payload = encode(step);
  CHECK(payload.size() <= kMaxPayloadBytes);
  checksum_ = compute_checksum(payload, checksum_);
  std::string header;
  append_big_endian(static_cast<std::uint32_t>(payload.size()), header);
  append_big_endian(checksum_, header);
  TRY(append_bytes(header));
  return append_bytes(payload);
}

Result<void> BackupWriter::append_bytes(std::string_view bytes) {
  TRY(write_at_offset(file_, partial_path_, size_, bytes));
  size_ += bytes.size();
  return {};
}

Result<BackupReader> BackupReader::open(const std::filesystem::path& path) {
  FileDescriptor file = TRY(open_file(path, O_RDONLY));
  std::error_code error;
  const std::uint64_t size = std::filesystem::file_size(path, error);
  if (error) return make_file_error("read", path, error.value());
  BackupReader reader(path, std::move(file), size);
  if (!kMagic.starts_with(TRY(reader.read_bytes(0, std::min(size, kMagic.size()))))) {
    return make_error(ErrorCode::kDataCorrupted, "{} is not a Quorate backup", path.native());
  }
  const std::uint32_t version =
      load_word(TRY(reader.read_bytes(0, kFileHeaderBytes)), kMagic.size());
  if (version != kFormatVersion) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "backup {} has format version {}, expected {}", path.native(), version,
                      kFormatVersion);
  }
  return reader;
}

BackupPosition BackupReader::get_first_position() {
  return {.offset = kFileHeaderBytes};
}

Result<std::optional<BackupStep>> BackupReader::read_step(BackupPosition& position) const {
  const std::string header = TRY(read_bytes(position.offset, kFrameHeaderBytes));
  const std::uint32_t payload_size = load_word(header, 0);
  const std::uint32_t checksum = load_word(header, sizeof(payload_size));
  if (payload_size > kMaxPayloadBytes) return make_damage_error("invalid size", position.offset);
  const std::string payload = TRY(read_bytes(position.offset + kFrameHeaderBytes, payload_size));
  if (compute_checksum(payload, position.previous_checksum) != checksum) {
    return make_damage_error("checksum mismatch", position.offset);
  }
  Result<std::optional<BackupStep>> step = decode<std::optional<BackupStep>>(payload);
  if (!step) return make_damage_error("malformed step", position.offset);
  position = {position.offset + kFrameHeaderBytes + payload_size, checksum};
  if (!*step && position.offset != size_) {
    return make_damage_error("data after the end marker", position.offset);
  }
  return step;
}

Result<std::string> BackupReader::read_bytes(std::uint64_t offset, std::size_t count) const {
  const auto make_truncation_error = [&] {
    return make_error(ErrorCode::kDataCorrupted,
                      "backup {} is incomplete: it ends at byte {} without an end marker",
                      path_.native(), size_);
  };
  if (offset + count > size_) return make_truncation_error();
  std::string bytes(count, '\0');
  for (std::size_t read_count = 0; read_count < count;) {
    const ssize_t result = pread(file_.get_number(), &bytes[read_count], count - read_count,
                                 static_cast<off_t>(offset + read_count));
    if (result < 0) return make_file_error("read", path_);
    if (result == 0) return make_truncation_error();
    read_count += result;
  }
  return bytes;
}

Failure BackupReader::make_damage_error(std::string_view cause, std::uint64_t offset) const {
  return make_error(ErrorCode::kDataCorrupted, "backup {} is damaged: {} at byte {}",
                    path_.native(), cause, offset);
}

}  // namespace quorate
