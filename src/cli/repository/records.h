#pragma once

// The contents of a repository's files. They are a stored format: see docs/backup-format.md, to
// which the labels refer.

#include "cli/repository/unix_time.h"
#include "node/backup_messages.h"
#include "protocol/clock_step.h"

namespace quorate {

// B6: a repository holds one history of one volume.
struct VolumeIdentity {
  // Random.
  std::uint64_t archive_id = 0;
  std::string cluster_id;
  std::uint32_t segment_count = 0;
  // See HistoryGuard::get_history_id.
  std::uint32_t history_id = 0;

  bool operator==(const VolumeIdentity&) const = default;
};

// The log files with lower numbers than file_count reach every entry that was chosen before
// complete_time, on the writers' clocks and on the archiver's. Earlier releases used only the
// latter.
struct ArchiveEnd {
  std::uint64_t file_count = 0;
  UnixTime complete_time = 0;

  bool operator==(const ArchiveEnd&) const = default;
};

struct ArchiveState {
  VolumeIdentity volume;
  ArchiveEnd end;
  // The next log file continues after these entries.
  LogHeaders last_headers;
  // Where the archive ended whenever it had to skip entries, oldest first.
  std::vector<ArchiveEnd> gaps;
};

struct LogFile {
  // As of this file.
  ArchiveState state;
  UnixTime write_time = 0;
  Compressed<EntriesBySlot> entries;
};

struct ArchivedClockStep {
  std::uint64_t file_number = 0;
  Slot slot = 0;
  ClockStep step;
};

// B11: the steps that a restore could miss in the log files around its time, oldest first.
struct ClockStepIndex {
  std::vector<ArchivedClockStep> steps;
};

struct BackupStart {
  // Random.
  std::uint64_t backup_id = 0;
  ArchiveState archive;
  // Set for an incremental backup: the start snapshot of the previous one.
  std::optional<Snapshot> since;
};

struct PageFile {
  std::uint64_t backup_id = 0;
  PageRange range;
  std::vector<PageBlock> blocks;
};

struct PageFileEntry {
  PageRange range;
  std::uint64_t file_bytes = 0;
};

struct BackupManifest {
  BackupStart start;
  // In ascending order. They cover every segment.
  std::vector<PageFileEntry> files;
  // B4: every restore includes these entries, as does one to this time or a later one.
  Snapshot required;
  UnixTime consistent_time = 0;
  // Pruning has kept the backup only for the incremental ones that follow it.
  bool is_base_only = false;
};

}  // namespace quorate
