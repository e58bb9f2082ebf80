#include "sql/ddl/enums.h"

#include <algorithm>
#include <limits>
#include <set>

#include "sql/catalog/object_names.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/views.h"
#include "types/enum_type.h"

namespace quorate {
namespace {

// Leaves room for 16 successive insertions between two neighbors, and 32,767 values at either end.
constexpr EnumRank kRankStep = 1U << 16U;
constexpr EnumRank kFirstRank = 1U << 31U;

Result<const EnumSchema*> resolve_visible_enum(const CatalogEditor& editor,
                                               const ast::QualifiedName& name) {
  return resolve_enum(editor.get_catalog(), name.schema, name.name,
                      editor.get_context().get_search_path());
}

Result<void> check_new_type_name(const Catalog& catalog, std::string_view namespace_name,
                                 std::string_view name) {
  if (catalog.find_enum(namespace_name, name) != nullptr ||
      catalog.find_relation(namespace_name, name)) {
    return make_error(ErrorCode::kDuplicateObject, R"(type "{}" already exists)", name);
  }
  if (!is_built_in_type_name(name)) return {};
  return make_error(ErrorCode::kFeatureNotSupported,
                    R"(a type with the name of the built-in type "{}" is not supported)", name);
}

// Starts at a position that advances with every new object, so that the id of a dropped type, which
// clients may have cached, is not reused soon.
Result<TypeId> allocate_type_id(const Catalog& catalog, ObjectId id) {
  for (std::uint32_t offset = 0; offset < kMaxEnumTypeCount; ++offset) {
    const TypeId type = get_enum_type((id + offset) % kMaxEnumTypeCount);
    if (catalog.find_enum(type) == nullptr) return type;
  }
  return make_error(ErrorCode::kProgramLimitExceeded, "there can be at most {} enumerated types",
                    kMaxEnumTypeCount);
}

// Stored values hold their rank, so the neighbors cannot be renumbered.
Result<void> insert_value(EnumSchema& schema, std::size_t index, std::string_view label) {
  if (label.size() > kMaxNameBytes) {
    return make_error(ErrorCode::kInvalidName, R"(enum label "{}" is longer than {} bytes)", label,
                      kMaxNameBytes);
  }
  std::vector<std::string>& values = schema.values;
  const std::int64_t lower = index > 0 ? get_enum_rank(values[index - 1]) : 0;
  const std::int64_t upper =
      index < values.size() ? get_enum_rank(values[index]) : std::numeric_limits<EnumRank>::max();
  std::int64_t rank = (lower + upper) / 2;
  if (values.empty()) {
    rank = kFirstRank;
  } else if (index == 0 || index == values.size()) {
    rank = index == 0 ? upper - kRankStep : lower + kRankStep;
  }
  if (rank <= lower || rank >= upper) {
    return make_error(ErrorCode::kProgramLimitExceeded,
                      R"(type "{}" has no room for label "{}" at this position)", schema.name,
                      label);
  }
  values.insert(values.begin() + static_cast<std::ptrdiff_t>(index),
                make_enum_value(static_cast<EnumRank>(rank), label));
  return {};
}

// Returns whether a cast in table has been changed.
Result<bool> rename_casts(StatementContext& context, TableSchema& table, const EnumSchema& schema,
                          std::string_view new_name) {
  bool is_changed = false;
  for (std::string* sql : list_stored_expressions(table)) {
    std::string renamed = TRY(rename_type_references(context, *sql, schema, new_name));
    is_changed = is_changed || renamed != *sql;
    *sql = std::move(renamed);
  }
  return is_changed;
}

// Also writes new_name into each stored cast and regtype literal that names the type.
Result<void> set_type_name(CatalogEditor& editor, const EnumSchema& old_schema,
                           std::string_view new_name) {
  const Catalog& catalog = editor.get_catalog();
  EnumSchema schema = old_schema;
  TRY(add_missing_dependencies(editor, schema.id));
  schema.name = new_name;
  std::vector<TableSchema> changed_tables;
  for (const TableSchema* old_table : catalog.list_objects<TableSchema>()) {
    TableSchema table = *old_table;
    if (TRY(rename_casts(editor.get_context(), table, old_schema, schema.name))) {
      changed_tables.push_back(std::move(table));
    }
  }
  TRY(put_renamed_object(editor, schema.id, schema,
                         format_qualified_name(catalog.get_namespace_of(schema.id), schema.name)));
  for (TableSchema& table : changed_tables) {
    TRY(editor.put_object(std::move(table)));
  }
  return {};
}

// Fails unless a type can be given name. A stored regtype literal '_x' names the array type of x
// only while no type is called _x, so such literals are rewritten as 'x[]' first.
Result<void> reserve_type_name(CatalogEditor& editor, std::string_view namespace_name,
                               std::string_view name) {
  TRY(check_new_type_name(editor.get_catalog(), namespace_name, name));
  if (!name.starts_with('_')) return {};
  const EnumSchema* element = editor.get_catalog().find_enum(namespace_name, name.substr(1));
  return element == nullptr ? Result<void>() : set_type_name(editor, *element, element->name);
}

Failure make_dependency_error(const EnumSchema& schema, const std::string& dependent) {
  return make_error(ErrorCode::kDependentObjectsStillExist,
                    "cannot drop type {} because {} depends on it", schema.name, dependent);
}

Result<void> drop_columns(CatalogEditor& editor, ObjectId table_id, const EnumSchema& schema,
                          bool cascades) {
  for (const ColumnSchema& column : editor.get_table(table_id).columns) {
    if (get_scalar_type(column.type.id) != schema.type) continue;
    const TableSchema& table = editor.get_table(table_id);
    if (!cascades) {
      return make_dependency_error(schema,
                                   fmt::format("column {} of table {}", column.name, table.name));
    }
    if (const auto index = table.find_column(column.name)) {
      TRY(drop_column(editor, table_id, *index, cascades));
    }
  }
  return {};
}

}  // namespace

Result<void> drop_enum(CatalogEditor& editor, const EnumSchema& schema, bool cascades) {
  TRY(add_missing_dependencies(editor, schema.id));
  TRY(drop_dependent_views(editor, schema.id, "type " + schema.name, cascades));
  for (const TableSchema* old_table : editor.get_catalog().list_objects<TableSchema>()) {
    TRY(drop_columns(editor, old_table->id, schema, cascades));
  }
  TRY(drop_dependent_expressions(editor, schema.id, "type " + schema.name, cascades));
  return editor.erase_object(schema.id);
}

Result<void> create_enum(CatalogEditor& editor, const ast::CreateEnum& statement) {
  const Catalog& catalog = editor.get_catalog();
  const ObjectId namespace_id = TRY(editor.resolve_user_namespace(statement.name.schema));
  TRY(reserve_type_name(editor, catalog.get_namespace_name(namespace_id), statement.name.name));
  EnumSchema schema{.id = TRY(editor.allocate_member_id(namespace_id)),
                    .name = statement.name.name};
  schema.type = TRY(allocate_type_id(editor.get_catalog(), schema.id));
  std::set<std::string_view> labels;
  for (const std::string& label : statement.labels) {
    if (!labels.insert(label).second) {
      return make_error(ErrorCode::kUniqueViolation, R"(enum label "{}" is given twice)", label);
    }
    TRY(insert_value(schema, schema.values.size(), label));
  }
  return editor.put_object(std::move(schema));
}

Result<void> add_enum_value(CatalogEditor& editor, const ast::AddEnumValue& statement) {
  EnumSchema schema = *TRY(resolve_visible_enum(editor, statement.type_name));
  const auto find_label = [&](std::string_view label) -> std::size_t {
    return std::ranges::find(schema.values, label, get_enum_label) - schema.values.begin();
  };
  if (find_label(statement.label) < schema.values.size()) {
    if (!statement.if_not_exists) {
      return make_error(ErrorCode::kDuplicateObject, R"(enum label "{}" already exists)",
                        statement.label);
    }
    editor.add_notice(ErrorCode::kDuplicateObject, R"(enum label "{}" already exists, skipping)",
                      statement.label);
    return {};
  }
  std::size_t index = schema.values.size();
  if (statement.neighbor) {
    index = find_label(*statement.neighbor);
    if (index == schema.values.size()) {
      return make_error(ErrorCode::kInvalidParameterValue, R"("{}" is not an existing enum label)",
                        *statement.neighbor);
    }
    if (statement.is_after) ++index;
  }
  TRY(insert_value(schema, index, statement.label));
  return editor.put_object(std::move(schema));
}

Result<void> rename_enum(CatalogEditor& editor, const ast::RenameEnum& statement) {
  const ObjectId id = TRY(resolve_visible_enum(editor, statement.name))->id;
  TRY(reserve_type_name(editor, editor.get_catalog().get_namespace_of(id), statement.new_name));
  return set_type_name(editor, *editor.get_catalog().find_object<EnumSchema>(id),
                       statement.new_name);
}

Result<void> drop_enums(CatalogEditor& editor, const ast::DropEnums& statement) {
  for (const ast::QualifiedName& name : statement.names) {
    Result<const EnumSchema*> schema = resolve_visible_enum(editor, name);
    if (!schema && statement.if_exists) {
      editor.add_notice(ErrorCode::kSuccessfulCompletion, "{}, skipping", schema.error()->message);
      continue;
    }
    if (!schema) return Failure(schema.error());
    TRY(drop_enum(editor, **schema, statement.cascades));
  }
  return {};
}

}  // namespace quorate
