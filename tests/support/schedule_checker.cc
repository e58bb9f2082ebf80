#include "tests/support/schedule_checker.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <poll.h>

#include <algorithm>
#include <span>
#include <string_view>
#include <utility>

#include "base/check.h"

namespace quorate {
namespace {

constexpr const char* kReportSchema =
    "CREATE TABLE report (id int PRIMARY KEY, cents int DEFAULT 0)";

constexpr const char* kOtherSchema = R"(
    CREATE TABLE invoice (id int PRIMARY KEY, total int CHECK (total < 800));
    CREATE TABLE line (id int PRIMARY KEY, invoice_id int REFERENCES invoice, cents int);
    CREATE INDEX ON line (invoice_id);
    CREATE TABLE payment (id int PRIMARY KEY, invoice_id int, cents int);
    CREATE TABLE counter AS SELECT 0 AS total;
    CREATE FUNCTION get_cents(int) RETURNS bigint STABLE LANGUAGE sql
      AS 'SELECT sum(cents) FROM line WHERE invoice_id = $1';
    CREATE FUNCTION read_counter() RETURNS int LANGUAGE plpgsql
      AS 'BEGIN RETURN (SELECT total FROM counter); END';
    CREATE FUNCTION add_cents(line_id int) RETURNS int LANGUAGE plpgsql AS $$
      DECLARE old_cents int;
      BEGIN
        SELECT cents INTO old_cents FROM line WHERE id = line_id FOR UPDATE;
        UPDATE line SET cents = old_cents + 2 WHERE id = line_id;
        RETURN old_cents;
      END $$;
    CREATE FUNCTION try_insert_line(int, int) RETURNS int LANGUAGE plpgsql AS $$
      BEGIN
        INSERT INTO line VALUES ($1, $2, 30);
        RETURN NULL;
      EXCEPTION WHEN integrity_constraint_violation THEN RETURN read_counter();
      END $$;
    CREATE FUNCTION set_cents() RETURNS trigger LANGUAGE plpgsql
      AS 'BEGIN NEW.cents = get_cents(NEW.invoice_id); RETURN NEW; END';
    CREATE FUNCTION count_payment() RETURNS trigger LANGUAGE plpgsql
      AS 'BEGIN UPDATE invoice SET total = total + 1 WHERE id = NEW.invoice_id; RETURN NULL; END';
    CREATE TRIGGER set_cents BEFORE INSERT ON payment FOR EACH ROW EXECUTE FUNCTION set_cents();
    CREATE TRIGGER count_payment AFTER INSERT ON payment
      FOR EACH ROW EXECUTE FUNCTION count_payment())";

constexpr const char* kInitialRows = R"(
    DELETE FROM line; DELETE FROM report; DELETE FROM invoice; DELETE FROM payment;
    INSERT INTO invoice VALUES (1, 0), (2, 0); INSERT INTO line VALUES (1, 1, 5);
    INSERT INTO report VALUES (1, 0); UPDATE counter SET total = 0)";

// A statement has its snapshot before such a trigger fires, and locks its rows afterwards.
constexpr const char* kCreatePauseTriggers = R"(
    CREATE OR REPLACE FUNCTION wait_for_resume() RETURNS trigger LANGUAGE plpgsql
      AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(pg_backend_pid()); RETURN NULL; END';
    DO $$
      DECLARE table_name text;
      BEGIN
        FOREACH table_name IN ARRAY '{counter,invoice,line,payment,report}'::text[] LOOP
          EXECUTE format('CREATE OR REPLACE TRIGGER pause BEFORE INSERT OR UPDATE OR DELETE ON %I '
                         'EXECUTE FUNCTION wait_for_resume()', table_name);
        END LOOP;
      END $$)";

// {0} is an invoice, {1} is the key of another table, and {2} is a number below 1,000.
constexpr auto kQueries = std::to_array<std::string_view>({
    "SELECT total FROM invoice WHERE id = {0}",
    "SELECT count(*), sum(cents) FROM line WHERE invoice_id = {0}",
    "SELECT * FROM report ORDER BY id",
    "SELECT total FROM counter",
    "SELECT (SELECT sum(cents) FROM report), (SELECT sum(total) FROM invoice), total FROM counter",
    "SELECT (SELECT sum(cents) FROM line), (SELECT sum(total) FROM invoice), total FROM counter",
    "SELECT id, get_cents(id) FROM invoice ORDER BY id",
    "SELECT id, read_counter() FROM report ORDER BY id",
    "SELECT 10 / (total % 2) FROM counter",
});

