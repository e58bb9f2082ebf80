#pragma once

// Every message between nodes. Any of them can be lost, duplicated or reordered. The labels refer
// to docs/protocol.md. A string_view points into the buffer from which the message was decoded.

#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "page/page_range.h"
#include "protocol/epoch_registry.h"
#include "protocol/history_messages.h"
#include "protocol/incarnations.h"
#include "protocol/log_history.h"
#include "protocol/row_turn_messages.h"

namespace quorate {

// Random. Matches a reply to a request of this process.
using Nonce = std::uint64_t;

// --- Vote round ---

struct VoteRequest {
  Slot slot = 0;
  Epoch epoch = 0;
  // No entry in this snapshot has a version above any of the base versions.
  Snapshot snapshot;
  // Encoded AttemptRecords.
  std::string_view attempts;
};

enum class RejectionReason : std::uint8_t {
  kStaleBase,        // V1
  kConflictingVote,  // V2
  kBelowFloor,       // V3
  kClaimed,
};

struct Rejection {
  AttemptSequence sequence = 0;
  RejectionReason reason = RejectionReason::kStaleBase;
  PageId page = PageId::kNone;
  // The index is set only for kStaleBase and kBelowFloor. Apply that entry before retrying.
  EntryId conflicting_entry;
};

struct VoteReply {
  Epoch epoch = 0;
  std::vector<AttemptSequence> acceptances;
  std::vector<Rejection> rejections;
};

struct AbortNotice {
  Slot slot = 0;
  Epoch epoch = 0;
  std::vector<AttemptSequence> sequences;
};

// The entry at position is chosen. Of all the attempts logged after previous_index and up to it,
// only those listed, which are in that entry, have records for the receiver.
struct CommitNotice {
  Slot slot = 0;
  LogIndex previous_index = 0;
  LogPosition position;
  LowWaterMark low_water_mark;
  std::vector<AttemptSequence> sequences;
};

// V6
struct FenceRequest {
  ProcessId replica = ProcessId::kNone;
};

struct FenceReply {
  ProcessId replica = ProcessId::kNone;
  Slot slot = 0;
  Epoch epoch = 0;
  AttemptSequence next_sequence = 0;
};

// --- Contention ---

// What a writer's transactions are queued for.
enum class ClaimPurpose : std::uint8_t {
  kOther,
  // An interactive transaction fails if the page changes before its commit.
  kInteractiveCommit,
  // A small interactive retry is about to write the page.
  kReservation,
};

struct Claim {
  PageId page = PageId::kNone;
  // Distinguishes this claim from the writer's earlier ones on the page.
  std::uint64_t id = 0;
  Priority priority = 0;
  // Claims to validate the page do not exclude each other.
  RecordKind kind = RecordKind::kWrite;
  // The writer renews the claim after at most this many ticks.
  std::uint16_t renewal_ticks = 0;
  ClaimPurpose purpose = ClaimPurpose::kOther;
};

// Releases claims, then places or renews claims.
struct ClaimUpdate {
  Slot slot = 0;
  std::vector<PageId> releases;
  std::vector<Claim> claims;
};

inline constexpr std::uint64_t kNoClaim = 0;

// The receiver's claim is the oldest on the page. It should retry once it has applied version. The
// highest version revokes earlier notices. With kNoClaim, it only predicts the page's version,
// and is_contended says that author holds a vote.
struct TurnNotice {
  PageId page = PageId::kNone;
  std::uint64_t claim_id = 0;
  PageVersion version = 0;
  // The slot that wrote version, or is about to.
  Slot author = 0;
  // Set if version is undecided.
  std::optional<AttemptId> attempt;
  // Another writer has claimed the page or holds a vote on it.
  bool is_contended = false;
  // If the author's undecided votes lead from this version to `version`, their redo.
  std::optional<PageVersion> redo_base_version;
  std::string redo;
};

// The author's write on base_version, which a TurnNotice may have announced, was aborted.
struct ForeignAbortNotice {
  PageId page = PageId::kNone;
  Slot author = 0;
  PageVersion base_version = 0;
};

// --- Commit logs ---

// Durable state of one log replica.
struct LogStatus {
  Slot slot = 0;
  Incarnations incarnations{};
  Epoch promised_epoch = 0;
  LogPosition last;
  LogPosition chosen;
};

struct AppendRequest {
  Slot slot = 0;
  LogPosition previous;
  LogEntry entry;
  // The writer is loaded and no rival waits, so the entry may wait to share a WAL write.
  bool is_deferrable = false;
};

// The reply to an AppendRequest, and gossip among the replicas.
struct LogStatusReport {
  LogStatus status;
};

// Asks for a grant of epoch. With epoch 0, only polls.
struct EpochRequest {
  Slot slot = 0;
  ProcessId candidate = ProcessId::kNone;
  Epoch epoch = 0;
};

struct EpochReply {
  ProcessId candidate = ProcessId::kNone;
  Epoch requested_epoch = 0;
  // For a poll: the log has no other live owner.
  bool is_granted = false;
  LogStatus status;
  EntryHeader last_header;
};

// L6. To the replicas of log kRegistrySlot.
struct RegistrationRequest {
  Slot slot = 0;
  Epoch epoch = 0;
};

struct RegistrationReply {
  RegistrationRequest request;
  Incarnations incarnations{};
};

struct Heartbeat {
  Slot slot = 0;
  ProcessId owner = ProcessId::kNone;
  Epoch epoch = 0;
  // No transaction of this writer reads at an earlier snapshot.
  Snapshot oldest_snapshot;
};

// The oldest transaction of slot reads at snapshot. Sent by the writer if that is a long one, and
// among the storage nodes while the writer is silent.
struct SnapshotHold {
  Slot slot = 0;
  Snapshot snapshot;
  // Any other snapshot of slot is one of these, or includes the last.
  std::vector<Snapshot> later_snapshots;
  // Zero from the writer. From a storage node, the time since the writer's last heartbeat.
  std::uint64_t age_ticks = 0;
  // Includes every snapshot of slot. Set by storage nodes once the writer can take no more.
  std::optional<Snapshot> upper_bound;
  // Set by storage nodes if the hold is not that of the slot's current process.
  ProcessId replaced_process = ProcessId::kNone;
};

// Stands in for the entries of an oversized reply. See TransferPacer.
struct SizeAnnouncement {
  LogIndex after_index = 0;
  std::size_t bytes = 0;
};

// How large a reply with log entries may be. See TransferPacer.
struct TransferLimits {
  // The reply ends at the entry that reaches this multiple of the replica's transfer_bytes.
  std::uint8_t window_factor = 1;
  // The requester expects an oversized reply of about this size.
  std::size_t announced_bytes = 0;
};

// L5
struct CopyLogRequest {
  Slot slot = 0;
  LogIndex after_index = 0;
  TransferLimits limits;
};

// Holds either chosen entries only, or everything to the end of the sender's log.
struct CopyLogReply {
  Slot slot = 0;
  // The header of the entry before `entries`.
  EntryHeader previous;
  // The sender has dropped `previous` and everything before it.
  bool is_truncated = false;
  std::vector<LogEntry> entries;
  LogPosition last;
  std::optional<SizeAnnouncement> announcement;
  // E4
  LogHistory history;
};

// R1, M3. With the default incarnation, only asks.
struct RestartRequest {
  Slot slot = 0;
  Nonce nonce = 0;
  Incarnation incarnation;
  // The latest epochs of every log of the sender (E4).
  LogHistories histories;
};

// What a replica knows about its disk (R4). A disk that was rolled back looks intact.
enum class DiskState : std::uint8_t {
  kIntact,
  // Wiped or damaged, and not recovered since.
  kLost,
  // Empty, and declared to be part of a new volume.
  kNew,
};

struct RestartReply {
  Nonce nonce = 0;
  ProcessId sender = ProcessId::kNone;
  bool is_active = false;
  DiskState disk_state = DiskState::kLost;
  // The last entry of the log in the sender's page store (E1).
  LogPosition checkpointed;
  LogStatus status;
  // As in RestartRequest.
  LogHistories histories;
  EpochRegistry registry;
};

// E1. A node sends it to every storage node while one of its log replicas is inactive.
struct DependencyReport {
  bool requests_reply = false;
  // Those of the last entries of the sender's logs. An epoch is zero if it is unknown.
  LogPositions dependencies;
  // Per log, whether the sender is an active replica.
  std::array<bool, kSlotCount> is_active{};
  // As in RestartRequest.
  LogHistories histories;
  // As in SyncReply.
  EpochRegistry registry;
};

// M3. From a promoted replica to the node that it replaces.
struct HandoverRequest {
  Slot slot = 0;
  Nonce nonce = 0;
  ProcessId sender = ProcessId::kNone;
};

struct HandoverReply {
  Nonce nonce = 0;
  ProcessId sender = ProcessId::kNone;
  // The sender was active until it retired, and no other process has asked for its state.
  bool is_active = false;
  bool is_empty = true;
  LogStatus status;
  EpochRegistry registry;
};

// --- Following the logs ---

// The writer-to-writer stream.
struct ChosenEntry {
  Slot slot = 0;
  LogEntry entry;
};

// Asks another writer to stream its entries as EarlyEntry and ChosenNotice for a while (S11).
struct EarlyStreamRequest {};

// May never be chosen.
struct EarlyEntry {
  Slot slot = 0;
  LogEntry entry;
};

// The entries of position's epoch up to position are chosen.
struct ChosenNotice {
  Slot slot = 0;
  LogPosition position;
};

// Answered as soon as an entry after after_index is chosen.
struct FetchRequest {
  Slot slot = 0;
  LogIndex after_index = 0;
  // The requester has no state to update, so the header of the last chosen entry suffices.
  bool skips_history = false;
  TransferLimits limits;
};

struct FetchReply {
  Slot slot = 0;
  // Set if the entries up to and including this one are not sent.
  std::optional<EntryHeader> skipped_through;
  std::vector<LogEntry> entries;
  std::optional<SizeAnnouncement> announcement;
  // Set with skipped_through (E4).
  LogHistory history;
  // The last entry that the sender knows to be chosen.
  LogIndex chosen_index = 0;
};

// Answered once the replica's durable entries decide attempt, whether or not they are chosen.
struct WatchRequest {
  Slot slot = 0;
  AttemptId attempt;
  // The requester has the entries up to here.
  LogIndex after_index = 0;
};

// The requester applies those of the entries that the statuses show to be chosen (L3).
struct WatchReply {
  LogStatus status;
  std::vector<LogEntry> entries;
};

// S2
struct SyncRequest {
  Nonce nonce = 0;
  // The last entries that the sender has applied. Only set while it lacks a quorum (E1).
  std::optional<LogPositions> applied;
  // E3
  ProcessId sender = ProcessId::kNone;
  std::uint64_t tick_count = 0;
  // The last entries that the sender has received, unless a recent round has checked them (E4).
  LogHistories received;
  // In microseconds since 1970 on a writer's clock and on its machine's, or 0 from a storage node.
  std::int64_t wall_time = 0;
  std::int64_t system_time = 0;
};

struct SyncReply {
  Nonce nonce = 0;
  bool is_serving_pages = false;
  // Set for each log of which the sender is an active replica.
  std::array<std::optional<LogPosition>, kSlotCount> last_positions;
  // The time on the fastest writer's clock, or 0 for a storage node. See B8 of backup-format.md.
  std::int64_t wall_time = 0;
  // The time on the sender's machine, or 0 unless that of a writer is close to it.
  std::int64_t reference_time = 0;
  // The last time that the receiver's previous process can have shown, or 0 if unknown (B11).
  std::int64_t previous_process_time = 0;
  // Complete only among the replicas of log kRegistrySlot. Any node marks the logs that it knows to
  // have entries.
  EpochRegistry registry;
  // For a writer: those of the logs in last_positions that are not closed (S11).
  std::vector<LogStatus> statuses;
};

// --- Pages ---

struct PageRequest {
  Nonce nonce = 0;
  PageId page = PageId::kNone;
  Snapshot snapshot;
};

enum class PageReplyStatus : std::uint8_t { kFound, kSnapshotTooOld, kUnavailable, kDamaged };

struct PageReply {
  Nonce nonce = 0;
  PageReplyStatus status = PageReplyStatus::kUnavailable;
  PageVersion version = 0;
  // The entry that wrote version.
  EntryId origin;
  // See encode_page_image.
  std::string_view image;
};

struct SegmentHolding {
  SegmentId segment = 0;
  // The page store holds every record of these entries for the segment.
  Snapshot held;
};

// An archiver asked age_microseconds ago that the entries after `archived` be kept.
struct ArchiveHoldReport {
  std::uint64_t archive_id = 0;
  Snapshot archived;
  std::int64_t age_microseconds = 0;
};

// T1
struct CheckpointReport {
  // The sender will not fetch these entries again. Its page store holds all their records, except
  // for the gaps of incomplete_segments.
  Snapshot checkpointed;
  // The sender will not request these entries for a gap either (T4).
  Snapshot backfilled;
  Snapshot applied;
  // E5
  bool are_pages_verified = false;
  // In ascending order.
  std::vector<SegmentHolding> incomplete_segments;
  std::vector<ArchiveHoldReport> archive_holds;
};

// The sender's logs are full until these entries are checkpointed.
struct CheckpointRequest {
  Snapshot entries;
};

// T4. Asks a log replica for the records of the first entries in a range of chosen ones.
struct BackfillRequest {
  Slot slot = 0;
  Nonce nonce = 0;
  LogIndex after_index = 0;
  LogIndex last_index = 0;
  // In ascending order. The records of other segments are not sent.
  std::vector<SegmentId> segments;
};

struct BackfillReply {
  Slot slot = 0;
  Nonce nonce = 0;
  // The last entry that the reply covers. It equals after_index if the sender lacks the first one.
  LogIndex last_index = 0;
  // Encoded pairs of a PageId and a PageRevision.
  std::string records;
};

// T2, D2. Asks for those of the first pages in a range of one segment that changed after `since`.
struct CopyPagesRequest {
  Nonce nonce = 0;
  PageRange pages;
  // Closed.
  Snapshot since;
};

struct CopiedPage {
  PageId page = PageId::kNone;
  std::string history;
};

struct CopyPagesReply {
  Nonce nonce = 0;
  // What the sender held of the segment before it read the pages.
  Snapshot held;
  std::uint64_t scanned_bytes = 0;
  std::vector<CopiedPage> pages;
  // The reply covers the requested range up to here, except for damaged_ranges. Those are sorted,
  // and may overlap.
  PageId last_page = PageId::kNone;
  std::vector<PageRange> damaged_ranges;
};

// Describes the newest version of a page that a replica can build.
struct PageFingerprint {
  PageId page = PageId::kNone;
  PageVersion version = 0;
  EntryId origin;
  std::uint64_t hash = 0;
};

// D4. Pages of one segment, in ascending order.
struct PageComparison {
  std::vector<PageFingerprint> pages;
};

// --- Membership ---

struct LogEpoch {
  Slot slot = 0;
  Epoch epoch = 0;
  EpochId id = 0;

