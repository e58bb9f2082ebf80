#include "tests/promises/constraint_load.h"

#include <absl/algorithm/container.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <array>
#include <optional>
#include <random>
#include <thread>

#include "cli/client/connection.h"

namespace quorate::promises {
namespace {

using client::Connection;
using Statements = std::vector<std::string>;

constexpr auto kTimeout = std::chrono::seconds(5);
constexpr auto kThinkTime = std::chrono::milliseconds(2);
constexpr auto kReconnectionDelay = std::chrono::milliseconds(20);
constexpr int kSharedKeyCount = 12;
constexpr int kMaxBookingCount = 2;
constexpr int kJobCount = 3;

constexpr const char* kSchema = R"(
  CREATE TABLE promise_parents (id bigserial PRIMARY KEY, code bigint UNIQUE, revision integer);
  CREATE TABLE promise_children (
    id uuid PRIMARY KEY DEFAULT gen_random_uuid(), padding text DEFAULT repeat('x', 1500),
    code bigint REFERENCES promise_parents (code) ON DELETE CASCADE ON UPDATE CASCADE,
    label bigint UNIQUE);
  CREATE INDEX ON promise_children (code);
  CREATE TABLE promise_notes (code bigint REFERENCES promise_parents (code));
  CREATE INDEX ON promise_notes (code);
  CREATE TABLE promise_events (
    code bigint REFERENCES promise_parents (code) ON DELETE CASCADE ON UPDATE CASCADE)
    PARTITION BY LIST (code);
  CREATE TABLE promise_other_events PARTITION OF promise_events DEFAULT;
  CREATE TABLE promise_vehicles (id integer PRIMARY KEY);
  INSERT INTO promise_vehicles VALUES (0), (1);
  CREATE TABLE promise_bookings (id bigserial PRIMARY KEY, vehicle_id integer);
  CREATE INDEX ON promise_bookings (vehicle_id);
  CREATE TABLE promise_counters (client_id bigint PRIMARY KEY, value bigint);
  CREATE TABLE promise_audit (id bigserial PRIMARY KEY, client_id bigint);
  CREATE INDEX ON promise_audit (client_id);
  CREATE FUNCTION promise_audit_counter() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO promise_audit (client_id) VALUES (NEW.client_id); RETURN NULL; END $$;
  CREATE TRIGGER audit AFTER INSERT OR UPDATE ON promise_counters
    FOR EACH ROW EXECUTE FUNCTION promise_audit_counter();
  CREATE FUNCTION promise_increment(bigint) RETURNS void LANGUAGE sql AS $$
    INSERT INTO promise_counters VALUES ($1, 1)
    ON CONFLICT (client_id) DO UPDATE SET value = promise_counters.value + 1 $$;
  CREATE TABLE promise_jobs (id bigserial PRIMARY KEY);
  INSERT INTO promise_jobs SELECT -generate_series(1, {}))";

// Vehicles 0 and 1 are locked by their rows, and this one by an advisory lock.
constexpr std::size_t kAdvisoryVehicleId = 2;

// The arguments are two shared keys.
constexpr std::array kRacingStatements = {
    "INSERT INTO promise_parents (code) VALUES ({0})",
    "INSERT INTO promise_parents (code) VALUES ({0}), ({1}) ON CONFLICT DO NOTHING",
    "UPDATE promise_parents SET code = {1} WHERE code = {0}",
    "UPDATE promise_parents SET revision = {1} WHERE code = {0}",
    "DELETE FROM promise_parents WHERE code = {0}",
    "INSERT INTO promise_children (code, label) VALUES ({0}, {1})",
    "INSERT INTO promise_children (code, label) VALUES ({0}, {1}) ON CONFLICT DO NOTHING",
    "UPDATE promise_children SET code = {1} WHERE label = {0}",
    "UPDATE promise_children SET label = {1} WHERE label = {0}",
    "DELETE FROM promise_children WHERE label = {0}",
    "INSERT INTO promise_notes VALUES ({0})",
    "DELETE FROM promise_notes WHERE code IN ({0}, {1})",
    "SELECT FROM promise_parents WHERE code = {0} FOR SHARE",
    "INSERT INTO promise_events VALUES ({0})",
    "DELETE FROM promise_events WHERE code IN ({0}, {1})",
};

// These are rare, because each aborts the transactions on its table.
constexpr int kStatementsPerSchemaChange = 300;
constexpr std::array kSchemaChanges = {
    "CREATE INDEX IF NOT EXISTS promise_revisions ON promise_parents (revision, code)",
    "CREATE UNIQUE INDEX IF NOT EXISTS promise_labels ON promise_children (label, code)",
    "DROP INDEX IF EXISTS promise_revisions, promise_labels",
    "CREATE TABLE IF NOT EXISTS promise_first_events PARTITION OF promise_events FOR VALUES IN (0)",
    "DROP TABLE IF EXISTS promise_first_events",
};

// Returns one row for each violation in its snapshot. Adding 0 keeps a query off the indexes.
constexpr const char* kViolationQuery = R"(
  SELECT 'duplicate code ' || min(code) FROM promise_parents GROUP BY code + 0 HAVING count(*) > 1
  UNION ALL
  SELECT 'duplicate label ' || min(label) FROM promise_children
  GROUP BY label + 0 HAVING count(*) > 1
  UNION ALL
  SELECT 'no parent has code ' || code
  FROM (SELECT code FROM promise_children UNION ALL TABLE promise_notes
        UNION ALL TABLE promise_events) AS codes
  WHERE code NOT IN (SELECT code + 0 FROM promise_parents)
  UNION ALL
  SELECT count(*) || ' bookings of one vehicle' FROM promise_bookings
  GROUP BY vehicle_id + 0 HAVING count(*) > {}
  UNION ALL
  SELECT 'an event is in the wrong partition' FROM promise_other_events
  WHERE code = 0 AND to_regclass('promise_first_events') IS NOT NULL
  UNION ALL
  SELECT count(*) || ' jobs' FROM promise_jobs HAVING count(*) <> {}
  UNION ALL
  SELECT unnest(quorate_verify_table('promise_parents') ||
                quorate_verify_table('promise_children') || quorate_verify_table('promise_notes')))";

