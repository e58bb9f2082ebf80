#pragma once

// The backup file. docs/logical-backup.md describes its bytes.

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "runtime/file.h"

namespace quorate {

// One row of quorate_restore_script, or a part of the rows of one table.
struct BackupStep {
  std::string stage;
  std::string table_name;
  // Empty if the step loads rows.
  std::string statement;
  std::uint64_t row_count = 0;
  // In the text format of COPY.
  std::string rows;

  bool operator==(const BackupStep&) const = default;
};

// Writes to <path>.partial, which only finish renames to path, and the destructor removes.
class BackupWriter {
 public:
  // Fails if path exists, or if another process is writing it.
  static Result<BackupWriter> create(const std::filesystem::path& path);

  BackupWriter(BackupWriter&&) = default;
  ~BackupWriter();

  Result<void> append_step(const BackupStep& step) { return append_frame(step); }

  // Makes the backup complete and durable.
  Result<void> finish();

  [[nodiscard]] std::uint64_t get_size() const { return size_; }

 private:
  BackupWriter(std::filesystem::path path, FileDescriptor file);

  Result<void> append_frame(const std::optional<BackupStep>& step);
  Result<void> append_bytes(std::string_view bytes);

  std::filesystem::path path_;
  std::filesystem::path partial_path_;
  // Closed once the backup is complete.
  FileDescriptor file_;
  std::uint64_t size_ = 0;
  std::uint32_t checksum_ = 0;
};

// Where a step starts. Each checksum continues the previous one, so that a missing, repeated or
// reordered step is detected.
struct BackupPosition {
  std::uint64_t offset = 0;
  std::uint32_t previous_checksum = 0;
};

// Thread-safe.
class BackupReader {
 public:
  // Fails unless path is a backup of a supported format version.
  static Result<BackupReader> open(const std::filesystem::path& path);

  [[nodiscard]] static BackupPosition get_first_position();
  [[nodiscard]] std::uint64_t get_size() const { return size_; }

  // Returns the step at position and advances position, or returns nullopt at the end marker.
  // Fails with kDataCorrupted if the file is truncated or damaged.
  Result<std::optional<BackupStep>> read_step(BackupPosition& position) const;

 private:
  BackupReader(std::filesystem::path path, FileDescriptor file, std::uint64_t size)
      : path_(std::move(path)), file_(std::move(file)), size_(size) {}

  Result<std::string> read_bytes(std::uint64_t offset, std::size_t count) const;
  [[nodiscard]] Failure make_damage_error(std::string_view cause, std::uint64_t offset) const;

  std::filesystem::path path_;
  FileDescriptor file_;
  std::uint64_t size_;
};

}  // namespace quorate
