#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "txn/locks/shared_row_locks.h"
#include "txn/rows/marker_replacer.h"
#include "txn/rows/read_log.h"
#include "txn/rows/row_buffer.h"

namespace quorate {

// A transaction that reads a snapshot, and keeps its reads and writes by key. RowPlacer turns them
// into page redo at the commit, on the pages as they are then. See
// journal/decisions/row-placement.md.
//
// One that grows large or changes a schema moves its writes to private copies of the snapshot's
// pages instead, and commits only if those are unchanged.
class RowTransaction final : public Transaction {
 public:
  struct IsolatedKey {
    std::size_t earlier_key_count = 0;
    // The named lock does not cover the reads before this one.
    std::uint64_t first_read_number = 0;
    // That of the row when the lock was acquired.
    EntryStamp stamp;
    // Another transaction has written or exclusively locked the row between the snapshot and stamp.
    bool has_earlier_use = false;
  };

  enum class MoveOutcome : std::uint8_t {
    kMoved,
    // The commit would fail.
    kConflict,
    kRefused,
  };

  // What has prevented a move with kConflict.
  struct LostRead {
    TreeId tree = PageId::kNone;
    PageId leaf = PageId::kNone;
    // The index of RowPlacer::Conflict::queue_read in get_reads.
    std::optional<std::size_t> queue_read_index;
  };

  class LookupObserver {
   public:
    virtual ~LookupObserver() = default;
    // Called before a row is read or inserted by key. May call try_replace_snapshot.
    virtual Result<void> handle_lookup(RowTransaction& rows, TreeId tree, std::string_view key) = 0;
    // Called under READ COMMITTED before the sync_logs round of the first write or lock.
    virtual void prepare_opening_statement() = 0;
  };

  // options and start are as for PageTransaction.
  RowTransaction(TransactionServices& services, ClientFiber& fiber,
                 const TransactionOptions& options, OpenSnapshot start);

  Result<void> begin_statement(StatementKind kind) override;
  Result<void> begin_query(const QueryOptions& query) override;
  Result<bool> advance_snapshot(bool may_move) override;
  [[nodiscard]] bool can_advance_snapshot() const {
    return is_buffering_ && !options_.is_serializable && !has_barrier_ && altered_trees_.empty();
  }
  void set_lookup_observer(LookupObserver& observer) { lookup_observer_ = &observer; }
  // Returns whether a commit from now on to a leaf that it writes fails this transaction.
  [[nodiscard]] bool has_page_checks() const {
    return !options_.is_read_committed || has_tried_to_write_;
  }
  [[nodiscard]] bool is_reading_statement() const {
    return statement_kind_ == StatementKind::kRead;
  }
  // Returns whether the first statement of the snapshot is running, and has only looked up keys.
  [[nodiscard]] bool can_replace_snapshot();
  // Continues at the newest snapshot, with the writer's pending commits, if that is the same as if
  // the statement had started there. Requires the writer's lock.
  Result<bool> try_replace_snapshot();
  std::unique_ptr<Transaction> copy_snapshot() override;
  Result<void> confirm_statement() override;
  Result<void> confirm_result(bool is_row_count) override;
  [[nodiscard]] bool has_outdated_writes() const override { return has_outdated_writes_; }
  Result<void> confirm_independent_result() override;
  Result<void> validate_tail_reads() override;
  // Also fails if an earlier statement has read stale data.
  Result<void> confirm_all_reads() {
    TRY(confirm_reads(0));
    return confirm_statement();
  }
  Result<std::optional<std::string_view>> get(TreeId tree, std::string_view key,
                                              ReadMode mode) override;
  Result<bool> contains(TreeId tree, std::string_view key, ReadMode mode) override;
  std::unique_ptr<Cursor> scan(TreeId tree, KeyRange range, ScanDirection direction,
                               ReadMode mode) override;
  void set_search_filter(const std::shared_ptr<const SearchFilter>& filter) override {
    search_filter_ = filter;
  }
  Result<void> prefetch_keys(TreeId tree, std::span<const std::string_view> keys) override {
    return pages_->prefetch_keys(tree, keys);
  }
  Result<double> estimate_leaf_count(TreeId tree, const KeyRange& range) override {
    return pages_->estimate_leaf_count(tree, range);
  }
  Result<TreeSize> estimate_size(TreeId tree) override { return pages_->estimate_size(tree); }
  Result<bool> insert(TreeId tree, std::string_view key, std::string_view value) override;
  Result<void> put(TreeId tree, std::string_view key, std::string_view value) override;
  Result<bool> erase(TreeId tree, std::string_view key) override;
  Result<bool> insert_generated(TreeId tree, std::string_view key, std::string_view value) override;
  Result<bool> insert_derived(TreeId tree, std::string_view key, std::string_view value) override;
  Result<void> write_derived(TreeId tree, std::string_view key,
                             std::optional<std::string_view> value) override;
  Result<bool> isolate_key(TreeId tree, std::string_view key, const EntryStamp& stamp) override;
  Result<void> lock_key(TreeId tree, std::string_view key) override;
  Result<void> record_shared_lock(TreeId tree, std::uint32_t relation_id,
                                  std::optional<std::string_view> key) override;
  void record_row_lock(TreeId tree, std::string_view key, RowLockKind kind) override {
    guards_.record_lock(tree, key, kind);
  }
  bool enforce_leaf_conflicts() override {
    options_.is_replayed = false;
    return guards_.arm_guards(*pages_);
  }
  Result<bool> may_have_written(TreeId tree, std::string_view key) override;
  [[nodiscard]] std::optional<std::size_t> get_write_count() const override {
    return is_buffering_ ? std::optional(writes_.get_write_count()) : std::nullopt;
  }
  void limit_visible_writes(std::optional<std::size_t> write_count) override {
    writes_.limit_visible_writes(write_count);
    pages_->set_writes_hidden(write_count.has_value());
  }
  Result<TreeId> create_tree() override;
  Result<void> verify_tree(TreeId tree, TreePart part) override {
    return pages_->verify_tree(tree, part);
  }
  Result<std::vector<std::string>> list_partition_keys(TreeId tree,
                                                       std::size_t range_count) override {
    return pages_->list_partition_keys(tree, range_count);
  }
  Result<void> append_entries(TreeId tree, std::span<const std::string_view> keys,
                              std::span<const std::string_view> values) override {
    TRY(stop_buffering());
    return pages_->append_entries(tree, keys, values);
  }
  std::shared_ptr<const OpenSnapshot> export_snapshot() override {
    return has_buffered_work() ? nullptr : pages_->export_snapshot();
  }
  void set_change_record(std::shared_ptr<const ChangeRecord> record) override {
    change_record_ = std::move(record);
  }
  Result<TreeId> salvage_tree(TreeId tree) override;
  Result<void> drop_tree(TreeId tree) override;
  SavepointId create_savepoint() override;
  void roll_back_to(SavepointId savepoint) override;
  void release_savepoint(SavepointId savepoint) override;
  void mark_schema_change(TreeId tree) override;
  [[nodiscard]] std::uint64_t get_schema_version() const override {
    return pages_->get_schema_version();
  }
  [[nodiscard]] std::uint64_t get_newest_schema_version() const override {
    return pages_->get_newest_schema_version();
  }
  Result<void> check_for_interrupt() override { return pages_->check_for_interrupt(); }

