#include "txn/row_watches.h"

#include <algorithm>

namespace quorate {
namespace {

std::vector<PageChange> list_changes(const AttemptRecords& attempt) {
  std::vector<PageChange> changes;
  changes.reserve(attempt.records.size());
  for (const Record& record : attempt.records) {
    changes.push_back({record.page, record.base_version, record.redo});
  }
  return changes;
}

// Returns the changes of this writer's undecided attempt that replaces the version of location.
std::vector<PageChange> list_undecided_changes(const Writer& writer, EntryLocation location) {
  std::vector<PageChange> changes;
  for (const UndecidedAccess& undecided :
       writer.get_pipeline().get_undecided().find_accesses(location.page)) {
    if (!undecided.is_write || undecided.page->base_version != location.version) continue;
    for (const PageAccess& access : undecided.attempt->pages) {
      if (access.kind == RecordKind::kWrite) {
        changes.push_back({access.page, access.base_version, access.redo});
      }
    }
    break;
  }
  return changes;
}

}  // namespace

RowWatch::RowWatch(RowWatchRegistry& registry, std::string_view key, EntryLocation location)
    : registry_(registry), key_(key), location_(location) {
  const MonitorScope lock = registry_.writer_.acquire_lock();
  registry_.watches_[location.page].push_back(this);
}

RowWatch::~RowWatch() {
  const MonitorScope lock = registry_.writer_.acquire_lock();
  if (!location_) return;
  const auto entry = registry_.watches_.find(location_->page);
  std::erase(entry->second, this);
  if (entry->second.empty()) registry_.watches_.erase(entry);
}

bool RowWatch::is_unused_until(EntryLocation target) const {
  const Writer& writer = registry_.writer_;
  const MonitorScope lock = writer.acquire_lock();
  if (!location_) return false;
  // The watch has passed target, so the vote will fail.
  const CommittedPage* const newest = writer.get_reader().find_version(target.page);
  if (newest != nullptr && newest->version > target.version) return true;
  std::optional<EntryLocation> location = location_;
  while (location && location != target) {
    location = follow_entry(*location, key_, list_undecided_changes(writer, *location));
  }
  return location.has_value();
}

void RowWatchRegistry::apply_attempt(const AttemptRecords& attempt) {
  if (watches_.empty()) return;
  std::vector<PageChange> changes;
  for (const Record& record : attempt.records) {
    const auto node = watches_.extract(record.page);
    if (!node) continue;
    if (changes.empty()) changes = list_changes(attempt);
    for (RowWatch* const watch : node.mapped()) {
      std::optional<EntryLocation>& location = watch->location_;
      if (location && record.base_version >= location->version) {
        location = follow_entry(*location, watch->key_, changes);
      }
      if (location) watches_[location->page].push_back(watch);
    }
  }
}

}  // namespace quorate
