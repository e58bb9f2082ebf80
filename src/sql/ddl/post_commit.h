#pragma once

#include "sql/catalog/catalog_cache.h"
#include "sql/ddl/ddl.h"
#include "txn/transaction_manager.h"

namespace quorate {

// Runs task as a series of transactions of runner, which must have none open. The database
// is correct after each of them, so the writer may die at any point. context is used for these
// transactions and then restored.
//
// kPropagateForeignKey and kEraseSequenceCounter are optimizations, and cannot fail.
Result<void> run_post_commit_task(const PostCommitTask& task, TransactionManager& manager,
                                  TransactionRunner& runner, CatalogCache& catalogs,
                                  StatementContext& context);

}  // namespace quorate