constexpr auto kWrites = std::to_array<std::string_view>({
    "SELECT total FROM invoice WHERE id = {0} FOR UPDATE",
    "SELECT total FROM invoice WHERE id = {0} AND total = 0 FOR SHARE",
    "SELECT id, cents FROM line WHERE invoice_id = {0} ORDER BY id FOR UPDATE",
    "SELECT add_cents({1})",
    "SELECT try_insert_line({1}, {0})",
    "DO 'BEGIN UPDATE counter SET total = total + 1 + (SELECT count(*) FROM line); END'",
    "INSERT INTO line VALUES ({1}, {0}, {2})",
    "INSERT INTO line VALUES ({1}, {0}, {2}) ON CONFLICT DO NOTHING",
    "INSERT INTO payment VALUES ({1}, {0}) RETURNING cents",
    "INSERT INTO report (id) VALUES ({1}) ON CONFLICT (id) DO UPDATE SET cents = {2}",
    "INSERT INTO report SELECT {1}, sum(cents) FROM line ON CONFLICT DO NOTHING",
    "UPDATE counter SET total = total + 1",
    "UPDATE counter SET total = {2} RETURNING (SELECT sum(cents) FROM report)",
    "UPDATE invoice SET total = total + {2} WHERE id = {0}",
    "UPDATE invoice SET total = (SELECT count(*) FROM line WHERE invoice_id = {0}) WHERE id = {0}",
    "UPDATE line SET cents = cents + 1 WHERE invoice_id = {0}",
    "UPDATE report SET cents = (SELECT total + 1 FROM counter) WHERE id = {1}",
    "DELETE FROM line WHERE id = {1}",
    "DELETE FROM invoice WHERE id = {0}",
});

constexpr auto kTableLocks = std::to_array<std::string_view>({
    "LOCK report",
    "LOCK report IN EXCLUSIVE MODE",
    "LOCK report IN SHARE MODE",
    "LOCK counter IN SHARE ROW EXCLUSIVE MODE",
});

constexpr auto kSchemaChanges = std::to_array<std::string_view>({
    "TRUNCATE report",
    "ALTER TABLE report ADD COLUMN IF NOT EXISTS note int DEFAULT {2}",
    "ALTER TABLE report ALTER cents SET DEFAULT {2}",
    "ALTER TABLE report ADD CHECK (cents < 500)",
    "CREATE INDEX ON report (cents)",
});

std::string draw_statement(std::mt19937& random, std::span<const std::string_view> templates) {
  const std::string_view text = templates[random() % templates.size()];
  const int invoice_id = random() % 4 == 0 ? 2 : 1;
  const auto key = 1 + random() % 3;
  return fmt::format(fmt::runtime(text), invoice_id, key, random() % 1000);
}

bool has_added_check(const ScheduleStep& step) {
  return step.sql.find("ADD CHECK") != std::string::npos && !step.is_undone &&
         step.result.back() == "ALTER TABLE";
}

void execute_checked(const PostgresConnection& connection, const std::string& sql) {
  const StepResult result = execute_step(connection, sql);
  CHECK(!result.back().starts_with("ERROR"), "{}: {}", sql, result.back());
}

bool is_busy(const PostgresConnection& connection, int timeout_ms) {
  pollfd socket{.fd = PQsocket(connection.get_handle()), .events = POLLIN, .revents = 0};
  if (PQisBusy(connection.get_handle()) != 0) poll(&socket, 1, timeout_ms);
  return PQconsumeInput(connection.get_handle()) != 0 && PQisBusy(connection.get_handle()) != 0;
}

}  // namespace

// --- Schedule ---

const char* const Schedule::kFinalRead = R"(
    SELECT invoice::text FROM invoice UNION ALL SELECT 'l' || line::text FROM line
    UNION ALL SELECT 'p' || payment::text FROM payment UNION ALL SELECT 'r' || report::text FROM report
    UNION ALL SELECT total::text FROM counter ORDER BY 1)";

std::string Schedule::get_setup_sql() {
  return fmt::format("{}; {}; {}", kReportSchema, kOtherSchema, kInitialRows);
}

Schedule::Schedule(std::mt19937& random) {
  // A second holder could block the first, which a test with one thread cannot wait for.
  const std::size_t holder_index = random() % (2 * kScheduleClientCount);
  for (std::size_t index = 0; index < kScheduleClientCount; ++index) {
    steps_.at(index) = draw_transaction(random, /*may_lock_table=*/index == holder_index);
  }
}

