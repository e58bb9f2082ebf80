#pragma once

#include <optional>
#include <vector>

#include "sql/binder/bind_expression.h"
#include "sql/binder/bind_query.h"

// Row constructors, whole-row references and field selections. Within a statement, the typmod of
// the type record is an index into StatementState::record_shapes, unless the fields are unknown.

namespace quorate::binder {

// Returns a record of type, whose fields are columns. A field can remain untyped until the record
// is converted to a composite type.
Expression make_record_constructor(StatementState& state, std::vector<OutputColumn> columns,
                                   TypeId type = TypeId::kRecord);

// Returns a record whose fields are values, with the names f1, f2 and so on.
Expression make_anonymous_record(StatementState& state, std::vector<Expression> values);

// Returns the type record with known fields.
Type make_record_type(StatementState& state, std::vector<RecordField> fields);

// For the row type of a partition, returns that of its partitioned table.
[[nodiscard]] std::optional<TypeId> find_parent_row_type(const StatementState& state, TypeId type);

// Returns whether target is a composite type, and expression a constructor of the type record or
// the row of a partition of target.
[[nodiscard]] bool can_convert_fields(const StatementState& state, const Expression& expression,
                                      TypeId target);
// Returns whether the row type source converts to target only without its last fields.
[[nodiscard]] bool has_added_fields(const StatementState& state, TypeId source, TypeId target);
// Requires can_convert_fields.
Result<Expression> convert_fields(StatementState& state, Expression record, TypeId target,
                                  CastContext cast_context);

// Returns the operands of ROW, with wildcards expanded.
Result<std::vector<Expression>> bind_row_elements(const Clause& clause,
                                                  std::span<const ast::Expression> elements);
Result<Expression> bind_row_constructor(const Clause& clause,
                                        std::span<const ast::Expression> elements);

Result<Expression> bind_whole_row(const Clause& clause, const ScopeTable& table);

// Returns the field of the whole row of table that name selects, which can be a column alias.
[[nodiscard]] std::string_view resolve_field_alias(const StatementState& state,
                                                   const ScopeTable& table, std::string_view name);

Result<Expression> select_field(StatementState& state, Expression record, std::string_view name);

// Returns whether expression is `(record).*`.
[[nodiscard]] bool is_field_wildcard(const ast::Expression& expression);
// Returns whether expression is that, or `name.*`.
[[nodiscard]] bool is_wildcard(const ast::Expression& expression);
// Returns the record of `(record).*` or `variable.*`, and nullopt for any other expression.
Result<std::optional<Expression>> bind_expanded_record(const Clause& clause,
                                                       const ast::Expression& expression);
// Returns the columns of `(record).*`. As in PostgreSQL, each of them evaluates record.
Result<std::vector<OutputColumn>> expand_fields(StatementState& state, const Expression& record);

// IS NULL of a record tests that all its fields are NULL, and IS NOT NULL that none is.
Expression make_record_null_test(Expression record, bool is_negated);

// Fails if the two types are records, or arrays of them, whose known fields cannot be compared.
Result<void> check_record_comparison(const StatementState& state, Type left, Type right);

}  // namespace quorate::binder
