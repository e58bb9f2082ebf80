#pragma once

#include "txn/maintenance_queue.h"
#include "txn/page_spiller.h"
#include "txn/read_view.h"
#include "txn/write_buffer.h"

namespace quorate {

// One execution of a transaction: B-link tree operations over a read view and a write buffer.
class PageTransaction final : public Transaction, private PageSource {
 public:
  // Requires an available writer.
  PageTransaction(Writer& writer, ClientFiber& fiber, MaintenanceQueue& maintenance,
                  Visibility visibility, bool is_serializable, SpillRegistry& spills);
  PageTransaction(const PageTransaction&) = delete;
  PageTransaction& operator=(const PageTransaction&) = delete;
  ~PageTransaction() override;

  Result<std::optional<std::string_view>> get(TreeId tree, std::string_view key,
                                              ReadMode mode) override;
  std::unique_ptr<Cursor> scan(TreeId tree, KeyRange range, ScanDirection direction,
                               ReadMode mode) override;
  Result<void> prefetch_keys(TreeId tree, std::span<const std::string_view> keys) override;
  Result<bool> insert(TreeId tree, std::string_view key, std::string_view value) override;
  Result<void> put(TreeId tree, std::string_view key, std::string_view value) override;
  Result<bool> erase(TreeId tree, std::string_view key) override;
  Result<TreeId> create_tree() override;
  Result<void> drop_tree(TreeId tree) override;
  SavepointId create_savepoint() override { return buffer_.create_savepoint(); }
  void roll_back_to(SavepointId savepoint) override;
  void release_savepoint(SavepointId savepoint) override { buffer_.release_savepoint(savepoint); }
  void mark_schema_change(TreeId tree) override { buffer_.mark_schema_change(tree); }
  [[nodiscard]] std::uint64_t get_schema_version() const override { return schema_version_; }
  Result<void> check_for_interrupt() override;

  // Runs a B-link tree algorithm on tree.
  Result<void> restructure(TreeId tree, absl::FunctionRef<Result<void>(PageSource&)> change);

  // Keeps other transactions from reading this one's pages while it is undecided.
  void hide_until_committed() { is_hidden_ = true; }

  void disable_spilling() { spiller_.disable_spilling(); }

  [[nodiscard]] ReadView& get_view() { return view_; }
  [[nodiscard]] const std::vector<Separator>& get_splits() const { return buffer_.get_splits(); }
  [[nodiscard]] MonotonicTime get_start_time() const { return start_time_; }

  [[nodiscard]] bool has_pages() const { return !buffer_.is_empty(); }

  // Returns whether the execution outlasted a time slice or spilled pages.
  [[nodiscard]] bool is_long() const { return has_yielded_ || spiller_.has_spilled(); }

  // Ends the execution. Returns its attempt, with abort_reason set if it cannot be submitted (W1,
  // C1). Fails with kProgramLimitExceeded.
  Result<AttemptRef> bind();

 private:
  class RangeCursor;

  Result<PageHandle> read_page(PageId id) override;
  void prefetch_pages(std::span<const PageId> ids) override;
  PageEditor edit_page(PageHandle handle) override;
  PageHandle allocate_page() override;
  void report_split(Separator separator) override;
  void report_filled_leaf(PageId leaf) override { spiller_.record_filled_leaf(leaf); }
  void report_missing_separator(Separator separator) override {
    buffer_.add_shortcut(separator);
    // An undecided leaf can lead to spilled pages, which are committed but not part of the tree.
    if (view_.get_predecessors().empty()) maintenance_.add_separator(std::move(separator));
  }
  void report_underfull_leaf(TreeId tree, PageId leaf, std::string_view key) override;
  [[nodiscard]] const Separator* find_shortcut(TreeId tree, std::uint8_t level,
                                               std::string_view key) const override {
    return buffer_.find_shortcut(tree, level, key);
  }

  Result<void> begin_operation(TreeId tree);
  Result<void> finish_write();
  void observe_leaf(TreeId tree, const PageHandle& leaf, ReadMode mode);
  Result<void> observe_key(TreeId tree, std::string_view key);
  void lock_page(TreeId tree, const PageHandle& page);
  void pin_page(PageId page);
  [[nodiscard]] std::optional<AbortReason> find_conflict(const Attempt& attempt) const;

  Writer& writer_;
  ClientFiber& fiber_;
  MaintenanceQueue& maintenance_;
  bool is_serializable_;
  MonotonicTime start_time_;
  std::uint64_t recovery_count_;
  std::uint64_t cache_generation_;
  std::uint64_t schema_version_;
  ReadView view_;
  WriteBuffer buffer_;
  PageSpiller spiller_;

  // The tree of the running operation.
  TreeId tree_ = PageId::kNone;
  // Keeps the result of get valid.
  PageRef last_leaf_;
  absl::InlinedVector<PageId, 4> pinned_pages_;
  // Splits in trees whose root this transaction has written, to be added to their parents by
  // itself.
  std::vector<Separator> unposted_splits_;
  bool has_yielded_ = false;
  bool is_hidden_ = false;
};

}  // namespace quorate
