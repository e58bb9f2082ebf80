#pragma once

#include <string_view>

#include "base/result.h"

namespace quorate {

inline Failure make_conflict_error(std::string_view cause) {
  Failure error =
      make_error(ErrorCode::kSerializationFailure, "could not serialize access due to {}", cause);
  error.value()->hint = "Nothing was written. Retry the transaction.";
  return error;
}

}  // namespace quorate
