#include "cli/backup/restore.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>
#include <set>

#include "cli/client/maintenance_session.h"
#include "cli/client/parallel.h"
#include "cli/client/retry.h"
#include "types/functions/string_formatting.h"

namespace quorate {
namespace {

// An index build or a validation sends nothing until it has finished.
constexpr auto kStatementTimeout = std::chrono::hours(24);

Result<void> copy_rows(client::Connection& connection, const BackupStep& step) {
  connection.set_timeout(kMaintenanceResponseTimeout);
  return client::commit_exactly_once(connection, [&] {
    // The header line keeps U+FEFF in the first value from being skipped as a byte order mark.
    return connection.copy_from(fmt::format("COPY {} FROM STDIN (HEADER)", step.table_name),
                                "header\n" + step.rows);
  });
}

// Returns whether a statement of a backup gets error when it has been applied before. The last
// three codes are those of ADD PRIMARY KEY, ADD GENERATED and DROP SCHEMA.
bool is_repetition_error(const Error& error) {
  using enum ErrorCode;
  constexpr std::array kCodes = {kDuplicateTable,         kDuplicateObject,
                                 kDuplicateSchema,        kDuplicateColumn,
                                 kInvalidTableDefinition, kObjectNotInPrerequisiteState,
                                 kInvalidSchemaName,      kWrongObjectType};
  return std::ranges::find(kCodes, error->code) != kCodes.end();
}

// Fails with kUnavailable if statement has left its index incomplete, and must be repeated. Any
// stage can have an index build, and only the stage "indexes" names its table in the step.
Result<void> check_index_build(client::Connection& connection, const std::string& statement) {
  const client::Rows indexes = TRY(connection.execute(
      "SELECT quote_ident(i.relname), quote_ident(nspname), quote_ident(t.relname) FROM pg_index "
      "JOIN pg_class i ON i.oid = indexrelid JOIN pg_class t ON t.oid = indrelid "
      "JOIN pg_namespace n ON n.oid = t.relnamespace WHERE NOT indisvalid"));
  for (const client::Row& index : indexes) {
    const std::string& name = index.at(0);
    // Release 0.1.0 did not qualify table names.
    for (const std::string& table : {index.at(1) + "." + index.at(2), index.at(2)}) {
      const auto is_created_by = [&](std::string_view command) {
        return statement.starts_with(fmt::format("{} {} ON {} ", command, name, table));
      };
      if (statement.starts_with(fmt::format("ALTER TABLE {} ADD CONSTRAINT {} ", table, name))) {
        // CREATE INDEX finishes its incomplete index, but ADD CONSTRAINT does not.
        TRY(connection.execute(fmt::format("ALTER TABLE {} DROP CONSTRAINT {}", table, name)));
      } else if (!is_created_by("CREATE INDEX") && !is_created_by("CREATE UNIQUE INDEX")) {
        continue;
      }
      return make_error(ErrorCode::kUnavailable, "index {} is incomplete", name);
    }
  }
  return {};
}

// An online build is several transactions, so no transaction id gives its outcome. A statement of a
// backup can be repeated instead: it is idempotent, or fails once it has been applied.
Result<void> execute_statement(client::Connection& connection, const BackupStep& step) {
  connection.set_timeout(kStatementTimeout);
  bool is_in_doubt = false;
  const auto attempt_statement = [&]() -> Result<void> {
    const Result<client::Rows> result = connection.execute(step.statement);
    if (result) return {};
    if (is_in_doubt && is_repetition_error(result.error())) {
      return check_index_build(connection, step.statement);
    }
    return Failure(result.error());
  };
  return client::retry_transient_errors([&] {
    Result<void> result = attempt_statement();
    if (!result && result.error()->code == ErrorCode::kOutcomeUnknown) {
      is_in_doubt = true;
      result.error()->code = ErrorCode::kUnavailable;
    }
    return result;
  });
}

// Release 0.1.0 had only the schema public, and did not qualify the parent table of a foreign key.
// Returns nothing unless step has such a name, and a system table can hide it.
std::optional<BackupStep> qualify_parent_table(BackupStep step) {
  constexpr std::string_view kReference = ") REFERENCES pg_";
  std::string& sql = step.statement;
  const std::size_t offset = sql.find(kReference);
  if (step.stage != "constraints" || offset == std::string::npos || sql.find(" CHECK (") < offset) {
    return std::nullopt;
  }
  sql.insert(offset + kReference.find("pg_"), "public.");
  return step;
}

// A backup names the syntax version of each view whose meaning depends on it, unless its release
// had only version 1.
BackupStep add_syntax_version(BackupStep step) {
  std::string& sql = step.statement;
  bool is_quoted = false;
  for (std::size_t offset = 0; sql.starts_with("CREATE VIEW ") && offset < sql.size(); ++offset) {
    constexpr std::string_view kOptions = " WITH (";
    const std::string_view rest = std::string_view(sql).substr(offset);
    if (rest.front() == '"') is_quoted = !is_quoted;
    if (is_quoted) continue;
    if (rest.starts_with(kOptions)) {
      if (!rest.substr(kOptions.size()).starts_with("syntax_version"))
        sql.insert(offset + kOptions.size(), "syntax_version = 1, ");
      break;
    }
    if (rest.starts_with(" AS ")) {
      sql.insert(offset, " WITH (syntax_version = 1)");
      break;
    }
  }
  return step;
}

Result<void> execute_step(client::Connection& connection, const BackupStep& step) {
  if (step.statement.empty()) return copy_rows(connection, step);
  Result<void> result = execute_statement(connection, add_syntax_version(step));
  if (result || !get_sqlstate(result.error()->code).starts_with("42")) return result;
  const std::optional<BackupStep> qualified_step = qualify_parent_table(step);
  return qualified_step ? execute_statement(connection, *qualified_step) : result;
}

// Classes 08 and 57 report the state of the cluster, and not a fault of the statement.
bool is_rejection(const Error& error) {
  const std::string sqlstate = get_sqlstate(error->code);
  return !sqlstate.starts_with("08") && !sqlstate.starts_with("57");
}

// Returns a statement that sets the search_path and TimeZone that are stored for the role role_id,
// or else for all roles.
std::string format_stored_settings(std::string_view role_id) {
  return fmt::format(
      "SELECT set_config(name, substr(item, length(name) + 2), false) FROM (SELECT item, "
      "split_part(item, '=', 1) AS name FROM pg_catalog.pg_db_role_setting, unnest(setconfig) item "
      "WHERE setrole IN (0, {}) ORDER BY setrole, setdatabase) items "
      "WHERE lower(name) IN ('search_path', 'timezone')",
      role_id);
}

// Gives connection the search_path and TimeZone of a role's sessions, and returns their values.
Result<client::Rows> apply_role_settings(client::Connection& connection, std::string_view role_id,
                                         std::string_view quoted_name) {
  TRY(apply_maintenance_settings(connection));
  TRY(client::execute_with_retries(connection, R"(SET search_path = "$user", public)"));
  TRY(client::execute_with_retries(connection, format_stored_settings(role_id)));
  TRY(client::execute_with_retries(
      connection, fmt::format(R"(SELECT set_config('search_path', )"
                              R"(replace(current_setting('search_path'), '"$user"', {}), false))",
                              quote_literal(quoted_name))));
  return client::execute_with_retries(connection,
                                      "SELECT current_schemas(false), current_setting('TimeZone')");
}

// A CHECK constraint can depend on search_path and TimeZone, and the backup does not say with which
// values it held. Tries the defaults, then those of the database, then those of the superuser.
Result<void> execute_validation(client::Connection& connection, const BackupStep& step) {
  Result<void> result = execute_step(connection, step);
  for (const std::string& settings_sql :
       {format_stored_settings("0"), std::string("RESET search_path; RESET TimeZone")}) {
    if (result || !is_rejection(result.error())) break;
    TRY(client::execute_with_retries(connection, settings_sql));
    Result<void> repetition = execute_step(connection, step);
    if (!repetition && !is_rejection(repetition.error())) return repetition;
    if (repetition) result = {};
    TRY(apply_maintenance_settings(connection));
  }
  return result;
}

// Omits the password verifier of CREATE ROLE.
std::string describe_step(const BackupStep& step) {
  constexpr std::size_t kMaxBytes = 200;
  if (step.statement.empty()) return "COPY " + step.table_name;
  return step.statement.substr(0, std::min(kMaxBytes, step.statement.find(" PASSWORD ")));
}

class RestoreJob {
 public:
  RestoreJob(const BackupReader& reader, ProgressPrinter& progress)
      : reader_(reader), progress_(progress) {}