struct ExpectedOutcome {
  const char* statement;
  // A row count or a SQLSTATE.
  std::string_view outcome;
};

// Each statement has another outcome on a snapshot that lacks the last write before it. The
// argument is a key that no other client uses.
constexpr std::array<ExpectedOutcome, 10> kDependentStatements = {{
    {"INSERT INTO promise_parents (code) VALUES ({0})", "1"},
    {"INSERT INTO promise_parents (code) VALUES ({0})", "23505"},
    {"UPDATE promise_parents SET code = -{0} WHERE code = {0}", "1"},
    {"INSERT INTO promise_notes VALUES (-{0})", "1"},
    {"DELETE FROM promise_parents WHERE code = -{0}", "23503"},
    {"DELETE FROM promise_notes WHERE code = -{0}", "1"},
    {"DELETE FROM promise_parents WHERE code = -{0}", "1"},
    {"INSERT INTO promise_parents (code) VALUES (-{0})", "1"},
    {"DELETE FROM promise_parents WHERE code = -{0}", "1"},
    {"INSERT INTO promise_notes VALUES (-{0})", "23503"},
}};

bool is_constraint_error(const Error& error) {
  return error->code == ErrorCode::kUniqueViolation ||
         error->code == ErrorCode::kForeignKeyViolation;
}

bool creates_partition(const std::string& statement) {
  return absl::StrContains(statement, "PARTITION OF");
}

// A new partition is refused if the default partition has a row within its bounds. statement may
// consist of several, so the message must name that cause too. The COMMIT of a transaction that has
// kept such a partition repeats the check for the rows that others have committed since.
bool is_partition_refused(const std::string& statement, bool has_new_partition,
                          const Error& error) {
  if (error->code != ErrorCode::kCheckViolation) return false;
  if (creates_partition(statement))
    return absl::StrContains(error->message, "is violated by some row");
  return has_new_partition && statement == "COMMIT" &&
         absl::StrContains(error->message,
                           R"("partition constraint" of relation "promise_other_events")");
}

