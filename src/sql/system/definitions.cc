#include "sql/system/definitions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "sql/catalog/object_names.h"
#include "sql/parser/format.h"
#include "sql/parser/keywords.h"

namespace quorate {
namespace {

std::string format_column_list(const ColumnList& columns) {
  std::vector<std::string> names;
  for (const ColumnSchema* column : columns) {
    names.push_back(quote_identifier(column->name));
  }
  return fmt::format("({})", fmt::join(names, ", "));
}

std::string format_include_clause(IndexReference index) {
  const ColumnList columns = get_included_columns(index);
  return columns.empty() ? "" : " INCLUDE " + format_column_list(columns);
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

std::string quote_access_name(std::string_view name) {
  const auto is_plain = [](char byte) { return absl::ascii_isalnum(byte) || byte == '_'; };
  if (std::ranges::all_of(name, is_plain)) return std::string(name);
  return fmt::format(R"("{}")", absl::StrReplaceAll(std::string(name), {{"\"", "\"\""}}));
}

}  // namespace

std::string format_type(const Catalog& catalog, Type type, bool is_qualified) {
  const CatalogObject* object = catalog.find_type_object(type.get_declared_id());
  if (object == nullptr) return format_declared_type(type);
  return format_qualified_name(is_qualified ? catalog.get_namespace_of(get_object_id(*object)) : "",
                               get_object_name(*object)) +
         (is_array_type(type.get_declared_id()) ? "[]" : "");
}

std::string format_index_key(const TableSchema& table, const IndexColumn& column) {
  if (!column.expression) return quote_identifier(table.columns[column.column_index].name);
  // Only a function call is valid without parentheses of its own.
  const std::string& sql = column.expression->sql;
  const bool is_call =
      sql.starts_with(column.expression->result.name + "(") && ends_with_first_group(sql);
  return is_call ? sql : fmt::format("({})", sql);
}

std::vector<std::string_view> list_index_expressions(const IndexSchema& index) {
  std::vector<std::string_view> expressions = {index.predicate_sql};
  for (const IndexColumn& column : index.columns) {
    if (column.expression) expressions.emplace_back(column.expression->sql);
  }
  return expressions;
}

std::string format_index_definition(IndexReference index, std::string_view table_name) {
  std::vector<std::string> columns;
  columns.reserve(index.index->columns.size());
  for (const IndexColumn& column : index.index->columns) {
    columns.push_back(format_index_column(*index.table, column));
  }
  std::string clauses = format_include_clause(index);
  if (index.index->are_nulls_equal) clauses += " NULLS NOT DISTINCT";
  if (index.index->is_sharded != index.table->is_sharded_by_default(*index.index)) {
    clauses += fmt::format(" WITH (shard_by_writer='{}')", index.index->is_sharded ? "on" : "off");
  }
  if (!index.index->predicate_sql.empty()) clauses += " WHERE " + index.index->predicate_sql;
  return fmt::format("CREATE {}INDEX {} ON {}{} USING btree ({}){}",
                     index.index->is_unique() ? "UNIQUE " : "", quote_identifier(index.index->name),
                     index.table->partitioning ? "ONLY " : "", table_name, fmt::join(columns, ", "),
                     clauses);
}

std::string format_constraint_definition(const ConstraintEntry& constraint,
                                         std::string_view parent_name) {
  switch (constraint.kind) {
    case ConstraintKind::kCheck:
      return fmt::format("CHECK ({})", constraint.check->sql);
    case ConstraintKind::kPrimaryKey:
      return "PRIMARY KEY " + format_column_list(constraint.columns) +
             format_include_clause(constraint.index);
    case ConstraintKind::kUnique:
      return (constraint.index.index->are_nulls_equal ? "UNIQUE NULLS NOT DISTINCT " : "UNIQUE ") +
             format_column_list(constraint.columns) + format_include_clause(constraint.index);
    case ConstraintKind::kForeignKey:
      return fmt::format("FOREIGN KEY {} REFERENCES {}{}{}{}{}{}",
                         format_column_list(constraint.columns), parent_name,
                         format_column_list(constraint.referenced_columns),
                         format_action("UPDATE", constraint.foreign_key->on_update),
                         format_action("DELETE", constraint.foreign_key->on_delete),
                         constraint.is_deferrable() ? " DEFERRABLE" : "",
                         constraint.is_initially_deferred() ? " INITIALLY DEFERRED" : "");
  }
}

std::string format_access_item(std::string_view grantee, std::string_view letters,
                               std::string_view grantor) {
  return fmt::format("{}={}/{}", quote_access_name(grantee), letters, quote_access_name(grantor));
}

Result<std::vector<std::string>> format_default_access_list(std::string_view object_code,
                                                            std::string_view owner) {
  struct DefaultAccess {
    std::string_view object_code;
    std::string_view owner_letters;
    std::string_view public_letters;
  };
  static constexpr auto kDefaults = std::to_array<DefaultAccess>({{"r", "arwdDxt", ""},
                                                                  {"s", "rwU", ""},
                                                                  {"n", "UC", ""},
                                                                  {"f", "X", "X"},
                                                                  {"l", "U", "U"},
                                                                  {"T", "U", "U"},
                                                                  {"d", "CTc", "Tc"}});
  const auto* access = std::ranges::find(kDefaults, object_code, &DefaultAccess::object_code);
  if (access == kDefaults.end()) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      R"(acldefault of object type "{}" is not supported)", object_code);
  }
  std::vector<std::string> items;
  if (!access->public_letters.empty())
    items.push_back(format_access_item("", access->public_letters, owner));
  items.push_back(format_access_item(owner, access->owner_letters, owner));
  return items;
}

std::optional<std::vector<std::string>> format_access_list(const StatementContext& context,
                                                           ObjectId id,
                                                           std::string_view object_code) {
  constexpr std::string_view kPrivilegeLetters = "arwdDUX";  // In the order of Privilege.
  std::vector<std::string> entries;
  for (const RoleSchema* role : list_schemas<RoleSchema>(context)) {
    std::string letters;
    for (const Grant grant : std::ranges::equal_range(role->grants, id, {}, &Grant::relation_id)) {
      letters += kPrivilegeLetters[static_cast<std::size_t>(grant.privilege)];
    }
    if (letters.empty()) continue;
    entries.push_back(format_access_item(role->name == kPublicRoleName ? "" : role->name, letters,
                                         context.superuser_name));
  }
  if (entries.empty()) return std::nullopt;
  entries.insert(entries.begin(),
                 format_default_access_list(object_code, context.superuser_name)->back());
  return entries;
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
