#include "storage/repair/replica_lag.h"

namespace quorate {
namespace {

// The rest of the retention is for what the writers send before they have reacted.
constexpr std::size_t kRetentionDivisor = 4;

}  // namespace

bool has_lagging_peer(const LogStore& logs, const ClusterProgress& progress,
                      const StorageOptions& options) {
  const std::size_t max_bytes = options.log_retention_bytes / kRetentionDivisor;
  if (logs.get_bytes() <= max_bytes) return false;
  Snapshot bases;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (const CommitLog* const log = logs.find_entries(slot))
      bases[slot] = log->get_base().position.index;
  }
  const Snapshot applied = progress.get_entries_applied_by_followers(bases);
  std::size_t byte_count = 0;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    const CommitLog* const log = logs.find_entries(slot);
    if (log == nullptr || applied[slot] >= log->get_chosen().index) continue;
    byte_count += log->measure_entries(applied[slot], SIZE_MAX, /*includes_unchosen=*/false);
  }
  return byte_count > max_bytes;
}

}  // namespace quorate
