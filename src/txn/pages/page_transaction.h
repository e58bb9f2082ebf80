#pragma once

#include <absl/container/flat_hash_map.h>

#include "btree/search.h"
#include "btree/tree_size.h"
#include "txn/freshness_check.h"
#include "txn/locks/lock_guards.h"
#include "txn/pages/deferred_writes.h"
#include "txn/pages/page_spiller.h"
#include "txn/pages/read_view.h"
#include "txn/pages/rebaser.h"
#include "txn/pages/write_buffer.h"
#include "txn/transaction_manager.h"
#include "txn/transaction_services.h"
#include "writer/page_pins.h"

namespace quorate {

// What an execution leaves to be committed.
struct PreparedAttempt {
  MutableAttemptRef attempt;
  // Needed until attempt has been validated.
  PagePins pins;
  // Set if it must not be submitted.
  std::optional<AbortCause> abort_cause;
  // To be added to their parents once the attempt has committed.
  std::vector<Separator> splits;
  // The pages that are in the attempt only to confirm that its snapshot was fresh enough (W10).
  absl::InlinedVector<PageId, 2> confirming_pages;
  // Null unless the attempt may be rebased.
  std::unique_ptr<Rebaser> rebaser;
  // If it may have built on a speculation: ReadState::removal_count at its start.
  std::optional<std::uint64_t> required_removal_count;
  // Null unless the attempt has a change record.
  std::shared_ptr<const FeedState::LaneLease> lane;
};

// One execution of a transaction: B-link tree operations over a read view and a write buffer.
// The functions of Transaction take the writer's lock when they need it, which is rare.
class PageTransaction final : public Transaction, private PageSource {
 public:
  // Receives each leaf that an operation searches.
  class LeafObserver {
   public:
    virtual ~LeafObserver() = default;
    virtual void handle_leaf(const LeafRead& read) = 0;
  };

  // Requires an available writer, and its lock. options.is_strong states that the writer has
  // synchronized since the transaction arrived.
  PageTransaction(TransactionServices& services, ClientFiber& fiber,
                  const TransactionOptions& options, Visibility visibility)
      : PageTransaction(
            services, fiber, options, visibility,
            services.writer.get_reader().open_snapshot(options.includes_pending_commits)) {}
  // Needs no lock. The transaction includes the pending commits of start.
  PageTransaction(TransactionServices& services, ClientFiber& fiber,
                  const TransactionOptions& options, Visibility visibility, OpenSnapshot start);
  PageTransaction(const PageTransaction&) = delete;
  PageTransaction& operator=(const PageTransaction&) = delete;

