#include "sql/replication/slot_session.h"

#include <absl/strings/ascii.h>

#include "sql/context/auxiliary_commit.h"
#include "sql/ddl/publications.h"
#include "sql/plan/privileges.h"
#include "sql/replication/full_recording.h"
#include "sql/replication/output_plugin.h"
#include "txn/conflict_error.h"
#include "txn/feed/feed_batches.h"
#include "writer/schema_tracker.h"

namespace quorate {
namespace {

constexpr Duration kDropPollInterval = std::chrono::milliseconds(50);
// A client may have changed the slot through another writer.
const TransactionOptions kStrong{.is_strong = true};

Result<void> check_slot_name(std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_islower(character) || absl::ascii_isdigit(character) || character == '_';
  };
  if (!name.empty() && name.size() <= kMaxNameBytes && std::ranges::all_of(name, is_allowed))
    return {};
  return make_error(
      ErrorCode::kInvalidName,
      R"(replication slot name "{}" must have 1 to {} lower case letters, digits and underscores)",
      name, kMaxNameBytes);
}

SlotOwner make_owner(const SessionContext& context, const FeedState::OwnerToken& token) {
  return {context.shared.transaction_manager.get_writer_epoch(), token.get_number(),
          context.process_id};
}

SlotSession& get_slot_session(SessionContext& context, Transaction& transaction) {
  if (!context.slot_session)
    context.slot_session = std::make_shared<SlotSession>(get_feed_state(transaction));
  return *context.slot_session;
}

// Returns a slot that no other session owns.
Result<ReplicationSlot> read_unused_slot(const SessionContext& context, Transaction& transaction,
                                         const std::string& name) {
  std::optional<ReplicationSlot> slot = TRY(find_slot(transaction, name));
  if (!slot)
    return make_error(ErrorCode::kUndefinedObject, R"(replication slot "{}" does not exist)", name);
  if (!slot->owner ||
      (context.slot_session && slot->owner == make_owner(context, context.slot_session->token))) {
    return std::move(*slot);
  }
  return make_error(ErrorCode::kObjectInUse,
                    R"(replication slot "{}" is active for PID {} on writer {})", name,
                    slot->owner->process_id, slot->owner->writer_epoch.slot);
}

Result<void> check_valid(const ReplicationSlot& slot) {
  constexpr auto kDetails = std::to_array<const char*>({
      "",
      "The slot was invalidated, because its lag exceeded max_slot_lag_mb.",
      "The slot was invalidated, because it lagged while a storage node had less than "
      "disk_reserve_mb free.",
      "The slot was invalidated by a restore or a forced restart, after which the database can "
      "lack changes that the consumer has received.",
  });
  if (slot.is_valid()) return {};
  return Failure(
      Error({.code = ErrorCode::kObjectNotInPrerequisiteState,
             .message = fmt::format(R"(can no longer access replication slot "{}")", slot.name),
             .detail = kDetails.at(static_cast<std::size_t>(slot.invalidation)),
             .hint = "Drop the slot, create it again, and repeat the initial copy."}));
}

Result<std::vector<ObjectId>> list_published_versions(SessionContext& context,
                                                      Transaction& snapshot) {
  const std::shared_ptr<const Catalog> catalog = TRY(context.shared.catalogs.get_catalog(snapshot));
  std::vector<ObjectId> ids;
  for (const TableSchema* table : catalog->list_objects<TableSchema>()) {
    if (table->published_table_id != 0) ids.push_back(table->published_table_id);
  }
  return ids;
}

// A creation that is certain to fail must not start the recording, which is a schema change.
Result<void> check_new_slot(SessionContext& context, const ReplicationSlot& slot) {
  TRY(check_slot_name(slot.name));
  TRY(check_plugin_name(slot.plugin_name));
  if (!needs_full_recording(slot)) return {};
  const std::unique_ptr<Transaction> snapshot = TRY(context.independent_runner->begin(kStrong));
  if (!TRY(find_slot(*snapshot, slot.name))) return {};
  return make_error(ErrorCode::kDuplicateObject, R"(replication slot "{}" already exists)",
                    slot.name);
}

// Returns nullopt if another batch has been appended since snapshot, or if snapshot has other
// versions than recorded_versions.
Result<std::optional<CreatedSlot>> try_create_slot(SessionContext& context,
                                                   Transaction& transaction, Transaction& snapshot,
                                                   const std::vector<ObjectId>& recorded_versions,
                                                   ReplicationSlot slot) {
  if (TRY(list_published_versions(context, snapshot)) != recorded_versions) return std::nullopt;
  const auto catalog = TRY(context.shared.catalogs.get_catalog(snapshot));
  const ObjectOption* const recording = find_full_recording(*catalog);
  // The drop of another slot may have ended the recording.
  if (needs_full_recording(slot) &&
      (recording == nullptr ||
       !TRY(validate_full_recording(context, transaction, recording->id)))) {
    return std::nullopt;
  }
  const PendingBatch batch = TRY(collect_pending_batch(snapshot));
  if (!TRY(try_append_batch(transaction, batch))) return std::nullopt;
  slot.confirmed_lsn = batch.end_lsn;
  TRY(insert_slot(transaction, std::move(slot)));
  return CreatedSlot{batch.end_lsn, snapshot.export_snapshot()};
}

Result<CreatedSlot> retry_slot_creation(SessionContext& context, ReplicationSlot slot) {
  TransactionRunner& runner = *context.independent_runner;
  // Those for which every writer is known to record changes.
  std::vector<ObjectId> recorded_versions;
  for (;; wait_after_lost_batch()) {
    if (needs_full_recording(slot)) TRY(start_full_recording(context));
    std::unique_ptr<Transaction> snapshot = TRY(runner.begin(kStrong));
    if (slot.is_temporary)
      slot.owner = make_owner(context, get_slot_session(context, *snapshot).token);
    std::vector<ObjectId> versions = TRY(list_published_versions(context, *snapshot));
    snapshot.reset();
    if (versions == recorded_versions) {
      std::optional<CreatedSlot> created;
      TRY(run_batch_transaction(
          runner, [&](Transaction& transaction, Transaction& batch_snapshot) -> Result<void> {
            created = TRY(try_create_slot(context, transaction, batch_snapshot, versions, slot));
            return {};
          }));
      if (!created) continue;
      return std::move(*created);
    }
    // G4: a writer that has yet to apply a publication can still commit without a record.
    TRY(convert_unknown_outcome(runner.run_one_shot({}, [](Transaction& transaction) {
      transaction.mark_schema_change(kUnversionedBarrierTree);
      return Result<void>();
    })));
    recorded_versions = std::move(versions);
  }
}

}  // namespace