std::vector<ScheduleStep> Schedule::draw_transaction(std::mt19937& random, bool may_lock_table) {
  if (!may_lock_table && random() % 3 == 0) return {{.sql = draw_statement(random, kWrites)}};
  std::vector<ScheduleStep> steps;
  const std::size_t statement_count = 2 + random() % 2;
  const std::size_t lock_index = may_lock_table ? random() % 2 : statement_count;
  bool has_write = false;
  bool has_lasting_write = false;
  for (std::size_t index = 0; index < statement_count; ++index) {
    const bool is_query = index != lock_index && random() % 2 == 0;
    const bool is_undone = random() % 6 == 0;
    std::string sql =
        fmt::format("{}{}", index == 0 ? "BEGIN; " : "", is_undone ? "SAVEPOINT undone; " : "");
    if (index != lock_index) {
      sql += is_query ? draw_statement(random, kQueries) : draw_statement(random, kWrites);
    } else if (random() % 2 == 0) {
      sql += draw_statement(random, kTableLocks);
    } else {
      sql += draw_statement(random, kSchemaChanges);
      changes_schema_ = true;
    }
    steps.push_back({.sql = sql,
                     .locks_table = index == lock_index,
                     .follows_write = has_write,
                     .is_undone = is_undone});
    has_write |= !is_query;
    if (is_undone && random() % 2 == 0) {
      steps.push_back(
          {.sql = draw_statement(random, kQueries), .follows_write = has_write, .is_undone = true});
    }
    if (is_undone) steps.push_back({.sql = "ROLLBACK TO undone", .has_effect = false});
    has_lasting_write |= !is_query && !is_undone;
  }
  const auto ending = random() % 6;
  // tests/known_issues/disconnected_lock_holder_passes_reader.py has the disconnect of a holder.
  steps.push_back({.sql = ending < 2 ? "ROLLBACK" : "COMMIT",
                   .disconnects = ending == 0 && !may_lock_table,
                   .has_effect = ending >= 2 && has_lasting_write});
  return steps;
}

std::string Schedule::get_reset_sql() const {
  return changes_schema_ ? fmt::format("DROP TABLE report; {}; {}", kReportSchema, kInitialRows)
                         : kInitialRows;
}

bool Schedule::has_next_step(std::size_t client_index) const {
  return ended_step_counts_.at(client_index) < steps_.at(client_index).size();
}

bool Schedule::is_finished() const {
  return std::ranges::equal(ended_step_counts_, steps_, {}, {}, &std::vector<ScheduleStep>::size);
}

const ScheduleStep& Schedule::begin_step(std::size_t client_index) {
  ScheduleStep& step = steps_.at(client_index).at(ended_step_counts_.at(client_index));
  step.send_index = sent_step_count_++;
  if (step.has_effect) step.earlier_commits = commits_;
  return step;
}

bool Schedule::end_step(std::size_t client_index, StepResult result) {
  std::vector<ScheduleStep>& steps = steps_.at(client_index);
  std::size_t& ended_step_count = ended_step_counts_.at(client_index);
  ScheduleStep& step = steps.at(ended_step_count);
  step_descriptions_[step.send_index] = fmt::format(
      "{}: {} -> {}\n", client_index, step.disconnects ? "disconnect" : step.sql, result);
  has_table_lock_ |= step.locks_table && !result.back().starts_with("ERROR");
  step.follows_table_lock = has_table_lock_;
  has_conflict_without_table_lock_ |=
      result.back() == "ERROR 40001" && !has_table_lock_ && !step.locks_table;
  // The commit of a new CHECK constraint reports a concurrent write that violates it like this.
  const bool has_lost_constraint =
      step.sql == "COMMIT" && result.back() == "ERROR 23514" &&
      std::ranges::any_of(std::span(steps).first(ended_step_count), has_added_check);
  if (result.back() == "ERROR 40001" || result.back() == "ERROR 40P01" || has_lost_constraint) {
    steps.clear();
    ended_step_count = 0;
    return false;
  }
  commits_[client_index] =
      steps.size() == 1 ? !result.back().starts_with("ERROR") : result.back() == "COMMIT";
  // The steps of a failed block have no effect.
  if (result.back() == "ERROR 25P02" || result.back() == "ROLLBACK") step.earlier_commits.reset();
  step.result = std::move(result);
  ++ended_step_count;
  if (ended_step_count == steps.size()) relax_undone_steps(client_index);
  return true;
}

