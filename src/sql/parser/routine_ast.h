#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/catalog/routine.h"
#include "sql/parser/ast.h"

namespace quorate::ast {

// The statements about functions, procedures and triggers.

struct ParameterType {
  TypeName name;
  // For table.column%TYPE, name is that of the table.
  std::string column;
};

struct RoutineName {
  QualifiedName name;
  // Absent if the statement has no argument list.
  std::optional<std::vector<ParameterType>> input_types;
  // Absent for ROUTINE.
  std::optional<bool> is_procedure;
};

// An option that was not given is absent.
struct RoutineOptions {
  struct Setting {
    // Empty for RESET ALL.
    std::string name;
    // Absent for RESET and DEFAULT.
    std::optional<std::string> value;
  };

  std::optional<RoutineVolatility> volatility;
  std::optional<bool> is_strict;
  std::optional<bool> is_security_definer;
  std::optional<bool> is_leakproof;
  std::optional<std::string> parallel_safety;
  std::optional<std::uint32_t> cost;
  std::optional<std::uint32_t> row_count;
  std::vector<Setting> settings;
  std::optional<std::string> new_name;
  std::optional<std::string> comment;
  // Empty for CURRENT_USER.
  std::optional<std::string> owner_name;
};

struct CreateRoutine {
  struct Parameter {
    std::string name;
    ParameterType type;
    ParameterMode mode = ParameterMode::kIn;
    std::optional<Expression> default_value;
  };

  QualifiedName name;
  bool replaces = false;
  bool is_procedure = false;
  std::vector<Parameter> parameters;
  std::optional<ParameterType> result_type;
  bool returns_set = false;
  RoutineLanguage language = RoutineLanguage::kSql;
  std::string source;
  RoutineOptions options;
};

// ALTER or COMMENT.
struct AlterRoutine {
  RoutineName name;
  RoutineOptions options;
};

struct DropRoutines {
  std::vector<RoutineName> names;
  bool if_exists = false;
  bool cascades = false;
};

struct CreateTrigger {
  QualifiedName table;
  QualifiedName routine;
  bool replaces = false;
  // Without the ids and the condition.
  TriggerSchema trigger;
  std::vector<std::string> columns;
  std::optional<Expression> condition;
};

// ALTER TRIGGER, COMMENT or, with neither new_name nor comment, DROP TRIGGER.
struct ChangeTrigger {
  QualifiedName table;
  std::string name;
  bool if_exists = false;
  std::optional<std::string> new_name;
  std::optional<std::string> comment;
};

// An action of ALTER TABLE.
struct EnableTriggers {
  // Empty for USER and ALL.
  std::string name;
  bool is_enabled = true;
  bool includes_foreign_keys = false;
};

}  // namespace quorate::ast
