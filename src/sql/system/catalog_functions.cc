#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <initializer_list>
#include <utility>

#include "sql/catalog/object_names.h"
#include "sql/parser/format.h"
#include "sql/parser/parser.h"
#include "sql/plan/privileges.h"
#include "sql/system/catalog_listing.h"
#include "sql/system/definitions.h"
#include "sql/system/partition_tables.h"
#include "sql/system/qualified_names.h"
#include "sql/system/system_catalog.h"
#include "sql/system/table_builder.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

using enum TypeId;
using Arguments = std::span<const Value>;
using Implementation = Result<Value> (*)(StatementContext&, Arguments);

ObjectId get_object_id(const Value& value) {
  return static_cast<ObjectId>(value.get_integer());
}

std::optional<RelationEntry> find_relation(const StatementContext& context, const Value& id) {
  return find_relation_entry(*context.catalog, get_object_id(id));
}

// Returns the empty string for a null table.
std::string format_visible_table(const StatementContext& context, const TableSchema* table) {
  const auto entry = find_relation_entry(*context.catalog, table == nullptr ? 0 : table->id);
  return entry ? format_visible_relation(context, *entry) : "";
}

Result<Value> evaluate_format_type(StatementContext& context, Arguments arguments) {
  if (arguments[0].is_null()) return Value();
  const ObjectId oid = get_object_id(arguments[0]);
  const std::optional<TypeId> type = context.catalog->find_type_by_oid(oid);
  if (!type) return make_value(oid == 0 ? "-" : "???");
  if (arguments[1].is_null()) {
    return make_value(format_value(kRegtype, arguments[0], context.evaluation));
  }
  const auto typmod = static_cast<std::int32_t>(arguments[1].get_integer());
  return make_value(format_visible_type(context, {*type, typmod}));
}

Result<Value> evaluate_table_is_visible(StatementContext& context, Arguments arguments) {
  const std::optional<RelationEntry> relation = find_relation(context, arguments[0]);
  return relation ? make_value(is_relation_visible(context, *relation)) : Value();
}

Result<Value> evaluate_collation_is_visible(StatementContext& context, Arguments arguments) {
  return find_entry(list_collations(context), get_object_id(arguments[0])) ? make_value(true)
                                                                           : Value();
}

Result<Value> evaluate_relation_is_publishable(StatementContext& context, Arguments arguments) {
  const auto relation = find_relation(context, arguments[0]);
  return relation
             ? make_value(relation->kind == RelationKind::kTable && !is_temporary_id(relation->id))
             : Value();
}

Result<Value> evaluate_type_is_visible(StatementContext& context, Arguments arguments) {
  const std::optional<TypeId> type = context.catalog->find_type_by_oid(get_object_id(arguments[0]));
  return type ? make_value(is_type_visible(context, *type)) : Value();
}

Result<Value> evaluate_to_regtype(StatementContext& context, Arguments arguments) {
  Result<Value> type = parse_text({kRegtype}, arguments[0].get_string(), context.evaluation);
  if (!type && (type.error()->code == ErrorCode::kUndefinedObject ||
                type.error()->code == ErrorCode::kInvalidSchemaName)) {
    return Value();
  }
  return type;
}

// The optional arguments are a one-based column number, or 0 for the statement, and a flag that
// omits the namespace.
Result<Value> evaluate_get_indexdef(StatementContext& context, Arguments arguments) {
  const std::optional<RelationEntry> relation = find_relation(context, arguments[0]);
  if (!relation || relation->index == nullptr) return Value();
  IndexSchema schema = *relation->index;
  schema.predicate_sql =
      TRY(format_visible_expression(context, schema.predicate_sql, *relation->table));
  for (IndexColumn& column : schema.columns) {
    if (!column.expression) continue;
    column.expression->sql =
        TRY(format_visible_expression(context, column.expression->sql, *relation->table));
  }
  const IndexReference index{relation->table, &schema};
  const auto number =
      static_cast<std::size_t>(arguments.size() == 1 ? 0 : arguments[1].get_integer());
  if (number == 0) {
    const bool is_qualified = arguments.size() == 1 || !arguments[2].get_bool();
    return make_value(format_index_definition(
        index, is_qualified ? format_qualified_name(*context.catalog, index.table)
                            : format_visible_table(context, index.table)));
  }
  const std::vector<IndexColumn>& columns = index.index->columns;
  if (number <= columns.size())
    return make_value(format_index_key(*index.table, columns[number - 1]));
  const ColumnList attributes = get_index_attributes(index);
  return make_value(number > attributes.size() ? ""
                                               : quote_identifier(attributes[number - 1]->name));
}

