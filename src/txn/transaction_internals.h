#pragma once

// What the code of this layer can reach through a Transaction of the Engine, or a
// TransactionWrapper of one.

#include <absl/functional/function_ref.h>

#include "txn/transaction.h"

namespace quorate {

class PageTransaction;
class ReadView;
struct TransactionServices;

PageTransaction& get_page_transaction(Transaction& transaction);

TransactionServices& get_services(Transaction& transaction);

// Calls read_view, which can suspend, with the view of the transaction's snapshot.
Result<bool> read_snapshot(Transaction& transaction,
                           absl::FunctionRef<Result<bool>(ReadView&)> read_view);

// Returns whether transaction is interactive, and can buffer byte_count further bytes of writes.
// They then do not count towards its limit. Call just before its commit.
bool try_extend_write_buffer(Transaction& transaction, std::size_t byte_count);

// Makes an interactive READ COMMITTED transaction treat its statements of StatementKind::kWrite as
// reads, so that the next one gets a new snapshot. Requires that it has no cursor. Returns false,
// and changes nothing, if it has written or locked a key, is stale, or is on private pages.
bool try_resume_snapshot_renewal(Transaction& transaction);

}  // namespace quorate
