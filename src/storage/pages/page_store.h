#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "protocol/node_context.h"
#include "storage/pages/page_database.h"
#include "storage/storage_options.h"

namespace quorate {

// The committed pages of one storage node: two generations of redo in memory over the database on
// disk. Committing a record touches memory only.
class PageStore {
 public:
  // Requires an open database.
  PageStore(NodeContext& context, const StorageOptions& options, PageDatabase& database);

  void add(PageId page, const PageRevision& revision) { active_->add(page, revision); }

  // Starts loading what get_newest_version and add will read.
  void prefetch(PageId page) const {
    active_->prefetch(page);
    previous_->prefetch(page);
  }

  // Covers every version committed by an entry that has been applied and is not in the floor (V3).
  [[nodiscard]] KnownVersion get_newest_version(PageId page) const;
  [[nodiscard]] const Snapshot& get_floor() const { return floor_; }

  // Call when an entry is skipped instead of applied.
  void raise_floor(EntryId entry);

  [[nodiscard]] bool is_checkpoint_size_reached() const {
    return active_->get_bytes() >= options_.checkpoint_bytes;
  }
  // While this holds, nothing more may be added, which bounds memory on a hung or full disk.
  [[nodiscard]] bool is_full() const;

  // Returns when the unfinished checkpoint was first tried.
  [[nodiscard]] std::optional<MonotonicTime> get_write_start_time() const {
    return write_start_time_;
  }

  // Starts a checkpoint if one is due. Everything added so far is from the entries in `applied`,
  // and make_checkpoint and copies describe the database once that is written.
  void checkpoint_if_due(const Snapshot& applied, absl::FunctionRef<Checkpoint()> make_checkpoint,
                         const std::vector<CopyProgress>& copies, bool is_urgent);

  // Requires that every entry of snapshot has been applied. `copied` is a history with the versions
  // of any skipped ones.
  void read_page(PageId page, const Snapshot& snapshot, std::string copied,
                 Completion<MaterializedPage> completion);

 private:
  NodeContext& context_;
  const StorageOptions& options_;
  PageDatabase& database_;

  std::shared_ptr<RedoBuffer> active_ = std::make_shared<RedoBuffer>(0);
  // Being written, or written and kept for its versions.
  std::shared_ptr<RedoBuffer> previous_ = std::make_shared<RedoBuffer>(0);
  // The entries applied before previous_ and active_ were started.
  Snapshot floor_;
  Snapshot next_floor_;

  // D7: covers previous_, which a retry writes with the old checkpoint.
  PageBound previous_bound_;
  // Set until previous_ is durable.
  std::optional<MonotonicTime> write_start_time_;
  bool is_writing_ = false;
  MonotonicTime next_checkpoint_time_;
  // The start of the last checkpoint, and its copies.
  MonotonicTime last_checkpoint_time_;
  std::vector<CopyProgress> written_copies_;
};

}  // namespace quorate
