#include "sql/ddl/types.h"

#include <algorithm>
#include <limits>
#include <set>

#include "sql/catalog/object_names.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/tables.h"
#include "sql/ddl/views.h"
#include "types/enum_type.h"
#include "types/record.h"

namespace quorate {
namespace {

// Leaves room for 16 successive insertions between two neighbors, and 32,767 values at either end.
constexpr EnumRank kRankStep = 1U << 16U;
constexpr EnumRank kFirstRank = 1U << 31U;

Result<void> check_new_type_name(const Catalog& catalog, std::string_view namespace_name,
                                 std::string_view name) {
  if (catalog.find_type_schema(namespace_name, name) != nullptr ||
      catalog.find_relation(namespace_name, name)) {
    return make_error(ErrorCode::kDuplicateObject, R"(type "{}" already exists)", name);
  }
  if (!is_built_in_type_name(name)) return {};
  return make_error(ErrorCode::kFeatureNotSupported,
                    R"(a type with the name of the built-in type "{}" is not supported)", name);
}

// Stored values hold their rank, so the neighbors cannot be renumbered.
Result<void> insert_value(TypeSchema& schema, std::size_t index, std::string_view label) {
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

// Also writes new_name into each stored cast and regtype literal that names the type.
Result<void> set_type_name(CatalogEditor& editor, const TypeSchema& old_schema,
                           std::string_view new_name) {
  const Catalog& old_catalog = editor.get_catalog();
  const ObjectId id = old_schema.id;
  TRY(add_missing_dependencies(editor, id));
  TypeSchema schema = old_schema;
  schema.name = new_name;
  TRY(put_renamed_object(editor, id, std::move(schema),
                         format_qualified_name(old_catalog.get_namespace_of(id), new_name)));
  return rewrite_stored_expressions(editor, [&](ast::Expression& expression) {
    return rename_type_reference(old_catalog, expression, old_schema, new_name);
  });
}

// Fails unless a type can be given name. A stored regtype literal '_x' names the array type of x
// only while no type is called _x, so such literals are rewritten as 'x[]' first.
Result<void> reserve_type_name(CatalogEditor& editor, std::string_view namespace_name,
                               std::string_view name) {
  TRY(check_new_type_name(editor.get_catalog(), namespace_name, name));
  if (!name.starts_with('_')) return {};
  const TypeSchema* element = editor.get_catalog().find_type_schema(namespace_name, name.substr(1));
  return element == nullptr ? Result<void>() : set_type_name(editor, *element, element->name);
}

// Returns how many levels of composite types and domains type has.
int compute_nesting_depth(const Catalog& catalog, Type type) {
  int depth = 0;
  for (std::set<TypeId> level = {type.get_declared_id()}; !level.empty(); ++depth) {
    for (const TypeId id : std::exchange(level, {})) {
      const TypeSchema* schema = catalog.find_type_schema(get_scalar_type(id));
      if (schema == nullptr) continue;
      if (schema->get_kind() != UserTypeKind::kEnum)
        level.insert(schema->base_type.get_declared_id());
      for (const ColumnSchema& column : schema->columns) {
        level.insert(column.type.get_declared_id());
      }
    }
  }
  return depth - 1;
}

}  // namespace

Result<const TypeSchema*> resolve_visible_type(const CatalogEditor& editor,
                                               const ast::QualifiedName& name,
                                               bool requires_domain) {
  const Catalog& catalog = editor.get_catalog();
  const SearchPath search_path = editor.get_context().get_search_path();
  const std::optional<TypeId> type = catalog.find_user_type(name.schema, name.name, search_path);
  if (type && requires_domain && get_user_type_kind(*type) != UserTypeKind::kDomain) {
    return make_error(ErrorCode::kWrongObjectType, R"("{}" is not a domain)", name.name);
  }
  if (type && catalog.find_type_schema(*type) == nullptr) {
    return make_error(ErrorCode::kWrongObjectType, R"("{}" is the row type of a table or view)",
                      name.name);
  }
  return resolve_type_schema(catalog, name.schema, name.name, search_path);
}

Result<TypeSchema> allocate_type(CatalogEditor& editor, const ast::QualifiedName& name,
                                 UserTypeKind kind) {
  const ObjectId namespace_id = TRY(editor.resolve_user_namespace(name.schema));
  TRY(reserve_type_name(editor, editor.get_catalog().get_namespace_name(namespace_id), name.name));
  const ObjectId id = TRY(editor.allocate_member_id(namespace_id));
  return TypeSchema{.id = id, .name = name.name, .type = make_user_type(kind, id)};
}

Result<Type> resolve_member_type(const CatalogEditor& editor,
                                 const ast::ColumnDefinition& definition) {
  if (definition.sequence)
    return make_error(ErrorCode::kUndefinedObject,
                      "only a column of a table can have a serial type");
  if (definition.has_c_collation) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "a collation in a domain or composite type is not supported");
  }
  const Type type = TRY(resolve_column_type(editor.get_context(), definition.type));
  if (compute_nesting_depth(editor.get_catalog(), type) < kMaxRecordDepth) return type;
  return make_error(ErrorCode::kStatementTooComplex, "a type exceeds the nesting depth limit of {}",
                    kMaxRecordDepth);
}

