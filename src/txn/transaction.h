#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "btree/key_range.h"
#include "page/entry_stamp.h"
#include "page/page_id.h"

namespace quorate {

struct ChangeRecord;
struct OpenSnapshot;
struct TreeSize;

// Iterates over a key range. Must not outlive its transaction. A key that is present throughout
// the scan is returned exactly once; the transaction's writes after the scan was opened may or
// may not be seen.
class Cursor {
 public:
  virtual ~Cursor() = default;

  // Moves to the first or next entry. Returns false at the end of the range, and from then on.
  virtual Result<bool> advance() = 0;

  // Valid until the next advance, even across writes.
  [[nodiscard]] virtual std::string_view get_key() const = 0;
  [[nodiscard]] virtual std::string_view get_value() const = 0;
};

enum class ReadMode : std::uint8_t {
  // Reads the snapshot, but the commit never depends on the result: the caller accounts for
  // concurrent writes itself. Once such a read has started, every read sees the same snapshot.
  kUntracked,
  // The search of SKIP LOCKED. Like kUntracked, but an interactive transaction fails if it misses
  // an entry that was stored before its snapshot was requested or, under READ COMMITTED or after an
  // advisory lock, before the statement. Keys that the statement gets with kUntracked are exempt.
  // Under READ COMMITTED, after a write or lock of an earlier statement, it must miss no entry up
  // to
  // the commit: PostgreSQL might have made the writer of that entry wait for the earlier lock.
  kSkipping,
  // Reads the snapshot. Under SERIALIZABLE this is the same as kValidated.
  kSnapshot,
  // The commit fails if what was read has changed since the snapshot. Validated readers do not
  // conflict with each other.
  kValidated,
  // Counts as a write to each leaf that was read (FOR UPDATE).
  kExclusive,
};

enum class StatementKind : std::uint8_t {
  kRead,
  kWrite,
  // Has a locking clause, such as FOR UPDATE, and may also write.
  kLocking,
  // Like kLocking, for an advisory lock. Later statements must see its previous holder's commits.
  kAdvisoryLock,
};

enum class RowLockKind : std::uint8_t {
  // These two conflict on a row.
  kShare,
  kUpdate,
  // These two conflict on an entry of a referenced index.
  kKeyShare,
  kKeyUpdate,
};

struct QueryOptions {
  // No earlier statement will read again.
  bool may_move = false;
  // The client had sent it before the previous query began, so the sync point of that one suffices
  // while it is recent.
  bool shares_sync_point = false;
};

enum class SavepointId : std::uint64_t {};

// Returns false only for an entry that a search would ignore.
using SearchFilter = std::function<bool(std::string_view key, std::string_view value)>;

// Ordered key-value trees at one snapshot, plus private buffered writes. Destruction without a
// commit discards the writes.
//
// Any call that returns a Result can suspend the calling fiber. After a failure, the caller rolls
// back to a savepoint or ends the transaction. A one-shot body must return every failure
// unchanged, because kRestartRequested starts its re-execution.
class Transaction {
 public:
  virtual ~Transaction() = default;

  // Call before each statement. PostgreSQL would block a statement that locks a row, and under READ
  // COMMITTED show the later ones what the other transaction wrote. So once a transaction locks
  // rows, the reads of all its statements but the first are validated. Until then, a READ COMMITTED
  // transaction starts over at a new snapshot here, which requires that it has no cursor.
  virtual Result<void> begin_statement(StatementKind kind) = 0;

  // Call after begin_statement for a query without kSkipping reads. After a write under READ
  // COMMITTED, waits for a sync point, and moves to the newest snapshot if advance_snapshot could.
  // Fails with kSerializationFailure if the transaction cannot commit any more (W15).
  virtual Result<void> begin_query(const QueryOptions& /*query*/) { return {}; }

  // Call after begin_statement for a statement with kSkipping reads. may_move says that no earlier
  // one will read again. If those reads must not miss later commits, moves to a current snapshot,
  // unless the schema or something that the transaction depends on differs there. Returns false if
  // a row that the search misses may still fail the commit, or come from a rival of an earlier
  // write.
  virtual Result<bool> advance_snapshot(bool /*may_move*/) { return true; }

  // Returns a read-only transaction at the start of the current snapshot, which outlasts a move to
  // another. It must not outlive the runner. Returns nullptr in a one-shot transaction.
  virtual std::unique_ptr<Transaction> copy_snapshot() { return nullptr; }
  // Returns the committed part of the snapshot for TransactionRunner::import_snapshot, or nullptr
  // if the transaction has written or locked anything.
  virtual std::shared_ptr<const OpenSnapshot> export_snapshot() = 0;