  // See try_resume_snapshot_renewal.
  bool try_resume_renewal();

  // See try_extend_write_buffer.
  bool try_extend_buffer(std::size_t byte_count) {
    has_extended_buffer_ = is_buffering_ && altered_trees_.empty() &&
                           byte_count <= services_.limits.max_buffered_write_bytes;
    return has_extended_buffer_;
  }

  // Gives kValidated to the kSnapshot reads that the commit validates.
  void mark_validated_reads();

  // Ends the execution. Fails with kSerializationFailure if it is stale (W10). If that is still
  // unconfirmed afterwards, the vote round can confirm it.
  Result<void> finish_execution();

  // Adds the shared locks that the redo must show to target. Requires finish_execution.
  Result<void> log_shared_locks(PageTransaction& target) const;

  // Likewise for the buffered calls of lock_key.
  Result<void> log_key_locks(PageTransaction& target) const;

  // Waits for the sync point, and fails with kSerializationFailure if the execution was stale.
  Result<void> confirm_execution();

  [[nodiscard]] const TransactionOptions& get_options() const { return options_; }
  [[nodiscard]] PageTransaction& get_pages() { return *pages_; }

  // Returns whether the commit needs RowPlacer. Otherwise get_pages has all that is to be
  // committed. Requires finish_execution.
  [[nodiscard]] bool has_buffered_work();
  [[nodiscard]] std::span<KeyRead> get_reads() { return reads_.get_reads_from(0); }
  // Returns whether the commit validates the kSkipping reads of the current statement.
  [[nodiscard]] bool validates_searches() const {
    return options_.is_read_committed && follows_row_lock_;
  }
  // Returns whether a kSkipping read has turned out to have missed an earlier commit.
  [[nodiscard]] bool has_stale_search() const { return has_stale_search_; }
  // Of a transaction on private pages: a leaf for which KeyRead::follows_leaf_change was set.
  [[nodiscard]] std::optional<PageId> get_changed_leaf() const { return changed_leaf_; }
  [[nodiscard]] const std::optional<LostRead>& get_lost_read() const { return lost_read_; }
  void set_lost_read(const LostRead& read) { lost_read_ = read; }
  [[nodiscard]] bool validates_first_statement() const { return validates_first_statement_; }
  // Returns whether it has marked kBarrierTree.
  // Null if there is none. The PageTransaction that is committed must get it.
  [[nodiscard]] const std::shared_ptr<const ChangeRecord>& get_change_record() const {
    return change_record_;
  }
  [[nodiscard]] bool has_barrier() const { return has_barrier_; }
  [[nodiscard]] LockGuards& get_guards() { return guards_; }
  [[nodiscard]] const RowBuffer& get_writes() const { return writes_; }
  // Requires a read with kIsolate.
  [[nodiscard]] const IsolatedKey& get_isolated_key(const KeyRead& read) const {
    return isolated_keys_.at({read.tree, read.range.begin});
  }

