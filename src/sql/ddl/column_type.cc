#include "sql/ddl/column_type.h"

#include <algorithm>

#include "sql/catalog/column_collation.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/publications.h"
#include "sql/ddl/relation_references.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/table_scan.h"
#include "sql/ddl/tables.h"
#include "sql/ddl/views.h"
#include "sql/table/foreign_key.h"
#include "types/storage_encoding.h"
#include "types/typmod.h"

namespace quorate {
namespace {

// Returns whether each value of old_type is one of new_type, with the same row and key encodings.
bool is_widening(Type old_type, Type new_type) {
  if (old_type == new_type || old_type.get_base_type() == new_type) return true;
  if (new_type.is_domain()) return false;
  const auto is_string = [](Type type) {
    return type.id == TypeId::kText || type.id == TypeId::kVarchar;
  };
  if (is_string(old_type) && is_string(new_type)) {
    return new_type.typmod == kNoTypmod ||
           (old_type.typmod != kNoTypmod && new_type.typmod >= old_type.typmod);
  }
  const auto has_scale = [](Type type) {
    return type.id == TypeId::kNumeric && type.typmod != kNoTypmod;
  };
  if (!has_scale(old_type) || !has_scale(new_type)) return false;
  const NumericTypmod old_limits = decode_numeric_typmod(old_type.typmod);
  const NumericTypmod new_limits = decode_numeric_typmod(new_type.typmod);
  return new_limits.scale == old_limits.scale && new_limits.precision >= old_limits.precision &&
         get_fixed_scale(new_type) == get_fixed_scale(old_type);
}

// Returns whether conversion is the column itself, or its cast to the new type.
bool is_plain_conversion(const ast::SetColumnType& action, const ast::Expression& conversion) {
  if (const auto* cast = std::get_if<ast::Cast>(&conversion.node)) {
    return cast->type.name == action.type.name && cast->type.is_array == action.type.is_array &&
           (cast->type.modifiers.empty() || cast->type.modifiers == action.type.modifiers) &&
           is_plain_conversion(action, conversion.operands.front());
  }
  const auto* reference = std::get_if<ast::ColumnReference>(&conversion.node);
  return reference != nullptr && reference->column == action.column;
}

Result<void> check_convertible(CatalogEditor& editor, const TableSchema& table,
                               std::uint16_t column_index) {
  const auto views = TRY(list_column_views(editor, table, column_index));
  if (!views.empty()) return make_broken_view_error(*views.front());
  const ColumnSchema& column = table.columns[column_index];
  if (!column.is_generated() &&
      TRY(find_generated_reader(editor.get_context(), table, column_index)) == nullptr) {
    return {};
  }
  return make_error(ErrorCode::kFeatureNotSupported,
                    R"(column "{}" of relation "{}" cannot change its type: it is generated, or )"
                    "a generated column reads it",
                    column.name, table.name);
}

struct Conversion {
  std::uint16_t column_index;
  const ast::SetColumnType* action;
  RowExpression expression;
};

// Changes the definition of one column of table. Returns nullopt if its values stay as they are.
Result<std::optional<Conversion>> define_conversion(CatalogEditor& editor,
                                                    const TableSchema& old_table,
                                                    const ast::SetColumnType& action,
                                                    TableSchema& table) {
  StatementContext& context = editor.get_context();
  const std::uint16_t column_index = TRY(resolve_column(old_table, action.column));
  TRY(check_convertible(editor, old_table, column_index));
  ColumnSchema& column = table.columns[column_index];
  if (!column.default_sql.empty())
    column.default_sql = TRY(freeze_interval_default(context, column));
  column.type = TRY(resolve_column_type(editor.get_context(), action.type));
  if (!column.default_sql.empty()) TRY(bind_default(context, column));
  for (std::string* sql : list_row_expressions(table)) {
    *sql = TRY(freeze_column_casts(context, old_table, *sql, column_index, column.type.id));
  }
  const ast::Expression syntax = action.conversion.value_or(
      ast::Expression{.node = ast::ColumnReference{.column = column.name}});
  const RowExpression conversion =
      TRY(RowExpression::create(syntax, context, &old_table, column.type, "transform expressions"));
  // Index expressions and CHECK constraints can have other results under another collation.
  const bool keeps_collation =
      has_c_collation(editor.get_catalog(), table.id, column) == action.has_c_collation;
  TRY(set_collation(editor, table, column, action.has_c_collation));
  if (keeps_collation && is_widening(old_table.columns[column_index].type, column.type) &&
      is_plain_conversion(action, syntax)) {
    return std::nullopt;
  }
  TRY(check_not_filtered(context, old_table, column_index));
  return Conversion{column_index, &action, conversion};
}

}  // namespace

Result<std::vector<std::uint16_t>> change_column_types(
    CatalogEditor& editor, const Catalog& initial_catalog, const TableSchema& old_table,
    std::span<const ast::SetColumnType* const> actions) {
  StatementContext& context = editor.get_context();
  TableSchema table = old_table;
  std::vector<Conversion> conversions;
  for (const ast::SetColumnType* action : actions) {
    if (std::ranges::any_of(conversions, [&](const Conversion& earlier) {
          return earlier.action->column == action->column;
        })) {
      return make_error(ErrorCode::kFeatureNotSupported,
                        R"(cannot alter type of column "{}" twice)", action->column);
    }
    if (auto conversion = TRY(define_conversion(editor, old_table, *action, table)))
      conversions.push_back(std::move(*conversion));
  }
  for (IndexSchema& index : table.indexes) {
    TRY(resolve_key_types(context, table, index));
  }
  for (const CheckConstraint& check : table.checks) {
    TRY(bind_check(context, table, check.sql));
  }
  std::vector<std::uint16_t> converted_columns;
  if (conversions.empty()) {
    TRY(editor.put_object(std::move(table)));
    return converted_columns;
  }

  for (IndexSchema& index : table.indexes) {
    if (index.is_sharded == old_table.is_sharded_by_default(*old_table.find_index(index.id)))
      index.is_sharded = table.is_sharded_by_default(index);
  }
  std::vector<Value> old_row;
  TRY(rewrite_table(context, old_table, table, [&](std::vector<Value>& row) -> Result<void> {
    const ContextScope scope(context, *context.transaction, initial_catalog);
    old_row = row;
    for (const Conversion& conversion : conversions) {
      row[conversion.column_index] = TRY(conversion.expression.evaluate(context, old_row));
    }
    return {};
  }));
  TRY(editor.put_object(table));
  for (const Conversion& conversion : conversions) {
    converted_columns.push_back(conversion.column_index);
    const ColumnSchema& column = table.columns[conversion.column_index];
    if (column.identity == IdentityKind::kNone) continue;
    const SequenceSchema& sequence = *TRY(find_default_sequence(editor.get_catalog(), column));
    TRY(update_sequence(editor, sequence, {.type = conversion.action->type}));
  }
  return converted_columns;
}

Result<void> revalidate_constraints(StatementContext& context, const TableSchema& table,
                                    std::span<const std::uint16_t> converted_columns) {
  const auto is_converted = [&](std::uint16_t column_index) {
    return std::ranges::count(converted_columns, column_index) > 0;
  };
  const Catalog& catalog = *context.catalog;
  for (const CheckConstraint& check : table.checks) {
    if (check.is_validated) TRY(validate_rows(context, table, check.id, ReadMode::kExclusive));
  }
  std::vector<ForeignKeyReference> references;
  for (const ForeignKey& foreign_key : table.foreign_keys) {
    if (std::ranges::none_of(foreign_key.column_indexes, is_converted)) continue;
    references.push_back({&table, &foreign_key});
  }
  for (const ForeignKeyReference& reference : catalog.get_referencing_keys(table.id)) {
    const IndexSchema& index = *get_parent_index(catalog, *reference.foreign_key).index;
    if (std::ranges::none_of(index.get_column_indexes(), is_converted)) continue;
    references.push_back(reference);
  }
  for (const auto& [child, foreign_key] : references) {
    TRY(check_key_types(*child, *foreign_key, get_parent_index(catalog, *foreign_key)));
    if (!foreign_key->is_validated) continue;
    TRY(validate_rows(context, *child, foreign_key->id, ReadMode::kExclusive));
  }
  return {};
}

}  // namespace quorate
