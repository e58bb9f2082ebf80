#include "sql/context/name_resolver.h"

#include <absl/strings/numbers.h>

#include "sql/catalog/object_names.h"
#include "sql/ddl/routines.h"
#include "sql/parser/format.h"
#include "sql/parser/parser.h"
#include "sql/system/catalog_listing.h"
#include "sql/system/qualified_names.h"
#include "sql/system/routine_definitions.h"
#include "types/functions/registry.h"

namespace quorate {
namespace {

// The only built-in function that a system table names, with its OID in PostgreSQL.
constexpr std::uint32_t kArrayInputOid = 750;
constexpr std::string_view kArrayInputName = "array_in";
constexpr std::string_view kArrayInputSignature = "array_in(cstring,oid,integer)";

// text is an OID, a name or a signature.
Result<std::uint32_t> resolve_routine_text(const StatementContext& context, std::string_view text) {
  std::uint32_t oid = 0;
  if (text == "-" || absl::SimpleAtoi(std::string(text), &oid)) return oid;
  if (text == kArrayInputSignature) return kArrayInputOid;
  const std::vector<ast::Statement> statements =
      TRY(parse_statements(fmt::format("COMMENT ON ROUTINE {} IS NULL", text)));
  if (statements.size() != 1)
    return make_error(ErrorCode::kInvalidName, R"(invalid function name "{}")", text);
  const auto& statement =
      std::get<ast::DdlStatement>(std::get<ast::UtilityStatement>(statements.front().body).body);
  const ast::RoutineName& name = std::get<ast::AlterRoutine>(statement.body).name;
  const Result<const RoutineSchema*> routine = resolve_routine(context, name);
  if (!routine && text == kArrayInputName) return kArrayInputOid;
  if (routine || !is_built_in_function_name(name.name.name)) return TRY(routine)->id;
  return make_error(ErrorCode::kFeatureNotSupported, "the built-in function {} has no OID", text);
}

}  // namespace

Result<std::uint32_t> CatalogNameResolver::resolve_oid(TypeId type, std::string_view name) {
  if (type == TypeId::kRegproc || type == TypeId::kRegprocedure) {
    // A stored name can outlive its routine, and a restore can load it before that routine.
    const Result<std::uint32_t> oid = resolve_routine_text(context_, name);
    const bool is_stored =
        context_.is_binding_stored_sql || context_.is_restoring() || context_.is_loading_dump();
    return is_stored ? oid.value_or(0) : oid;
  }
  const Catalog& catalog = *context_.catalog;
  const SearchPath search_path = context_.get_search_path();
  if (type == TypeId::kRegtype) return get_oid(TRY(resolve_type_text(catalog, name, search_path)));
  if (type == TypeId::kRegclass) {
    return get_relation_id(
        TRY(resolve_relation_text(catalog, name, search_path, context_.database_name)));
  }
  return catalog.resolve_namespace(TRY(split_identifiers(name, '\0')).front());
}

std::optional<std::string> CatalogNameResolver::find_name(TypeId type, std::uint32_t oid) {
  if (type == TypeId::kRegproc || type == TypeId::kRegprocedure) {
    if (oid == kArrayInputOid)
      return std::string(type == TypeId::kRegproc ? kArrayInputName : kArrayInputSignature);
    const auto* routine = context_.catalog->find_object<RoutineSchema>(oid);
    if (routine == nullptr) return std::nullopt;
    const RoutineFormatter formatter(context_, /*is_qualified=*/false);
    return formatter.format_routine_name(*routine) +
           (type == TypeId::kRegproc ? "" : formatter.format_input_types(*routine));
  }
  if (type == TypeId::kRegtype) {
    const std::optional<TypeId> id = context_.catalog->find_type_by_oid(oid);
    if (!id) return std::nullopt;
    return format_visible_type(context_, {*id});
  }
  if (type != TypeId::kRegclass) {
    for (const NamespaceEntry& entry : list_namespaces(context_)) {
      if (entry.id == oid) return quote_identifier(entry.name);
    }
    return std::nullopt;
  }
  const std::optional<RelationEntry> entry = find_relation_entry(*context_.catalog, oid);
  if (!entry) return std::nullopt;
  return format_visible_relation(context_, *entry);
}

std::optional<std::string> CatalogNameResolver::find_stored_signature(std::uint32_t oid) {
  const StoredSqlScope scope(context_);
  return find_name(TypeId::kRegprocedure, oid);
}

std::string CatalogNameResolver::format_stored_signature(std::string_view signature) {
  if (std::ranges::equal(context_.get_search_path(), kStoredSearchPath))
    return std::string(signature);
  const std::uint32_t oid = [&] {
    const StoredSqlScope scope(context_);
    return resolve_routine_text(context_, signature).value_or(0);
  }();
  return find_name(signature.ends_with(')') ? TypeId::kRegprocedure : TypeId::kRegproc, oid)
      .value_or(std::string(signature));
}

std::span<const std::string> CatalogNameResolver::list_enum_values(TypeId type) {
  const TypeSchema* schema = context_.catalog->find_type_schema(type);
  if (schema == nullptr) return {};
  return schema->values;
}

Result<std::vector<RecordField>> CatalogNameResolver::list_fields(TypeId type) {
  const CatalogObject* object = context_.catalog->find_type_object(type);
  if (object == nullptr) {
    return make_error(ErrorCode::kUndefinedObject, "the type with OID {} does not exist",
                      get_oid(type));
  }
  std::vector<RecordField> fields;
  for (const ColumnSchema& column : get_object_columns(*object)) {
    fields.push_back({column.name, column.type});
  }
  return fields;
}

}  // namespace quorate