Result<Value> evaluate_get_constraintdef(StatementContext& context, Arguments arguments) {
  auto constraint = find_constraint_entry(*context.catalog, get_object_id(arguments[0]));
  if (!constraint) return Value();
  CheckConstraint check;
  if (constraint->check != nullptr) {
    check = *std::exchange(constraint->check, &check);
    if (constraint->domain == nullptr) {
      check.sql = TRY(format_visible_expression(context, check.sql, *constraint->table));
    } else {
      check.sql = TRY(
          format_visible_expression(context, check.sql, constraint->domain->make_value_table()));
      check.sql = TRY(format_domain_check(TRY(parse_expression(check.sql))));
    }
  }
  return make_value(format_constraint_definition(
                        *constraint, format_visible_table(context, constraint->index.table)) +
                    (constraint->is_validated() ? "" : " NOT VALID"));
}

Result<Value> evaluate_get_viewdef(StatementContext& context, Arguments arguments) {
  const auto* view = context.catalog->find_object<ViewSchema>(get_object_id(arguments[0]));
  if (view == nullptr) return Value();
  if (can_read_stored_sql(context)) return make_value(view->sql + ";");
  return make_value(TRY(format_view_query(context, *view)) + ";");
}

Result<Value> evaluate_get_named_viewdef(StatementContext& context, Arguments arguments) {
  return evaluate_get_viewdef(
      context,
      std::array{TRY(parse_text({kRegclass}, arguments[0].get_string(), context.evaluation))});
}

Value find_comment(const StatementContext& context, const Value& relation_id,
                   std::int64_t attribute_number) {
  const std::optional<RelationEntry> relation = find_relation(context, relation_id);
  if (!relation) return {};
  std::string_view text = attribute_number == 0 ? relation->comment : "";
  for (const ColumnSchema& column : relation->columns) {
    if (get_attribute_number(column) == attribute_number) text = column.comment;
  }
  return text.empty() ? Value() : make_value(text);
}

// Returns the catalog table and the comment of a routine, trigger or publication.
std::pair<std::string_view, std::string_view> find_object_comment(const Catalog& catalog,
                                                                  ObjectId id) {
  if (const auto* routine = catalog.find_object<RoutineSchema>(id))
    return {"pg_proc", routine->comment};
  if (const auto* publication = catalog.find_object<PublicationSchema>(id))
    return {"pg_publication", publication->comment};
  if (const TableSchema* table = catalog.find_owning_table(id)) {
    const auto trigger = std::ranges::find(table->triggers, id, &TriggerSchema::id);
    if (trigger != table->triggers.end()) return {"pg_trigger", trigger->comment};
  }
  return {};
}

// The optional argument is the catalog table that lists the object.
Result<Value> evaluate_obj_description(StatementContext& context, Arguments arguments) {
  const TypeSchema* type =
      context.catalog->find_type_schema(static_cast<TypeId>(arguments[0].get_integer()));
  if (type != nullptr && !type->comment.empty() &&
      (arguments.size() == 1 || arguments[1].get_string() == "pg_type")) {
    return make_value(type->comment);
  }
  const auto [class_name, comment] =
      find_object_comment(*context.catalog, get_object_id(arguments[0]));
  if (!comment.empty() && (arguments.size() == 1 || arguments[1].get_string() == class_name))
    return make_value(comment);
  const std::string_view text =
      get_namespace_comment(*context.catalog, get_object_id(arguments[0]));
  if (arguments.size() == 2 &&
      arguments[1].get_string() != (text.empty() ? "pg_class" : "pg_namespace")) {
    return Value();
  }
  if (!text.empty()) return make_value(text);
  return find_comment(context, arguments[0], 0);
}

Result<Value> evaluate_col_description(StatementContext& context, Arguments arguments) {
  return find_comment(context, arguments[0], arguments[1].get_integer());
}

