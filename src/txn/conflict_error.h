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

// Returns whether a failure with code can depend on the data that the transaction has read.
inline bool is_data_error(ErrorCode code) {
  return code != ErrorCode::kSerializationFailure && code != ErrorCode::kUnavailable &&
         code != ErrorCode::kSnapshotTooOld && code != ErrorCode::kQueryCanceled &&
         code != ErrorCode::kAdminShutdown;
}

}  // namespace quorate
