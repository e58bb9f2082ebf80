#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "protocol/node_context.h"
#include "runtime/disk.h"

namespace quorate {

// One node's write-ahead log, with group commit: whatever is appended during one disk write goes
// into the next. Files are reused, because overwriting is synced faster than appending.
class WriteAheadLog {
 public:
  // Numbers the files in the order of their use.
  using FileSequence = std::uint64_t;

  // See journal/decisions/batch-pacing.md.
  static constexpr Duration kDeferredWriteInterval = std::chrono::milliseconds(1);

  WriteAheadLog(EventLoop& loop, Disk& disk, std::size_t file_bytes);

  // Returns whether replay reads the file with that name.
  [[nodiscard]] static bool is_own_file(std::string_view name);

  using RecordVisitor = absl::FunctionRef<Result<void>(std::string_view records)>;
  using GapVisitor = absl::FunctionRef<void()>;

  // Calls visit_records for each intact frame, oldest first, and visit_gap wherever frames are
  // damaged or files absent. Released files may be included or absent. Precedes every other call.
  // A gap at the end may not be reported again once a later frame is durable, so the first records
  // must state the loss.
  Result<void> replay(RecordVisitor visit_records, GapVisitor visit_gap);

  // After a read error in replay, nothing is written until resume_writes. The error may be
  // transient, and new records would supersede those of the unreadable file.
  [[nodiscard]] bool is_suspended() const { return !unreadable_files_.empty(); }
  // Starts to remove the unreadable files, which a later replay could otherwise order after the
  // new ones. It may be called repeatedly.
  void resume_writes();

  template <typename WalRecord>
  void append(const WalRecord& record) {
    encode_to(pending_.frame, record);
    pending_.is_urgent |= !is_write_deferred_;
    start_write_.request();
  }

  // Calls append_records. Unless others follow, its records are not written before
  // kDeferredWriteInterval has passed since the start of the previous write.
  void run_with_deferred_write(absl::FunctionRef<void()> append_records);

  // Runs task once everything appended so far is durable, possibly inside this call.
  void run_when_durable(const void* owner, Task task);
  // Requires that no task is running.
  void cancel_tasks(const void* owner);

  // Records appended from now on go to this file or a later one.
  [[nodiscard]] FileSequence get_current_file() const { return file_.sequence; }

  // Counts neither the current file nor the released ones.
  [[nodiscard]] std::size_t get_full_file_count() const { return full_files_.size(); }

  // Declares the records in earlier files obsolete.
  void release_files_before(FileSequence sequence);

  // While this holds, callers must not append, which bounds memory on a hung or full disk.
  [[nodiscard]] bool is_backlogged() const;

  // Returns when the oldest unfinished write was first tried.
  [[nodiscard]] std::optional<MonotonicTime> get_write_start_time() const {
    return write_start_time_;
  }

 private:
  struct WaitingTask {
    const void* owner = nullptr;
    Task task;
  };

  struct Batch {
    Batch();
    // Space for the frame header, then records.
    std::string frame;
    std::vector<WaitingTask> tasks;
    bool is_urgent = false;
  };

  struct StoredFile {
    std::string name;
    // See WalFileScan.
    std::uint64_t initialized_bytes = 0;
  };

  struct File : StoredFile {
    FileSequence sequence = 0;
    // Random. Tells this use of the file from the frames of earlier uses.
    std::uint64_t salt = 0;
    std::uint64_t size = 0;
  };

  void start_file(FileSequence sequence);
  // Returns whether pending_ may wait, in which case a timer requests its write.
  bool postpone_write();
  void start_write();
  // Starts the next disk operation that writing_ needs.
  void write_frame();
  void finish_write();
  // These retry until they succeed. remove_files empties names.
  void write_data(const std::string& name, std::uint64_t offset,
                  absl::AnyInvocable<std::string()> make_data, Task on_durable);
  void remove_files(std::vector<std::string>& names, Task on_removed);

  EventLoop& loop_;
  Disk& disk_;
  std::size_t file_bytes_;
  DeferredCall start_write_;

  File file_;
  std::map<FileSequence, StoredFile> full_files_;
  std::vector<StoredFile> spare_files_;

  std::vector<std::string> unreadable_files_;
  bool is_removing_file_ = false;
  // The files that stand for a gap at the end. They are removed after the first frame is written.
  std::vector<std::string> gap_markers_;
  Batch pending_;
  std::optional<Batch> writing_;
  std::optional<MonotonicTime> write_start_time_;
  MonotonicTime deferred_write_time_;
  bool is_write_deferred_ = false;
  bool is_timer_set_ = false;
};

}  // namespace quorate
