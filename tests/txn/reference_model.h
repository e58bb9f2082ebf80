#pragma once

// What the Transaction interface promises, in terms of whole copies of a small database.

#include <functional>
#include <map>
#include <set>

#include "txn/maintenance/maintenance_queue.h"
#include "txn/transaction.h"

namespace quorate::reference {

using Entries = std::map<TreeKey, std::string>;

enum class Isolation : std::uint8_t { kReadCommitted, kRepeatableRead, kSerializable };

// The state after the end of a transaction. One that fails has no written_keys.
struct Version {
  Entries entries;
  // Includes the exclusively locked ones.
  std::set<TreeKey> written_keys;
  // The trees whose leaves it may have changed, directly or through a background split.
  std::set<TreeId> used_trees;
  // The arguments of Transaction::lock_key.
  std::set<TreeKey> key_locks;
};

using History = std::vector<Version>;

// Computes the result of an operation, as text, from the entries that its transaction sees.
using Query = std::function<std::string(const Entries&)>;

// Follows one transaction, and reports each violation as a test failure.
class ModelTransaction {
 public:
  ModelTransaction(History& history, Isolation isolation)
      : history_(history), isolation_(isolation), first_version_(history.size() - 1) {}

  void begin_statement(StatementKind kind);

  void check_read(TreeId tree, ReadMode mode, Query query, const std::string& result);
  // Call when the client gets the result of the current statement.
  void check_result() const;
  void record_lock(const TreeKey& key);
  void record_key_lock(const TreeKey& key) { changes_.key_locks.insert(key); }
  // For a validation of the presence of key, which has found it.
  void record_key_check(const TreeKey& key);
  // value is absent for an erase.
  void record_write(const TreeKey& key, std::optional<std::string> value);

  void create_savepoint() { savepoints_.push_back(changes_); }
  void roll_back_to(std::size_t index);
  void release_savepoint(std::size_t index) { savepoints_.resize(index); }

  // Both add a version to the history.
  void check_commit();
  void record_failure();

  // Returns whether a transaction that buffers its writes may fail with kSerializationFailure.
  [[nodiscard]] bool may_conflict() const;
  // Returns whether a statement after the first writing one has had a newer snapshot.
  [[nodiscard]] bool has_moved() const { return statement_version_ > first_version_; }

 private:
  struct Changes {
    std::map<TreeKey, std::optional<std::string>> writes;
    std::set<TreeKey> locked_keys;
    std::set<TreeKey> key_locks;
  };

  struct Read {
    // Returns whether the read has its result at the version with this index.
    std::function<bool(std::size_t)> matches_version;
    std::size_t statement_version = 0;
    bool is_validated = false;
    bool follows_write = false;
  };

  [[nodiscard]] std::size_t get_newest_version() const { return history_.size() - 1; }

  History& history_;
  Isolation isolation_;
  // The snapshot from which conflicts count, and the one that the current statement must see.
  std::size_t first_version_;
  std::size_t statement_version_ = first_version_;
  // Since first_version_.
  std::size_t statement_count_ = 0;
  std::size_t first_read_of_statement_ = 0;
  bool has_writing_statement_ = false;
  bool has_locking_statement_ = false;
  // A rollback keeps it.
  bool has_row_lock_ = false;
  // That was so before the current statement, or an earlier one was a locking statement.
  bool follows_row_lock_ = false;
  Changes changes_;
  std::vector<Changes> savepoints_;
  std::vector<Read> reads_;
  // The statement version of the first check of each key.
  std::map<TreeKey, std::size_t> key_check_versions_;
  // The trees in which another transaction's change may fail this one.
  std::set<TreeId> checked_trees_;
  // A rollback keeps these.
  std::set<TreeId> locked_trees_;
};

}  // namespace quorate::reference