  // Fails with kSerializationFailure if the current statement has missed a commit that it must see
  // (see TransactionOptions::requires_current_data). Call before sending a result after which the
  // client may not commit, such as a constraint violation. May take a round trip.
  virtual Result<void> confirm_statement() = 0;
  // Call before the client learns that a statement or a fetch is complete. Fails with
  // kSerializationFailure if a read that follows a write under READ COMMITTED has missed a commit
  // (W15). is_row_count says that the result is only a positive number of changed rows.
  virtual Result<void> confirm_result(bool /*is_row_count*/) { return {}; }
  // Returns whether such a row count has missed a commit, which replay permits. confirm_result then
  // fails for any other result.
  [[nodiscard]] virtual bool has_outdated_writes() const { return false; }
  // Replaces confirm_result for a result that cannot show the effects of those writes.
  virtual Result<void> confirm_independent_result() { return {}; }
  // Fails with kSerializationFailure if a commit that has been acknowledged by now has changed
  // anything that was read after the first write under READ COMMITTED. Takes a round trip.
  virtual Result<void> validate_tail_reads() { return {}; }
  // Confirms only the kSkipping reads of an interactive statement, as its commit would.
  virtual Result<void> confirm_skipping_reads() { return {}; }

  // The returned value is valid until the next call on this transaction.
  virtual Result<std::optional<std::string_view>> get(TreeId tree, std::string_view key,
                                                      ReadMode mode) = 0;

  // Like get, but does not depend on the value.
  virtual Result<bool> contains(TreeId tree, std::string_view key, ReadMode mode) = 0;

  virtual std::unique_ptr<Cursor> scan(TreeId tree, KeyRange range, ScanDirection direction,
                                       ReadMode mode) = 0;

  // Applies to the kSkipping scans that are opened until the next call. filter may be null.
  virtual void set_search_filter(const std::shared_ptr<const SearchFilter>& /*filter*/) {}

  // A hint that the sorted keys will be accessed soon, so that the waits for their pages overlap.
  virtual Result<void> prefetch_keys(TreeId tree, std::span<const std::string_view> keys) = 0;

  // Returns about how many leaves start within range. The commit does not depend on the result.
  virtual Result<double> estimate_leaf_count(TreeId tree, const KeyRange& range) = 0;
  // See btree/tree_size.h. The commit does not depend on the result.
  virtual Result<TreeSize> estimate_size(TreeId tree) = 0;
  // See btree/tree_partition.h. The commit does not depend on the result.
  virtual Result<std::vector<std::string>> list_partition_keys(TreeId tree,
                                                               std::size_t range_count) = 0;

  // Writes fail with kProgramLimitExceeded above kMaxKeyBytes, kMaxEntryBytes or the transaction
  // size limit. Replacing a value by one of equal size logs only the bytes that differ.

  // Returns false, and writes nothing, if key exists.
  virtual Result<bool> insert(TreeId tree, std::string_view key, std::string_view value) = 0;
  // Inserts or replaces.
  virtual Result<void> put(TreeId tree, std::string_view key, std::string_view value) = 0;
  // Returns false if key does not exist.
  virtual Result<bool> erase(TreeId tree, std::string_view key) = 0;

  // Of two concurrent transactions that change one leaf with the functions above, at most one
  // commits. The following ones conflict by key.

  // Like insert, for a row whose key comes from a generator. If a concurrent transaction writes its
  // leaf, it goes to a new one.
  virtual Result<bool> insert_generated(TreeId tree, std::string_view key,
                                        std::string_view value) = 0;
  // Like insert, for an entry that is derived from a row, such as that of a unique index.
  virtual Result<bool> insert_derived(TreeId tree, std::string_view key,
                                      std::string_view value) = 0;
  // Stores a derived entry, or without a value erases it. It reads nothing, so only the writers of
  // one row may use key.
  virtual Result<void> write_derived(TreeId tree, std::string_view key,
                                     std::optional<std::string_view> value) = 0;