 private:
  friend class WaitingStatement;

  // With TransactionOptions::waits_for_rows. Except for the first two, they describe the current
  // statement.
  struct WaitingState {
    // It has used a row without its turn, so no later read may be protected.
    bool lacks_turn = false;
    // See WaitingStatement::declare_table_lock.
    bool has_table_lock = false;
    // See WaitingStatement::announce_statement.
    bool is_repeatable = false;
    // It is, or is nested in, a WaitingStatement that confirms all its reads.
    bool is_in_repeatable_statement = false;
    // Likewise in any WaitingStatement, whose turns are claimed only after its nested statements.
    bool is_in_statement = false;
    // The current execution of that has begun a statement after acquiring a named lock.
    bool has_new_lock = false;
    // Its reads have missed no commit that was acknowledged before it.
    bool has_current_snapshot = false;
    // See KeyRead::is_protected.
    bool protects_reads = false;
  };

  struct Savepoint {
    std::uint64_t first_read_number = 0;
    std::size_t write_count = 0;
    std::size_t altered_tree_count = 0;
    std::size_t isolated_key_count = 0;
    std::size_t shared_lock_count = 0;
    std::size_t key_lock_count = 0;
  };

  [[nodiscard]] bool moves_for_each_statement() const {
    return options_.waits_for_rows && !waiting_.lacks_turn && options_.is_read_committed &&
           can_advance_snapshot();
  }
  // Returns false if the query is to be treated like that of any other transaction.
  Result<bool> try_begin_waiting_query(const QueryOptions& query);
  [[nodiscard]] bool is_move_due();
  void mark_isolated_reads();
  // After kMoved, the transaction reads the newest snapshot of the writer.
  Result<MoveOutcome> try_move_to_newest_snapshot();
  Result<MoveOutcome> try_move_to(std::shared_ptr<PageTransaction> newer);
  // Sets KeyRead::follows_leaf_change for the logged write or lock of one key.
  Result<void> compare_with_first_snapshot(KeyRead& read);
  void record_changed_leaf();
  void set_snapshot(OpenSnapshot start, bool is_strong);
  Result<void> renew_snapshot();
  Result<void> finish_statement();

  // Returns whether the current statement follows the first write or lock under READ COMMITTED.
  [[nodiscard]] bool is_in_tail() const {
    return options_.is_read_committed && statement_count_ > 1;
  }
  // Returns whether no earlier statement has written or locked a row, so that PostgreSQL would have
  // made nobody wait during the current one, and none has asked for a lock.
  [[nodiscard]] bool omits_validation() const {
    return options_.is_read_committed && is_buffering_ && !follows_row_lock_ &&
           !follows_locking_statement_;
  }
  // Returns whether WaitingStatement, or a round before the statement, confirms its reads.
  [[nodiscard]] bool has_waiting_confirmation() const;
  void request_tail_point();
  void record_unconfirmed_read();
  bool has_unconfirmed_reads();
  // Sets is_stale_ if a read has missed a commit of tail_point_.
  Result<void> confirm_tail_reads();

  [[nodiscard]] bool is_logging();
  [[nodiscard]] bool reads_buffer() const {
    return is_buffering_ || writes_.has_visibility_limit();
  }
  // Call before each read that is logged.
  void request_statement_point(const KeyRead& read);
  [[nodiscard]] ReadMode get_page_mode(const KeyRead& read) const;
  // Returns whether the read is a search that a row lock of an earlier statement may protect.
  [[nodiscard]] bool is_later_search(ReadMode mode) const {
    return mode == ReadMode::kSkipping && validates_searches();
  }
  // Returns the read for a lock or validation that is requested with mode.
  [[nodiscard]] KeyRead make_read(TreeId tree, KeyRead::Kind kind, ReadMode mode);
  // Returns the value of key, and logs read unless the value is a buffered one.
  Result<std::optional<std::string_view>> read_key(KeyRead read, std::string_view key);
  // Like read_key, and then writes value if key is present, or absent, as expected.
  Result<bool> write_if(KeyRead read, std::string_view key, std::optional<bool> expects_key,
                        std::optional<std::string_view> value);
  Result<void> write_entry(const RowBuffer::Write& write);
  Result<bool> insert_key(TreeId tree, std::string_view key, std::string_view value,
                          KeyRead::LeafConflict on_leaf_conflict);

