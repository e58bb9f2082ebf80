#pragma once

// Syntax trees of expressions and queries. Names are unresolved and already case-folded. Every
// position is a one-based byte offset into the parsed text, or 0 if unknown.

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "sql/catalog/row_lock.h"

namespace quorate::ast {

struct Expression;
struct Query;
struct WindowDefinition;

using QueryPointer = std::shared_ptr<const Query>;

struct QualifiedName {
  // Empty if the name is unqualified.
  std::string schema;
  std::string name;
  int position = 0;
  // ONLY, which excludes the partitions of a table.
  bool is_only = false;
};

struct TypeName {
  // Empty for a built-in type, and for a name that is unqualified.
  std::string schema{};
  // PostgreSQL's internal name, such as "int4" for INTEGER.
  std::string name;
  std::vector<std::int32_t> modifiers;
  bool is_array = false;
  int position = 0;
};

struct SortDirection {
  bool is_descending = false;
  bool are_nulls_first = false;

  bool operator==(const SortDirection&) const = default;
};

struct Literal {
  // kNumber is a literal that has a fraction or exponent, or does not fit in 32 bits.
  enum class Kind : std::uint8_t { kNull, kBoolean, kInteger, kNumber, kString, kBitString };
  Kind kind = Kind::kNull;
  // The value of a kBoolean or kInteger.
  std::int32_t integer = 0;
  // The value of a kNumber or kString. That of a kBitString starts with b or x.
  std::string text;
};

struct ColumnReference {
  // The qualifiers, or empty.
  std::string schema{};
  std::string table;
  // Empty for `*`.
  std::string column;
};

// The wire protocol counts parameters in 16 bits.
inline constexpr int kMaxParameterCount = 65535;

struct Parameter {
  // One-based.
  int number = 0;
  // Stands for a literal; see parameterize.h. If its declared type is text, it is an untyped
  // string.
  bool is_literal = false;
};

// One operand for a prefix operator, otherwise two. LIKE is "~~" and `!=` is "<>".
struct OperatorCall {
  std::string name;
};

// `operands[0] operator ANY (operands[1])` over an array.
struct ArrayComparison {
  std::string operator_name;
  bool is_all = false;
};

struct SortItem;

// The operands are the arguments. Keywords such as CURRENT_DATE are calls without arguments.
struct FunctionCall {
  QualifiedName name;
  bool has_star = false;
  bool is_distinct = false;
  // order_by is that of WITHIN GROUP.
  bool is_within_group = false;
  std::vector<SortItem> order_by;
  std::shared_ptr<const Expression> filter;
  std::shared_ptr<const WindowDefinition> window;
  // Those of the last arguments.
  std::vector<std::string> argument_names;
  // The last argument follows VARIADIC.
  bool is_variadic = false;
  // CALL p(...) is SELECT * FROM p(...) with this set.
  bool is_procedure = false;
};

struct Cast {
  TypeName type;
};

// The operands are the tested value if has_subject, then WHEN and THEN pairs, then the ELSE value.
struct Case {
  bool has_subject = false;
};

struct Subquery {
  // kAny and kAll have one operand, which is compared with each row by operator_name.
  enum class Kind : std::uint8_t { kScalar, kExists, kArray, kAny, kAll };
  Kind kind = Kind::kScalar;
  std::string operator_name;
  QueryPointer query;
};

// `(operands[0]).name`
struct FieldSelection {
  // Empty for `*`.
  std::string name;
};

// The constructs that are fully described by their operands. Negated forms are wrapped in kNot.
enum class Construct : std::uint8_t {
  kAnd,
  kOr,
  kNot,
  kIsNull,
  // Differs from NOT (x IS NULL) for rows.
  kIsNotNull,
  kIsTrue,
  kIsFalse,
  kIsUnknown,
  kIsDistinct,
  // The tested value, then the list.
  kIn,
  // The tested value, then the lower and upper bounds.
  kBetween,
  kBetweenSymmetric,
  kCoalesce,
  kNullIf,
  kGreatest,
  kLeast,
  kArray,
  // The array, then the index.
  kSubscript,
  // The array, then the lower and upper indexes.
  kSlice,
  kRow,
  // COLLATE "C" or one of its synonyms, and COLLATE "default".
  kCollate,
  kCollateDefault,
  kDefault,
};

struct Expression {
  std::variant<Literal, ColumnReference, Parameter, OperatorCall, ArrayComparison, FunctionCall,
               Cast, Case, Subquery, FieldSelection, Construct>
      node;
  std::vector<Expression> operands;
  int position = 0;