// After a table lock or schema change, the snapshot of a transaction that has written is kept. It
// then learns of a conflict over its writes only if it commits them. Until then, its results are
// those of the time of that snapshot.
void Schedule::relax_undone_steps(std::size_t client_index) {
  std::vector<ScheduleStep>& steps = steps_.at(client_index);
  for (std::size_t index = 1; index < steps.size(); ++index) {
    ScheduleStep& step = steps[index];
    if (step.follows_table_lock && step.follows_write &&
        (step.is_undone || !commits_[client_index]))
      step.earlier_commits &= steps[index - 1].earlier_commits;
  }
}

bool Schedule::has_overlap() const {
  return std::ranges::any_of(steps_, [&](const std::vector<ScheduleStep>& outer) {
    return std::ranges::any_of(steps_, [&](const std::vector<ScheduleStep>& inner) {
      return !outer.empty() && !inner.empty() &&
             outer.front().send_index < inner.front().send_index &&
             inner.front().send_index < outer.back().send_index;
    });
  });
}

std::string Schedule::format_steps() const {
  std::string text;
  for (const auto& [send_index, line] : step_descriptions_) {
    text += line;
  }
  return text;
}

// --- PostgreSQL ---

StepResult receive_step_result(const PostgresConnection& connection) {
  StepResult lines;
  while (PGresult* const result = PQgetResult(connection.get_handle())) {
    for (int row = 0; row < PQntuples(result); ++row) {
      std::string& line = lines.emplace_back();
      for (int column = 0; column < PQnfields(result); ++column) {
        line += column == 0 ? "" : "|";
        line += PQgetisnull(result, row, column) != 0 ? "NULL" : PQgetvalue(result, row, column);
      }
    }
    const char* const sqlstate = PQresultErrorField(result, PG_DIAG_SQLSTATE);
    lines.push_back(sqlstate != nullptr ? fmt::format("ERROR {}", sqlstate) : PQcmdStatus(result));
    PQclear(result);
  }
  return lines;
}

StepResult execute_step(const PostgresConnection& connection, const std::string& sql) {
  PQsendQuery(connection.get_handle(), sql.c_str());
  return receive_step_result(connection);
}

ScheduleChecker::ScheduleChecker() : monitor_(PostgresServer::get_shared().connect()) {
  const std::string settings =
      "SET search_path = three_sessions; SET deadlock_timeout = 2; SET client_min_messages = error";
  execute_checked(monitor_, fmt::format("CREATE SCHEMA three_sessions; {}; {}", settings,
                                        Schedule::get_setup_sql()));
  while (clients_.size() < kScheduleClientCount) {
    clients_.push_back({.connection = PostgresServer::get_shared().connect()});
    execute_checked(clients_.back().connection, settings);
  }
}

ScheduleChecker::~ScheduleChecker() {
  execute_checked(monitor_, "DROP SCHEMA three_sessions CASCADE");
}

bool ScheduleChecker::is_allowed(const Schedule& schedule, const StepResult& final_rows) {
  schedule_ = &schedule;
  if (search_all_orders(final_rows)) return true;
  bool is_found = false;
  for (std::size_t index = 0; index < kScheduleClientCount && !is_found; ++index) {
    pausing_client_index_ = index;
    pause_client();
    is_found = search_all_orders(final_rows);
    resume_client();
  }
  pausing_client_index_.reset();
  execute_checked(monitor_, "DROP FUNCTION wait_for_resume CASCADE");
  return is_found;
}

bool ScheduleChecker::search_all_orders(const StepResult& final_rows) {
  const auto search_orders = [&](std::size_t order_count) {
    reset_count_limit_ = reset_count_ + order_count;
    std::vector<std::size_t> order;
    const bool is_found = try_extend_order(order, final_rows);
    reset_state();
    return is_found;
  };
  constexpr std::size_t kQuickOrderCount = 10;
  constexpr std::size_t kMaxOrderCount = 2000;
  // Backtracking changes the first steps last, so each order of whole transactions gets a search.
  client_ranks_ = {};
  if (search_orders(kQuickOrderCount)) return true;
  client_ranks_ = {0, 1, 2};
  do {
    if (search_orders(kQuickOrderCount)) return true;
  } while (std::ranges::next_permutation(client_ranks_).found);
  client_ranks_ = {};
  return search_orders(kMaxOrderCount);
}

