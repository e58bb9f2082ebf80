#include "sql/system/definitions.h"

#include <fmt/format.h>

#include "sql/parser/format.h"

namespace quorate {
namespace {

std::string format_column_list(const ColumnList& columns) {
  std::vector<std::string> names;
  for (const ColumnSchema* column : columns) {
    names.push_back(quote_identifier(column->name));
  }
  return fmt::format("({})", fmt::join(names, ", "));
}

std::string format_index_column(const TableSchema& table, const IndexColumn& column) {
  std::string text = format_index_key(table, column);
  if (column.is_descending) text += " DESC";
  if (column.are_nulls_first != column.is_descending) {
    text += column.are_nulls_first ? " NULLS FIRST" : " NULLS LAST";
  }
  return text;
}

std::string format_action(std::string_view event, ReferentialAction action) {
  if (action == ReferentialAction::kNoAction) return {};
  return fmt::format(" ON {} {}", event, get_action_name(action).sql);
}

}  // namespace

std::string format_type(const Catalog& catalog, Type type) {
  const EnumSchema* schema = catalog.find_enum(get_scalar_type(type.id));
  if (schema == nullptr) return format_declared_type(type);
  return quote_identifier(schema->name) + (is_array_type(type.id) ? "[]" : "");
}

std::string format_index_key(const TableSchema& table, const IndexColumn& column) {
  if (!column.expression) return quote_identifier(table.columns[column.column_index].name);
  // Only a function call is valid without parentheses of its own.
  const std::string& sql = column.expression->sql;
  const bool is_call = sql.starts_with(column.expression->result.name + "(") && sql.ends_with(')');
  return is_call ? sql : fmt::format("({})", sql);
}

std::string format_index_definition(IndexReference index, bool is_qualified) {
  std::vector<std::string> columns;
  columns.reserve(index.index->columns.size());
  for (const IndexColumn& column : index.index->columns) {
    columns.push_back(format_index_column(*index.table, column));
  }
  std::string clauses;
  if (index.index->is_sharded != index.table->is_sharded_by_default(*index.index)) {
    clauses = fmt::format(" WITH (shard_by_writer='{}')", index.index->is_sharded ? "on" : "off");
  }
  if (!index.index->predicate_sql.empty()) clauses += " WHERE " + index.index->predicate_sql;
  return fmt::format("CREATE {}INDEX {} ON {}{} USING btree ({}){}",
                     index.index->is_unique() ? "UNIQUE " : "", quote_identifier(index.index->name),
                     is_qualified ? fmt::format("{}.", kUserNamespace) : "",
                     quote_identifier(index.table->name), fmt::join(columns, ", "), clauses);
}

std::string format_constraint_definition(const ConstraintEntry& constraint) {
  switch (constraint.kind) {
    case ConstraintKind::kCheck:
      return fmt::format("CHECK ({})", constraint.check->sql);
    case ConstraintKind::kPrimaryKey:
      return "PRIMARY KEY " + format_column_list(constraint.columns);
    case ConstraintKind::kUnique:
      return "UNIQUE " + format_column_list(constraint.columns);
    case ConstraintKind::kForeignKey:
      return fmt::format("FOREIGN KEY {} REFERENCES {}{}{}{}{}{}",
                         format_column_list(constraint.columns),
                         quote_identifier(constraint.index.table->name),
                         format_column_list(get_index_columns(constraint.index)),
                         format_action("UPDATE", constraint.foreign_key->on_update),
                         format_action("DELETE", constraint.foreign_key->on_delete),
                         constraint.is_deferrable() ? " DEFERRABLE" : "",
                         constraint.is_initially_deferred() ? " INITIALLY DEFERRED" : "");
  }
}

ReferentialActionName get_action_name(ReferentialAction action) {
  switch (action) {
    case ReferentialAction::kNoAction:
      return {'a', "NO ACTION"};
    case ReferentialAction::kRestrict:
      return {'r', "RESTRICT"};
    case ReferentialAction::kCascade:
      return {'c', "CASCADE"};
    case ReferentialAction::kSetNull:
      return {'n', "SET NULL"};
    case ReferentialAction::kSetDefault:
      return {'d', "SET DEFAULT"};
  }
}

}  // namespace quorate
