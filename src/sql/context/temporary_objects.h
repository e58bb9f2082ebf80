#pragma once

// The objects in pg_temp exist only in the memory of their session. So they end with it, no other
// session, backup or publication sees them, and their changes conflict with no transaction.
//
// The session's catalog is a committed one with these objects added, and its transaction is wrapped
// so that their trees are TemporaryTrees. No shared object may depend on a temporary one.

#include <map>
#include <memory>
#include <string>
#include <utility>

#include "sql/catalog/catalog.h"
#include "sql/catalog/temporary_trees.h"
#include "sql/context/sequence_counter.h"
#include "txn/transaction.h"

namespace quorate {

class TemporaryObjects {
 public:
  explicit TemporaryObjects(MemoryPool& pool) : trees_(pool) {}

  [[nodiscard]] bool has_committed_objects() const { return committed_catalog_ != nullptr; }
  [[nodiscard]] TemporaryTrees& get_trees() { return trees_; }
  Result<ObjectId> allocate_id();

  // Returns shared_catalog with the committed temporary objects.
  Result<std::shared_ptr<const Catalog>> extend_catalog(
      const std::shared_ptr<const Catalog>& shared_catalog);

  // The result is valid until a call with another target, or with nullptr.
  Transaction* wrap_transaction(Transaction* target);
  // Returns the target if transaction is that result, or else transaction.
  [[nodiscard]] Transaction& unwrap_transaction(Transaction& transaction) const {
    return &transaction == wrapper_.get() ? *target_ : transaction;
  }

  // No rollback restores the counter of a sequence, but reset_execution does.
  SequenceCounter& get_counter(const SequenceParameters& parameters);

  // By SequenceSchema::counter_key.
  using Counters = std::map<std::string, SequenceCounter>;
  [[nodiscard]] const Counters& get_used_counters() const { return used_counters_; }
  void restore_used_counters(Counters counters) { used_counters_ = std::move(counters); }

  // Returns to the start of the transaction, for its re-execution or replay.
  void reset_execution();
  // Keeps the objects of catalog from now on.
  void commit_catalog(const std::shared_ptr<const Catalog>& catalog);
  // Also applies ON COMMIT DELETE ROWS, and frees what no committed object names.
  void end_transaction(bool is_committed);

 private:
  TemporaryTrees trees_;
  ObjectId next_id_ = kFirstTemporaryObjectId;
  // Null if no temporary object is committed. Its shared part can be outdated.
  std::shared_ptr<const Catalog> committed_catalog_;
  // The last argument and result of extend_catalog. An identical catalog keeps its cached plans.
  std::shared_ptr<const Catalog> shared_catalog_;
  std::shared_ptr<const Catalog> extended_catalog_;
  Transaction* target_ = nullptr;
  std::unique_ptr<Transaction> wrapper_;
  // The second has those that the transaction has used.
  Counters counters_;
  Counters used_counters_;
};

}  // namespace quorate
