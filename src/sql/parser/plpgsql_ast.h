#pragma once

// Syntax trees of PL/pgSQL. Expressions and SQL statements remain text until they are reached,
// because an earlier statement can create what they name.

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/error_code.h"
#include "sql/catalog/named_parameters.h"

namespace quorate::plpgsql {

struct Statement;
using Statements = std::vector<Statement>;

// Into Program::variables.
using VariableIndex = std::size_t;

// A variable, or else the label of the variables that were declared after it.
struct ScopeEntry {
  std::string name;
  std::optional<VariableIndex> variable;
  // Into Program::scope_entries.
  std::optional<std::size_t> previous_index;
};

// One SQL statement. An expression is a SELECT.
struct Sql {
  std::string text;
  // The last of the visible Program::scope_entries.
  std::optional<std::size_t> scope_index;
  // Set if the value of an assignment is only the name of this variable.
  std::optional<VariableIndex> variable{};
};

struct Declaration {
  std::string name;
  // As written, including %TYPE. Empty for the subject of CASE, which has the type of its value.
  std::string type_name;
  bool is_not_null = false;
  std::optional<Sql> default_value;
  // Has no value, and belongs to one run of its program.
  bool is_cursor = false;
  // A cursor that is declared with its query.
  bool is_bound = false;
  bool is_constant = false;
};

struct Target {
  VariableIndex variable = 0;
  // Empty for the whole variable.
  std::string field_name;
  // Set if only this field of the composite field is assigned.
  std::string subfield_name{};
  // What the name means instead if variable turns out to have no fields. Can be null.
  std::shared_ptr<const Target> outer_target{};
  // The parser rejects a CONSTANT only if all meanings of the name are one.
  bool is_constant = false;
};

struct Query {
  // For EXECUTE, the expression that gives the text.
  Sql sql;
  bool is_dynamic = false;
  // The USING clause.
  std::vector<Sql> arguments;
};

struct Handler {
  // kSuccessfulCompletion stands for OTHERS, and a code that ends in 000 for its class.
  std::vector<ErrorCode> conditions;
  Statements body;
};

struct Block {
  std::string label;
  std::vector<VariableIndex> variables;
  Statements body;
  std::vector<Handler> handlers;
  // SQLSTATE and SQLERRM, if there are handlers.
  VariableIndex code_variable = 0;
  VariableIndex message_variable = 0;
};

struct Assignment {
  Target target;
  Sql value;
  // Set if only this element of an array is assigned.
  std::optional<Sql> index{};
};

struct Branch {
  Sql condition;
  Statements body;
};

// IF or CASE.
struct Conditional {
  // The conditions of a simple CASE read its target.
  std::optional<Assignment> subject;
  std::vector<Branch> branches;
  // Absent for a CASE without ELSE.
  std::optional<Statements> else_body;
};

struct WhileCondition {
  // Absent for LOOP.
  std::optional<Sql> condition;
};

struct IntegerRange {
  VariableIndex variable = 0;
  Sql first;
  Sql last;
  std::optional<Sql> step;
  bool is_reversed = false;
};

struct QueryRows {
  std::vector<Target> targets;
  Query query;
};

struct ArrayElements {
  Target target;
  Sql array;
};

struct OpenCursor {
  VariableIndex cursor = 0;
  Query query;
  // For a cursor with parameters: a query whose row is assigned to them first.
  std::optional<Sql> arguments;
  std::vector<Target> parameters;
};

// FETCH or MOVE.
struct FetchCursor {
  // In the order of FetchDirection.
  enum class Direction : std::uint8_t { kForward, kBackward, kAbsolute, kRelative };

  VariableIndex cursor = 0;
  Direction direction = Direction::kForward;
  std::int64_t count = 1;
  // Replaces count.
  std::optional<Sql> count_value;
  // Empty for MOVE.
  std::vector<Target> targets;
};

struct CloseCursor {
  VariableIndex cursor = 0;
};

struct CursorRows {
  VariableIndex record = 0;
  OpenCursor opening;
};

struct Loop {
  std::string label;
  std::variant<WhileCondition, IntegerRange, QueryRows, ArrayElements, CursorRows> source;
  Statements body;
};

struct Jump {
  enum class Kind : std::uint8_t { kExit, kContinue, kReturn };
  Kind kind = Kind::kReturn;
  // Empty for the innermost loop.
  std::string label;
  std::optional<Sql> condition;
};

// In the order of PLpgSQL_raise_option_type, which lacks the last two.
enum class ReportField : std::uint8_t {
  kCode,
  kMessage,
  kDetail,
  kHint,
  kColumnName,
  kConstraintName,
  kContext,
  kRowCount,
};

struct Raise {
  enum class Level : std::uint8_t { kDebug, kLog, kInfo, kNotice, kWarning, kException };
  struct Option {
    ReportField field = ReportField::kCode;
    Sql value;
  };

  Level level = Level::kException;
  // Empty if there is none. code is its value.
  std::string condition_name;
  ErrorCode code = ErrorCode::kSuccessfulCompletion;
  std::optional<std::string> format;
  std::vector<Sql> arguments;
  std::vector<Option> options;
};

struct Assertion {
  Sql condition;
  std::optional<Sql> message;
};

// An SQL statement, PERFORM or EXECUTE.
struct Command {
  Query query;
  // The INTO clause.
  std::vector<Target> targets;
  bool is_strict = false;
  // Otherwise, result rows need targets.
  bool discards_rows = false;
};

// RETURN or RETURN NEXT.
struct Return {
  std::optional<Sql> value;
  // Set instead of value if that is only a variable.
  std::optional<VariableIndex> variable;
  bool is_next = false;
};

// RETURN QUERY, or the last statement of an SQL function.
struct ReturnQuery {
  Query query;
};

struct GetDiagnostics {
  struct Item {
    Target target;
    ReportField field = ReportField::kRowCount;
  };

  std::vector<Item> items;
};

struct Statement {
  std::variant<Block, Assignment, Conditional, Loop, Jump, Raise, Assertion, Command,
               GetDiagnostics, Return, ReturnQuery, OpenCursor, FetchCursor, CloseCursor>
      body;
  int line_number = 0;
};

// What the body of a routine can refer to. The default is that of DO.
struct Signature {
  std::string name = "inline_code_block";
  // For a trigger function: NEW, OLD and the other special variables.
  std::vector<std::string> parameter_names;
  bool is_trigger = false;
  bool is_polymorphic = false;
  bool returns_set = false;
  // RETURN, or for a set RETURN NEXT, needs a value.
  bool returns_value = false;
};

struct Program {
  Signature signature;
  std::vector<Declaration> variables;
  std::vector<ScopeEntry> scope_entries;
  VariableIndex found_variable = 0;
  // One for each of Signature::parameter_names.
  std::vector<VariableIndex> parameter_variables;
  // Those that $1, $2 and so on stand for.
  std::vector<VariableIndex> numbered_variables;
  NameConflictPolicy conflict_policy = NameConflictPolicy::kError;
  // False for the body of an SQL function.
  bool assigns_call_outputs = true;
  Statement body;

  // Returns whether the variable is TG_ARGV, whose subscripts start at 0.
  [[nodiscard]] bool is_trigger_argument_array(VariableIndex index) const {
    return signature.is_trigger && index == parameter_variables.back();
  }
};

}  // namespace quorate::plpgsql
