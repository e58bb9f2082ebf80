#include "sql/binder/scope.h"

#include <algorithm>
#include <functional>

#include "sql/catalog/column_collation.h"
#include "sql/catalog/postgres_catalog.h"

namespace quorate::binder {
namespace {

// Returns nullptr if no table matches. An empty namespace_name matches any.
Result<const ScopeTable*> find_table(const Scope& scope, std::string_view name,
                                     std::string_view namespace_name = {}) {
  const ScopeTable* match = nullptr;
  for (const Scope* level = &scope; level != nullptr && match == nullptr; level = level->parent) {
    for (const ScopeTable& table : level->tables) {
      if (table.name != name || (!namespace_name.empty() && table.namespace_name != namespace_name))
        continue;
      if (std::exchange(match, &table) == nullptr) continue;
      return make_error(ErrorCode::kAmbiguousAlias, R"(table reference "{}" is ambiguous)", name);
    }
  }
  return match;
}

Result<const ScopeTable*> resolve_table(const Scope& scope, const ast::ColumnReference& reference) {
  if (const ScopeTable* table = TRY(find_table(scope, reference.table, reference.schema)))
    return table;
  // A system table has no namespace_name, and a stored view can have a qualifier before an alias.
  const ScopeTable* table = TRY(find_table(scope, reference.table));
  if (table != nullptr && table->namespace_name.empty()) return table;
  return make_error(ErrorCode::kUndefinedTable, "missing FROM-clause entry for table \"{}\"",
                    reference.table);
}

bool have_same_name(const ScopeTable& left, const ScopeTable& right) {
  return left.name == right.name && (left.namespace_name.empty() || right.namespace_name.empty() ||
                                     left.namespace_name == right.namespace_name);
}

// Sets match to the column called name, unless that makes a second match.
Result<void> match_column(const ScopeTable& table, std::string_view name,
                          const ScopeColumn*& match) {
  for (const std::vector<ScopeColumn>* columns : {&table.columns, &table.system_columns}) {
    for (const ScopeColumn& column : *columns) {
      if (column.name != name) continue;
      if (match != nullptr) {
        return make_error(ErrorCode::kAmbiguousColumn, "column reference \"{}\" is ambiguous",
                          name);
      }
      match = &column;
    }
  }
  return {};
}

const ScopeColumn* find_slot_column(std::span<const ScopeColumn> columns, plan::Slot slot) {
  const auto column = std::ranges::find(columns, slot, &ScopeColumn::slot);
  return column == columns.end() ? nullptr : &*column;
}

bool lacks_table_oid(const ScopeTable& table) {
  return table.schema != nullptr && !table.requires_qualifier && table.system_columns.empty() &&
         std::ranges::count(table.columns, "tableoid", &ScopeColumn::name) == 0;
}

// An empty qualifier matches any table.
bool has_system_table(const Scope& scope, std::string_view qualifier) {
  return std::ranges::any_of(scope.tables,
                             [&](const ScopeTable& table) {
                               return table.is_system_table &&
                                      (qualifier.empty() || table.name == qualifier);
                             }) ||
         (scope.parent != nullptr && has_system_table(*scope.parent, qualifier));
}

Failure make_undefined_column_error(const Scope& scope, const ast::ColumnReference& reference) {
  if (has_system_table(scope, reference.table) && is_missing_system_column(reference.column)) {
    return make_error(ErrorCode::kFeatureNotSupported, R"(catalog column "{}" is not supported)",
                      reference.column);
  }
  constexpr std::array<std::string_view, 6> kSystemColumns{"ctid", "xmin", "xmax",
                                                           "cmin", "cmax", "tableoid"};
  if (std::ranges::count(kSystemColumns, reference.column) != 0) {
    return make_error(ErrorCode::kFeatureNotSupported, "system column \"{}\" is not supported",
                      reference.column);
  }
  if (reference.table.empty()) {
    return make_error(ErrorCode::kUndefinedColumn, "column \"{}\" does not exist",
                      reference.column);
  }
  return make_error(ErrorCode::kUndefinedColumn, "column {}.{} does not exist", reference.table,
                    reference.column);
}

}  // namespace

ScopeTable make_scope_table(std::string name, std::span<const ColumnSchema> columns,
                            plan::Slot first_slot) {
  ScopeTable table{.name = std::move(name), .row_type = columns};
  table.columns.reserve(columns.size());
  for (const ColumnSchema& column : columns) {
    table.columns.push_back({.name = column.name, .slot = first_slot++, .type = column.type});
  }
  return table;
}

ScopeTable make_scope_table(std::string name, const Catalog& catalog, const TableSchema& table,
                            plan::Slot first_slot) {
  ScopeTable result = make_scope_table(std::move(name), table.columns, first_slot);
  result.relation_id = table.id;
  if (result.name == table.name) result.namespace_name = catalog.get_namespace_of(table.id);
  for (std::size_t index = 0; index < table.columns.size(); ++index) {
    if (has_c_collation(catalog, table.id, table.columns[index])) {
      result.columns[index].collation = plan::Collation::kC;
    }
  }
  return result;
}

const ScopeColumn* find_column(const ScopeTable& table, plan::Slot slot) {
  const ScopeColumn* column = find_slot_column(table.columns, slot);
  if (column == nullptr) column = find_slot_column(table.later_columns, slot);
  return column != nullptr ? column : find_slot_column(table.system_columns, slot);
}

Result<void> add_tables(std::vector<ScopeTable> additions, std::vector<ScopeTable>& tables) {
  for (ScopeTable& table : additions) {
    if (!table.name.empty() &&
        std::ranges::any_of(tables, std::bind_front(have_same_name, std::cref(table)))) {
      return make_error(ErrorCode::kDuplicateAlias, "table name \"{}\" specified more than once",
                        table.name);
    }
    tables.push_back(std::move(table));
  }
  return {};
}

std::vector<ScopeColumn> list_visible_columns(std::span<const ScopeTable> tables) {
  std::vector<ScopeColumn> columns;
  for (const ScopeTable& table : tables) {
    if (table.requires_qualifier) continue;
    columns.insert(columns.end(), table.columns.begin(), table.columns.end());
  }
  return columns;
}

Result<std::vector<ScopeColumn>> expand_star(const Scope& scope,
                                             const ast::ColumnReference& reference) {
  if (!reference.table.empty()) return TRY(resolve_table(scope, reference))->columns;
  if (scope.tables.empty()) {
    return make_error(ErrorCode::kSyntaxError, "SELECT * requires a FROM clause");
  }
  return list_visible_columns(scope.tables);
}

bool has_local_column(const Scope& scope, std::string_view name) {
  return std::ranges::any_of(scope.tables, [&](const ScopeTable& table) {
    return !table.requires_qualifier &&
           std::ranges::count(table.columns, name, &ScopeColumn::name) != 0;
  });
}

Result<const ScopeColumn*> resolve_column(const Scope& scope,
                                          const ast::ColumnReference& reference) {
  const ScopeColumn* match = nullptr;
  if (!reference.table.empty()) {
    TRY(match_column(*TRY(resolve_table(scope, reference)), reference.column, match));
  } else {
    for (const Scope* level = &scope; level != nullptr; level = level->parent) {
      for (const ScopeTable& table : level->tables) {
        if (!table.requires_qualifier) TRY(match_column(table, reference.column, match));
      }
      // In PostgreSQL, each stored table has this column, which hides that of an outer query.
      if (reference.column == "tableoid" && std::ranges::any_of(level->tables, lacks_table_oid))
        return make_undefined_column_error(scope, reference);
      if (match != nullptr && !level->shares_parent_level) break;
    }
  }
  if (match != nullptr) return match;
  const ScopeTable* table = find_whole_row(scope, reference);
  // The alias of a function without a record type also names its value.
  if (table != nullptr && table->is_scalar) return table->columns.data();
  return make_undefined_column_error(scope, reference);
}

const ScopeTable* find_whole_row(const Scope& scope, const ast::ColumnReference& reference) {
  if (reference.column.empty() == reference.table.empty()) return nullptr;
  if (reference.column.empty()) return resolve_table(scope, reference).value_or(nullptr);
  for (const Scope* level = &scope; level != nullptr; level = level->parent) {
    if (has_local_column(*level, reference.column)) return nullptr;
  }
  return find_table(scope, reference.column).value_or(nullptr);
}

CommonTableEntry* find_common_table(const Scope& scope, std::string_view name) {
  for (const Scope* level = &scope; level != nullptr; level = level->parent) {
    const auto entry = std::ranges::find(level->common_tables, name, &CommonTableEntry::name);
    if (entry != level->common_tables.end()) return *entry;
  }
  return nullptr;
}

}  // namespace quorate::binder
