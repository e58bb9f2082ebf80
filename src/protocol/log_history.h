#pragma once

// Tells apart two histories of a log that have entries at the same positions, as after a rollback
// of more than three disks (E4).

#include <limits>
#include <optional>
#include <vector>

#include "protocol/log_entry.h"

namespace quorate {

// Drawn at random by the owner of an epoch. It forms the high bits of every low-water mark of the
// epoch. Zero in an epoch from before protocol 3, and below 65,535 in one from before protocol 7.
using EpochId = std::uint64_t;

// The low-water mark of an ended epoch whose id is unknown.
inline constexpr AttemptSequence kEndedEpochSequence = std::numeric_limits<AttemptSequence>::max();

[[nodiscard]] EpochId get_epoch_id(LowWaterMark mark);
// Returns the low-water mark of a new epoch's marker.
[[nodiscard]] LowWaterMark make_first_sequence(std::uint64_t random_number);

// The entries first_index to last_index have this epoch. It may have further ones.
struct EpochRange {
  Epoch epoch = 0;
  EpochId id = 0;
  LogIndex first_index = 0;
  LogIndex last_index = 0;
};

// Tells an entry from another cluster's at the same position (E5).
struct EntryDigest {
  LogPosition position;
  MembershipVersion membership_version = 0;
  std::uint32_t header_checksum = 0;
  // Absent if the replica has dropped the entry.
  std::optional<std::uint32_t> attempts_checksum;
};

// What one node knows about the epochs of one log.
struct LogHistory {
  // In ascending order.
  std::vector<EpochRange> epochs;
  // Later entries may still be replaced.
  LogIndex chosen_index = 0;
  // The replica was wiped or damaged, and has not recovered since. It may have held more (E5).
  bool is_lost = false;
  // A restarting replica sets these two if lacks_epoch_id. The digests of matching_nodes have shown
  // that their WALs are of the same cluster as this node's.
  std::vector<EntryDigest> entry_digests;
  std::vector<NodeId> matching_nodes;

  // Returns whether an earlier release wrote the last entry.
  [[nodiscard]] bool lacks_epoch_id() const { return !epochs.empty() && epochs.back().id == 0; }

  // Returns whether the two give an epoch different ids, or a chosen entry different epochs. That
  // is impossible within the fault limit.
  [[nodiscard]] bool contradicts(const LogHistory& other) const;
  // Also returns true if one ends before the epochs that the other retains, because nothing can
  // then show that they are one history.
  [[nodiscard]] bool conflicts_with(const LogHistory& other) const;

  // Returns whether the log has that epoch, or has forgotten the epochs up to it.
  [[nodiscard]] bool may_include_epoch(Epoch epoch, EpochId id) const;
  // Returns the default value if no entry is chosen.
  [[nodiscard]] EpochRange get_last_chosen_epoch() const;

  // Returns the last chosen_epoch_count epochs that have a chosen entry, and the later ones.
  [[nodiscard]] LogHistory get_suffix(std::size_t chosen_epoch_count) const;

  // Makes header the last entry, and forgets the oldest epoch if there are too many.
  void append_entry(const EntryHeader& header);
  void erase_entries_after(LogIndex index);
};

// Indexed by slot, or empty.
using LogHistories = std::vector<LogHistory>;

// Returns the history that one chosen entry proves.
[[nodiscard]] LogHistory make_entry_history(LogPosition position, LowWaterMark low_water_mark);

}  // namespace quorate