  auto operator<=>(const LogEpoch&) const = default;
};

// E6. What the sender knows about the nodes that have its membership, itself included.
struct MembershipEvidence {
  // Each is in the history of one of them.
  std::vector<LogEpoch> epochs;
  // Those that are storage nodes with a non-empty and intact disk.
  std::vector<NodeId> holders;
};

// M1, E6. Asks for a MembershipNotice whose evidence covers epochs.
struct MembershipRequest {
  std::vector<LogEpoch> epochs;
  // The sender awaits evidence that some of these nodes are holders, and may not reach them.
  std::vector<NodeId> missing_holders;
};

// M1
struct MembershipNotice {
  Membership membership;
  // Set by a storage node without an active log replica, whose disk may have another history (E4).
  LogHistories histories;
  // The last entries that this node has applied, also of the logs that it does not hold.
  LogHistories received;
  // Set if the sender has no active log replica, and repeats the notice of this node.
  std::optional<NodeId> source;
  MembershipEvidence evidence;
};

// E7. Answered only by a storage node that has recovered and has a quorum.
struct HealthRequest {
  Nonce nonce = 0;
  // Set while the sender has a snapshot: the time since it created or loaded the last one.
  std::optional<std::int64_t> snapshot_age_microseconds;
};

struct HealthReply {
  Nonce nonce = 0;
  // Those of which the sender has read every page since the snapshot.
  std::vector<SegmentId> verified_segments;
};

// Asks to become or remain a member.
struct MemberStatus {
  NodeInfo info;
  // The rest describes a storage node; see StorageStatus.
  bool is_ready = false;
  bool is_disk_stalled = false;
  FreeSpace free_space = FreeSpace::kAmple;
  std::vector<SegmentId> incomplete_segments;
  bool is_voting = false;
  bool is_serving_pages = false;
  bool accepts_appends = false;
  // The incomplete_segments that it serves with a peer's help (T5).
  std::vector<SegmentId> readable_segments;
  // Asks large transactions to slow down.
  bool has_lagging_peer = false;
};

// --- Routing around failed links ---

struct LinkReport {
  // The nodes whose reports reach the sender, in ascending order.
  std::vector<NodeId> heard_nodes;
  // By node index, the length of the sender's path to that node, or zero without one.
  std::vector<std::uint8_t> hop_counts;
};

struct RelayedPacket {
  NodeId origin{};
  NodeId destination{};
  // The links that the packet has crossed when it arrives.
  std::uint8_t hop_count = 1;
  std::string_view packet;
};

// The order of the alternatives is part of the wire format.
using Message = std::variant<
    VoteRequest, VoteReply, AbortNotice, CommitNotice, FenceRequest, FenceReply, ClaimUpdate,
    TurnNotice, AppendRequest, LogStatusReport, EpochRequest, EpochReply, Heartbeat, CopyLogRequest,
    CopyLogReply, RestartRequest, RestartReply, ChosenEntry, FetchRequest, FetchReply, SyncRequest,
    SyncReply, PageRequest, PageReply, CheckpointReport, CopyPagesRequest, CopyPagesReply,
    ForeignAbortNotice, WatchRequest, WatchReply, CheckpointRequest, MembershipNotice, MemberStatus,
    HandoverRequest, HandoverReply, PageComparison, SnapshotHold, LinkReport, RelayedPacket,
    LostEntryNotice, TickCountNotice, ForcedRestartNotice, MembershipRequest, BackfillRequest,
    BackfillReply, DependencyReport, HealthRequest, HealthReply, RegistrationRequest,
    RegistrationReply, RowClaimUpdate, RowClaimRequest, RowTurnNotice, RowQueueRequest,
    RowQueueReply, EarlyStreamRequest, EarlyEntry, ChosenNotice>;

// What the network carries.
struct Packet {
  // The sender's.
  MembershipId membership;
  Message message;
  // The sender's (R6). See HistoryGuard::get_history_id.
  std::uint32_t history_id = 0;
};

}  // namespace quorate