Result<void> check_replication_privilege(const SessionContext& context) {
  const auto* role = context.catalog->find_object<RoleSchema>(context.role_id);
  if (is_superuser(*context.catalog, context.role_id) || (role != nullptr && role->can_replicate))
    return {};
  return make_error(ErrorCode::kInsufficientPrivilege,
                    "permission denied: replication requires a superuser or a REPLICATION role");
}

Result<void> prepare_slot_creation(SessionContext& context, const ReplicationSlot& slot) {
  // The repetition reports an invalid slot.
  if (!needs_full_recording(slot) || !check_new_slot(context, slot)) return {};
  get_slot_session(context, *TRY(context.independent_runner->begin({}))).may_have_unused_recording =
      true;
  TRY(start_full_recording(context));
  return {};
}

Result<CreatedSlot> create_slot(SessionContext& context, ReplicationSlot slot) {
  TRY(check_new_slot(context, slot));
  const bool starts_recording = needs_full_recording(slot);
  Result<CreatedSlot> created = retry_slot_creation(context, std::move(slot));
  if (!created && starts_recording) end_unused_full_recording(context);
  return created;
}

Result<void> drop_slot(SessionContext& context, const std::string& name, bool waits) {
  static_cast<void>(close_slot_cursor(context, name, 0));
  for (;; sleep_fiber(kDropPollInterval)) {
    Result<void> result = context.independent_runner->run_one_shot(
        kStrong, [&](Transaction& transaction) -> Result<void> {
          get_slot_session(context, transaction);
          TRY(read_unused_slot(context, transaction, name));
          return erase_slot(transaction, name);
        });
    if (result && context.transaction == nullptr) {
      end_unused_full_recording(context);
    } else if (result) {
      // That schema change would fail a transaction that has copied the slot's last changes.
      context.slot_session->may_have_unused_recording = true;
    }
    if (result || !waits || result.error()->code != ErrorCode::kObjectInUse) return result;
  }
}

Result<SlotLease> SlotLease::acquire_slot(SessionContext& context, const std::string& name) {
  SlotLease lease(context);
  TRY(convert_unknown_outcome(context.independent_runner->run_one_shot(
      kStrong, [&](Transaction& transaction) -> Result<void> {
        get_slot_session(context, transaction);
        lease.token_ = std::make_unique<FeedState::OwnerToken>(get_feed_state(transaction));
        lease.slot_ = TRY(read_unused_slot(context, transaction, name));
        TRY(check_valid(lease.slot_));
        if (!lease.slot_.is_temporary) lease.slot_.owner = make_owner(context, *lease.token_);
        return write_slot(transaction, lease.slot_);
      })));
  return lease;
}

Result<ReplicationSlot> SlotLease::read_owned_slot(Transaction& transaction) const {
  std::optional<ReplicationSlot> slot = TRY(find_slot(transaction, slot_.name));
  if (!slot || slot->owner != slot_.owner) {
    return make_error(ErrorCode::kUnavailable,
                      R"(replication slot "{}" was released, because this writer lost its epoch)",
                      slot_.name);
  }
  TRY(check_valid(*slot));
  return std::move(*slot);
}

