#pragma once

// The stored positions of the consumers of the change feed.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "txn/feed/feed_state.h"
#include "txn/transaction_manager.h"

namespace quorate {

inline constexpr std::size_t kMaxReplicationSlotCount = 256;
// Of release 0.4.0, in which test_decoding showed only published changes. The layout is the same.
inline constexpr std::uint32_t kPublishedOnlySlotVersion = 1;
inline constexpr std::uint32_t kSlotFormatVersion = 2;

enum class SlotInvalidation : std::uint8_t {
  kNone,
  // It fell more than FeedOptions::max_slot_lag_bytes behind.
  kLagLimit,
  // It was behind while a storage node had less free space than its reserve.
  kDiskReserve,
  // The volume was restored or force-restarted, and may lack changes that the consumer has.
  kOtherHistory,
};

// What pg_stat_replication shows of a consumer, as of its last stored confirmation.
struct ConsumerStatus {
  std::uint32_t role_id = 0;
  std::string user_name;
  std::string application_name;
  std::string client_address;
  // Both in the representation of timestamptz.
  std::int64_t start_time = 0;
  std::int64_t reply_time = 0;
  Lsn sent_lsn = 0;
  Lsn written_lsn = 0;
  Lsn flushed_lsn = 0;
  Lsn applied_lsn = 0;
  bool has_caught_up = false;
};

// The session that uses a slot.
struct SlotOwner {
  WriterEpoch writer_epoch;
  // See FeedState::OwnerToken.
  std::uint64_t token_number = 0;
  std::int32_t process_id = 0;

  bool operator==(const SlotOwner&) const = default;
};

struct ReplicationSlot {
  std::uint32_t format_version = kSlotFormatVersion;
  std::string name;
  std::string plugin_name;
  // It is dropped when it has no owner.
  bool is_temporary = false;
  // Set by insert_slot.
  std::uint64_t history_id = 0;
  // The consumer needs no record that ends at or before this.
  Lsn confirmed_lsn = 0;
  SlotInvalidation invalidation = SlotInvalidation::kNone;
  std::optional<SlotOwner> owner;
  // Present while the owner streams.
  std::optional<ConsumerStatus> consumer;

  [[nodiscard]] bool is_valid() const { return invalidation == SlotInvalidation::kNone; }
};

// Returns a number that changes with each restore and each forced restart.
std::uint64_t get_history_id(Transaction& transaction);

// Both show the current state, which FeedMaintainer stores later: a slot of another history is
// invalid (G5), an owner that has ended is absent, and so is its temporary slot.
Result<std::optional<ReplicationSlot>> find_slot(Transaction& transaction, std::string_view name);
Result<std::vector<ReplicationSlot>> list_slots(Transaction& transaction,
                                                ReadMode mode = ReadMode::kSnapshot);

// The same transaction must call try_append_batch for a batch that ends at slot.confirmed_lsn.
// Fails with kDuplicateObject or kConfigurationLimitExceeded.
Result<void> insert_slot(Transaction& transaction, ReplicationSlot slot);
Result<void> write_slot(Transaction& transaction, const ReplicationSlot& slot);
// G6: advances the slot to lsn if transaction commits. This reads nothing, so the snapshot may be
// older than the slot's last change. The caller must own the slot in the epoch of transaction.
Result<void> write_slot_position(Transaction& transaction, std::string_view name, Lsn lsn);
Result<void> erase_slot(Transaction& transaction, std::string_view name);

// Stores the current state of each slot whose stored one differs.
Result<void> store_current_slot_states(Transaction& transaction);

}  // namespace quorate
