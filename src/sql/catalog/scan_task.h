#pragma once

// The tasks into which an index build, a validation or a verification divides a large table.

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string_view>

#include "base/result.h"
#include "sql/catalog/schema.h"

namespace quorate {

class CatalogCache;
class StatementContext;
class TransactionRunner;

// Runs transactions on one fiber.
struct TaskWorker {
  StatementContext& context;
  TransactionRunner& runner;
  CatalogCache& catalogs;
};

// Runs on any SQL thread of the writer. So it must use no Value, catalog or definition of its
// caller, and may evaluate only immutable expressions.
using ScanTask = absl::FunctionRef<Result<void>(const TaskWorker&, std::size_t task_index)>;

// A row of quorate_scan_progress.
struct ScanProgress {
  ObjectId table_id = 0;
  // Points to a literal. Empty if the session scans no table.
  std::string_view phase;
  std::uint64_t finished_count = 0;
  std::uint64_t total_count = 0;
};

}  // namespace quorate
