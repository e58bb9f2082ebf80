#pragma once

// Lets a transaction add indexes and constraints to tables that others keep writing, and still
// commit atomically. Its statements index and check only the rows of its snapshot. Then, before it
// commits:
//
//   1. An independent transaction publishes the additions as a proposal, with a second tree for
//      each new index. Once it has committed, every write goes through a ProposalWriter.
//   2. Further transactions complete those trees and check the current rows.
//   3. The transaction adopts the trees, and stores the proposal's outcome kCommitted.
//
// A write that violates a proposal succeeds, and stores the outcome kVetoed. Both outcomes have one
// key, so at most one of the two transactions commits. Any committed schema change ends all
// proposals. Clients therefore never see a proposal, even if its writer dies.
//
// A proposal has two more uses:
//
//   - Dropping a tree writes none of its leaves, so a writer that has not applied the drop would
//     still win votes on them. The proposal therefore lists the table. While it does, every commit
//     that used the table validates kDropGuardTree, which the dropping transaction locks. The same
//     keeps a write under a table's old definition out of a range that the transaction has read.
//   - A table that is too large to lock is frozen: every write vetoes the proposal, and step 2
//     locks only the rows that differ from those of the transaction. A separate proposal that has
//     frozen the table early enough replaces both (see sql/context/table_freezer.h).

#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "sql/catalog/statement_context.h"
#include "txn/transaction_manager.h"

namespace quorate {

struct UncommittedSchema {
  // Without and with the changes of the transaction.
  const Catalog& old_catalog;
  std::shared_ptr<const Catalog> catalog;
  // The DdlResult::unlocked_table_ids of its statements.
  std::span<const ObjectId> unlocked_table_ids;
  // The client has received the results of its statements.
  bool is_interactive = false;
};

// Ensures that context.transaction commits only if its new indexes and constraints cover the rows
// of concurrent transactions, and if it neither loses their writes nor hides writes from them.
// Where a proposal cannot do that, locks the table. runner must have no open transaction. Appends
// to proposal_ids, also on failure.
Result<void> cover_concurrent_writes(StatementContext& context, const UncommittedSchema& schema,
                                     const TransactionManager& manager, TransactionRunner& runner,
                                     std::vector<std::string>& proposal_ids);

// Makes context.transaction conflict with the proposed drops of the trees that it has used. Call
// before a commit with writes or validated reads. snapshot_catalog is the committed catalog.
Result<void> validate_drop_guard(StatementContext& context, const Catalog& snapshot_catalog);

[[nodiscard]] std::string generate_proposal_id(StatementContext& context,
                                               const TransactionManager& manager);

// Stores a proposal that only freezes those of table_ids that are in catalog, the committed one of
// transaction. A write waits for up to timeout before its veto.
Result<void> publish_freeze(Transaction& transaction, const Catalog& catalog, const std::string& id,
                            const std::set<ObjectId>& table_ids, Duration timeout);

// Like erase_proposals, for results of publish_freeze whose transaction continues without relying
// on them. Causes no conflict for that transaction.
void withdraw_freezes(TransactionManager& manager, std::span<const std::string> ids);

// Returns whether the writer of proposal has lost the epoch that published it.
[[nodiscard]] bool is_abandoned(const TransactionManager& manager, const SchemaProposal& proposal);

// Appends the ids of the abandoned proposals of catalog.
void append_abandoned_proposals(const TransactionManager& manager, const Catalog& catalog,
                                std::vector<std::string>& ids);

// Removes the given proposals, whose transaction has ended, and those that no longer apply. After a
// failure, which is only logged, the next schema change removes them.
void erase_proposals(TransactionManager& manager, std::span<const std::string> ids);

}  // namespace quorate
