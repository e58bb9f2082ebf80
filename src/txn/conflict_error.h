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

// Ends an execution so that it starts over. Only the code that repeats the execution may handle
// it. It is outside the range of pack_sqlstate, so SQL can neither raise nor catch it.
inline constexpr ErrorCode kRestartRequested{std::uint64_t{1} << 63U};

inline Failure make_restart_error(std::string_view cause) {
  return make_error(kRestartRequested, "{}", cause);
}

// Returns whether a failure with code can depend on the data that the transaction has read.
inline bool is_data_error(ErrorCode code) {
  return code != kRestartRequested && code != ErrorCode::kSerializationFailure &&
         code != ErrorCode::kUnavailable && code != ErrorCode::kSnapshotTooOld &&
         code != ErrorCode::kQueryCanceled && code != ErrorCode::kAdminShutdown;
}

}  // namespace quorate
