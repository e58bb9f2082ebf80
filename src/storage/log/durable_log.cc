#include "storage/log/durable_log.h"

#include <spdlog/spdlog.h>

#include <limits>
#include <utility>

#include "base/probe.h"

namespace quorate {

void ReplayedLog::apply(LogStateRecord record) {
  entries.erase(entries.upper_bound(record.last_index), entries.end());
  entries.erase(entries.begin(), entries.upper_bound(record.base.position.index));
  may_lack_state = false;
  // An empty state was written by a start that had met the gap.
  if (entries.upper_bound(rewritten_index) == entries.end() || record.is_empty) {
    may_lack_last_entry = false;
  }
  state = std::move(record);
  epochs.clear();
  if (state.slot == kRegistrySlot) registry.merge(make_unknown_registry());
}

void ReplayedLog::apply(const EpochStartsRecord& record) {
  // A replica that skipped entries also listed its unchosen markers, so no range claims an entry.
  for (const auto& [epoch, index] : record.positions) {
    epochs.push_back({.epoch = epoch, .first_index = index});
  }
}

void ReplayedLog::apply(LogEntryRecord record) {
  state.last_index = record.entry.header.position.index;
  entries.erase(entries.lower_bound(state.last_index), entries.end());
  entries.emplace(state.last_index, std::move(record));
  may_lack_last_entry = false;
}

void ReplayedLog::apply(RewrittenEntryRecord record) {
  const LogIndex index = record.original.entry.header.position.index;
  rewritten_index = std::max(rewritten_index, index);
  entries.insert_or_assign(index, std::move(record.original));
}

bool ReplayedLog::drop_disconnected_entries() {
  LogPosition last = state.base.position;
  for (const auto& [index, record] : entries) {
    if (record.previous != last) break;
    last = record.entry.header.position;
  }
  entries.erase(entries.upper_bound(last.index), entries.end());
  return last.index == state.last_index && !may_lack_state && !may_lack_last_entry;
}

MembershipVersion ReplayedLog::get_latest_version() const {
  MembershipVersion version = std::max({state.assignment_version, state.base.membership_version,
                                        std::ranges::max(state.incarnations).assignment_version});
  for (const auto& [index, record] : entries) {
    version = std::max(version, record.entry.header.membership_version);
  }
  return version;
}

DurableLog::DurableLog(Slot slot, WriteAheadLog& wal, ReplayedLog replayed)
    : slot_(slot),
      wal_(wal),
      assignment_version_(replayed.state.assignment_version),
      is_empty_(replayed.state.is_empty),
      promised_epoch_(replayed.state.promised_epoch),
      incarnations_(replayed.state.incarnations),
      registry_(replayed.registry) {
  log_.skip_through(replayed.state.base, {.epochs = std::move(replayed.epochs)});
  // The promise shows that the log was used, even if damage has disconnected all its entries.
  for (const auto& [index, record] : replayed.entries) {
    promised_epoch_ = std::max(promised_epoch_, record.entry.header.position.epoch);
  }
  if (!replayed.drop_disconnected_entries()) {
    PROBE("log.found_damaged_wal");
    spdlog::error("log {}: the WAL is damaged after entry {}, so this replica counts as lost", slot,
                  log_.get_last().index + replayed.entries.size());
    is_empty_ = true;
  }
  for (auto& [index, record] : replayed.entries) {
    append_in_memory(std::move(record.entry));
  }
}

LogStatus DurableLog::get_status() const {
  return {.slot = slot_,
          .incarnations = incarnations_,
          .promised_epoch = promised_epoch_,
          .last = log_.get_last(),
          .chosen = log_.get_chosen()};
}

void DurableLog::raise_promise(Epoch epoch) {
  if (epoch <= promised_epoch_) return;
  promised_epoch_ = epoch;
  write_state();
}

void DurableLog::learn_incarnations(const Incarnations& incarnations) {
  const Incarnations previous = incarnations_;
  merge_incarnations(incarnations_, incarnations);
  if (incarnations_ != previous) write_state();
}

void DurableLog::merge_registry(const EpochRegistry& registry) {
  if (slot_ != kRegistrySlot) return;
  const EpochRegistry previous = registry_;
  registry_.merge(registry);
  if (registry_ != previous) write_state();
}

void DurableLog::mark_non_empty() {
  is_empty_ = false;
  write_state();
}

void DurableLog::append(LogEntry entry) {
  const LogPosition previous = log_.get_header(entry.header.position.index - 1).position;
  WalRecord record = LogEntryRecord{.slot = slot_, .previous = previous, .entry = std::move(entry)};
  wal_.append(record);
  append_in_memory(std::move(std::get<LogEntryRecord>(record).entry));
}

void DurableLog::append_in_memory(LogEntry entry) {
  promised_epoch_ = std::max(promised_epoch_, entry.header.position.epoch);
  // A writer applies only chosen entries, its own included.
  const LogIndex chosen_index = entry.header.dependencies[slot_];
  log_.append(std::move(entry));
  if (chosen_index > log_.get_chosen().index) {
    log_.mark_chosen(log_.get_header(chosen_index).position);
  }
}

void DurableLog::skip_through(const EntryHeader& header, LogHistory history) {
  promised_epoch_ = std::max(promised_epoch_, header.position.epoch);
  log_.skip_through(header, std::move(history));
  write_state();
}

void DurableLog::erase_discarded_entries(const ForcedRestart& restart) {
  while (restart.discards_entry(slot_, log_.get_last())) {
    log_.erase_entries_after(log_.get_last().index - 1);
  }
  write_state();
}

void DurableLog::write_state() {
  wal_.append(WalRecord(make_state_record()));
  wal_.append(WalRecord(EpochRangesRecord{slot_, log_.get_history().epochs}));
  if (slot_ == kRegistrySlot) wal_.append(WalRecord(EpochRegistryRecord{.registry = registry_}));
}

LogIndex DurableLog::rewrite_entries(LogIndex after_index, std::size_t byte_limit) {
  LogPosition last = log_.get_header(after_index).position;
  for (LogEntry& entry : log_.read_entries(after_index, byte_limit, /*includes_unchosen=*/false)) {
    const LogPosition previous = std::exchange(last, entry.header.position);
    wal_.append(WalRecord(RewrittenEntryRecord{{slot_, previous, std::move(entry)}}));
  }
  return last.index;
}

LogStateRecord DurableLog::make_state_record() const {
  return {.slot = slot_,
          .assignment_version = assignment_version_,
          .is_empty = is_empty_,
          .promised_epoch = promised_epoch_,
          .incarnations = incarnations_,
          .base = log_.get_base(),
          .last_index = log_.get_last().index};
}

ReplayedLog DurableLog::copy_records() const {
  ReplayedLog copy{
      .state = make_state_record(), .epochs = log_.get_history().epochs, .registry = registry_};
  LogPosition previous = log_.get_base().position;
  for (LogEntry& entry : log_.read_entries(previous.index, std::numeric_limits<std::size_t>::max(),
                                           /*includes_unchosen=*/true)) {
    copy.apply(LogEntryRecord{.slot = slot_,
                              .previous = std::exchange(previous, entry.header.position),
                              .entry = std::move(entry)});
  }
  return copy;
}

}  // namespace quorate
