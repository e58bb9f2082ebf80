#pragma once

// test_decoding needs no publication, so while it has a slot, every table records its changes.
// Starting and ending that are schema changes, each in an independent transaction.

#include "sql/context/session_context.h"
#include "txn/feed/replication_slots.h"

namespace quorate {

[[nodiscard]] bool needs_full_recording(const ReplicationSlot& slot);

// Returns whether the recording that an earlier find_full_recording showed as option_id has not
// ended since. The commit of transaction validates the result.
Result<bool> validate_full_recording(SessionContext& context, Transaction& transaction,
                                     ObjectId option_id);

// Returns false if the recording was already on.
Result<bool> start_full_recording(SessionContext& context);

// Ends the recording unless a valid slot needs it. A failure gives a warning.
void end_unused_full_recording(SessionContext& context);

}  // namespace quorate
