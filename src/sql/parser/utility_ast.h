#pragma once

// Syntax trees of the statements that the session executes without the planner.

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "sql/parser/ast.h"
#include "sql/parser/ddl_ast.h"

namespace quorate::ast {

struct SettingAssignment {
  // Empty for RESET ALL.
  std::string name;
  // Absent for RESET and DEFAULT. A list is joined by commas.
  std::optional<std::string> value;
};

struct BeginTransaction {
  // Transaction modes, as the settings transaction_isolation, transaction_read_only and so on.
  std::vector<SettingAssignment> modes;
  std::string tag;
};

struct EndTransaction {
  bool commits = true;
  bool chains = false;
};

struct SavepointCommand {
  enum class Kind : std::uint8_t { kCreate, kRelease, kRollBack };
  Kind kind = Kind::kCreate;
  std::string name;
};

// SET, RESET, SET TRANSACTION and SET SESSION CHARACTERISTICS.
struct SetSettings {
  std::vector<SettingAssignment> assignments;
  bool is_local = false;
  // See Settings::try_restore_date_style.
  bool may_restore_date_style = false;
  // Of SET TRANSACTION SNAPSHOT.
  std::optional<std::string> snapshot_name;
  std::string tag;
};

// ALTER ROLE or ALTER DATABASE with SET or RESET.
struct SetInitialSetting {
  // Absent for all roles, and empty for CURRENT_USER.
  std::optional<std::string> role_name;
  // Empty for ALTER ROLE without IN DATABASE.
  std::string database_name;
  SettingAssignment assignment;
  // FROM CURRENT, in place of assignment.value.
  bool copies_current_value = false;
  std::string tag;
};

struct ShowSetting {
  // Empty for SHOW ALL.
  std::string name;
};

struct Prepare {
  std::string name;
  std::vector<TypeName> parameter_types;
  QueryPointer query;
};

struct Execute {
  std::string name;
  std::vector<Expression> arguments;
};

struct Deallocate {
  // Empty for DEALLOCATE ALL.
  std::string name;
};

struct Discard {
  enum class Kind : std::uint8_t { kAll, kPlans, kSequences, kTemporary };
  Kind kind = Kind::kAll;
};

struct DeclareCursor {
  std::string name;
  QueryPointer query;
  bool is_holdable = false;
};

// FETCH or MOVE, forward.
struct Fetch {
  std::string cursor_name;
  // Absent for ALL.
  std::optional<std::uint64_t> row_count;
  bool is_move = false;
};

struct CloseCursor {
  // Empty for CLOSE ALL.
  std::string name;
};

// A statement whose effect in PostgreSQL always holds here: VACUUM, ANALYZE and CHECKPOINT.
struct NoOperation {
  // These must exist.
  std::vector<QualifiedName> tables;
  std::string tag;
};

struct SetConstraints {
  // Empty for ALL.
  std::vector<QualifiedName> names;
  bool is_deferred = false;
};

struct DoBlock {
  // In PL/pgSQL.
  std::string body;
};

// LISTEN or UNLISTEN.
struct Listen {
  // Empty for UNLISTEN *.
  std::string channel;
  bool is_removal = false;
};

struct Notify {
  std::string channel;
  std::string payload;
};

struct LockTables {
  enum class Mode : std::uint8_t {
    // ACCESS SHARE and ROW SHARE. These first three modes permit concurrent writes.
    kRowShare,
    kRowExclusive,
    // SHARE UPDATE EXCLUSIVE.
    kMaintenance,
    kShare,
    // Also SHARE ROW EXCLUSIVE.
    kExclusive,
    kAccessExclusive,
  };

  std::vector<QualifiedName> tables;
  Mode mode = Mode::kExclusive;
  bool is_conditional = false;
};

struct UtilityStatement {
  std::variant<DdlStatement, BeginTransaction, EndTransaction, SavepointCommand, SetSettings,
               ShowSetting, Prepare, Execute, Deallocate, Discard, DeclareCursor, Fetch,
               CloseCursor, SetConstraints, NoOperation, SetInitialSetting, DoBlock, Listen, Notify,
               LockTables>
      body;
};

}  // namespace quorate::ast
