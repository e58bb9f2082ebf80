#include "txn/locks/row_watches.h"

#include <algorithm>

namespace quorate {

RowWatch::RowWatch(RowWatchRegistry& registry, std::string_view key, EntryLocation location)
    : registry_(registry), key_(key), start_(location), trace_{.location = location} {
  const MonitorScope lock = registry_.writer_.acquire_lock();
  registry_.watches_[location.page].push_back(this);
}

RowWatch::~RowWatch() {
  const MonitorScope lock = registry_.writer_.acquire_lock();
  if (!trace_.location) return;
  const auto entry = registry_.watches_.find(trace_.location->page);
  std::erase(entry->second, this);
  if (entry->second.empty()) registry_.watches_.erase(entry);
}

bool RowWatch::is_unused_until(EntryLocation target, ReadMode lock_mode) const {
  const EntryUse max_use =
      lock_mode == ReadMode::kExclusive ? EntryUse::kNone : EntryUse::kSharedLock;
  const Writer& writer = registry_.writer_;
  const MonitorScope lock = writer.acquire_lock();
  if (trace_.use > max_use) return false;
  // The watch has passed target, so the vote will fail.
  const CommittedPage* const newest = writer.get_reader().find_version(target.page);
  if (newest != nullptr && newest->version > target.version) return true;
  return trace_until(trace_, target) <= max_use;
}

EntryUse RowWatch::find_earlier_use(EntryLocation origin) const {
  const MonitorScope lock = registry_.writer_.acquire_lock();
  return trace_until({.location = origin}, start_);
}

EntryUse RowWatch::trace_until(EntryTrace trace, EntryLocation target) const {
  for (std::size_t count = 0; trace.location && trace.location != target; ++count) {
    if (count == RedoHistory::kMaxTracedVersionCount) return EntryUse::kUnknown;
    const EntryLocation location = *trace.location;
    trace = follow_entry(location, trace.use, key_,
                         registry_.history_.find_changes(location.page, location.version));
  }
  return trace.use;
}

void RowWatchRegistry::apply_attempt(const AttemptRecords& attempt) {
  if (watches_.empty()) return;
  std::vector<PageChange> changes;
  for (const Record& record : attempt.records) {
    const auto node = watches_.extract(record.page);
    if (!node) continue;
    if (changes.empty()) changes = list_page_changes(attempt);
    for (RowWatch* const watch : node.mapped()) {
      EntryTrace& trace = watch->trace_;
      if (trace.location && record.base_version >= trace.location->version) {
        trace = follow_entry(*trace.location, trace.use, watch->key_, changes);
      }
      if (trace.location) watches_[trace.location->page].push_back(watch);
    }
  }
}

}  // namespace quorate
