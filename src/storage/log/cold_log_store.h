#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "protocol/log_entry.h"
#include "runtime/disk.h"
#include "storage/storage_options.h"

namespace quorate {

// Keeps chosen entries in files after the logs have dropped them, for the nodes that missed them.
// No safety rule depends on it: a reader that does not find an entry copies pages (T2). It
// therefore drops entries rather than retry a write or exceed its space.
class ColdLogStore {
 public:
  // disk has another queue than that of the WAL, so that no commit waits behind these operations.
  ColdLogStore(EventLoop& loop, const StorageOptions& options, Disk& disk)
      : loop_(loop),
        options_(options),
        disk_(disk),
        start_write_(loop, [this] { start_write(); }) {}

  // Lists the files without reading them. Precedes every other call.
  void open();

  // Sets the space that the files may take. Before the first call, they neither grow nor shrink.
  void set_capacity(std::uint64_t byte_count) { capacity_ = byte_count; }
  [[nodiscard]] std::uint64_t get_capacity() const { return capacity_.value_or(0); }
  [[nodiscard]] bool accepts_entries() const;
  // Returns the size of the files.
  [[nodiscard]] std::uint64_t get_bytes() const;

  // Queues a chosen entry for writing, unless accepts_entries is false.
  void append(Slot slot, LogEntry entry);
  // Returns whether appended entries are about to become durable. That is false on a stalled disk.
  [[nodiscard]] bool is_flushing() const;

  // Removes the files that have only entries of `consumed`, and then the oldest ones beyond the
  // capacity. No file has an entry after `dropped` that its log lacks.
  void remove_files(const Snapshot& consumed, const Snapshot& dropped);

  // See read_cold_log_file. Fails with kUnavailable while too many reads are queued, or the first
  // entry awaits its write.
  void read_entries(Slot slot, LogIndex after_index, std::size_t byte_limit,
                    Completion<std::vector<LogEntry>> completion);

 private:
  struct Log {
    // Maps the first index of each file to its size. A file takes a fixed share of the log, so
    // their number is logarithmic in its size.
    std::map<LogIndex, std::uint64_t> files;
    std::uint64_t byte_count = 0;
    // The index that continues the last file, or zero if that file is closed.
    LogIndex next_index = 0;
    // The last entries that were added to the queue, and taken from it.
    LogIndex enqueued_index = 0;
    LogIndex dequeued_index = 0;
  };

  struct QueuedEntry {
    Slot slot = 0;
    LogEntry entry;
  };

  void start_write();
  // Makes the last file of the log one that the entry at index can be appended to.
  void prepare_file(Slot slot, LogIndex index);
  // Dequeues up to a frame of the entries that continue the last file of the log.
  std::vector<LogEntry> take_frame(Slot slot);
  void remove_file(Slot slot, LogIndex first_index);

  EventLoop& loop_;
  const StorageOptions& options_;
  Disk& disk_;
  DeferredCall start_write_;
  std::optional<std::uint64_t> capacity_;
  std::array<Log, kSlotCount> logs_;
  std::deque<QueuedEntry> queue_;
  std::size_t queued_bytes_ = 0;
  std::optional<MonotonicTime> write_start_time_;
  MonotonicTime retry_time_ = loop_.get_time();
  std::size_t read_count_ = 0;
};

}  // namespace quorate
