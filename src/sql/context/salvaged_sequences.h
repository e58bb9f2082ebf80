#pragma once

#include "base/result.h"

namespace quorate {

class CatalogCache;
class TransactionRunner;

// A salvage can keep a row whose value a client has carried over from another writer, and lose the
// reservation of that value. This advances every sequence beyond such reservations, once for each
// salvage. One that is too short for that refuses nextval until a setval. Call before a session
// uses any sequence, and after runner.synchronize.
Result<void> advance_salvaged_sequences(TransactionRunner& runner, CatalogCache& catalogs);

}  // namespace quorate
