#pragma once

#include "protocol/log_entry.h"

namespace quorate {

// Returns false only if record does not create a commit marker (F1). The commit of a transaction
// that has spilled a page creates one, as a new leaf with the empty key.
bool may_create_commit_marker(const Record& record);

}  // namespace quorate
