#include "sql/builtins/statistics_views.h"

#include "sql/context/session_context.h"
#include "sql/system/catalog_listing.h"
#include "sql/system/table_builder.h"

namespace quorate {
namespace {

using enum TypeId;

struct WriterTotals {
  SqlMetrics metrics;
  std::size_t session_count = 0;
};

Result<std::vector<WriterTotals>> read_totals(const StatementContext& context) {
  const WriterState& writer = static_cast<const SessionContext&>(context).shared.writer;
  WriterTotals totals{.session_count = writer.sessions.list_sessions().size()};
  for (const SharedState* thread : writer.threads) {
    thread->metrics.add_to_totals(totals.metrics);
  }
  return std::vector{totals};
}

std::uint64_t count_deadlocks(const WriterTotals& totals) {
  const auto entry = totals.metrics.error_counts.find(ErrorCode::kDeadlockDetected);
  return entry == totals.metrics.error_counts.end() ? 0 : entry->second;
}

using Column = VirtualColumn<WriterTotals>;

// value is 0 for what a writer never does, and absent for what it does not count.
void add_counters(std::vector<Column>& columns, TypeId type, std::optional<int> value,
                  std::initializer_list<const char*> names) {
  for (const char* name : names) {
    if (type == kFloat8 && value) {
      columns.emplace_back(name, type, static_cast<double>(*value));
    } else {
      columns.emplace_back(name, type, value);
    }
  }
}

void add_view(SystemObjects& objects, VirtualTableName name, std::vector<Column> columns) {
  add_virtual_table<WriterTotals>(objects, std::move(name), read_totals, std::move(columns));
}

}  // namespace

void add_statistics_views(SystemObjects& objects) {
  const std::vector<Column> database_columns = {
      {"datid", kOid, kDatabaseId}, {"datname", kName, &StatementContext::database_name}};
  const Column reset_column{"stats_reset", kTimestampTz, std::nullopt};

  std::vector<Column> columns = database_columns;
  columns.emplace_back("numbackends", kInt4, &WriterTotals::session_count);
  columns.emplace_back("xact_commit", kInt8,
                       [](const WriterTotals& totals) { return totals.metrics.committed_count; });
  columns.emplace_back("xact_rollback", kInt8,
                       [](const WriterTotals& totals) { return totals.metrics.rolled_back_count; });
  add_counters(columns, kInt8, std::nullopt,
               {"blks_read", "blks_hit", "tup_returned", "tup_fetched", "tup_inserted",
                "tup_updated", "tup_deleted"});
  add_counters(columns, kInt8, 0, {"conflicts"});
  add_counters(columns, kInt8, std::nullopt, {"temp_files", "temp_bytes"});
  columns.emplace_back("deadlocks", kInt8, count_deadlocks);
  add_counters(columns, kFloat8, std::nullopt, {"blk_read_time", "blk_write_time"});
  columns.push_back(reset_column);
  add_view(objects, {12410, "pg_stat_database"}, columns);

  columns = database_columns;
  add_counters(
      columns, kInt8, 0,
      {"confl_tablespace", "confl_lock", "confl_snapshot", "confl_bufferpin", "confl_deadlock"});
  add_view(objects, {12411, "pg_stat_database_conflicts"}, columns);

  columns.clear();
  add_counters(columns, kInt8, 0, {"checkpoints_timed", "checkpoints_req"});
  add_counters(columns, kFloat8, 0, {"checkpoint_write_time", "checkpoint_sync_time"});
  add_counters(columns, kInt8, 0,
               {"buffers_checkpoint", "buffers_clean", "maxwritten_clean", "buffers_backend",
                "buffers_backend_fsync", "buffers_alloc"});
  // Agents require a value. A writer's counters start with its process.
  columns.emplace_back("stats_reset", kTimestampTz, [](const StatementContext& context) {
    return static_cast<const SessionContext&>(context).shared.start_timestamp;
  });
  add_view(objects, {12412, "pg_stat_bgwriter"}, columns);

  // The archiver is another process, with metrics of its own.
  columns.clear();
  add_counters(columns, kInt8, std::nullopt, {"archived_count", "failed_count"});
  add_counters(columns, kText, std::nullopt, {"last_archived_wal", "last_failed_wal"});
  add_counters(columns, kTimestampTz, std::nullopt, {"last_archived_time", "last_failed_time"});
  columns.push_back(reset_column);
  add_view(objects, {12413, "pg_stat_archiver"}, columns);
}

}  // namespace quorate