Result<void> create_composite(CatalogEditor& editor, const ast::CreateComposite& statement) {
  TableSchema table{.name = statement.name.name};
  for (const ast::ColumnDefinition& definition : statement.columns) {
    const Type type = TRY(resolve_member_type(editor, definition));
    // A restore loads such values after the relations that they can name, by the type of the
    // column.
    if (is_relation_name_type(type.id)) {
      return make_error(ErrorCode::kFeatureNotSupported, "{} in a composite type is not supported",
                        format_type(type));
    }
    TRY(add_bare_column(editor.get_catalog(), table, {.name = definition.name, .type = type}));
  }
  TypeSchema schema = TRY(allocate_type(editor, statement.name, UserTypeKind::kComposite));
  schema.columns = std::move(table.columns);
  return editor.put_object(std::move(schema));
}

Result<void> create_enum(CatalogEditor& editor, const ast::CreateEnum& statement) {
  TypeSchema schema = TRY(allocate_type(editor, statement.name, UserTypeKind::kEnum));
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
  TypeSchema schema = *TRY(resolve_visible_type(editor, statement.type_name));
  if (schema.get_kind() != UserTypeKind::kEnum) {
    return make_error(ErrorCode::kWrongObjectType, R"("{}" is not an enumerated type)",
                      schema.name);
  }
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

Result<void> rename_type(CatalogEditor& editor, const ast::RenameType& statement) {
  const ObjectId id =
      TRY(resolve_visible_type(editor, statement.name, statement.requires_domain))->id;
  TRY(reserve_type_name(editor, editor.get_catalog().get_namespace_of(id), statement.new_name));
  return set_type_name(editor, *editor.get_catalog().find_object<TypeSchema>(id),
                       statement.new_name);
}

Result<void> set_type_comment(CatalogEditor& editor, const ast::SetTypeComment& statement) {
  TypeSchema schema = *TRY(resolve_visible_type(editor, statement.name, statement.requires_domain));
  schema.comment = statement.text;
  return editor.put_object(std::move(schema));
}

Result<void> drop_types(CatalogEditor& editor, const ast::DropTypes& statement) {
  std::vector<ObjectId> ids;
  for (const ast::QualifiedName& name : statement.names) {
    const Result<const TypeSchema*> schema =
        resolve_visible_type(editor, name, statement.requires_domain);
    if (!schema && statement.if_exists && schema.error()->code != ErrorCode::kWrongObjectType) {
      editor.add_notice(ErrorCode::kSuccessfulCompletion, "{}, skipping", schema.error()->message);
    } else {
      ids.push_back(TRY(schema)->id);
    }
  }
  return drop_objects(editor, ids, statement.cascades);
}

}  // namespace quorate
