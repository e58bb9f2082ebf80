#include "sql/spill/memory_account.h"

namespace quorate {

Failure MemoryAccount::make_limit_error() const {
  Failure failure = make_error(
      ErrorCode::kOutOfMemory,
      "statement needs more than {} bytes of memory for data that cannot spill to temporary files",
      limits_.max_bytes);
  failure.value()->hint = "Process fewer rows, or raise work_mem.";
  return failure;
}

}  // namespace quorate
