#pragma once

#include <map>
#include <variant>

#include "protocol/messages.h"
#include "storage/log/commit_log.h"
#include "storage/log/write_ahead_log.h"

namespace quorate {

// Everything about a log replica except its entries.
struct LogStateRecord {
  Slot slot = 0;
  // State from an earlier assignment of this node to the log is void.
  MembershipVersion assignment_version = 0;
  // The disk was wiped or damaged, and the replica has not recovered since (R4).
  bool is_empty = true;
  Epoch promised_epoch = 0;
  Incarnations incarnations{};
  EntryHeader base;
  LogIndex last_index = 0;
};

// Replaces the entries from its index on.
struct LogEntryRecord {
  Slot slot = 0;
  LogPosition previous;
  LogEntry entry;
};

// Repeats a chosen entry, so that the file with its earlier record can be released. It leaves the
// later entries as they are.
struct RewrittenEntryRecord {
  LogEntryRecord original;
};

// Follows a LogStateRecord. Only the entries through its base count.
struct EpochRangesRecord {
  Slot slot = 0;
  std::vector<EpochRange> epochs;
};

// Follows each LogStateRecord of log kRegistrySlot, except those of earlier releases.
struct EpochRegistryRecord {
  Slot slot = kRegistrySlot;
  EpochRegistry registry;
};

// What releases before protocol 3 wrote instead: the first known position of each epoch.
struct EpochStartsRecord {
  Slot slot = 0;
  std::vector<LogPosition> positions;
};

// The order of the alternatives is part of the storage format.
using WalRecord =
    std::variant<LogStateRecord, LogEntryRecord, Membership, ForcedRestartList, EpochStartsRecord,
                 EpochRangesRecord, RewrittenEntryRecord, EpochRegistryRecord>;

// What the WAL holds of one log.
struct ReplayedLog {
  void apply(LogStateRecord record);
  void apply(LogEntryRecord record);
  void apply(RewrittenEntryRecord record);
  void apply(const EpochStartsRecord& record);
  void apply(EpochRangesRecord record) { epochs = std::move(record.epochs); }
  void apply(const EpochRegistryRecord& record) { registry = record.registry; }
  // Records of this log may be absent at this point of the WAL.
  void record_gap() {
    may_lack_state = may_lack_last_entry = true;
    rewritten_index = 0;
  }

  // Drops the entries from the first one that does not follow its predecessor. Returns whether the
  // log is certainly as it was written.
  bool drop_disconnected_entries();

  // Returns the latest membership version that the log mentions.
  [[nodiscard]] MembershipVersion get_latest_version() const;

  LogStateRecord state;
  std::vector<EpochRange> epochs;
  EpochRegistry registry;
  std::map<LogIndex, LogEntryRecord> entries;
  // No record after the last gap has made it irrelevant. The absence of an entry record would bring
  // back the entry that it replaced.
  bool may_lack_state = false;
  bool may_lack_last_entry = false;
  // The highest index of a RewrittenEntryRecord after the last gap.
  LogIndex rewritten_index = 0;
};

// The state of a log replica that survives a restart. Changes take effect at once and are appended
// to the WAL; a reply that reports them must wait for run_when_durable.
class DurableLog {
 public:
  DurableLog(Slot slot, WriteAheadLog& wal, ReplayedLog replayed);
  // Does not transfer the tasks of run_when_durable.
  DurableLog(DurableLog&&) = default;
  DurableLog& operator=(const DurableLog&) = delete;
  ~DurableLog() { wal_.cancel_tasks(this); }

  // Runs task once the current state is durable, unless this object is destroyed first.
  void run_when_durable(Task task) { wal_.run_when_durable(this, std::move(task)); }

  [[nodiscard]] MembershipVersion get_assignment_version() const { return assignment_version_; }
  [[nodiscard]] const CommitLog& get_entries() const { return log_; }
  [[nodiscard]] bool is_empty() const { return is_empty_; }
  [[nodiscard]] Epoch get_promised_epoch() const { return promised_epoch_; }
  [[nodiscard]] const Incarnations& get_incarnations() const { return incarnations_; }
  // Empty, unless this is log kRegistrySlot.
  [[nodiscard]] const EpochRegistry& get_registry() const { return registry_; }
  [[nodiscard]] LogStatus get_status() const;
  // Returns what a replay of the WAL would yield after write_state.
  [[nodiscard]] ReplayedLog copy_records() const;

  void raise_promise(Epoch epoch);
  void learn_incarnations(const Incarnations& incarnations);
  void merge_registry(const EpochRegistry& registry);
  void mark_non_empty();

  // See CommitLog. append also raises the promise to the epoch of entry.
  void append(LogEntry entry);
  void mark_chosen(LogPosition position) { log_.mark_chosen(position); }
  void skip_through(const EntryHeader& header, LogHistory history);
  // Erases the entries that restart discards (R5). Requires that it keeps the base.
  void erase_discarded_entries(const ForcedRestart& restart);

  // See CommitLog. The entry stays in the WAL until the next write_state.
  LogEntry take_first_entry() { return log_.take_first_entry(); }

  // Makes every earlier WAL record obsolete, except those of the retained entries.
  void write_state();
  // Appends the chosen entries that follow after_index to the WAL again, up to the first one that
  // reaches byte_limit. Returns the last index. Requires at least the index of the base.
  LogIndex rewrite_entries(LogIndex after_index, std::size_t byte_limit);

 private:
  [[nodiscard]] LogStateRecord make_state_record() const;
  void append_in_memory(LogEntry entry);

  Slot slot_;
  WriteAheadLog& wal_;
  MembershipVersion assignment_version_;
  bool is_empty_;
  Epoch promised_epoch_;
  Incarnations incarnations_;
  EpochRegistry registry_;
  CommitLog log_;
};

}  // namespace quorate