Result<Value> evaluate_get_serial_sequence(StatementContext& context, Arguments arguments) {
  const ObjectId table_id =
      get_object_id(TRY(parse_text({kRegclass}, arguments[0].get_string(), context.evaluation)));
  const std::string_view column_name = arguments[1].get_string();
  const auto table = find_relation_entry(*context.catalog, table_id);
  if (!table) return Value();
  const auto column = std::ranges::find(table->columns, column_name, &ColumnSchema::name);
  if (column == table->columns.end()) {
    return make_error(ErrorCode::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)",
                      column_name, table->name);
  }
  for (const SequenceSchema* sequence : context.catalog->list_owned_sequences(table_id)) {
    if (sequence->owner_column_id == column->id) {
      return make_value(format_qualified_name(*context.catalog, sequence));
    }
  }
  return Value();
}

Result<Value> evaluate_encoding_to_char(StatementContext& /*context*/, Arguments arguments) {
  constexpr std::int64_t kPostgresEncodingCount = 42;
  const std::int64_t id = arguments[0].get_integer();
  if (id == kUtf8EncodingId) return make_value("UTF8");
  if (id < 0 || id >= kPostgresEncodingCount) return make_value("");
  return make_error(ErrorCode::kFeatureNotSupported, "encoding {} is not supported", id);
}

Result<Value> evaluate_get_userbyid(StatementContext& context, Arguments arguments) {
  const std::optional<RoleSchema> role =
      find_entry(list_roles(context), get_object_id(arguments[0]));
  return make_value(role ? role->name
                         : fmt::format("unknown (OID={})", arguments[0].get_integer()));
}

// Returns nullopt for PUBLIC.
Result<std::optional<ObjectId>> resolve_role_id(const StatementContext& context,
                                                std::string_view name) {
  if (name == kPublicRoleName) return std::nullopt;
  if (name == context.user_name) return context.role_id;
  if (name == context.superuser_name) return kSuperuserId;
  if (const RoleSchema* role = context.catalog->find_role(name)) return role->id;
  return make_error(ErrorCode::kUndefinedObject, R"(role "{}" does not exist)", name);
}

Failure make_unknown_privilege_error(std::string_view name) {
  return make_error(ErrorCode::kInvalidParameterValue, R"(unrecognized privilege type "{}")", name);
}

// Returns nullopt for a privilege that cannot be granted, and that only superusers have.
Result<std::optional<Privilege>> resolve_table_privilege(absl::string_view text) {
  const bool has_grant_option = absl::ConsumeSuffix(&text, " with grant option");
  if (text == "references" || text == "trigger") return std::nullopt;
  const std::string name(text);
  const Result<Privilege> privilege = resolve_privilege(name);
  if (!privilege || *privilege == Privilege::kUsage) return make_unknown_privilege_error(name);
  return has_grant_option ? std::nullopt : std::optional(*privilege);
}

// The arguments are an optional role, a relation, and a list of privileges of which one suffices.
Result<Value> evaluate_has_table_privilege(StatementContext& context, Arguments arguments) {
  std::optional<ObjectId> role_id = context.role_id;
  if (arguments.size() == 3) role_id = TRY(resolve_role_id(context, arguments[0].get_string()));
  const Catalog& catalog = *context.catalog;
  const Value& relation_id = arguments.last(2)[0];
  const std::string names = absl::AsciiStrToLower(std::string(arguments.back().get_string()));
  bool has_any = role_id && is_superuser(catalog, *role_id);
  for (const absl::string_view name : absl::StrSplit(names, ',')) {
    const auto privilege = TRY(resolve_table_privilege(absl::StripAsciiWhitespace(name)));
    if (!privilege) continue;
    const Grant grant{get_object_id(relation_id), *privilege};
    has_any |=
        role_id ? has_privilege(catalog, *role_id, grant) : is_granted_to_public(catalog, grant);
  }
  return find_relation(context, relation_id) ? make_value(has_any) : Value();
}

// The arguments are as for has_table_privilege, with the name of a namespace.
Result<Value> evaluate_has_schema_privilege(StatementContext& context, Arguments arguments) {
  std::optional<ObjectId> role_id = context.role_id;
  if (arguments.size() == 3) role_id = TRY(resolve_role_id(context, arguments[0].get_string()));
  const Catalog& catalog = *context.catalog;
  const ObjectId id = TRY(catalog.resolve_namespace(arguments.last(2)[0].get_string()));
  const bool has_usage =
      role_id ? may_use_namespace(catalog, *role_id, id)
              : id < kFirstUserObjectId || is_granted_to_public(catalog, {id, Privilege::kUsage});
  bool has_any = role_id && is_superuser(catalog, *role_id);
  for (const std::string& name : TRY(split_identifiers(arguments.back().get_string(), ','))) {
    if (name != "usage" && name != "create") return make_unknown_privilege_error(name);
    has_any |= name == "usage" && has_usage;
  }
  return make_value(has_any);
}