  // Keeps any earlier sessions only for the first attempt of a validation.
  Result<void> connect(const std::vector<std::string>& dsns) {
    initial_connections_ = std::exchange(connections_, {});
    for (const std::string& dsn : dsns) {
      connections_.push_back(
          TRY(client::retry_refused_connection([&] { return open_maintenance_session(dsn); })));
      TRY(client::execute_with_retries(connections_.back(), "SET quorate.restore_mode = on"));
    }
    return {};
  }

  Result<void> check_empty_target() {
    const client::Rows steps = TRY(client::execute_with_retries(
        connections_.front(),
        "SELECT 1 FROM quorate_restore_script WHERE stage NOT IN ('locale', 'settings') LIMIT 1"));
    if (steps.empty()) return {};
    return make_error(
        ErrorCode::kObjectNotInPrerequisiteState,
        "the target database is not empty: it has tables, views, sequences, types or roles");
  }

  Result<void> check_role_names(const RestorePlan& plan) {
    const std::string superuser =
        TRY(client::execute_with_retries(connections_.front(), "SELECT quote_ident(current_user)"))
            .at(0)
            .at(0);
    const auto stage = std::ranges::find(plan.stages, "roles", &RestoreStage::name);
    if (stage == plan.stages.end()) return {};
    for (BackupPosition position : stage->tasks.front()) {
      const std::optional<BackupStep> step = TRY(reader_.read_step(position));
      if (step && step->statement.starts_with(fmt::format("CREATE ROLE {} ", superuser))) {
        return make_error(
            ErrorCode::kDuplicateObject,
            "the backup has a role {}, which is the target's sql_user: change sql_user in the "
            "target's cluster file, restart it and repeat the command",
            superuser);
      }
    }
    return {};
  }