  // Call before each operation.
  Result<void> enforce_limits();
  Result<void> confirm_and_drop_reads();
  // After a failure, the transaction still buffers.
  Result<void> stop_buffering();
  Result<void> move_to_pages();

  // Sets is_stale_ if a read from first_number on, with a mode from min_mode to max_mode, gives
  // another result at point. is_tail_check includes the protected reads, and omits the scans that
  // have not started.
  Result<void> compare_reads(std::uint64_t first_number, const SyncPointRef& point,
                             ReadMode min_mode, ReadMode max_mode = ReadMode::kExclusive,
                             bool is_tail_check = false);
  Result<void> confirm_skipping_reads() override;
  Result<void> confirm_reads(std::uint64_t first_number, ReadMode min_mode = ReadMode::kSkipping);
  Failure make_stale_error();

  TransactionServices& services_;
  ClientFiber& fiber_;
  TransactionOptions options_;
  // Unlike options_.is_replayed, it stays set after enforce_leaf_conflicts.
  bool is_loser_replayed_ = options_.is_replayed;
  // A statement whose only result was a row count has missed a commit, so its effects may differ in
  // the replay. Another result could show them.
  bool has_outdated_writes_ = false;
  std::shared_ptr<PageTransaction> pages_;
  std::shared_ptr<const ChangeRecord> change_record_;
  // The snapshot at which the page checks start, if begin_query has replaced it in pages_.
  std::shared_ptr<PageTransaction> first_pages_;
  // Keeps the values valid that were returned before try_replace_snapshot.
  std::shared_ptr<PageTransaction> replaced_pages_;
  LookupObserver* lookup_observer_ = nullptr;
  // The last leaf that was found to be the same in pages_ and first_pages_.
  PageId unchanged_leaf_ = PageId::kNone;
  std::optional<PageId> changed_leaf_;
  std::optional<LostRead> lost_read_;

  ReadLog reads_;
  std::shared_ptr<const SearchFilter> search_filter_;
  RowBuffer writes_;
  MarkerReplacer marker_replacer_;
  std::vector<TreeId> altered_trees_;
  bool is_buffering_;
  bool has_extended_buffer_ = false;
  bool has_barrier_ = false;
  MergeScheduler::Token merge_registration_;
  MergeScheduler::Token merge_postponement_;
  std::vector<Savepoint> savepoints_;

  // Since the snapshot was taken.
  std::size_t statement_count_ = 0;
  std::uint64_t first_read_of_statement_ = 0;
  // Under READ COMMITTED, the statements count from the first that writes or locks a row.
  std::uint64_t first_read_of_second_statement_ = 0;
  bool validates_first_statement_ = false;
  // Because of an earlier lock, the statement keeps the snapshot but must not miss later commits.
  bool follows_lock_ = false;
  bool has_advanced_snapshot_ = false;
  StatementKind statement_kind_ = StatementKind::kRead;
  // The reads of the tail must miss no commit of this point (W15). Null if the snapshot has them
  // all.
  SyncPointRef tail_point_;
  // tail_point_ applies to the current statement.
  bool has_tail_point_ = false;
  // Until this time, it can apply to a query with QueryOptions::shares_sync_point too.
  MonotonicTime tail_point_expiry_time_ = MonotonicTime::min();
  // The reads from this one on have yet to be compared with tail_point_.
  std::optional<std::uint64_t> first_unconfirmed_read_;
  // Set while the kSkipping reads of such a statement are unconfirmed.
  SyncPointRef statement_point_;
  MonotonicTime last_confirmation_time_;
  MonotonicTime last_move_time_;
  bool has_tried_to_write_ = false;
  // That was so before the current statement.
  bool follows_write_ = false;
  // It has written or locked a key. A rollback keeps this.
  bool has_row_lock_ = false;
  // That was so before the current statement.
  bool follows_row_lock_ = false;
  bool follows_locking_statement_ = false;
  bool is_stale_ = false;
  bool has_stale_search_ = false;
  absl::btree_map<TreeKey, IsolatedKey> isolated_keys_;
  std::vector<SharedRowLock> shared_locks_;
  std::vector<TreeKey> key_locks_;
  WaitingState waiting_;
  LockGuards guards_{services_, fiber_};
};

}  // namespace quorate
