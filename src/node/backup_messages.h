#pragma once

// The control requests by which a volume is copied from and to storage nodes. All are idempotent.
// The labels refer to docs/backup-format.md.

#include <variant>

#include "base/compression.h"
#include "protocol/messages.h"

namespace quorate {

// One header per log.
using LogHeaders = std::array<EntryHeader, kSlotCount>;

inline Snapshot get_indexes(const LogHeaders& headers) {
  Snapshot indexes;
  std::ranges::transform(headers, indexes.indexes.begin(),
                         [](const EntryHeader& header) { return header.position.index; });
  return indexes;
}

// Returns the smallest closed snapshot that includes the entries of headers.
inline Snapshot get_closure(const LogHeaders& headers) {
  Snapshot closure = get_indexes(headers);
  for (const EntryHeader& header : headers) {
    closure.unite(header.dependencies);
  }
  return closure;
}

// Pages of one segment, in ascending order.
using PageBlock = Compressed<std::vector<CopiedPage>>;

// --- Backups and archiving ---

// Asks a node to keep the entries that an archive lacks.
struct ArchiveHold {
  std::uint64_t archive_id = 0;
  Snapshot archived;
};

struct DescribeVolumeRequest {
  std::optional<ArchiveHold> hold;
  // Chosen entries that the sender has read earlier.
  LogHeaders known_entries;
};

// Whether an entry belongs to the history of a log (B6).
enum class HistoryMatch : std::uint8_t { kUnknown, kSame, kOther };

struct RetainedLog {
  // The node has the entries after this one.
  LogIndex base_index = 0;
  EntryHeader last_chosen;
  // As in SyncReply.
  std::optional<LogPosition> last_durable;
  // Of the known entry of the request.
  HistoryMatch match = HistoryMatch::kUnknown;
};

struct VolumeDescription {
  Membership membership;
  std::uint32_t history_id = 0;
  std::array<std::optional<RetainedLog>, kSlotCount> logs;
  // Microseconds since 1970 on the node's clock, and on those of the writers if one is running.
  std::int64_t system_time = 0;
  std::optional<std::int64_t> writer_time;
};

// Asks for the first chosen entries after each one that is set.
struct ReadLogsRequest {
  std::uint32_t history_id = 0;
  std::array<std::optional<EntryHeader>, kSlotCount> previous;
};

using EntriesBySlot = std::array<std::vector<LogEntry>, kSlotCount>;

// Asks for those of the first pages from first_page on that have changed after `since` (B2).
struct ReadPagesRequest {
  // The event loop copies and encrypts each reply, so this bounds the delay of commits.
  static constexpr std::size_t kScanBytes = std::size_t{1} << 20U;

  std::uint32_t history_id = 0;
  PageId first_page = PageId::kNone;
  // Both are closed.
  Snapshot since;
  Snapshot required;
};

struct ReadPagesReply {
  PageBlock block;
  // The reply covers the ids up to here, within one segment.
  PageId last_page = PageId::kNone;
  std::uint64_t scanned_bytes = 0;
};

// Asks a node that has executed CloseLogs for the last version of a page.
struct RestoredPageRequest {
  PageId page = PageId::kNone;
};

struct RestoredPageReply {
  PageVersion version = 0;
  // See encode_page_image.
  std::string image;
};

using BackupRequest =
    std::variant<DescribeVolumeRequest, ReadLogsRequest, ReadPagesRequest, RestoredPageRequest>;
using BackupReply = std::variant<std::monostate, VolumeDescription, EntriesBySlot, ReadPagesReply,
                                 RestoredPageReply>;

// --- The steps of a restore, in order ---

// One of the processes that send a backup. It sends the segments whose id modulo count is index.
struct RestorePart {
  std::uint32_t index = 0;
  std::uint32_t count = 1;
};

// Discards what an earlier restore has left, unless that is some parts of the same backup.
struct BeginRestore {
  std::uint64_t backup_id = 0;
  RestorePart part;
};

struct ImportPages {
  // In ascending order.
  std::vector<PageBlock> blocks;
};

// Follows the last page file of a part. Part 0 takes the further steps once all have finished.
struct FinishPart {};

// Ends the logs after these entries, whose records have all been imported. The node then computes
// digests.
struct CloseLogs {
  LogHeaders last_headers;
};

// Makes the node restart as a storage node.
struct FinishRestore {};

using RestoreStep = std::variant<BeginRestore, ImportPages, FinishPart, CloseLogs, FinishRestore>;

struct RestoreRequest {
  // Random. A node that has lost or discarded a step refuses the later ones.
  std::uint64_t restore_id = 0;
  // The sender has routed the pages by this initial membership.
  MembershipId membership;
  RestoreStep step;
};

}  // namespace quorate
