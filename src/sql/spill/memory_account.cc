#include "sql/spill/memory_account.h"

namespace quorate {
namespace {

// What a statement can still add while it spills: its last row, and the buffers of its files.
constexpr std::size_t kSpillingOverheadBytes = std::size_t{1} << 20U;

Failure add_hint(Failure failure, std::string_view hint) {
  failure.value()->hint = hint;
  return failure;
}

}  // namespace

Result<void> MemoryAccount::add_file_bytes(std::uint64_t byte_count) {
  root_.file_bytes_ += byte_count;
  if (root_.file_bytes_ <= limits_.max_file_bytes) return {};
  return make_error(ErrorCode::kConfigurationLimitExceeded,
                    "temporary file size exceeds temp_file_limit ({}kB)",
                    limits_.max_file_bytes / 1024);
}

Result<void> MemoryAccount::extend_reservation() {
  if (used_bytes_ > limits_.max_bytes) {
    return add_hint(make_error(ErrorCode::kOutOfMemory,
                               "statement needs more than {} bytes of memory for data that cannot "
                               "spill to temporary files",
                               limits_.max_bytes),
                    "Process fewer rows, or raise work_mem.");
  }
  MemoryPool* const pool = limits_.pool;
  if (pool == nullptr) return {};
  if (reserved_bytes_ <= get_spill_threshold()) granted_bytes_ = reserved_bytes_;
  const std::size_t total_bytes = pool->reserve_bytes(used_bytes_ - reserved_bytes_);
  reserved_bytes_ = used_bytes_;
  pool_threshold_bytes_ = pool->get_spill_threshold();
  const bool is_unspillable = used_bytes_ > granted_bytes_ + kSpillingOverheadBytes;
  if (total_bytes <= (is_unspillable ? pool->get_unspillable_limit() : pool->get_limit()))
    return {};
  return add_hint(
      make_error(ErrorCode::kOutOfMemory,
                 "statement needs {} bytes of memory, and the other statements of this "
                 "writer hold {} of its {} bytes",
                 used_bytes_, total_bytes - used_bytes_, pool->get_limit()),
      "Retry later, process fewer rows, or raise writer_work_mem_mb in the cluster file.");
}

void MemoryAccount::shrink_reservation() {
  const std::size_t kept_bytes = used_bytes_ - std::min(used_bytes_, kMaxUnreservedBytes / 2);
  limits_.pool->release_bytes(reserved_bytes_ - kept_bytes);
  reserved_bytes_ = kept_bytes;
  granted_bytes_ = std::min(granted_bytes_, kept_bytes);
  if (kept_bytes == 0) pool_threshold_bytes_ = kNoThreshold;
}

}  // namespace quorate
