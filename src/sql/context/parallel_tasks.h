#pragma once

#include "sql/catalog/scan_task.h"

namespace quorate {

class SessionContext;

// Implements StatementContext::run_scan_tasks with fibers on the SQL threads of the writer. Outside
// a fiber, runs the tasks one after another.
Result<void> run_parallel_tasks(SessionContext& session, ScanProgress work, ScanTask task);

}  // namespace quorate
