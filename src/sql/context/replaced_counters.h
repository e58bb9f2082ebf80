#pragma once

// In PostgreSQL, nextval waits for an open transaction that has changed its sequence. Here it
// continues on the old counter, and a client can insert such a value after a new counter has
// started behind it. So an interactive transaction stores a marker beside the counter of each
// sequence that it changes. An explicit nextval or a setval of another session erases the marker,
// and the commit then fails if the new counter would repeat a value.

#include "base/result.h"
#include "sql/context/sequence_counter.h"

namespace quorate {

class SessionContext;

// Call after each schema change of an interactive transaction.
Result<void> mark_changed_sequences(SessionContext& context);

// Call before cover_concurrent_writes. A column default erases no marker, so a counter that starts
// behind the old one conflicts with the inserts into its tables instead.
Result<void> record_rewound_counters(SessionContext& context);

// Returns whether another session may have taken a value of sequence where PostgreSQL would have
// blocked it: after this transaction's change of the sequence, or of a table that uses it. newest
// is an independent transaction, and is_own_counter says that this session has stored its counter.
Result<bool> has_unblocked_rival(SessionContext& context, Transaction& newest,
                                 const SequenceSchema& sequence,
                                 const SequenceParameters& parameters, bool is_own_counter);

// Call before the commit. Fails with kSerializationFailure.
Result<void> check_replaced_counters(SessionContext& context);

// These ignore a marker of the transaction of context. transaction is an independent one.
Result<bool> has_foreign_marker(const SessionContext& context, Transaction& transaction,
                                const SequenceParameters& parameters);
Result<void> erase_foreign_marker(const SessionContext& context, Transaction& transaction,
                                  const SequenceParameters& parameters);

}  // namespace quorate