  [[nodiscard]] bool is(Construct construct) const {
    const auto* actual = std::get_if<Construct>(&node);
    return actual != nullptr && *actual == construct;
  }
};

struct SortItem {
  Expression expression;
  SortDirection direction;
};

struct FrameBound {
  enum class Kind : std::uint8_t { kUnbounded, kCurrentRow, kPreceding, kFollowing };
  Kind kind = Kind::kUnbounded;
  // Present for kPreceding and kFollowing.
  std::optional<Expression> offset;
};

struct WindowDefinition {
  // The name given in a WINDOW clause.
  std::string name;
  // The window that this one copies or extends.
  std::string base_name;
  std::vector<Expression> partition_by;
  std::vector<SortItem> order_by;
  bool has_frame = false;
  // ROWS rather than RANGE.
  bool counts_rows = false;
  FrameBound start{.kind = FrameBound::Kind::kUnbounded};
  FrameBound end{.kind = FrameBound::Kind::kCurrentRow};
};

struct Alias {
  // Empty if there is no alias.
  std::string name;
  std::vector<std::string> column_names;
};

struct FromItem;

struct DerivedTable {
  QueryPointer query;
  bool is_lateral = false;
};

struct FunctionColumn {
  std::string name;
  TypeName type;
};

struct TableFunction {
  // Several calls advance side by side, as in ROWS FROM.
  std::vector<Expression> calls;
  bool has_ordinality = false;
  // The column definition list of the only call.
  std::vector<FunctionColumn> columns;
};

enum class JoinKind : std::uint8_t { kInner, kLeft, kRight, kFull };

struct Join {
  JoinKind kind = JoinKind::kInner;
  // The left and right sides.
  std::vector<FromItem> inputs;
  std::optional<Expression> condition;
  std::vector<std::string> using_columns;
  bool is_natural = false;
};

struct FromItem {
  std::variant<QualifiedName, DerivedTable, TableFunction, Join> source;
  Alias alias;
};

struct SelectItem {
  Expression expression;
  // Empty if there is no alias.
  std::string alias;
};

struct LockingClause {
  RowLock lock;
  // Empty to lock every table of the FROM clause.
  std::vector<QualifiedName> tables;
};

struct Select {
  bool is_distinct = false;
  std::vector<Expression> distinct_on;
  std::vector<SelectItem> items;
  std::vector<FromItem> from;
  std::optional<Expression> where;
  std::vector<Expression> group_by;
  // Indexes into group_by, with ROLLUP and CUBE expanded. Empty for a plain GROUP BY.
  std::vector<std::vector<std::size_t>> grouping_sets;
  std::optional<Expression> having;
  std::vector<WindowDefinition> windows;
};

struct Values {
  std::vector<std::vector<Expression>> rows;
};

enum class SetOperator : std::uint8_t { kUnion, kIntersect, kExcept };

struct SetOperation {
  SetOperator set_operator = SetOperator::kUnion;
  bool is_all = false;
  QueryPointer left;
  QueryPointer right;
};

struct ColumnName {
  std::string name;
  int position = 0;
};

// `column = value`, `(columns) = (subquery)`, or `(columns) = ROW(...)` with a `table.*`.
struct Assignment {
  std::vector<ColumnName> columns;
  Expression value;
  // The third form.
  bool expands_row = false;
};

struct OnConflict {
  // The conflict target: columns and expressions with an index predicate, a constraint, or neither.
  std::vector<Expression> keys;
  std::optional<Expression> index_predicate;
  std::string constraint_name;
  // Empty for DO NOTHING.
  std::vector<Assignment> assignments;
  std::optional<Expression> where;
};

struct TargetTable {
  QualifiedName name;
  std::string alias;
};

struct Insert {
  enum class Overriding : std::uint8_t { kNone, kSystemValue, kUserValue };

  TargetTable table;
  std::vector<ColumnName> columns;
  Overriding overriding = Overriding::kNone;
  // Null for DEFAULT VALUES.
  QueryPointer source;
  // The WHERE clause of COPY, which tests the new row with its defaults.
  std::optional<Expression> row_filter;
  std::optional<OnConflict> on_conflict;
  std::vector<SelectItem> returning;
};

struct Update {
  TargetTable table;
  std::vector<Assignment> assignments;
  std::vector<FromItem> from;
  std::optional<Expression> where;
  std::vector<SelectItem> returning;
};

struct Delete {
  TargetTable table;
  // The USING clause.
  std::vector<FromItem> from;
  std::optional<Expression> where;
  std::vector<SelectItem> returning;
};

struct MergeClause {
  bool is_matched = false;
  std::optional<Expression> condition;
  // The first alternative is DO NOTHING. Each other has the target of the statement.
  std::variant<std::monostate, Insert, Update, Delete> action;
};

struct Merge {
  TargetTable table;
  FromItem source;
  Expression condition;
  std::vector<MergeClause> clauses;
};

struct CommonTableExpression {
  Alias alias;
  QueryPointer query;
  bool is_materialized = false;
  int position = 0;
};

// A statement that the planner handles, or a part of one.
struct Query {
  std::vector<CommonTableExpression> with;
  bool is_recursive = false;
  std::variant<Select, Values, SetOperation, Insert, Update, Delete, Merge> body;

  // These apply to Select, Values and SetOperation only.
  std::vector<SortItem> order_by;
  std::optional<Expression> limit;
  std::optional<Expression> offset;
  std::vector<LockingClause> locking;

  [[nodiscard]] bool has_result_clauses() const {
    return !order_by.empty() || limit || offset || !locking.empty();
  }
  [[nodiscard]] bool is_modification() const {
    return std::holds_alternative<Insert>(body) || std::holds_alternative<Update>(body) ||
           std::holds_alternative<Delete>(body) || std::holds_alternative<Merge>(body);
  }
  [[nodiscard]] bool has_only_body() const { return with.empty() && !has_result_clauses(); }
};

struct Explain {
  QueryPointer query;
  bool is_analyze = false;
  bool is_json = false;
};

}  // namespace quorate::ast