Result<void> SlotLease::store_position(Lsn confirmed_lsn, const ConsumerStatus& consumer) const {
  return context_->independent_runner->run_one_shot(
      {}, [&](Transaction& transaction) -> Result<void> {
        ReplicationSlot slot = TRY(read_owned_slot(transaction));
        slot.confirmed_lsn = std::max(slot.confirmed_lsn, confirmed_lsn);
        slot.consumer = consumer;
        return write_slot(transaction, slot);
      });
}

Result<void> SlotLease::release_slot(Lsn confirmed_lsn) const {
  return context_->shared.transaction_manager.create_runner()->run_one_shot(
      {}, [&](Transaction& transaction) -> Result<void> {
        ReplicationSlot slot = TRY(read_owned_slot(transaction));
        slot.confirmed_lsn = std::max(slot.confirmed_lsn, confirmed_lsn);
        slot.consumer.reset();
        if (!slot.is_temporary) slot.owner.reset();
        return write_slot(transaction, slot);
      });
}

SlotPositions::SlotPositions(const SessionContext& context) {
  if (!context.slot_session) return;
  for (const auto& [name, cursor] : context.slot_session->cursors) {
    lsns_.emplace(name, cursor.lsn);
  }
}

Lsn SlotPositions::get_lsn(const SlotCursor& cursor) const {
  const ReplicationSlot& slot = cursor.lease.get_slot();
  const auto entry = lsns_.find(slot.name);
  return std::max(slot.confirmed_lsn, entry == lsns_.end() ? Lsn{0} : entry->second);
}

void SlotPositions::record_portal_fetch(SessionContext& context,
                                        std::uint64_t creation_index) const {
  if (!context.slot_session) return;
  for (auto& [name, cursor] : context.slot_session->cursors) {
    if (const Lsn lsn = get_lsn(cursor); lsn < cursor.lsn)
      cursor.portal_consumptions.push_back({creation_index, lsn, cursor.lsn});
  }
}

Result<void> use_slot_cursor(SessionContext& context, const std::string& name,
                             absl::FunctionRef<Result<void>(SlotCursor&)> function) {
  if (context.slot_session) {
    std::map<std::string, SlotCursor>& cursors = context.slot_session->cursors;
    if (const auto entry = cursors.find(name); entry != cursors.end())
      return function(entry->second);
  }
  SlotCursor cursor{.lease = TRY(SlotLease::acquire_slot(context, name))};
  cursor.lsn = cursor.lease.get_slot().confirmed_lsn;
  Result<void> result = function(cursor);
  if (cursor.lsn != cursor.lease.get_slot().confirmed_lsn) {
    context.slot_session->cursors.emplace(name, std::move(cursor));
    return result;
  }
  Result<void> release = convert_unknown_outcome(cursor.lease.release_slot(0));
  return result ? release : result;
}

Result<void> close_slot_cursor(SessionContext& context, const std::string& name,
                               Lsn confirmed_lsn) {
  if (!context.slot_session) return {};
  const auto entry = context.slot_session->cursors.extract(name);
  return entry ? entry.mapped().lease.release_slot(confirmed_lsn) : Result<void>();
}

Result<void> prepare_slot_commit(SessionContext& context) {
  if (!context.slot_session) return {};
  const TransactionManager& manager = context.shared.transaction_manager;
  const ExecutionState& execution = context.transaction_state.execution;
  for (auto& [name, cursor] : context.slot_session->cursors) {
    // Only the end of its epoch takes a slot from an owner, and no commit outlasts that epoch.
    const std::optional<SlotOwner>& owner = cursor.lease.get_slot().owner;
    if (!owner || owner->writer_epoch != manager.get_writer_epoch() ||
        manager.has_ended(owner->writer_epoch)) {
      return make_conflict_error(fmt::format(R"(the loss of replication slot "{}")", name));
    }
    cursor.is_in_commit = execution.has_writing_statement || execution.notifications != nullptr;
    if (cursor.is_in_commit)
      TRY(write_slot_position(context.get_shared_transaction(), name, cursor.lsn));
  }
  return {};
}

void close_slot_cursors(SessionContext& context, bool stores_positions) {
  if (!context.slot_session) return;
  for (const auto& [name, cursor] : std::exchange(context.slot_session->cursors, {})) {
    const Result<void> result = cursor.lease.release_slot(stores_positions ? cursor.lsn : 0);
    if (result || !stores_positions || cursor.is_in_commit) continue;
    context.add_warning(ErrorCode::kWarning,
                        fmt::format(R"(replication slot "{}" may repeat changes, because its )"
                                    "position could not be stored: {}",
                                    name, result.error()->message));
  }
  if (std::exchange(context.slot_session->may_have_unused_recording, false))
    end_unused_full_recording(context);
}

std::optional<std::string_view> get_invalidation_name(const ReplicationSlot& slot) {
  if (slot.is_valid()) return std::nullopt;
  return slot.invalidation == SlotInvalidation::kOtherHistory ? "history_changed" : "wal_removed";
}

}  // namespace quorate
