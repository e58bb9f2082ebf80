#include "txn/feed/replication_slots.h"

#include "txn/transaction_internals.h"
#include "txn/transaction_services.h"

namespace quorate {
namespace {

bool has_ended(const TransactionServices& services, const SlotOwner& owner) {
  const auto [slot, epoch] = owner.writer_epoch;
  if (slot == services.writer.get_slot() && epoch == services.writer.get_epoch())
    return !services.feed.has_owner_token(owner.token_number);
  return slot >= kSlotCount ||
         services.writer.get_applier().get_applied(slot).position.epoch > epoch;
}

// Returns the current state of a stored slot.
Result<std::optional<ReplicationSlot>> decode_slot(Transaction& transaction,
                                                   std::string_view encoding,
                                                   ReadMode position_mode) {
  ReplicationSlot slot = TRY(decode<ReplicationSlot>(encoding));
  if (slot.format_version != kSlotFormatVersion &&
      slot.format_version != kPublishedOnlySlotVersion) {
    return make_error(ErrorCode::kDataCorrupted, R"(replication slot "{}" has format version {})",
                      slot.name, slot.format_version);
  }
  if (const auto position = TRY(transaction.get(kSlotPositionTree, slot.name, position_mode)))
    slot.confirmed_lsn = std::max(slot.confirmed_lsn, TRY(decode<Lsn>(*position)));
  const TransactionServices& services = get_services(transaction);
  const MonitorScope lock = services.writer.acquire_lock();
  const bool has_other_history = slot.history_id != get_history_id(transaction);
  if (has_other_history && slot.is_valid()) slot.invalidation = SlotInvalidation::kOtherHistory;
  if (slot.owner && !has_other_history && !has_ended(services, *slot.owner)) return slot;
  if (slot.is_temporary) return std::nullopt;
  slot.owner.reset();
  slot.consumer.reset();
  return slot;
}

struct StoredSlot {
  std::string name;
  std::string encoding;
  std::optional<ReplicationSlot> current_state;
};

Result<std::vector<StoredSlot>> list_stored_slots(Transaction& transaction, ReadMode mode) {
  std::vector<StoredSlot> slots;
  const auto cursor = transaction.scan(kReplicationSlotTree, {}, ScanDirection::kForward, mode);
  while (TRY(cursor->advance())) {
    slots.push_back({std::string(cursor->get_key()), std::string(cursor->get_value()),
                     TRY(decode_slot(transaction, cursor->get_value(), mode))});
  }
  return slots;
}

}  // namespace

std::uint64_t get_history_id(Transaction& transaction) {
  const TransactionServices& services = get_services(transaction);
  const MonitorScope lock = services.writer.acquire_lock();
  return services.feed.options.volume_id ^
         services.writer.get_context().get_history_guard().get_history_id();
}

Result<std::optional<ReplicationSlot>> find_slot(Transaction& transaction, std::string_view name) {
  const auto encoding = TRY(transaction.get(kReplicationSlotTree, name, ReadMode::kSnapshot));
  if (!encoding) return std::nullopt;
  // G6: the previous owner may have committed a position after this snapshot.
  return decode_slot(transaction, *encoding, ReadMode::kValidated);
}

Result<std::vector<ReplicationSlot>> list_slots(Transaction& transaction, ReadMode mode) {
  std::vector<ReplicationSlot> slots;
  for (StoredSlot& stored : TRY(list_stored_slots(transaction, mode))) {
    if (stored.current_state) slots.push_back(std::move(*stored.current_state));
  }
  return slots;
}

Result<void> insert_slot(Transaction& transaction, ReplicationSlot slot) {
  const std::vector<ReplicationSlot> slots = TRY(list_slots(transaction));
  if (std::ranges::count(slots, slot.name, &ReplicationSlot::name) > 0) {
    return make_error(ErrorCode::kDuplicateObject, R"(replication slot "{}" already exists)",
                      slot.name);
  }
  if (slots.size() >= kMaxReplicationSlotCount) {
    return make_error(ErrorCode::kConfigurationLimitExceeded, "all {} replication slots are in use",
                      kMaxReplicationSlotCount);
  }
  slot.history_id = get_history_id(transaction);
  return write_slot(transaction, slot);
}

Result<void> write_slot(Transaction& transaction, const ReplicationSlot& slot) {
  get_feed_state(transaction).is_used = true;
  return transaction.put(kReplicationSlotTree, slot.name, encode(slot));
}

Result<void> write_slot_position(Transaction& transaction, std::string_view name, Lsn lsn) {
  return transaction.write_derived(kSlotPositionTree, name, encode(lsn));
}

Result<void> erase_slot(Transaction& transaction, std::string_view name) {
  get_feed_state(transaction).is_used = true;
  TRY(transaction.erase(kReplicationSlotTree, name));
  TRY(transaction.erase(kSlotPositionTree, name));
  return {};
}

Result<void> store_current_slot_states(Transaction& transaction) {
  for (const auto& [name, encoding, slot] :
       TRY(list_stored_slots(transaction, ReadMode::kSnapshot))) {
    if (!slot) {
      TRY(erase_slot(transaction, name));
    } else if (encode(*slot) != encoding) {
      TRY(write_slot(transaction, *slot));
    }
  }
  return {};
}

}  // namespace quorate
