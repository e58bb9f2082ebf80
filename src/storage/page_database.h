#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "protocol/messages.h"
#include "runtime/event_loop.h"
#include "runtime/key_value_store.h"
#include "storage/checkpoint.h"
#include "storage/redo_buffer.h"

namespace quorate {

// The page histories and the checkpoint of one storage node, on disk. When it finds damage it
// discards everything, because the pages can be copied from peers.
class PageDatabase {
 public:
  // on_open is called after the first opening and after each discard. on_damage is called at the
  // moment when the contents stop counting.
  PageDatabase(EventLoop& loop, KeyValueStore& store, Task on_open, Task on_damage);

  void open() { open_store(false); }

  // While the database is not open, every operation fails.
  [[nodiscard]] bool is_open() const { return is_open_; }
  [[nodiscard]] const Checkpoint& get_checkpoint() const { return checkpoint_; }

  // Lets compaction collect the versions that are older than the closed snapshot horizon.
  void set_horizon(const Snapshot& horizon);

  void write_checkpoint(std::shared_ptr<const RedoBuffer> redo, const Checkpoint& checkpoint,
                        Completion<void> completion);

  // Requires ascending page ids.
  void import_pages(std::vector<CopiedPage> pages, Completion<void> completion);

  void erase_segment(SegmentId segment, Completion<void> completion);

  void read_history(PageId page, Completion<std::string> completion);

  // Returns the first pages with first_page <= id <= last_page, or none if there are none.
  void scan_pages(PageId first_page, PageId last_page, std::size_t byte_limit,
                  Completion<std::vector<CopiedPage>> completion);

  void report_damage(const Error& error);

 private:
  // Read by compaction threads.
  struct Horizon {
    std::mutex mutex;
    Snapshot snapshot;  // Guarded by mutex.
  };

  void open_store(bool discards_contents);
  void finish_open(const Result<std::string>& encoded_checkpoint, bool discards_contents);
  void discard_when_idle();

  // Starts an operation, whose completion then fails if the contents were discarded meanwhile.
  template <typename T, typename Operation>
  void run_operation(Completion<T> completion, Operation operation);

  EventLoop& loop_;
  KeyValueStore& store_;
  Task on_open_;
  Task on_damage_;
  std::shared_ptr<Horizon> horizon_ = std::make_shared<Horizon>();
  Checkpoint checkpoint_;
  bool is_open_ = false;
  bool is_damaged_ = false;
  std::size_t operation_count_ = 0;
};

}  // namespace quorate
