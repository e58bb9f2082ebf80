#pragma once

#include <absl/functional/function_ref.h>

#include <stop_token>

#include "base/result.h"
#include "protocol/topology.h"

namespace quorate {

using SegmentTask = absl::FunctionRef<Result<void>(SegmentId, const std::stop_token&)>;
using ProgressMonitor = absl::FunctionRef<Result<void>(std::uint32_t finished_count)>;

// Calls task for each segment, on up to thread_count threads, and meanwhile calls monitor a few
// times a second. The first failure of either requests a stop, and is the result.
Result<void> process_segments(std::uint32_t segment_count, std::size_t thread_count,
                              SegmentTask task, ProgressMonitor monitor);

// Fails with kQueryCanceled after a stop request or an interrupt.
Result<void> check_for_stop(const std::stop_token& stop);

}  // namespace quorate