bool is_caused_by_fault(const Error& error) {
  constexpr std::array<std::string_view, 4> kSqlstates = {"08006", "08007", "57P03", "72000"};
  return absl::c_linear_search(kSqlstates, get_sqlstate(error->code));
}

// Alternates between two connections, as a client behind a connection pool does.
class ConstraintClient {
 public:
  ConstraintClient(std::vector<std::string> dsns, std::uint64_t seed)
      : dsns_(std::move(dsns)), random_(seed) {}

  Result<ConstraintLoad::OutcomeCounts> run_until(const std::atomic<bool>& is_stopping) {
    while (!is_stopping) {
      std::this_thread::sleep_for(kThinkTime);
      const Result<void> result = run_step();
      if (result) continue;
      const Error& error = result.error();
      // A session that has lost a named lock is closed.
      if (is_caused_by_fault(error) ||
          (uses_named_lock_ && error->code == ErrorCode::kAdminShutdown)) {
        connections_[connection_index_].reset();
        std::this_thread::sleep_for(kReconnectionDelay);
      } else if (is_constraint_error(error) || error->code == ErrorCode::kSerializationFailure ||
                 (is_waiting_[connection_index_] && error->code == ErrorCode::kDeadlockDetected)) {
        ++counts_[fmt::format("refused with {}", get_sqlstate(error->code))];
      } else {
        return make_error(error->code, "constraint load: {}", client::describe_error(error));
      }
    }
    return counts_;
  }

 private:
  std::size_t draw_index(std::size_t count) { return random_() % count; }

  Result<void> run_step() {
    uses_named_lock_ = false;
    switch (draw_index(22)) {
      case 0:
        return check_dependent_statements();
      case 1:
      case 2:
      case 3:
        return check_snapshot();
      case 4:
      case 5:
      case 6:
        return book_under_row_lock();
      case 7:
      case 8:
        return book_under_advisory_lock();
      case 9:
      case 10:
        return replace_job();
      case 11:
      case 12:
        return check_audited_commit();
      default:
        return run_racing_transaction();
    }
  }

  Result<Connection*> switch_connection() {
    connection_index_ = 1 - connection_index_;
    std::optional<Connection>& connection = connections_[connection_index_];
    if (!connection || draw_index(200) == 0) {
      connection = TRY(Connection::open(dsns_[draw_index(dsns_.size())], kTimeout));
      constexpr std::array kPolicies = {"error", "replay", "wait"};
      const std::size_t policy_index = draw_index(kPolicies.size());
      is_waiting_[connection_index_] = policy_index == 2;
      TRY(connection->execute(fmt::format("SET quorate.on_conflict = {}; SET deadlock_timeout = 50",
                                          kPolicies[policy_index])));
    }
    TRY(connection->roll_back());
    return &*connection;
  }

  std::string draw_begin_statement() {
    return draw_index(2) == 0 ? "BEGIN" : "BEGIN ISOLATION LEVEL READ COMMITTED";
  }

  std::string draw_racing_statement() {
    if (draw_index(kStatementsPerSchemaChange) == 0) {
      return kSchemaChanges[draw_index(kSchemaChanges.size())];
    }
    return fmt::format(fmt::runtime(kRacingStatements[draw_index(kRacingStatements.size())]),
                       draw_index(kSharedKeyCount), draw_index(kSharedKeyCount));
  }

  Result<void> run_racing_transaction() {
    Statements statements(1 + draw_index(3));
    absl::c_generate(statements, [this] { return draw_racing_statement(); });
    if (draw_index(3) == 0) {
      statements = {fmt::to_string(fmt::join(statements, "; "))};
    } else {
      if (draw_index(4) == 0) {
        std::string& statement = statements[draw_index(statements.size())];
        statement = fmt::format("SAVEPOINT attempt; {}; ROLLBACK TO attempt", statement);
      }
      statements.insert(statements.begin(), draw_begin_statement());
      statements.emplace_back("COMMIT");
    }
    Connection& connection = *TRY(switch_connection());
    bool has_new_partition = false;
    for (const std::string& statement : statements) {
      const Result<client::Rows> result = connection.execute(statement);
      if (result) {
        if (absl::StrContains(statement, "ROLLBACK TO")) continue;
        if (creates_partition(statement)) has_new_partition = true;
        if (absl::StrContains(statement, "DROP TABLE")) has_new_partition = false;
        continue;
      }
      if (!is_partition_refused(statement, has_new_partition, result.error()))
        return Failure(result.error());
      ++counts_["refused with 23514"];
      return {};
    }
    ++counts_["racing commits"];
    return {};
  }