// The arguments are as for has_table_privilege, with a routine. Every role may call a built-in one.
template <TypeId RoutineType>
Result<Value> evaluate_has_function_privilege(StatementContext& context, Arguments arguments) {
  std::optional<ObjectId> role_id = context.role_id;
  if (arguments.size() == 3) role_id = TRY(resolve_role_id(context, arguments[0].get_string()));
  const Catalog& catalog = *context.catalog;
  for (const std::string& name : TRY(split_identifiers(arguments.back().get_string(), ','))) {
    if (name != "execute") return make_unknown_privilege_error(name);
  }
  const Value& routine = arguments.last(2)[0];
  const Grant grant{RoutineType == kOid ? get_object_id(routine)
                                        : TRY(context.evaluation.object_names->resolve_oid(
                                              kRegprocedure, routine.get_string())),
                    Privilege::kExecute};
  if (grant.relation_id < kFirstUserObjectId) return make_value(true);
  if (catalog.find_object<RoutineSchema>(grant.relation_id) == nullptr) return Value();
  return make_value(role_id ? has_privilege(catalog, *role_id, grant)
                            : is_granted_to_public(catalog, grant));
}

// The arguments are a database and a list of privileges. Only superusers have CREATE.
Result<Value> evaluate_has_database_privilege(StatementContext& context, Arguments arguments) {
  if (arguments[0].get_string() != context.database_name) {
    return make_error(ErrorCode::kInvalidCatalogName, R"(database "{}" does not exist)",
                      arguments[0].get_string());
  }
  bool has_any = is_superuser(*context.catalog, context.role_id);
  for (const std::string& name : TRY(split_identifiers(arguments[1].get_string(), ','))) {
    if (name != "connect" && name != "create" && name != "temp" && name != "temporary")
      return make_unknown_privilege_error(name);
    has_any |= name != "create";
  }
  return make_value(has_any);
}

// There is no role membership, so the kind of access in the second argument makes no difference.
Result<Value> evaluate_has_role(StatementContext& context, Arguments arguments) {
  return make_value(TRY(resolve_role_id(context, arguments[0].get_string())) == context.role_id ||
                    is_superuser(*context.catalog, context.role_id));
}

Result<Value> evaluate_acldefault(StatementContext& context, Arguments arguments) {
  const Value owner = TRY(evaluate_get_userbyid(context, arguments.last(1)));
  return make_value(TRY(format_default_access_list(arguments[0].get_string(), owner.get_string())));
}

// The catalog tables hold expressions as SQL text already.
Result<Value> evaluate_get_expr(StatementContext& context, Arguments arguments) {
  const std::string_view sql = arguments[0].get_string();
  if (is_partition_bound(sql)) return arguments[0];
  if (arguments[1].get_integer() != 0) {
    const auto* table = context.catalog->find_object<TableSchema>(get_object_id(arguments[1]));
    return make_value(TRY(table == nullptr ? format_visible_expression(context, sql)
                                           : format_visible_expression(context, sql, *table)));
  }
  // Without a relation, it can be the list in pg_proc.proargdefaults.
  constexpr std::string_view kPrefix = "ROW(";
  const std::string row =
      TRY(format_visible_expression(context, fmt::format("{}{})", kPrefix, sql)));
  return make_value(row.substr(kPrefix.size(), row.size() - kPrefix.size() - 1));
}

// As for PostgreSQL's built-in tablespaces, which are the only ones.
Result<Value> evaluate_tablespace_location(StatementContext& /*context*/, Arguments /*arguments*/) {
  return Value::from_string("");
}

Result<Value> return_null(StatementContext& /*context*/, Arguments /*arguments*/) {
  return Value();
}

void add_overloads(SystemObjects& objects, const std::string& name,
                   std::initializer_list<std::initializer_list<TypeId>> overloads,
                   TypeId result_type, Implementation implementation) {
  const auto evaluate = [implementation](StatementContext& context,
                                         Arguments arguments) -> Result<Value> {
    TRY(context.record_catalog_read());
    return implementation(context, arguments);
  };
  for (const std::initializer_list<TypeId> argument_types : overloads) {
    SystemFunction function{.name = name, .result_type = {result_type}, .evaluate = evaluate};
    for (const TypeId type : argument_types) {
      function.argument_types.push_back({type});
    }
    objects.add_function(std::move(function));
  }
}

}  // namespace

