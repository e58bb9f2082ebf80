#include <fmt/format.h>

#include <algorithm>

#include "sql/plan/privileges.h"
#include "sql/system/catalog_listing.h"
#include "sql/system/definitions.h"
#include "sql/system/domain_array_casts.h"
#include "sql/system/routine_definitions.h"
#include "sql/system/system_catalog.h"
#include "sql/system/table_builder.h"

namespace quorate {
namespace {

using enum TypeId;
using Routine = const RoutineSchema*;

constexpr std::nullopt_t kNull = std::nullopt;
constexpr NamedObject kInternalLanguage{12, "internal"};
constexpr NamedObject kSqlLanguage{14, "sql"};
constexpr NamedObject kPlpgsqlLanguage{13100, "plpgsql"};

// ActiveRecord ignores case only if pg_proc and pg_cast show that a column's type has a cast to the
// argument of lower. Of the built-in functions, they list only that one and those of the casts.
std::span<const RoutineSchema> get_built_in_routines() {
  const auto make_routine = [](ObjectId id, const char* name, TypeId type, const char* symbol) {
    return RoutineSchema{.id = id,
                         .name = name,
                         .parameters = {{.type = {type}}},
                         .result_type = {kText},
                         .source = symbol,
                         .volatility = RoutineVolatility::kImmutable,
                         .is_strict = true};
  };
  static const std::array kRoutines = {
      make_routine(401, "text", kBpchar, "rtrim1"), make_routine(406, "text", kName, "name_text"),
      make_routine(870, "lower", kText, "lower"), make_routine(946, "text", kChar, "char_text"),
      make_routine(2971, "text", kBool, "booltext")};
  return kRoutines;
}

bool is_built_in(Routine routine) {
  return routine->id < kFirstUserObjectId;
}

std::vector<Routine> list_all_routines(const StatementContext& context) {
  std::vector<Routine> routines;
  for (const RoutineSchema& routine : get_built_in_routines()) {
    routines.push_back(&routine);
  }
  std::ranges::copy(list_schemas<RoutineSchema>(context), std::back_inserter(routines));
  return routines;
}

Routine find_routine(const Catalog& catalog, const Value& oid) {
  const auto id = static_cast<ObjectId>(oid.get_integer());
  const std::span<const RoutineSchema> routines = get_built_in_routines();
  const auto routine = std::ranges::find(routines, id, &RoutineSchema::id);
  return routine != routines.end() ? &*routine : catalog.find_object<RoutineSchema>(id);
}

NamedObject get_language(Routine routine) {
  if (is_built_in(routine)) return kInternalLanguage;
  return routine->language == RoutineLanguage::kSql ? kSqlLanguage : kPlpgsqlLanguage;
}

// Returns a column source that lists one property of all parameters, if any of them is_reported.
auto list_parameters(auto get_property, auto is_reported) {
  return [=](Routine routine) {
    std::vector<std::decay_t<std::invoke_result_t<decltype(get_property), const RoutineParameter&>>>
        values;
    std::ranges::transform(routine->parameters, std::back_inserter(values), get_property);
    return make_optional_if(std::ranges::any_of(routine->parameters, is_reported), values);
  };
}

std::vector<ObjectId> list_input_oids(Routine routine) {
  std::vector<ObjectId> oids;
  for (const Type type : routine->list_input_types()) {
    oids.push_back(get_oid(type.get_declared_id()));
  }
  return oids;
}

ObjectId get_result_oid(Routine routine) {
  constexpr ObjectId kTriggerTypeId = 2279;
  return routine->kind == RoutineKind::kTriggerFunction
             ? kTriggerTypeId
             : get_oid(routine->result_type.get_declared_id());
}

std::optional<std::vector<std::string>> list_settings(Routine routine) {
  std::vector<std::string> settings;
  for (const auto& [name, value] : routine->settings) {
    settings.push_back(fmt::format("{}={}", name, value));
  }
  return make_optional_if(!settings.empty(), settings);
}

std::optional<std::vector<std::string>> format_routine_access(Routine routine,
                                                              const StatementContext& context) {
  std::optional<std::vector<std::string>> items = format_access_list(context, routine->id, "f");
  const std::string& owner = context.superuser_name;
  if (!routine->is_public)
    return items.value_or(std::vector{format_access_item(owner, "X", owner)});
  if (items) items->insert(items->begin(), format_access_item("", "X", owner));
  return items;
}

// Returns a list of expressions for pg_get_expr.
std::optional<std::string> format_defaults(Routine routine) {
  std::vector<std::string_view> defaults;
  for (const RoutineParameter& parameter : routine->parameters) {
    if (!parameter.default_sql.empty()) defaults.push_back(parameter.default_sql);
  }
  return make_optional_if(!defaults.empty(), fmt::to_string(fmt::join(defaults, ", ")));
}

void add_pg_proc(SystemObjects& objects) {
  constexpr double kDefaultCost = 100;
  constexpr double kDefaultRowCount = 1000;
  const auto has_mode = [](const RoutineParameter& parameter) {
    return parameter.mode != ParameterMode::kIn;
  };
  const auto has_name = [](const RoutineParameter& parameter) { return !parameter.name.empty(); };
  const auto has_default = [](const RoutineParameter& parameter) {
    return !parameter.default_sql.empty();
  };
  const auto get_type = [](const RoutineParameter& parameter) {
    return get_oid(parameter.type.get_declared_id());
  };
  const auto get_mode = [](const RoutineParameter& parameter) {
    return static_cast<char>(parameter.mode);
  };
  const auto get_row_count = [](Routine item) {
    return item->row_count == 0 && item->returns_set ? kDefaultRowCount : item->row_count;
  };
  add_virtual_table<Routine>(
      objects, {kPgProcId, "pg_proc"}, list_all_routines,
      {{"oid", kOid, &RoutineSchema::id},
       {"proname", kName, &RoutineSchema::name},
       {"pronamespace", kOid,
        [](Routine item, const StatementContext& context) {
          return is_built_in(item) ? kSystemNamespaceId
                                   : context.catalog->get_namespace_id_of(item->id);
        }},
       {"proowner", kOid, kSuperuserId},
       {"prolang", kOid, [](Routine item) { return get_language(item).id; }},
       {"procost", kFloat4,
        [](Routine item) { return item->cost == 0 ? kDefaultCost : item->cost; }},
       {"prorows", kFloat4, get_row_count},
       {"prosupport", kRegproc, std::string_view("-")},
       {"prokind", kChar, [](Routine item) { return item->get_kind_name().front(); }},
       {"prosecdef", kBool, &RoutineSchema::is_security_definer},
       {"proleakproof", kBool, &RoutineSchema::is_leakproof},
       {"proisstrict", kBool, &RoutineSchema::is_strict},
       {"proretset", kBool, &RoutineSchema::returns_set},
       {"provolatile", kChar, [](Routine item) { return static_cast<char>(item->volatility); }},
       {"proparallel", kChar, [](Routine item) { return item->parallel_safety.front(); }},
       {"pronargs", kInt2, [](Routine item) { return item->list_input_types().size(); }},
       {"pronargdefaults", kInt2,
        [=](Routine item) { return std::ranges::count_if(item->parameters, has_default); }},
       {"prorettype", kOid, get_result_oid},
       {"proargtypes", kOidVector, list_input_oids},
       {"proallargtypes", *find_array_type(kOid), list_parameters(get_type, has_mode)},
       {"proargmodes", *find_array_type(kChar), list_parameters(get_mode, has_mode)},
       {"proargnames", kTextArray, list_parameters(&RoutineParameter::name, has_name)},
       {"proargdefaults", kText, format_defaults},
       {"protrftypes", *find_array_type(kOid), kNull},
       {"prosrc", kText, &RoutineSchema::source},
       {"probin", kText, kNull},
       {"prosqlbody", kText, kNull},
       {"proconfig", kTextArray, list_settings},
       {"proacl", kTextArray, format_routine_access}});
}

void add_pg_language(SystemObjects& objects) {
  add_virtual_table<NamedObject>(
      objects, {2612, "pg_language"},
      [](const StatementContext& /*context*/) {
        return std::vector{kInternalLanguage, kSqlLanguage, kPlpgsqlLanguage};
      },
      {{"oid", kOid, &NamedObject::id},
       {"lanname", kName, &NamedObject::name},
       {"lanowner", kOid, kSuperuserId},
       {"lanispl", kBool, [](NamedObject item) { return item.id == kPlpgsqlLanguage.id; }},
       {"lanpltrusted", kBool, [](NamedObject item) { return item.id != kInternalLanguage.id; }},
       {"lanplcallfoid", kOid, 0},
       {"laninline", kOid, 0},
       {"lanvalidator", kOid, 0},
       {"lanacl", kTextArray, kNull}});
}

// Adds a function that describes the row of pg_proc with a given OID.
void add_routine_property(SystemObjects& objects, std::string name, TypeId result_type,
                          Value (*describe)(const StatementContext&, const RoutineSchema&)) {
  objects.add_function({.name = std::move(name),
                        .argument_types = {{kOid}},
                        .result_type = {result_type},
                        .evaluate = [describe](StatementContext& context,
                                               std::span<const Value> arguments) -> Result<Value> {
                          const Routine routine = find_routine(*context.catalog, arguments[0]);
                          return routine != nullptr ? describe(context, *routine) : Value();
                        }});
}

RoutineFormatter make_formatter(const StatementContext& context) {
  return {context, /*is_qualified=*/false};
}

void add_routine_functions(SystemObjects& objects) {
  add_routine_property(
      objects, "pg_function_is_visible", kBool, [](const auto& context, const auto& routine) {
        return make_value(is_built_in(&routine) || is_routine_visible(context, routine));
      });
  add_routine_property(objects, "pg_get_function_result", kText,
                       [](const auto& context, const auto& routine) {
                         return routine.kind == RoutineKind::kProcedure
                                    ? Value()
                                    : make_value(make_formatter(context).format_result(routine));
                       });
  add_routine_property(
      objects, "pg_get_function_arguments", kText, [](const auto& context, const auto& routine) {
        return make_value(
            make_formatter(context).format_parameters(routine, /*has_defaults=*/true));
      });
  add_routine_property(objects, "pg_get_function_identity_arguments", kText,
                       [](const auto& context, const auto& routine) {
                         return make_value(make_formatter(context).format_parameters(
                             routine, /*has_defaults=*/false));
                       });
  add_routine_property(
      objects, "pg_get_functiondef", kText, [](const auto& context, const auto& routine) {
        return is_built_in(&routine) ? Value()
                                     : make_value(make_formatter(context).format_routine(routine));
      });
  // No routine has a body with RETURN or BEGIN ATOMIC.
  add_routine_property(objects, "pg_get_function_sqlbody", kText,
                       [](const auto& /*context*/, const auto& /*routine*/) { return Value(); });
}

struct TriggerEntry : TriggerSchema {
  const TableSchema* table = nullptr;
  // Set only by list_trigger_events.
  TriggerEvent event = TriggerEvent::kInsert;
};

std::vector<TriggerEntry> list_triggers(const StatementContext& context) {
  std::vector<TriggerEntry> entries;
  for (const TableSchema* table : list_schemas<TableSchema>(context)) {
    for (const TriggerSchema& trigger : table->triggers) {
      entries.push_back({trigger, table});
    }
  }
  return entries;
}

// The SQL standard has no TRUNCATE triggers.
std::vector<TriggerEntry> list_trigger_events(const StatementContext& context) {
  std::vector<TriggerEntry> entries;
  for (const TriggerEntry& trigger : list_triggers(context)) {
    for (const TriggerEvent event : trigger.events) {
      if (event != TriggerEvent::kTruncate) entries.emplace_back(trigger).event = event;
    }
  }
  return entries;
}

unsigned get_type_bits(const TriggerSchema& trigger) {
  unsigned bits = (trigger.is_for_each_row ? 1U : 0U) | (trigger.is_before ? 2U : 0U);
  for (const TriggerEvent event : trigger.events) {
    bits |= 4U << static_cast<unsigned>(event);
  }
  return bits;
}

std::vector<int> list_attribute_numbers(const TriggerSchema& trigger) {
  std::vector<int> numbers;
  std::ranges::transform(trigger.column_ids, std::back_inserter(numbers),
                         [](int id) { return id + 1; });
  return numbers;
}

// The optional argument omits the qualifier of a visible table.
Result<Value> evaluate_get_triggerdef(StatementContext& context, std::span<const Value> arguments) {
  const auto id = static_cast<ObjectId>(arguments[0].get_integer());
  const TableSchema* const table = context.catalog->find_owning_table(id);
  if (table == nullptr) return Value();
  const auto trigger = std::ranges::find(table->triggers, id, &TriggerSchema::id);
  if (trigger == table->triggers.end()) return Value();
  TriggerSchema schema = *trigger;
  schema.condition_sql = TRY(cast_domain_arrays(context, *table, schema.condition_sql));
  return make_value(make_formatter(context).format_trigger(
      *table, schema, arguments.size() == 2 && arguments[1].get_bool()));
}

void add_pg_trigger(SystemObjects& objects) {
  using Item = TriggerEntry;
  add_virtual_table<Item>(
      objects, {kPgTriggerId, "pg_trigger"}, list_triggers,
      {{"oid", kOid, &Item::id},
       {"tgrelid", kOid, [](const Item& item) { return item.table->id; }},
       {"tgparentid", kOid, &Item::inherited_id},
       {"tgname", kName, &Item::name},
       {"tgfoid", kOid, &Item::routine_id},
       {"tgtype", kInt2, get_type_bits},
       {"tgenabled", kChar, [](const Item& item) { return item.is_enabled ? 'O' : 'D'; }},
       {"tgisinternal", kBool, false},
       {"tgconstrrelid", kOid, 0},
       {"tgconstraint", kOid, [](const Item& item) { return item.is_constraint ? item.id : 0; }},
       {"tgdeferrable", kBool,
        [](const Item& item) { return item.timing != ConstraintTiming::kNotDeferrable; }},
       {"tginitdeferred", kBool,
        [](const Item& item) { return item.timing == ConstraintTiming::kInitiallyDeferred; }},
       {"tgnargs", kInt2, [](const Item& item) { return item.arguments.size(); }},
       {"tgattr", kInt2Vector, list_attribute_numbers},
       {"tgoldtable", kName,
        [](const Item& item) {
          return make_optional_if(!item.old_table_name.empty(), item.old_table_name);
        }},
       {"tgnewtable", kName, [](const Item& item) {
          return make_optional_if(!item.new_table_name.empty(), item.new_table_name);
        }}});
  for (const std::vector<Type>& types : {std::vector<Type>{Type{kOid}}, {{kOid}, {kBool}}}) {
    objects.add_function({.name = "pg_get_triggerdef",
                          .argument_types = types,
                          .result_type = {kText},
                          .evaluate = evaluate_get_triggerdef});
  }
}

void add_standard_views(SystemObjects& objects) {
  add_virtual_table<Routine>(
      objects, {13101, "routines", kInformationSchema}, list_schemas<RoutineSchema>,
      {{"specific_schema", kName, kNamespaceOfItem},
       {"specific_name", kName,
        [](Routine item) { return fmt::format("{}_{}", item->name, item->id); }},
       {"routine_catalog", kName, &StatementContext::database_name},
       {"routine_schema", kName, kNamespaceOfItem},
       {"routine_name", kName, &RoutineSchema::name},
       {"routine_type", kVarchar,
        [](Routine item) {
          return item->kind == RoutineKind::kProcedure ? "PROCEDURE" : "FUNCTION";
        }},
       {"routine_definition", kVarchar, &RoutineSchema::source},
       {"security_type", kVarchar,
        [](Routine item) { return item->is_security_definer ? "DEFINER" : "INVOKER"; }}});
  using Item = TriggerEntry;
  add_virtual_table<Item>(
      objects, {13102, "triggers", kInformationSchema}, list_trigger_events,
      {{"trigger_catalog", kName, &StatementContext::database_name},
       {"trigger_schema", kName, kNamespaceOfTable},
       {"trigger_name", kName, &Item::name},
       {"event_manipulation", kVarchar,
        [](const Item& item) { return get_event_name(item.event); }},
       {"event_object_schema", kName, kNamespaceOfTable},
       {"event_object_table", kName, [](const Item& item) { return item.table->name; }},
       {"action_orientation", kVarchar,
        [](const Item& item) { return item.is_for_each_row ? "ROW" : "STATEMENT"; }},
       {"action_timing", kVarchar,
        [](const Item& item) { return item.is_before ? "BEFORE" : "AFTER"; }}});
}

}  // namespace

void add_routine_tables(SystemObjects& objects) {
  add_pg_proc(objects);
  add_pg_language(objects);
  add_routine_functions(objects);
  add_pg_trigger(objects);
  add_standard_views(objects);
}

}  // namespace quorate