  Result<void> begin_statement(StatementKind kind) override;
  // The runner of a one-shot transaction confirms its results before they are sent.
  Result<void> confirm_statement() override { return {}; }
  Result<std::optional<std::string_view>> get(TreeId tree, std::string_view key,
                                              ReadMode mode) override;
  Result<bool> contains(TreeId tree, std::string_view key, ReadMode mode) override {
    return TRY(get(tree, key, mode)).has_value();
  }
  std::unique_ptr<Cursor> scan(TreeId tree, KeyRange range, ScanDirection direction,
                               ReadMode mode) override;
  Result<void> prefetch_keys(TreeId tree, std::span<const std::string_view> keys) override;
  Result<double> estimate_leaf_count(TreeId tree, const KeyRange& range) override;
  Result<TreeSize> estimate_size(TreeId tree) override {
    TRY(begin_operation(tree));
    return estimate_tree_size(*this, tree);
  }
  Result<bool> insert(TreeId tree, std::string_view key, std::string_view value) override {
    return insert_entry(tree, key, value, /*is_row=*/true);
  }
  Result<void> put(TreeId tree, std::string_view key, std::string_view value) override {
    return put_entry(tree, key, value, /*is_row=*/true);
  }
  Result<bool> erase(TreeId tree, std::string_view key) override;
  Result<bool> insert_generated(TreeId tree, std::string_view key,
                                std::string_view value) override {
    return insert(tree, key, value);
  }
  Result<bool> insert_derived(TreeId tree, std::string_view key, std::string_view value) override {
    return insert_entry(tree, key, value, /*is_row=*/false);
  }
  Result<void> write_derived(TreeId tree, std::string_view key,
                             std::optional<std::string_view> value) override;
  Result<void> lock_key(TreeId tree, std::string_view key) override {
    guards_.record_lock(tree, key, RowLockKind::kKeyUpdate);
    return log_key_lock(tree, key);
  }
  Result<std::optional<EntryStamp>> get_stamp(TreeId tree, std::string_view key,
                                              ReadMode mode) override;
  Result<void> record_shared_lock(TreeId tree, std::uint32_t relation_id,
                                  std::optional<std::string_view> key) override;
  void record_row_lock(TreeId tree, std::string_view key, RowLockKind kind) override {
    guards_.record_lock(tree, key, kind);
  }
  bool enforce_leaf_conflicts() override {
    rebaser_.reset();
    return guards_.arm_guards(*this);
  }
  Result<TreeId> create_tree() override;
  Result<void> verify_tree(TreeId tree, TreePart part) override;
  Result<std::vector<std::string>> list_partition_keys(TreeId tree,
                                                       std::size_t range_count) override;
  Result<void> append_entries(TreeId tree, std::span<const std::string_view> keys,
                              std::span<const std::string_view> values) override;
  std::shared_ptr<const OpenSnapshot> export_snapshot() override;
  Result<TreeId> salvage_tree(TreeId tree) override;
  Result<void> drop_tree(TreeId tree) override;
  void set_change_record(std::shared_ptr<const ChangeRecord> record) override {
    change_record_ = std::move(record);
  }
  SavepointId create_savepoint() override;
  void roll_back_to(SavepointId savepoint) override;
  void release_savepoint(SavepointId savepoint) override;
  void mark_schema_change(TreeId tree) override { buffer_.mark_schema_change(tree); }
  [[nodiscard]] std::uint64_t get_schema_version() const override { return start_.schema_version; }
  [[nodiscard]] std::uint64_t get_newest_schema_version() const override {
    return writer_.get_reader().get_schema_version();
  }
  Result<void> check_for_interrupt() override;

  // Like write_derived for each of writes, which are ordered by tree and key, but defers none.
  // Calls handle_absent_key for each erase that finds no entry.
  Result<void> apply_sorted_writes(
      std::span<const RowBuffer::Write* const> writes,
      absl::FunctionRef<Result<void>(const RowBuffer::Write&)> handle_absent_key);

  // Each records a lock in the stamp of key, if it has an entry. See also shared_row_locks.h.
  Result<void> log_key_lock(TreeId tree, std::string_view key);
  Result<void> log_shared_lock(TreeId tree, std::string_view key);

  // Makes the commit fail unless the leaf still has the version of read.
  void validate_leaf(const LeafRead& read) {
    if (buffer_.validate_page(read)) pins_.pin_page(read.page);
  }

  // Confirms the leaves read so far (W10), or restarts a one-shot execution. Requires
  // FreshnessCheck::can_move_view.
  Result<void> confirm_leaves();

  // Call at the end of an execution, before prepare_attempt.
  Result<void> apply_deferred_writes();

  // Releases all savepoints, of which there must be one, and spills the pages that they retained.
  Result<void> release_all_savepoints() {
    release_savepoint(SavepointId{0});
    return spiller_.spill_retained_pages(*this);
  }

  // Records the reads and writes from here on in a Rebaser, until the execution yields.
  void enable_rebasing() {
    rebaser_ = std::make_unique_for_overwrite<Rebaser>();
    view_.ignore_later_attempts();
  }
  [[nodiscard]] Rebaser* find_rebaser() { return rebaser_.get(); }

  // Runs a B-link tree algorithm on tree.
  Result<void> restructure(TreeId tree, absl::FunctionRef<Result<void>(PageSource&)> change);

