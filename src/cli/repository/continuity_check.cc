#include "cli/repository/continuity_check.h"

#include "protocol/log_history.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxPageCount = std::size_t{1} << 22U;

bool can_follow(const EntryHeader& previous, const EntryHeader& header) {
  if (header.kind != EntryKind::kCommit) return header.position.epoch > previous.position.epoch;
  return header.position.epoch == previous.position.epoch &&
         previous.kind != EntryKind::kCloseMarker &&
         header.low_water_mark >= previous.low_water_mark &&
         header.dependencies.includes(previous.dependencies);
}

}  // namespace

bool ContinuityCheck::accept_entry(const EntryHeader& previous, const LogEntry& entry) {
  if (get_epoch_id(entry.header.low_water_mark) != 0 && versions_.empty()) return true;
  if (versions_.size() > kMaxPageCount) versions_.clear();
  bool is_continuous = can_follow(previous, entry.header);
  for_each_attempt(entry.attempts, [&](const AttemptRecords& attempt) {
    for (const Record& record : attempt.records) {
      PageVersion& version = versions_.try_emplace(record.page, record.base_version).first->second;
      is_continuous &= version++ == record.base_version;
    }
  });
  return is_continuous;
}

}  // namespace quorate