// Requires the state that order has produced.
bool ScheduleChecker::try_extend_order(std::vector<std::size_t>& order,
                                       const StepResult& final_rows) {
  const std::vector<std::size_t> ready_clients = list_ready_clients();
  if (ready_clients.empty()) {
    return std::ranges::none_of(clients_, &Client::is_running) &&
           execute_step(monitor_, Schedule::kFinalRead) == final_rows;
  }
  for (const std::size_t client_index : ready_clients) {
    if (client_index != ready_clients.front()) {
      if (reset_count_ >= reset_count_limit_) return false;
      reset_state();
      // Statements that one commit has unblocked can continue in another order this time.
      const auto repeat_step = [&](std::size_t index) {
        return (index == kResumeIndex || !clients_[index].is_running) && send_step(index);
      };
      if (!std::ranges::all_of(order, repeat_step) || list_ready_clients() != ready_clients)
        continue;
    }
    order.push_back(client_index);
    if (send_step(client_index) && try_extend_order(order, final_rows)) return true;
    order.pop_back();
  }
  return false;
}

// By client_ranks_, and then in the order of the schedule.
std::vector<std::size_t> ScheduleChecker::list_ready_clients() const {
  std::bitset<kScheduleClientCount> open_clients;
  for (std::size_t index = 0; index < clients_.size(); ++index) {
    open_clients[index] = clients_[index].ended_step_count < schedule_->get_steps(index).size();
  }
  const auto get_next_step = [&](std::size_t index) -> const ScheduleStep& {
    return schedule_->get_steps(index)[clients_[index].ended_step_count];
  };
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < clients_.size(); ++index) {
    if (open_clients[index] && !clients_[index].is_running &&
        (get_next_step(index).earlier_commits & open_clients).none()) {
      indexes.push_back(index);
    }
  }
  std::ranges::sort(indexes, {}, [&](std::size_t index) {
    return std::pair(client_ranks_.at(index), get_next_step(index).send_index);
  });
  if (has_pause_lock_ && clients_[pausing_client_index_.value_or(0)].is_running)
    indexes.push_back(kResumeIndex);
  return indexes;
}

bool ScheduleChecker::send_step(std::size_t client_index) {
  if (client_index == kResumeIndex) {
    resume_client();
  } else {
    Client& sender = clients_[client_index];
    PQsendQuery(sender.connection.get_handle(),
                schedule_->get_steps(client_index)[sender.ended_step_count].sql.c_str());
    sender.is_running = true;
  }
  for (bool is_settled = false; !std::exchange(is_settled, true);) {
    for (std::size_t index = 0; index < clients_.size(); ++index) {
      Client& client = clients_[index];
      if (!client.is_running) continue;
      if (is_busy(client.connection, /*timeout_ms=*/index == client_index ? 1 : 0)) {
        is_settled &= is_blocked(client);
        continue;
      }
      client.is_running = is_settled = false;
      if (receive_step_result(client.connection) !=
          schedule_->get_steps(index)[client.ended_step_count++].result) {
        return false;
      }
    }
  }
  return true;
}

bool ScheduleChecker::is_blocked(const Client& client) {
  const int process_id = PQbackendPID(client.connection.get_handle());
  return execute_step(monitor_, fmt::format("SELECT pg_blocking_pids({})", process_id)).front() !=
         "{}";
}

void ScheduleChecker::pause_client() {
  if (!pausing_client_index_) return;
  const int process_id = PQbackendPID(clients_[*pausing_client_index_].connection.get_handle());
  execute_checked(monitor_,
                  fmt::format("{}; SELECT pg_advisory_lock({})", kCreatePauseTriggers, process_id));
  has_pause_lock_ = true;
}

void ScheduleChecker::resume_client() {
  if (std::exchange(has_pause_lock_, false))
    execute_checked(monitor_, "SELECT pg_advisory_unlock_all()");
}

void ScheduleChecker::reset_state() {
  resume_client();
  do {
    for (Client& client : clients_) {
      client.ended_step_count = 0;
      if (client.is_running && is_busy(client.connection, /*timeout_ms=*/1)) continue;
      if (std::exchange(client.is_running, false)) receive_step_result(client.connection);
      if (PQtransactionStatus(client.connection.get_handle()) != PQTRANS_IDLE)
        execute_checked(client.connection, "ROLLBACK");
    }
  } while (std::ranges::any_of(clients_, &Client::is_running));
  execute_checked(monitor_, schedule_->get_reset_sql());
  // The server has no autovacuum, and dead rows would make a long search take quadratic time.
  constexpr std::size_t kResetsPerVacuum = 200;
  if (++reset_count_ % kResetsPerVacuum == 0) execute_checked(monitor_, "VACUUM");
  pause_client();
}

}  // namespace quorate