  // Within restructure, reads a page in order to free it. If its redo does not apply, the image is
  // partial, and its links may be outdated.
  Result<PageHandle> read_unreachable_page(PageId page);

  // These three are for pages outside any search tree, on which no result depends. An edit counts
  // neither as a read of the snapshot nor towards a spill.
  Result<PageHandle> read_newest_page(PageId page);
  PageHandle allocate_untracked_page() { return allocate_page(); }
  PageEditor edit_untracked_page(TreeId tree, const PageHandle& page) {
    add_to_write_set(tree, page);
    return buffer_.edit_page(page.id);
  }

  // Keeps other transactions from reading this one's pages while it is undecided.
  void hide_until_committed() { is_hidden_ = true; }

  // See WriteSet::has_row_turns.
  void declare_row_turns() { has_row_turns_ = true; }

  // Makes reads see the snapshot's version of each page that has one. Nothing may be written
  // meanwhile.
  void set_writes_hidden(bool is_hidden) {
    if (std::exchange(hides_writes_, is_hidden) != is_hidden) clear_leaf_hints();
  }

  void disable_spilling() { spiller_.disable_spilling(); }

  void disable_yielding() { may_yield_ = false; }

  // Makes the execution continue without the writer's lock once it has outlasted a time slice.
  void unlock_at_yield() { unlocks_at_yield_ = true; }

  // Declares that results have been sent, so the execution is never restarted for being stale.
  void make_interactive(LeafObserver& observer) { observer_ = &observer; }

  // Subjects this execution to the schema changes and recoveries since the start of original, whose
  // writes it repeats. They are checked in get_view, which therefore keeps its snapshot.
  void inherit_start(const PageTransaction& original) {
    start_ = original.start_;
    view_.fix_snapshot();
  }

  // Requires that no definition has changed between the two snapshots.
  void inherit_schema_version(const PageTransaction& original) {
    start_.schema_version = original.start_.schema_version;
  }

  // Continues the current statement of original, whose reads the caller validates.
  void inherit_statements(const PageTransaction& original) {
    statement_count_ = original.statement_count_;
    has_locked_rows_ = original.has_locked_rows_;
    validates_all_reads_ = original.validates_all_reads_;
    has_yielded_ = original.has_yielded_;
  }

  // Removes all writes, locks and savepoints.
  void discard_writes();

  [[nodiscard]] bool has_writer_recovered() const {
    return writer_.get_reader().get_recovery_count() != start_.recovery_count;
  }
  [[nodiscard]] bool waits_for_rows() const { return waits_for_rows_; }
  [[nodiscard]] bool has_lock_guards() const { return guards_.has_guards(); }
  [[nodiscard]] bool has_locked_rows() const { return has_locked_rows_; }
  [[nodiscard]] bool validates_all_reads() const { return validates_all_reads_; }

  [[nodiscard]] ReadView& get_view() { return view_; }
  [[nodiscard]] FreshnessCheck& get_freshness() { return freshness_; }
  [[nodiscard]] MonotonicTime get_start_time() const { return view_.get_start_time(); }

  [[nodiscard]] bool has_pages() const {
    return !buffer_.is_empty() || !deferred_.is_empty() || change_record_;
  }

  // Returns whether its results are final without a vote, a confirmation or a predecessor.
  [[nodiscard]] bool is_plain_read() const {
    return !has_pages() && !spiller_.has_spilled() && !view_.needs_restart() &&
           view_.get_predecessors().empty() && freshness_.get_unconfirmed_reads().empty();
  }

  [[nodiscard]] bool has_allocated(PageId page) const { return spiller_.is_private(page); }

  // Returns whether the execution outlasted a time slice or spilled pages.
  [[nodiscard]] bool is_long() const { return has_yielded_ || spiller_.has_spilled(); }

  // Ends the execution. If is_long, the writer's lock must be held from this call until the result
  // is submitted. Fails with kProgramLimitExceeded or kUnavailable, or like the read of a page.
  Result<PreparedAttempt> prepare_attempt();

