#pragma once

// One session's use of replication slots. Every change is an independent transaction, which a
// rollback of the session's own does not undo. See SlotCursor for the position.

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sql/context/session_context.h"
#include "txn/feed/replication_slots.h"

namespace quorate {

// Fails unless the role is a superuser or has REPLICATION.
Result<void> check_replication_privilege(const SessionContext& context);

struct CreatedSlot {
  Lsn consistent_lsn = 0;
  // Has exactly the changes up to consistent_lsn.
  std::shared_ptr<const OpenSnapshot> snapshot;
};

// Call in an execution that will be repeated to create slot. Makes the schema change that the
// creation needs, so that it precedes the snapshot of the repetition.
Result<void> prepare_slot_creation(SessionContext& context, const ReplicationSlot& slot);

// Takes the name, plugin_name and is_temporary of slot.
Result<CreatedSlot> create_slot(SessionContext& context, ReplicationSlot slot);

// Fails with kObjectInUse if another session owns the slot, unless waits is set.
Result<void> drop_slot(SessionContext& context, const std::string& name, bool waits);

// The exclusive use of one valid slot. Without a call of release_slot, the slot is released in the
// background after the destruction.
class SlotLease {
 public:
  // Fails with kUndefinedObject, kObjectInUse or kObjectNotInPrerequisiteState.
  static Result<SlotLease> acquire_slot(SessionContext& context, const std::string& name);

  // As it was acquired.
  [[nodiscard]] const ReplicationSlot& get_slot() const { return slot_; }

  // Fails if the slot has been invalidated or has another owner at the snapshot of transaction.
  Result<ReplicationSlot> read_owned_slot(Transaction& transaction) const;

  // Neither moves the position back. confirmed_lsn must not be beyond the end of the feed.
  Result<void> store_position(Lsn confirmed_lsn, const ConsumerStatus& consumer) const;
  // Works although the session has been interrupted.
  Result<void> release_slot(Lsn confirmed_lsn) const;

 private:
  explicit SlotLease(SessionContext& context) : context_(&context) {}

  SessionContext* context_;
  // Unused for a temporary slot, which its SlotSession owns throughout.
  std::unique_ptr<FeedState::OwnerToken> token_;
  ReplicationSlot slot_;
};

// The changes that one fetch has consumed. Its portal can return them in later fetches.
struct PortalConsumption {
  std::uint64_t portal_creation_index = 0;
  Lsn begin_lsn = 0;
  Lsn end_lsn = 0;
};

// A slot that SQL functions of the open transaction use.
struct SlotCursor {
  SlotLease lease;
  // Where the next function continues. It is not stored yet, because the transaction can still fail
  // with kSerializationFailure, and its retry needs the same changes.
  Lsn lsn = 0;
  // The commit of the transaction includes lsn.
  bool is_in_commit = false;
  // In chronological order.
  std::vector<PortalConsumption> portal_consumptions;
};

// The positions of a session's slot cursors at one time.
class SlotPositions {
 public:
  SlotPositions() = default;
  explicit SlotPositions(const SessionContext& context);

  // For a cursor that was opened later, returns its initial position.
  [[nodiscard]] Lsn get_lsn(const SlotCursor& cursor) const;

  // Attributes each later move of a cursor to a fetch from the portal with that creation_index.
  void record_portal_fetch(SessionContext& context, std::uint64_t creation_index) const;

 private:
  // By slot name.
  std::map<std::string, Lsn> lsns_;
};

class SlotSession {
 public:
  explicit SlotSession(FeedState& state) : token(state) {}

  // Keeps the temporary slots of the session.
  const FeedState::OwnerToken token;
  // By slot name.
  std::map<std::string, SlotCursor> cursors;
  // The open transaction has dropped or prepared a slot, so its end calls
  // end_unused_full_recording.
  bool may_have_unused_recording = false;
};

// Calls function with the cursor of the slot. If the cursor has moved, the session owns the slot
// until close_slot_cursors. Otherwise the slot is released at once.
Result<void> use_slot_cursor(SessionContext& context, const std::string& name,
                             absl::FunctionRef<Result<void>(SlotCursor&)> function);

// Releases the slot if the session has a cursor of it, and stores confirmed_lsn unless that is
// older.
Result<void> close_slot_cursor(SessionContext& context, const std::string& name, Lsn confirmed_lsn);

// G6: call before the commit. Fails with kSerializationFailure if the slot of a cursor may have
// another owner by now. If the transaction writes, adds the positions to its writes.
Result<void> prepare_slot_commit(SessionContext& context);

// Call at the end of a transaction. Releases the slots of all cursors. A position that cannot be
// stored gives a warning.
void close_slot_cursors(SessionContext& context, bool stores_positions);

// Returns the value of pg_replication_slots.invalidation_reason, or nullopt for a valid slot.
[[nodiscard]] std::optional<std::string_view> get_invalidation_name(const ReplicationSlot& slot);

}  // namespace quorate