void add_catalog_functions(SystemObjects& objects) {
  objects.add_function({.name = "format_type",
                        .argument_types = {{kOid}, {kInt4}},
                        .result_type = {kText},
                        .is_strict = false,
                        .evaluate = evaluate_format_type});
  add_overloads(objects, "pg_table_is_visible", {{kOid}}, kBool, evaluate_table_is_visible);
  add_overloads(objects, "pg_collation_is_visible", {{kOid}}, kBool, evaluate_collation_is_visible);
  add_overloads(objects, "to_regtype", {{kText}}, kRegtype, evaluate_to_regtype);
  add_overloads(objects, "pg_type_is_visible", {{kOid}}, kBool, evaluate_type_is_visible);
  add_overloads(objects, "pg_get_indexdef", {{kOid}, {kOid, kInt4, kBool}}, kText,
                evaluate_get_indexdef);
  add_overloads(objects, "pg_get_constraintdef", {{kOid}, {kOid, kBool}}, kText,
                evaluate_get_constraintdef);
  add_overloads(objects, "pg_get_viewdef", {{kOid}, {kOid, kBool}}, kText, evaluate_get_viewdef);
  add_overloads(objects, "pg_get_viewdef", {{kText}, {kText, kBool}}, kText,
                evaluate_get_named_viewdef);
  add_overloads(objects, "pg_get_serial_sequence", {{kText, kText}}, kText,
                evaluate_get_serial_sequence);
  add_overloads(objects, "pg_encoding_to_char", {{kInt4}}, kName, evaluate_encoding_to_char);
  add_overloads(objects, "pg_get_userbyid", {{kOid}}, kName, evaluate_get_userbyid);
  add_overloads(objects, "has_table_privilege", {{kRegclass, kText}, {kName, kRegclass, kText}},
                kBool, evaluate_has_table_privilege);
  add_overloads(objects, "has_schema_privilege", {{kText, kText}, {kName, kText, kText}}, kBool,
                evaluate_has_schema_privilege);
  add_overloads(objects, "has_function_privilege", {{kOid, kText}, {kName, kOid, kText}}, kBool,
                evaluate_has_function_privilege<kOid>);
  add_overloads(objects, "has_function_privilege", {{kText, kText}, {kName, kText, kText}}, kBool,
                evaluate_has_function_privilege<kText>);
  add_overloads(objects, "has_database_privilege", {{kText, kText}}, kBool,
                evaluate_has_database_privilege);
  add_overloads(objects, "pg_tablespace_location", {{kOid}}, kText, evaluate_tablespace_location);
  add_overloads(objects, "pg_has_role", {{kName, kText}}, kBool, evaluate_has_role);
  add_overloads(objects, "acldefault", {{kChar, kOid}}, kTextArray, evaluate_acldefault);
  add_overloads(objects, "pg_get_expr", {{kText, kOid}, {kText, kOid, kBool}}, kText,
                evaluate_get_expr);

  add_overloads(objects, "obj_description", {{kOid}, {kOid, kName}}, kText,
                evaluate_obj_description);
  add_overloads(objects, "col_description", {{kOid, kInt4}}, kText, evaluate_col_description);
  // There are no comments on shared objects, and no statistics objects.
  add_overloads(objects, "shobj_description", {{kOid, kName}}, kText, return_null);
  add_overloads(objects, "pg_get_statisticsobjdef_columns", {{kOid}}, kText, return_null);
  // Nor objects of these kinds.
  for (const char* name :
       {"pg_operator_is_visible", "pg_opfamily_is_visible", "pg_conversion_is_visible",
        "pg_statistics_obj_is_visible", "pg_ts_config_is_visible", "pg_ts_dict_is_visible",
        "pg_ts_parser_is_visible", "pg_ts_template_is_visible"}) {
    add_overloads(objects, name, {{kOid}}, kBool, return_null);
  }
  add_overloads(objects, "pg_relation_is_publishable", {{kRegclass}}, kBool,
                evaluate_relation_is_publishable);
}

}  // namespace quorate