 private:
  class RangeCursor;

  Result<PageHandle> read_page(PageId id) override;
  void prefetch_pages(std::span<const PageId> ids) override;
  PageEditor edit_page(PageHandle handle) override;
  PageHandle allocate_page() override;
  void report_split(Separator separator) override;
  void report_filled_leaf(PageId leaf) override { spiller_.record_filled_leaf(leaf); }
  void report_missing_separator(const Separator& separator) override;
  void report_empty_leaf(TreeId tree, PageId leaf, std::string_view key) override;
  void report_underfull_leaf(TreeId tree, PageId leaf, std::string_view key) override;
  [[nodiscard]] const Separator* find_shortcut(TreeId tree, std::uint8_t level,
                                               std::string_view key) const override {
    const Separator* const shortcut = buffer_.find_shortcut(tree, level, key);
    return hides_writes_ && shortcut != nullptr && has_allocated(shortcut->page) ? nullptr
                                                                                 : shortcut;
  }

  // key is absent for an operation that uses more than one entry. That one depends on the whole
  // tree, unless the view has recorded its range.
  Result<void> begin_operation(TreeId tree, std::optional<std::string_view> key = std::nullopt,
                               bool has_recorded_range = false);
  Result<void> begin_read(TreeId tree, ReadMode mode,
                          std::optional<std::string_view> key = std::nullopt,
                          bool has_recorded_range = false);
  // Returns the encoded stamp of a new entry. See RowBuffer::Write::is_row.
  std::string_view get_new_stamp(bool is_row, std::string_view value);
  Result<bool> insert_entry(TreeId tree, std::string_view key, std::string_view value, bool is_row);
  Result<void> put_entry(TreeId tree, std::string_view key, std::string_view value, bool is_row);
  Result<void> apply_deferred_entries();
  Result<bool> has_named_lock(std::uint32_t relation_id, std::string_view key);
  Result<void> finish_write();
  void finish_rollback();
  Result<void> pin_remaining_pages();
  void observe_leaf(TreeId tree, const PageHandle& leaf, ReadMode mode);
  // Returns the leaf afterwards. Requires observe_leaf with kExclusive.
  PageRef lock_entry(EntryPosition position);
  void record_read(const LeafRead& read, ReadMode mode);
  Result<void> observe_key(TreeId tree, std::string_view key);
  void add_to_write_set(TreeId tree, const PageHandle& page);

  Writer& writer_;
  ClientFiber& fiber_;
  MaintenanceQueue& maintenance_;
  StampGenerator& stamps_;
  // Empty until it is needed.
  std::string new_stamp_;
  bool is_read_committed_;
  bool waits_for_rows_;
  bool validates_all_reads_;
  ExecutionStart start_;
  PagePins pins_;
  ReadView view_;
  WriteBuffer buffer_;
  DeferredWrites deferred_;
  PageSpiller spiller_;
  FreshnessCheck freshness_;
  LockGuards guards_;
  LeafObserver* observer_ = nullptr;
  std::unique_ptr<Rebaser> rebaser_;
  std::shared_ptr<const ChangeRecord> change_record_;

  std::size_t statement_count_ = 0;
  bool has_locked_rows_ = false;
  // Of a one-shot transaction. See ReadMode::kSkipping.
  bool validates_searches_ = false;
  // Of the statements after the first, to be validated if the transaction goes on to lock rows.
  absl::flat_hash_map<PageId, LeafRead> later_reads_;

  // The tree of the running operation.
  TreeId tree_ = PageId::kNone;
  // Keeps the result of get valid.
  PageRef last_leaf_;
  // Splits in trees whose root this transaction has written, to be added to their parents by
  // itself.
  std::vector<Separator> unposted_splits_;
  bool may_yield_ = true;
  bool unlocks_at_yield_ = false;
  bool has_yielded_ = false;
  bool is_hidden_ = false;
  bool has_row_turns_ = false;
  bool hides_writes_ = false;
};

}  // namespace quorate