  // Only the caller's lock enforces kMaxBookingCount.
  static Result<void> change_bookings(Connection& connection, std::size_t vehicle_id) {
    const client::Rows bookings = TRY(connection.execute(
        fmt::format("SELECT id FROM promise_bookings WHERE vehicle_id = {}", vehicle_id)));
    if (bookings.size() > kMaxBookingCount) {
      return make_error(ErrorCode::kDataCorrupted, "vehicle {} has {} bookings", vehicle_id,
                        bookings.size());
    }
    TRY(connection.execute(
        bookings.size() < kMaxBookingCount
            ? fmt::format("INSERT INTO promise_bookings (vehicle_id) VALUES ({})", vehicle_id)
            : fmt::format("DELETE FROM promise_bookings WHERE id = {}", bookings.at(0).at(0))));
    return {};
  }

  // The vehicle's row never changes.
  Result<void> book_under_row_lock() {
    Connection& connection = *TRY(switch_connection());
    const std::size_t id = draw_index(2);
    TRY(connection.execute(draw_begin_statement()));
    TRY(connection.execute(
        fmt::format("SELECT FROM promise_vehicles WHERE id = {} FOR UPDATE", id)));
    TRY(change_bookings(connection, id));
    TRY(connection.execute("COMMIT"));
    ++counts_[is_waiting_[connection_index_] ? "waiting commits" : "locking commits"];
    return {};
  }

  // Under a session lock, the read and the write are separate transactions, which no conflict
  // orders.
  Result<void> book_under_advisory_lock() {
    uses_named_lock_ = true;
    // After an error, the destructor closes the connection, which releases the lock.
    Connection connection = std::move(*TRY(switch_connection()));
    connections_[connection_index_].reset();
    const bool is_session_lock = draw_index(3) != 0;
    if (!is_session_lock) TRY(connection.execute(draw_begin_statement()));
    TRY(connection.execute(fmt::format(
        "SELECT pg_advisory_{}({})", is_session_lock ? "lock" : "xact_lock", kAdvisoryVehicleId)));
    TRY(change_bookings(connection, kAdvisoryVehicleId));
    TRY(connection.execute(is_session_lock ? "SELECT pg_advisory_unlock_all()" : "COMMIT"));
    connections_[connection_index_] = std::move(connection);
    ++counts_["commits under advisory locks"];
    return {};
  }

  // Two workers that replace the same job would add one to kJobCount.
  Result<void> replace_job() {
    constexpr const char* kClaim =
        "SELECT id FROM promise_jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
    uses_named_lock_ = true;
    Connection& connection = *TRY(switch_connection());
    TRY(connection.execute(draw_begin_statement()));
    const client::Rows jobs = TRY(connection.execute(kClaim));
    if (jobs.empty()) return connection.roll_back();
    TRY(connection.execute(fmt::format("DELETE FROM promise_jobs WHERE id = {}", jobs[0].at(0))));
    TRY(connection.execute("INSERT INTO promise_jobs DEFAULT VALUES"));
    TRY(connection.execute("COMMIT"));
    ++counts_["replaced jobs"];
    return {};
  }

  Result<void> check_snapshot() {
    const client::Rows violations =
        TRY(TRY(switch_connection())
                ->execute(fmt::format(kViolationQuery, kMaxBookingCount, kJobCount)));
    if (!violations.empty())
      return make_error(ErrorCode::kDataCorrupted, "{}", violations[0].at(0));
    ++counts_["checked snapshots"];
    return {};
  }