  // A backup without a locale is older than the choice, and its indexes assume the locale "C".
  Result<void> set_missing_locale(const RestorePlan& plan) {
    if (plan.stages.empty() || plan.stages.front().name == "locale") return {};
    return execute_step(connections_.front(),
                        {.statement = "ALTER DATABASE current_database SET lc_ctype = 'C'"});
  }

  Result<void> run_stage(const RestoreStage& stage) {
    finished_step_count_ = 0;
    std::atomic<std::size_t> next_task_index = 0;
    TRY(client::run_in_parallel(static_cast<int>(connections_.size()), [&](int connection_index) {
      Result<void> result;
      for (std::size_t index = 0; result && (index = next_task_index++) < stage.tasks.size();) {
        result = run_task(connection_index, stage, stage.tasks[index]);
      }
      if (!result) is_aborted_ = true;
      return result;
    }));
    progress_.print_line(fmt::format("{}: done", stage.name));
    return {};
  }

  // Repeats the rejected validations with the settings of each role, and reports the remaining
  // ones. The roles must have been restored.
  Result<void> finish_validations() {
    if (rejected_validations_.empty()) return {};
    client::Connection& connection = connections_.front();
    std::set<client::Rows> tried_settings;
    for (const client::Row& role : TRY(client::execute_with_retries(
             connection,
             "SELECT oid, quote_ident(rolname) FROM pg_catalog.pg_roles "
             "WHERE rolname <> current_user ORDER BY oid"))) {
      const Result<client::Rows> settings = apply_role_settings(connection, role.at(0), role.at(1));
      if (!settings && !is_rejection(settings.error())) return Failure(settings.error());
      if (!settings || !tried_settings.insert(*settings).second) continue;
      for (auto& [step, outcome] : rejected_validations_) {
        if (outcome) continue;
        Result<void> repetition = execute_step(connection, step);
        if (repetition || !is_rejection(repetition.error())) outcome = std::move(repetition);
      }
    }
    for (const auto& [step, outcome] : rejected_validations_) {
      TRY(report_failure(step, outcome));
    }
    return {};
  }

