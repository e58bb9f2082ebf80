#pragma once

// The stored form of the change feed. docs/protocol.md#change-feed has its rules.
//
// A transaction that changes a published table appends one *change record* to a *lane*, atomically
// with its other writes. A lane is a chain of leaves that belongs to one writer slot and to one
// commit at a time, so records cause no conflicts. A *batch* lists the records that one snapshot
// has in addition to the earlier batches, and so gives each an LSN.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "protocol/topology.h"
#include "txn/transaction.h"

namespace quorate {

// A position in the feed, in bytes.
using Lsn = std::uint64_t;

inline constexpr Lsn kFirstLsn = Lsn{1} << 24U;
inline constexpr std::uint32_t kFeedFormatVersion = 1;

// Maps a writer slot to the number of its lanes.
inline constexpr TreeId kLaneCountTree{(std::uint64_t{1} << 32U) + 512};
// Maps the root of a lane to its LanePosition after the last batch.
inline constexpr TreeId kLanePositionTree{(std::uint64_t{1} << 32U) + 513};
// The empty key holds the FeedHeader.
inline constexpr TreeId kFeedHeaderTree{(std::uint64_t{1} << 32U) + 514};
// Maps the end of a batch and a chunk number to a BatchChunk.
inline constexpr TreeId kFeedBatchTree{(std::uint64_t{1} << 32U) + 515};
// Maps a name to a ReplicationSlot.
inline constexpr TreeId kReplicationSlotTree{(std::uint64_t{1} << 32U) + 516};
// Maps the name of a slot to the Lsn that a client's transaction has stored with its own writes.
inline constexpr TreeId kSlotPositionTree{(std::uint64_t{1} << 32U) + 518};

inline constexpr std::uint32_t kMaxLaneCount = 16'384;

// The root of a lane holds no records. It links to the first leaf, and its only entry is the id of
// the last one.
constexpr PageId get_lane_root(Slot slot, std::uint32_t lane_index) {
  return PageId{(std::uint64_t{1} << 32U) + (std::uint64_t{1} << 20U) +
                (std::uint64_t{slot} * kMaxLaneCount) + lane_index};
}

constexpr bool is_lane_root(PageId page) {
  return page >= get_lane_root(0, 0) && page <= get_lane_root(kSlotCount - 1, kMaxLaneCount - 1);
}

// The changes of one transaction: the values of tree, in key order, and then bytes.
struct ChangeRecord {
  // In the representation of timestamptz.
  std::int64_t commit_time = 0;
  // Only a large transaction has one. The feed drops it.
  TreeId tree = PageId::kNone;
  std::uint64_t tree_bytes = 0;
  std::string bytes;
};

// The value of a record's first entry is its order key, this, and its first bytes. The following
// entries of the lane hold the remaining bytes.
struct RecordHeader {
  std::int64_t commit_time = 0;
  TreeId tree = PageId::kNone;
  std::uint64_t tree_bytes = 0;
  std::uint64_t inline_bytes = 0;

  // Returns the length of the record's LSN range, which approximates its size in storage.
  [[nodiscard]] std::uint64_t get_lsn_count() const { return tree_bytes + inline_bytes + 48; }
};

// The sum of the writer's applied snapshot at the submission, and then the number of that
// submission. Each is big-endian.
inline constexpr std::size_t kOrderKeyFieldBytes = 6;
inline constexpr std::size_t kOrderKeyBytes = 2 * kOrderKeyFieldBytes;

// Returns the low byte_count bytes of number, which sort numerically.
inline std::string make_number_key(std::uint64_t number, std::size_t byte_count = 8) {
  std::string key(byte_count, '\0');
  for (; byte_count > 0; number >>= 8U) {
    key[--byte_count] = static_cast<char>(number & 0xFFU);
  }
  return key;
}

inline std::string make_lane_entry_key(std::size_t index, bool starts_record) {
  return make_number_key((2 * index) + (starts_record ? 0 : 1), 2);
}

inline bool is_record_start(std::string_view lane_entry_key) {
  return static_cast<std::uint8_t>(lane_entry_key.back()) % 2 == 0;
}

struct LanePosition {
  PageId page = PageId::kNone;
  std::uint16_t index = 0;

  auto operator<=>(const LanePosition&) const = default;
};

struct FeedHeader {
  std::uint32_t format_version = kFeedFormatVersion;
  // The batches up to here have been discarded, or are about to be.
  Lsn begin_lsn = kFirstLsn;
  Lsn end_lsn = kFirstLsn;
  std::uint64_t record_count = 0;
};

// The entries [begin_index, end_index) of a leaf.
struct LaneRange {
  PageId page = PageId::kNone;
  std::uint16_t begin_index = 0;
  std::uint16_t end_index = 0;
  // No later batch uses the leaf.
  bool ends_page = false;
};

struct BatchChunk {
  // These two are the same in every chunk of a batch.
  Lsn begin_lsn = 0;
  std::uint64_t first_record_number = 0;
  std::vector<LaneRange> ranges;
  // Each ChangeRecord::tree of the batch.
  std::vector<TreeId> trees;
};

inline std::string make_batch_key(Lsn end_lsn, std::uint32_t chunk_number) {
  return make_number_key(end_lsn) + make_number_key(chunk_number, sizeof(chunk_number));
}

}  // namespace quorate
