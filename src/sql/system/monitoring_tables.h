#pragma once

#include "sql/catalog/system_objects.h"
#include "txn/transaction_manager.h"

namespace quorate {

// Adds quorate_hot_pages and quorate_counters, which describe this writer. transaction_manager must
// outlive objects.
void add_monitoring_tables(SystemObjects& objects, const TransactionManager& transaction_manager);

}  // namespace quorate