  [[nodiscard]] std::size_t get_rejection_count() const { return rejection_count_; }

 private:
  // A session from before the stage "settings" has none of the stored ones.
  Result<void> validate_step(int connection_index, const BackupStep& step) {
    if (!initial_connections_.empty()) {
      Result<void> result = execute_step(initial_connections_[connection_index], step);
      if (result || !is_rejection(result.error())) return result;
    }
    return execute_validation(connections_[connection_index], step);
  }

  Result<void> run_task(int connection_index, const RestoreStage& stage, const RestoreTask& task) {
    for (BackupPosition position : task) {
      if (is_aborted_) break;
      // The file may have been overwritten since it was checked.
      const std::optional<BackupStep> step = TRY(reader_.read_step(position));
      if (!step) return make_error(ErrorCode::kDataCorrupted, "the backup file has changed");
      TRY(record_outcome(stage, *step,
                         is_validation_stage(stage.name)
                             ? validate_step(connection_index, *step)
                             : execute_step(connections_[connection_index], *step)));
    }
    return {};
  }

  // Fails if the restore cannot continue after outcome.
  Result<void> report_failure(const BackupStep& step, const Result<void>& outcome) {
    if (outcome) return {};
    const std::string message = fmt::format("{} failed with {}", describe_step(step),
                                            client::describe_error(outcome.error()));
    if (step.statement.empty() || !is_rejection(outcome.error())) {
      return make_error(outcome.error()->code,
                        "{}; the database is incomplete, restore into a new one", message);
    }
    ++rejection_count_;
    progress_.print_line(message);
    return {};
  }

  Result<void> record_outcome(const RestoreStage& stage, const BackupStep& step,
                              const Result<void>& outcome) {
    const std::scoped_lock lock(mutex_);
    if (!outcome && is_validation_stage(stage.name) && is_rejection(outcome.error())) {
      rejected_validations_.emplace_back(step, outcome);
    } else {
      TRY(report_failure(step, outcome));
    }
    progress_.print_line_if_due(
        fmt::format("{}: {} of {} steps", stage.name, ++finished_step_count_, stage.step_count));
    return {};
  }

  const BackupReader& reader_;
  std::vector<client::Connection> connections_;
  std::vector<client::Connection> initial_connections_;
  std::atomic<bool> is_aborted_ = false;

  // Guards the members below while a stage runs.
  std::mutex mutex_;
  ProgressPrinter& progress_;
  std::size_t finished_step_count_ = 0;
  std::size_t rejection_count_ = 0;
  std::vector<std::pair<BackupStep, Result<void>>> rejected_validations_;
};

}  // namespace

Result<void> restore_backup(const BackupReader& reader, const RestorePlan& plan,
                            const std::vector<std::string>& dsns, ProgressPrinter& progress) {
  RestoreJob job(reader, progress);
  TRY(job.connect(dsns));
  TRY(job.check_empty_target());
  TRY(job.check_role_names(plan));
  TRY(job.set_missing_locale(plan));
  for (const RestoreStage& stage : plan.stages) {
    TRY(job.run_stage(stage));
    // A validation can need the stored settings, which only a new session has.
    if (stage.name == "settings") TRY(job.connect(dsns));
  }
  TRY(job.finish_validations());
  if (job.get_rejection_count() > 0) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                      "all {} rows were restored, but {} of the statements failed", plan.row_count,
                      job.get_rejection_count());
  }
  progress.print_line(fmt::format("restore complete: {} rows", plan.row_count));
  return {};
}

}  // namespace quorate
