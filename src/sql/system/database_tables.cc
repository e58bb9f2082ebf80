#include <set>

#include "sql/catalog/database_locale.h"
#include "sql/catalog/extensions.h"
#include "sql/parser/keyword_list.h"
#include "sql/system/catalog_listing.h"
#include "sql/system/definitions.h"
#include "sql/system/system_catalog.h"
#include "sql/system/table_builder.h"
#include "types/enum_type.h"

namespace quorate {
namespace {

using enum TypeId;
constexpr std::nullopt_t kNull = std::nullopt;

struct TypeEntry : TypeInfo {
  // The base type of a domain, or else id.
  TypeId value_type;
  const TypeSchema* domain = nullptr;
};

void add_user_type(const Catalog& catalog, TypeId id, std::vector<TypeEntry>& types) {
  const Type type = catalog.get_declared_type(id);
  const TypeInfo base = get_type_info(type.id);
  TypeEntry entry{get_type_info(id), type.id,
                  type.is_domain() ? catalog.find_type_schema(id) : nullptr};
  entry.category = base.category;
  entry.length = base.length;
  if (!base.array_type) entry.array_type.reset();
  types.push_back(entry);
  if (entry.array_type && base.array_type)
    types.push_back({get_type_info(*entry.array_type), *base.array_type});
}

std::vector<TypeEntry> list_types(const StatementContext& context) {
  std::vector<TypeEntry> types;
  for (const TypeInfo& type : get_all_types()) {
    types.push_back({type, type.id});
  }
  for (const CatalogObject* object : context.catalog->list_all_objects()) {
    const auto* schema = std::get_if<TypeSchema>(object);
    const TypeId id = schema != nullptr
                          ? schema->type
                          : make_user_type(UserTypeKind::kComposite, get_object_id(*object));
    if (context.catalog->find_type_object(id) != nullptr)
      add_user_type(*context.catalog, id, types);
  }
  return types;
}

std::optional<std::string_view> get_domain_default(const TypeEntry& type) {
  if (type.domain == nullptr || type.domain->default_sql.empty()) return std::nullopt;
  return type.domain->default_sql;
}

char get_type_kind(const TypeEntry& type) {
  if (type.domain != nullptr) return 'd';
  if (type.category == TypeCategory::kComposite) return 'c';
  if (type.category == TypeCategory::kEnum) return 'e';
  return type.category == TypeCategory::kPseudo || type.id == kUnknown ? 'p' : 'b';
}

ObjectId get_optional_oid(std::optional<TypeId> type) {
  return type ? get_oid(*type) : 0;
}

// JDBC recognizes an array type by this name.
std::string_view get_input_function(const TypeInfo& type) {
  return type.element_type ? "array_in" : "-";
}

void add_pg_type(SystemObjects& objects) {
  using Item = TypeEntry;
  add_virtual_table<Item>(
      objects, {1247, "pg_type"}, list_types,
      {{"oid", kOid, [](const Item& item) { return get_oid(item.id); }},
       {"typname", kName,
        [](const Item& item, const StatementContext& context) {
          return get_type_name(context, item.id);
        }},
       {"typnamespace", kOid,
        [](const Item& item, const StatementContext& context) {
          return get_type_namespace_id(*context.catalog, item.id);
        }},
       {"typowner", kOid, kSuperuserId},
       {"typlen", kInt2, &Item::length},
       {"typtype", kChar, get_type_kind},
       {"typcategory", kChar, [](const Item& item) { return static_cast<char>(item.category); }},
       {"typispreferred", kBool, &Item::is_preferred},
       {"typisdefined", kBool, true},
       {"typdelim", kChar, ','},
       {"typrelid", kOid,
        [](const Item& item) {
          return is_composite_type(item.id) ? get_type_object_id(item.id) : 0;
        }},
       {"typelem", kOid, [](const Item& item) { return get_optional_oid(item.element_type); }},
       {"typarray", kOid, [](const Item& item) { return get_optional_oid(item.array_type); }},
       {"typinput", kRegproc, get_input_function},
       {"typstorage", kChar, [](const Item& item) { return get_storage_code(item.value_type); }},
       {"typnotnull", kBool,
        [](const Item& item) { return item.domain && item.domain->is_not_null; }},
       {"typbasetype", kOid,
        [](const Item& item) {
          return item.domain ? get_oid(item.domain->base_type.get_declared_id()) : 0;
        }},
       {"typtypmod", kInt4,
        [](const Item& item) {
          return item.domain && !item.domain->base_type.is_domain() ? item.domain->base_type.typmod
                                                                    : kNoTypmod;
        }},
       {"typndims", kInt4, 0},
       {"typcollation", kOid, [](const Item& item) { return get_collation_id(item.value_type); }},
       {"typdefaultbin", kText, get_domain_default},
       {"typdefault", kText, get_domain_default},
       {"typacl", kTextArray, kNull}});
}

struct EnumLabelEntry {
  // Stands in for an OID, which a label does not have.
  std::size_t number;
  ObjectId type_oid;
  double sort_order;
  std::string_view label;
};

std::vector<EnumLabelEntry> list_enum_labels(const StatementContext& context) {
  std::vector<EnumLabelEntry> entries;
  for (const TypeSchema* schema : list_schemas<TypeSchema>(context)) {
    double sort_order = 0;
    for (const std::string& value : schema->values) {
      entries.push_back(
          {entries.size() + 1, get_oid(schema->type), ++sort_order, get_enum_label(value)});
    }
  }
  return entries;
}

void add_pg_enum(SystemObjects& objects) {
  using Item = EnumLabelEntry;
  add_virtual_table<Item>(objects, {3501, "pg_enum"}, list_enum_labels,
                          {{"oid", kOid, &Item::number},
                           {"enumtypid", kOid, &Item::type_oid},
                           {"enumsortorder", kFloat4, &Item::sort_order},
                           {"enumlabel", kName, &Item::label}});
}

// Every role can use the schema public, and only superusers create objects in it.
std::optional<std::vector<std::string>> format_namespace_access(NamespaceEntry entry,
                                                                const StatementContext& context) {
  if (entry.name != kPublicNamespace) return format_access_list(context, entry.id, "n");
  const std::string& owner = context.superuser_name;
  return std::vector{format_access_item(owner, "UC", owner), format_access_item("", "U", owner)};
}

void add_pg_namespace(SystemObjects& objects) {
  add_virtual_table<NamespaceEntry>(objects, {kPgNamespaceId, "pg_namespace"}, list_namespaces,
                                    {{"oid", kOid, &NamespaceEntry::id},
                                     {"nspname", kName, &NamespaceEntry::name},
                                     {"nspowner", kOid, kSuperuserId},
                                     {"nspacl", kTextArray, format_namespace_access}});
}

constexpr NamedObject kDefaultTablespace{1663, "pg_default"};

void add_pg_tablespace(SystemObjects& objects) {
  add_virtual_table<NamedObject>(
      objects, {1213, "pg_tablespace"},
      [](const StatementContext& /*context*/) { return std::vector{kDefaultTablespace}; },
      {{"oid", kOid, &NamedObject::id},
       {"spcname", kName, &NamedObject::name},
       {"spcowner", kOid, kSuperuserId},
       {"spcacl", kTextArray, std::nullopt},
       {"spcoptions", kTextArray, std::nullopt}});
}

std::vector<NamedObject> list_databases(const StatementContext& context) {
  return {{kDatabaseId, context.database_name}};
}

void add_pg_database(SystemObjects& objects) {
  add_virtual_table<NamedObject>(objects, {1262, "pg_database"}, list_databases,
                                 {{"oid", kOid, &NamedObject::id},
                                  {"datname", kName, &NamedObject::name},
                                  {"datdba", kOid, kSuperuserId},
                                  {"encoding", kInt4, kUtf8EncodingId},
                                  {"datlocprovider", kChar, 'c'},
                                  {"datistemplate", kBool, false},
                                  {"datallowconn", kBool, true},
                                  {"datconnlimit", kInt4, -1},
                                  {"datfrozenxid", kXid8, 0},
                                  {"datminmxid", kXid8, 0},
                                  {"dattablespace", kOid, kDefaultTablespace.id},
                                  {"datcollate", kText, "C"},
                                  {"datctype", kText,
                                   [](const StatementContext& context) {
                                     return get_locale_name(get_character_type(*context.catalog));
                                   }},
                                  {"daticulocale", kText, kNull},
                                  {"datcollversion", kText, kNull},
                                  {"datacl", kTextArray, kNull}});
}

std::vector<NamedObject> list_access_methods(const StatementContext& /*context*/) {
  return {{kHeapAccessMethodId, "heap"}, {kBtreeAccessMethodId, "btree"}};
}

void add_pg_am(SystemObjects& objects) {
  add_virtual_table<NamedObject>(objects, {2601, "pg_am"}, list_access_methods,
                                 {{"oid", kOid, &NamedObject::id},
                                  {"amname", kName, &NamedObject::name},
                                  {"amhandler", kRegproc, std::string_view("-")},
                                  {"amtype", kChar, [](NamedObject item) {
                                     return item.id == kHeapAccessMethodId ? 't' : 'i';
                                   }}});
}

void add_pg_collation(SystemObjects& objects) {
  add_virtual_table<NamedObject>(objects, {3456, "pg_collation"}, list_collations,
                                 {{"oid", kOid, &NamedObject::id},
                                  {"collname", kName, &NamedObject::name},
                                  {"collnamespace", kOid, kSystemNamespaceId},
                                  {"collowner", kOid, kSuperuserId},
                                  {"collencoding", kInt4, -1}});
}

// A built-in cast to text.
struct TextCastEntry {
  ObjectId id;
  TypeId source_type;
  // Zero if the value is unchanged.
  ObjectId function_id;
  char context_code;
};

std::vector<TextCastEntry> list_text_casts(const StatementContext& /*context*/) {
  return {{10127, kBpchar, 401, 'i'},
          {10129, kVarchar, 0, 'i'},
          {10131, kChar, 946, 'i'},
          {10134, kName, 406, 'i'},
          {10191, kBool, 2971, 'a'}};
}

void add_pg_cast(SystemObjects& objects) {
  using Item = TextCastEntry;
  add_virtual_table<Item>(
      objects, {2605, "pg_cast"}, list_text_casts,
      {{"oid", kOid, &Item::id},
       {"castsource", kOid, [](const Item& item) { return get_oid(item.source_type); }},
       {"casttarget", kOid, get_oid(kText)},
       {"castfunc", kOid, &Item::function_id},
       {"castcontext", kChar, &Item::context_code},
       {"castmethod", kChar, [](const Item& item) { return item.function_id == 0 ? 'b' : 'f'; }}});
}

// Returns nullopt if owner has no settings.
std::optional<std::vector<std::string>> format_settings(OptionOwner owner,
                                                        const StatementContext& context) {
  std::vector<std::string> settings;
  for (const ObjectOption* option : context.catalog->list_options(owner)) {
    settings.push_back(fmt::format("{}={}", option->name, option->value));
  }
  if (settings.empty()) return std::nullopt;
  return settings;
}

std::vector<OptionOwner> list_setting_owners(const StatementContext& context) {
  std::set<OptionOwner> owners;
  for (const ObjectOption* option : list_schemas<ObjectOption>(context)) {
    if (option->owner.scope != OptionOwner::Scope::kDefinition) owners.insert(option->owner);
  }
  return {owners.begin(), owners.end()};
}

void add_pg_db_role_setting(SystemObjects& objects) {
  const auto get_database_id = [](OptionOwner owner) {
    return owner.scope == OptionOwner::Scope::kDatabaseSettings ? kDatabaseId : 0;
  };
  add_virtual_table<OptionOwner>(objects, {2964, "pg_db_role_setting"}, list_setting_owners,
                                 {{"setdatabase", kOid, get_database_id},
                                  {"setrole", kOid, &OptionOwner::object_id},
                                  {"setconfig", kTextArray, format_settings}});
}

void add_pg_roles(SystemObjects& objects) {
  using Item = RoleSchema;
  const auto format_role_settings = [](const Item& role, const StatementContext& context) {
    return format_settings({role.id, OptionOwner::Scope::kSettings}, context);
  };
  add_virtual_table<Item>(objects, {12000, "pg_roles"}, list_roles,
                          {{"rolname", kName, &Item::name},
                           {"rolsuper", kBool, &Item::is_superuser},
                           {"rolinherit", kBool, true},
                           {"rolcreaterole", kBool, false},
                           {"rolcreatedb", kBool, false},
                           {"rolcanlogin", kBool, &Item::can_log_in},
                           {"rolreplication", kBool, &Item::can_replicate},
                           {"rolconnlimit", kInt4, -1},
                           {"rolvaliduntil", kTimestampTz, kNull},
                           {"rolbypassrls", kBool, false},
                           {"rolconfig", kTextArray, format_role_settings},
                           {"oid", kOid, &Item::id}});
  const auto list_users = [](const StatementContext& context) {
    std::vector<Item> roles = list_roles(context);
    std::erase_if(roles, [](const Item& role) { return !role.can_log_in; });
    return roles;
  };
  add_virtual_table<Item>(objects, {12240, "pg_user"}, list_users,
                          {{"usename", kName, &Item::name},
                           {"usesysid", kOid, &Item::id},
                           {"usecreatedb", kBool, false},
                           {"usesuper", kBool, &Item::is_superuser},
                           {"userepl", kBool, false},
                           {"usebypassrls", kBool, false},
                           {"passwd", kText, "********"},
                           {"valuntil", kTimestampTz, kNull},
                           {"useconfig", kTextArray, format_role_settings}});
}

void add_pg_get_keywords(SystemObjects& objects) {
  add_virtual_table<Keyword>(
      objects, {12208, std::string(kKeywordsViewName)},
      [](const StatementContext& /*context*/) { return list_keywords(); },
      {{"word", kText, &Keyword::word},
       {"catcode", kChar, [](const Keyword& keyword) { return keyword.category.code; }},
       {"barelabel", kBool, &Keyword::is_bare_label},
       {"catdesc", kText, [](const Keyword& keyword) { return keyword.category.description; }},
       {"baredesc", kText, [](const Keyword& keyword) {
          return keyword.is_bare_label ? "can be bare label" : "requires AS";
        }}});
}

void add_extension_tables(SystemObjects& objects) {
  using Item = const ExtensionSchema*;
  add_virtual_table<Item>(
      objects, {kPgExtensionId, "pg_extension"}, list_schemas<ExtensionSchema>,
      {{"oid", kOid, &ExtensionSchema::id},
       {"extname", kName, &ExtensionSchema::name},
       {"extnamespace", kOid,
        [](Item item, const StatementContext& context) {
          return context.catalog->get_namespace_id_of(item->id);
        }},
       {"extrelocatable", kBool, false},
       {"extversion", kText,
        [](Item item) { return find_available_extension(item->name)->version; }},
       {"extconfig", *find_array_type(kOid), kNull},
       {"extcondition", kTextArray, kNull}});
  add_virtual_table<AvailableExtension>(
      objects, {12209, "pg_available_extensions"},
      [](const StatementContext& /*context*/) {
        return std::vector(kAvailableExtensions.begin(), kAvailableExtensions.end());
      },
      {{"name", kName, &AvailableExtension::name},
       {"default_version", kText, &AvailableExtension::version},
       {"installed_version", kText,
        [](const AvailableExtension& item, const StatementContext& context) {
          return make_optional_if(find_installed_extension(*context.catalog, &item) != nullptr,
                                  item.version);
        }},
       {"comment", kText, &AvailableExtension::comment}});
}

}  // namespace

void add_database_tables(SystemObjects& objects) {
  add_pg_type(objects);
  add_pg_enum(objects);
  add_pg_namespace(objects);
  add_pg_tablespace(objects);
  add_pg_database(objects);
  add_pg_am(objects);
  add_pg_collation(objects);
  add_pg_cast(objects);
  add_pg_roles(objects);
  add_pg_db_role_setting(objects);
  add_pg_get_keywords(objects);
  add_extension_tables(objects);
}

}  // namespace quorate
