#include "cli/cluster/verify_tables.h"

#include <fmt/format.h>

#include <mutex>
#include <optional>

#include "cli/client/maintenance_session.h"
#include "cli/client/parallel.h"

namespace quorate {
namespace {

constexpr auto kTableTimeout = std::chrono::days(30);
constexpr auto kProgressInterval = std::chrono::seconds(10);
constexpr auto kProgressTimeout = std::chrono::seconds(8);
constexpr int kMaxProgressTimeoutCount = 2;
constexpr std::string_view kTables = "pg_class c WHERE relkind = 'r'";

// Prints the progress of a verification while its connection waits. Ends the wait if the writer
// does not answer those queries either.
class ProgressWaiter final : public client::SocketWaiter {
 public:
  // table has the OID and the name.
  ProgressWaiter(const std::string& dsn, const client::Row& table) : dsn_(dsn), table_(table) {}

  bool wait_for_socket(int socket, client::SocketEvent event,
                       client::Clock::time_point deadline) override {
    for (int timeout_count = 0; timeout_count < kMaxProgressTimeoutCount;) {
      const auto progress_time = std::min(deadline, client::Clock::now() + kProgressInterval);
      if (client::get_blocking_waiter().wait_for_socket(socket, event, progress_time)) return true;
      if (progress_time == deadline) break;
      // A writer that refuses the connection is not silent.
      const bool has_timed_out =
          !print_progress() && client::Clock::now() >= progress_time + kProgressTimeout;
      timeout_count = has_timed_out ? timeout_count + 1 : 0;
    }
    return false;
  }

 private:
  [[nodiscard]] Result<void> print_progress() const {
    client::Connection connection = TRY(client::Connection::open(dsn_, kProgressTimeout));
    for (const client::Row& row : TRY(connection.execute(
             fmt::format("SELECT phase, done, total FROM quorate_scan_progress WHERE relid = {}",
                         table_.at(0))))) {
      fmt::print(stderr, "table \"{}\": {}, {} of {}\n", table_.at(1), row.at(0), row.at(1),
                 row.at(2));
    }
    return {};
  }

  const std::string& dsn_;
  const client::Row& table_;
};

Result<client::Rows> list_problems(const std::string& dsn, const client::Row& table) {
  ProgressWaiter waiter(dsn, table);
  client::Connection connection = TRY(open_maintenance_session(dsn, waiter));
  connection.set_timeout(kTableTimeout);
  // Each table has a snapshot of its own, in which it may have been dropped.
  return connection.execute(
      fmt::format("SELECT unnest(quorate_verify_table(c.oid::regclass)) FROM {} AND c.oid = {}",
                  kTables, table.at(0)));
}

// Moves on from the writer at first_index while writers fail.
Result<client::Rows> list_problems_on_any_writer(std::span<const std::string> dsns,
                                                 std::size_t first_index,
                                                 const client::Row& table) {
  for (std::size_t try_count = 1;; ++try_count) {
    Result<client::Rows> problems = list_problems(dsns[first_index++ % dsns.size()], table);
    if (problems || try_count == dsns.size()) return problems;
    const ErrorCode code = problems.error()->code;
    if (code != ErrorCode::kConnectionFailure && code != ErrorCode::kUnavailable &&
        code != ErrorCode::kAdminShutdown) {
      return problems;
    }
  }
}

}  // namespace

Result<void> verify_tables(std::span<const std::string> dsns) {
  const client::Rows tables =
      TRY(TRY(open_any_maintenance_session(dsns))
              .execute(fmt::format("SELECT c.oid, relname FROM {} ORDER BY 2", kTables)));
  std::vector<std::optional<client::Rows>> results(tables.size());
  std::mutex mutex;
  std::size_t printed_count = 0;
  std::size_t damaged_count = 0;
  const auto verify_table = [&](int writer_index, std::int64_t table_index) -> Result<void> {
    client::Rows problems =
        TRY(list_problems_on_any_writer(dsns, writer_index, tables[table_index]));
    const std::scoped_lock lock(mutex);
    if (!problems.empty()) ++damaged_count;
    if (problems.empty())
      problems.push_back({fmt::format("table \"{}\": consistent", tables[table_index].at(1))});
    results[table_index] = std::move(problems);
    for (; printed_count < tables.size(); ++printed_count) {
      const std::optional<client::Rows>& lines = results[printed_count];
      if (!lines) break;
      for (const client::Row& line : *lines) {
        fmt::print("{}\n", line.at(0));
      }
    }
    std::fflush(stdout);
    return {};
  };
  TRY(client::run_on_workers(static_cast<int>(dsns.size()), std::ssize(tables), verify_table));
  if (damaged_count > 0) {
    return make_error(ErrorCode::kDataCorrupted,
                      "{} of {} tables are damaged; docs/schema.md describes their repair",
                      damaged_count, tables.size());
  }
  fmt::print("all {} tables agree with their indexes and constraints\n", tables.size());
  return {};
}

}  // namespace quorate
