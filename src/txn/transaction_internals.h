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

}  // namespace quorate
