#include "cli/cluster/verify_tables.h"

#include <fmt/format.h>

#include "cli/client/maintenance_session.h"

namespace quorate {

Result<void> verify_tables(std::span<const std::string> dsns) {
  constexpr auto kTableTimeout = std::chrono::hours(24);
  client::Connection connection = TRY(open_any_maintenance_session(dsns));
  connection.set_timeout(kTableTimeout);
  constexpr std::string_view kTables = "pg_class c WHERE relkind = 'r'";
  const client::Rows tables =
      TRY(connection.execute(fmt::format("SELECT c.oid, relname FROM {} ORDER BY 2", kTables)));
  std::size_t damaged_count = 0;
  for (const client::Row& table : tables) {
    // Each table has a snapshot of its own, in which it may have been dropped.
    const client::Rows problems = TRY(connection.execute(
        fmt::format("SELECT unnest(quorate_verify_table(c.oid::regclass)) FROM {} AND c.oid = {}",
                    kTables, table.at(0))));
    for (const client::Row& problem : problems) {
      fmt::print("{}\n", problem.at(0));
    }
    if (problems.empty()) {
      fmt::print("table \"{}\": consistent\n", table.at(1));
    } else {
      ++damaged_count;
    }
  }
  if (damaged_count > 0) {
    return make_error(ErrorCode::kDataCorrupted,
                      "{} of {} tables are damaged; docs/schema.md describes their repair",
                      damaged_count, tables.size());
  }
  fmt::print("all {} tables agree with their indexes and constraints\n", tables.size());
  return {};
}

}  // namespace quorate
