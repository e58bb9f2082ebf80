// Job queues whose consumers each take the oldest row in one autocommit statement.

#include "cli/bench/workloads/definitions.h"

namespace quorate::bench {
namespace {

constexpr std::int64_t kJobsPerScale = 10'000;
// The loaded jobs precede those with generated ids.
constexpr std::int64_t kFirstLoadedId = -1'000'000'000'000;

void add_queue_table(Workload& workload, const std::string& table) {
  workload.schema.push_back(fmt::format(
      "CREATE TABLE {} (id bigserial PRIMARY KEY, status integer NOT NULL, payload text NOT NULL)",
      table));
  workload.schema.push_back(fmt::format("CREATE INDEX {0}_by_status ON {0} (status, id)", table));
  workload.tables.push_back({.table_name = table,
                             .is_regional = false,
                             .row_count_per_scale = kJobsPerScale,
                             .format_row = [](std::int64_t index, const Variables& row) {
                               return fmt::format("{}\t0\tNotify the recipient of parcel {}\n",
                                                  kFirstLoadedId + index, row.tracking_code);
                             }});
}

void add_statement_class(Workload& workload, const std::string& name, const std::string& statement,
                         const std::string& count_query) {
  const auto execute_statement = [statement](ProcedureSession& session,
                                             const Variables& /*variables*/) -> Result<Completion> {
    TRY(session.execute_on_rows(statement, 1));
    return Completion::kCommit;
  };
  workload.classes[name] = {
      .procedure = execute_statement, .is_single_statement = true, .commit_count_name = name};
  workload.commit_counts[name] = count_query;
}

std::string select_oldest_row(std::string_view table) {
  return fmt::format(
      "WHERE id = (SELECT id FROM {} WHERE status = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) "
      "RETURNING id, payload",
      table);
}

}  // namespace

Workload define_queue() {
  Workload workload = {.description = "two job queues with an index on the status",
                       .extends_freight = false};
  add_queue_table(workload, "jobs");
  add_queue_table(workload, "messages");
  add_statement_class(workload, "claim_job",
                      "UPDATE jobs SET status = 1 " + select_oldest_row("jobs"),
                      "SELECT count(*) FROM jobs WHERE status = 1");
  add_statement_class(workload, "add_job",
                      "INSERT INTO jobs (status, payload) VALUES (0, 'Print a label')",
                      "SELECT count(*) FROM jobs WHERE id > 0");
  add_statement_class(workload, "delete_message",
                      "DELETE FROM messages " + select_oldest_row("messages"),
                      fmt::format("SELECT min(id) - ({}) FROM messages", kFirstLoadedId));
  return workload;
}

}  // namespace quorate::bench