  // Call wherever PostgreSQL would take, or wait for, a lock of kind. See lock_guards.h.
  virtual void record_row_lock(TreeId tree, std::string_view key, RowLockKind kind) = 0;
  // Call for FOR SHARE, after a kValidated read of the row. See shared_row_locks.h.
  // key is absent for FOR KEY SHARE, which must fail no update.
  virtual Result<void> record_shared_lock(TreeId tree, std::uint32_t relation_id,
                                          std::optional<std::string_view> key) = 0;
  // Makes the open transactions lose that have validated the presence of key, as a foreign key
  // check does. Call for FOR UPDATE, and after the erasure of key, which may be inserted again.
  virtual Result<void> lock_key(TreeId tree, std::string_view key) = 0;
  // Like get, for the stamp of the entry. Returns nullopt in an interactive transaction.
  virtual Result<std::optional<EntryStamp>> get_stamp(TreeId /*tree*/, std::string_view /*key*/,
                                                      ReadMode /*mode*/) {
    return std::nullopt;
  }
  // Declares that the client holds a named lock on the row at key, acquired when it had stamp. Its
  // later writes and locks of the row then conflict only with those of that row. If a concurrent
  // transaction writes another row of its leaf, the row gets a leaf of its own before it is
  // written. Returns false instead if a commit after the snapshot has written the row, and the
  // isolation level then forbids the lock.
  virtual Result<bool> isolate_key(TreeId /*tree*/, std::string_view /*key*/,
                                   const EntryStamp& /*stamp*/) {
    return true;
  }
  // Call before reading a value that shows the order of the commits, such as the clock. A conflict
  // on a table leaf is then not resolved by comparing rows, and the commit fails if a shared lock
  // passes an earlier exclusive one. Returns whether there was a new exclusive lock. Can suspend.
  virtual bool enforce_leaf_conflicts() = 0;
  // Returns false only if a read of key gives the value of the snapshot.
  virtual Result<bool> may_have_written(TreeId /*tree*/, std::string_view /*key*/) { return true; }

  // Returns the number of writes so far, or nullopt if they are on private pages.
  [[nodiscard]] virtual std::optional<std::size_t> get_write_count() const { return std::nullopt; }
  // Makes the reads of an interactive transaction see only its first write_count writes, until
  // called with nullopt. write_count is 0 or an earlier result of get_write_count. Nothing may be
  // written meanwhile. A cursor that is always used under one limit survives any rollback.
  virtual void limit_visible_writes(std::optional<std::size_t> /*write_count*/) {}

  virtual Result<TreeId> create_tree() = 0;
  // Loads a tree that no client uses yet. See append_sorted_entries in btree/sorted_update.h.
  virtual Result<void> append_entries(TreeId tree, std::span<const std::string_view> keys,
                                      std::span<const std::string_view> values) = 0;

  // Fails with kDataCorrupted if the links between the pages of tree are inconsistent. The commit
  // does not depend on the result.
  virtual Result<void> verify_tree(TreeId tree, TreePart part) = 0;
  // Returns a new tree with every entry that a scan or a search of a damaged tree could find, and
  // locks their leaves.
  virtual Result<TreeId> salvage_tree(TreeId tree) = 0;

  // Declares that nothing refers to tree once this transaction commits. Its pages are then freed in
  // the background. Implies mark_schema_change.
  virtual Result<void> drop_tree(TreeId tree) = 0;

  // Makes the commit append record to the change feed (txn/feed/feed_format.h). Call at most once,
  // after the last rollback to a savepoint.
  virtual void set_change_record(std::shared_ptr<const ChangeRecord> record) = 0;

  // A savepoint stays valid after a rollback to it. Cursors opened after it do not.
  virtual SavepointId create_savepoint() = 0;
  virtual void roll_back_to(SavepointId savepoint) = 0;
  // Forgets savepoint and the later ones, and keeps their writes.
  virtual void release_savepoint(SavepointId savepoint) = 0;

  // Declares that this transaction changes the definition of the relation stored in tree. The
  // commit then returns only when every writer has applied it, and this writer has applied every
  // commit that wrote tree under the old definition. No further such commit can succeed, except
  // another change of tree. So the caller must make two changes that interfere conflict. tree can
  // be a result of get_fence_id.
  virtual void mark_schema_change(TreeId tree) = 0;

  // Two transactions of this process with equal schema versions see the same committed schema
  // changes, and neither sees another transaction's undecided one. Grows with the snapshot.
  [[nodiscard]] virtual std::uint64_t get_schema_version() const = 0;
  // Returns the schema version of a transaction that would begin now. Cheap enough for each row.
  [[nodiscard]] virtual std::uint64_t get_newest_schema_version() const = 0;

  // Lets other fibers run if this one has used up its time slice, and fails if the runner was
  // interrupted. Cheap enough to call for every row. Tree operations call it themselves.
  virtual Result<void> check_for_interrupt() = 0;
};

}  // namespace quorate