  // Runs statement as a one-shot or interactive transaction, and returns its row count.
  Result<std::int64_t> commit_statement(const std::string& statement) {
    Connection& connection = *TRY(switch_connection());
    const bool is_interactive = draw_index(2) == 0;
    if (is_interactive) TRY(connection.execute(draw_begin_statement()));
    const std::int64_t row_count = TRY(connection.execute_statement(statement)).row_count;
    // A count of zero must be right even if no commit confirms it.
    if (is_interactive) TRY(connection.execute(row_count == 0 ? "ROLLBACK" : "COMMIT"));
    return row_count;
  }

  // The trigger must have added one row for each acknowledged increment, and at most one for each
  // whose outcome is unknown.
  Result<void> check_audited_commit() {
    const Result<std::int64_t> result =
        commit_statement(fmt::format("SELECT promise_increment({})", client_id_));
    if (!result) {
      if (result.error()->code != ErrorCode::kSerializationFailure) ++unknown_increment_count_;
      return Failure(result.error());
    }
    ++increment_count_;
    // The connection that has committed sees every earlier increment.
    connection_index_ = 1 - connection_index_;
    const client::Rows rows =
        TRY(TRY(switch_connection())
                ->execute(fmt::format(
                    "SELECT count(*), count(*) BETWEEN {1} AND {1} + {2} AND "
                    "count(*) = (SELECT value FROM promise_counters WHERE client_id = {0}) "
                    "FROM promise_audit WHERE client_id = {0}",
                    client_id_, increment_count_, unknown_increment_count_)));
    if (rows.at(0).at(1) != "t") {
      return make_error(ErrorCode::kDataCorrupted,
                        "{} audit rows for {} acknowledged and {} unknown increments", rows[0][0],
                        increment_count_, unknown_increment_count_);
    }
    ++counts_["audited commits"];
    return {};
  }

  Result<void> check_dependent_statements() {
    const std::uint64_t key = kSharedKeyCount + (random_() >> 2U);
    for (const auto& [pattern, expected] : kDependentStatements) {
      const std::string statement = fmt::format(fmt::runtime(pattern), key);
      const Result<std::int64_t> result = commit_statement(statement);
      if (!result && !is_constraint_error(result.error())) return Failure(result.error());
      const std::string outcome =
          result ? std::to_string(*result) : std::string(get_sqlstate(result.error()->code));
      if (outcome != expected) {
        return make_error(ErrorCode::kDataCorrupted, "\"{}\" returned {}, expected {}", statement,
                          outcome, expected);
      }
      ++counts_["dependent writes"];
    }
    return {};
  }

  std::vector<std::string> dsns_;
  std::mt19937_64 random_;
  // The key of its row in promise_counters.
  std::uint64_t client_id_ = random_() >> 1U;
  std::int64_t increment_count_ = 0;
  std::int64_t unknown_increment_count_ = 0;
  std::array<std::optional<Connection>, 2> connections_;
  // Whether each has quorate.on_conflict = wait.
  std::array<bool, 2> is_waiting_{};
  std::size_t connection_index_ = 0;
  // Whether the current step does.
  bool uses_named_lock_ = false;
  ConstraintLoad::OutcomeCounts counts_;
};

}  // namespace

Result<void> ConstraintLoad::start_load(const std::vector<std::string>& dsns, int client_count,
                                        std::uint64_t seed) {
  TRY(TRY(Connection::open(dsns.front(), std::chrono::minutes(1)))
          .execute(fmt::format(kSchema, kJobCount)));
  std::mt19937_64 random(seed);
  for (int index = 0; index < client_count; ++index) {
    results_.push_back(std::async(std::launch::async, [this, dsns, client_seed = random()] {
      return ConstraintClient(dsns, client_seed).run_until(is_stopping_);
    }));
  }
  return {};
}

Result<std::string> ConstraintLoad::stop_and_check() {
  is_stopping_ = true;
  OutcomeCounts counts;
  for (auto& result : results_) {
    for (const auto& [outcome, count] : TRY(result.get())) {
      counts[outcome] += count;
    }
  }
  std::string summary = "constraint load";
  for (const auto& [outcome, count] : counts) {
    summary += fmt::format(", {} {}", count, outcome);
  }
  return summary;
}

}  // namespace quorate::promises
