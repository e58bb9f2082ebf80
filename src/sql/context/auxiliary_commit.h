#pragma once

#include "base/result.h"

namespace quorate {

// result is that of an independent transaction whose commit a client cannot observe. Its failure
// aborts the client's transaction, so kOutcomeUnknown becomes kUnavailable.
inline Result<void> convert_unknown_outcome(Result<void> result) {
  if (!result && result.error()->code == ErrorCode::kOutcomeUnknown) {
    return make_error(ErrorCode::kUnavailable,
                      "the statement has failed, because an internal commit that it needs did not "
                      "complete in time");
  }
  return result;
}

}  // namespace quorate
