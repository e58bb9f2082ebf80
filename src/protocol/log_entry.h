#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/check.h"
#include "base/codec.h"
#include "page/page_id.h"
#include "protocol/membership.h"
#include "protocol/snapshot.h"

namespace quorate {

// Numbers the attempts of one epoch, from the low-water mark of its marker. See EpochId.
using AttemptSequence = std::uint64_t;

// An AttemptSequence in `low`. The further bits complete its EpochId, which attempts need not
// carry.
struct LowWaterMark : WideInteger {
  // NOLINTBEGIN(*-explicit-*): every user except LogHistory takes it for a sequence.
  constexpr LowWaterMark(AttemptSequence sequence = 0) : WideInteger{.low = sequence} {}
  constexpr operator AttemptSequence() const { return low; }
  // NOLINTEND(*-explicit-*)
};

// Identifies an attempt within its slot.
struct AttemptId {
  Epoch epoch = 0;
  AttemptSequence sequence = 0;

  auto operator<=>(const AttemptId&) const = default;
};

// Orders contending transactions: lower is older, and goes first. Unique across writers.
using Priority = std::uint64_t;

enum class RecordKind : std::uint8_t {
  // Turns base_version into base_version + 1.
  kWrite,
  // Asserts that base_version is current. Voted on, but not logged.
  kRead,
};

struct Record {
  PageId page = PageId::kNone;
  PageVersion base_version = 0;
  RecordKind kind = RecordKind::kWrite;
  std::string_view redo;
};

// An attempt, or the part of it that concerns one storage node.
struct AttemptRecords {
  AttemptSequence sequence = 0;
  // A log entry needs no priorities. Its first attempt has the commit time here instead, in
  // microseconds since 1970 on its writer's clock, and the others have zero. A ClockStep is
  // three attempts without records, which have zero and its two times.
  Priority priority = 0;
  // Its redo must not be shown to a rival. A log entry has WriteSet::has_row_turns here instead.
  bool is_hidden = false;
  absl::InlinedVector<Record, 4> records;

  // Requires an attempt of a log entry.
  [[nodiscard]] bool has_row_turns() const { return is_hidden; }
};

// Calls visit with each AttemptRecords in a concatenation of their encodings. Requires valid input,
// which the checksums of the network and the WAL ensure.
template <typename Visitor>
void for_each_attempt(std::string_view encoded_attempts, Visitor visit) {
  AttemptRecords attempt;
  for (Decoder decoder(encoded_attempts); !decoder.is_at_end();) {
    CHECK(decoder.read(attempt));
    visit(attempt);
  }
}

// Calls visit with the records of the attempts, in spans that suit prefetching.
template <typename Visitor>
void for_each_record_batch(std::string_view encoded_attempts, Visitor visit) {
  constexpr std::size_t kBatchSize = 64;
  absl::InlinedVector<Record, kBatchSize> batch;
  for_each_attempt(encoded_attempts, [&](const AttemptRecords& attempt) {
    for (const Record& record : attempt.records) {
      batch.push_back(record);
      if (batch.size() < kBatchSize) continue;
      visit(batch);
      batch.clear();
    }
  });
  visit(batch);
}

enum class EntryKind : std::uint8_t {
  // The only entry of an epoch in which a storage node ended its predecessor.
  kCloseMarker,
  // The first entry of a writer's epoch.
  kOpenMarker,
  kCommit,
};

using LogEpochs = std::array<Epoch, kSlotCount>;

// The default value stands for the entry before the first one.
struct EntryHeader {
  LogPosition position;
  EntryKind kind = EntryKind::kCloseMarker;
  // The writer's applied snapshot. It includes the dependencies of every earlier entry of the log.
  Snapshot dependencies;
  // Every attempt of this epoch with a lower sequence is in the log up to here, or is aborted.
  LowWaterMark low_water_mark;
  // No page of this slot with this number or a higher one has been committed.
  std::uint64_t next_page_number = 0;
  // Its author's at the time (M2).
  MembershipVersion membership_version = 0;
  // The trees whose definition this entry changes.
  std::vector<TreeId> altered_trees;
  // The epoch of the last dependency in each log (E1). All are zero in an entry of release 0.4.0 or
  // earlier, and in a backup.
  LogEpochs dependency_epochs{};

  [[nodiscard]] LogPosition get_dependency(Slot slot) const {
    return {dependency_epochs.at(slot), dependencies[slot]};
  }
  // Returns whether logs that end at last_positions can contain every dependency.
  [[nodiscard]] bool has_dependencies_within(const LogPositions& last_positions) const;

  // Without dependency_epochs, the encoding is that of the earlier releases.
  void encode_fields(Encoder& encoder) const;
  [[nodiscard]] bool decode_fields(Decoder& decoder);
};

// Returns whether a log that ends at `last` can contain dependency, whose epoch may be unknown.
// The index alone does not suffice, because a marker replaces an unchosen entry at the same index.
[[nodiscard]] inline bool can_contain_dependency(LogPosition last, LogPosition dependency) {
  return dependency.epoch == 0 ? last.index >= dependency.index : last.can_extend(dependency);
}

struct LogEntry {
  EntryHeader header;
  // Encoded AttemptRecords, in commit order.
  std::string attempts;

  // Returns the approximate memory use.
  [[nodiscard]] std::size_t get_bytes() const { return sizeof(LogEntry) + attempts.size(); }
};

}  // namespace quorate
