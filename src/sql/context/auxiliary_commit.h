#pragma once

#include "base/result.h"

namespace quorate {

// result is that of an independent transaction whose commit a client cannot observe. Its failure
// aborts the client's transaction, so kOutcomeUnknown becomes kUnavailable.
inline Result<void> convert_unknown_outcome(Result<void> result) {
  if (!result && result.error()->code == ErrorCode::kOutcomeUnknown) {
    result.error()->code = ErrorCode::kUnavailable;
  }
  return result;
}

}  // namespace quorate
