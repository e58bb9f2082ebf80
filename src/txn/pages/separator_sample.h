#pragma once

#include <optional>

#include "txn/pages/page_transaction.h"

namespace quorate {

// Until the separators of a load are posted, a search follows the right link of each new leaf. So
// the load's own attempt posts evenly spaced ones, in the newest versions of the inner pages.
//
// Returns those writes, which may commit only together with load and share no page with it. Returns
// nothing if load has no long run of new leaves, or after any failure.
std::optional<PreparedAttempt> prepare_separator_sample(TransactionServices& services,
                                                        ClientFiber& fiber,
                                                        const PreparedAttempt& load);

}  // namespace quorate
