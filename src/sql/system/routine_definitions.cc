#include "sql/system/routine_definitions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "sql/catalog/object_names.h"
#include "sql/system/definitions.h"
#include "sql/system/qualified_names.h"
#include "types/functions/string_formatting.h"
#include "types/size_limits.h"

namespace quorate {
namespace {

std::string_view get_mode_prefix(const RoutineSchema& routine, ParameterMode mode) {
  switch (mode) {
    case ParameterMode::kOut:
      return "OUT ";
    case ParameterMode::kInOut:
      return "INOUT ";
    case ParameterMode::kVariadic:
      return "VARIADIC ";
    default:
      return routine.kind == RoutineKind::kProcedure ? "IN " : "";
  }
}

bool is_overloaded(const Catalog& catalog, const RoutineSchema& routine) {
  return std::ranges::count(catalog.list_objects<RoutineSchema>(), routine.name,
                            &RoutineSchema::name) > 1;
}

// Each option has a leading space.
std::string format_options(const RoutineSchema& routine) {
  std::string text;
  if (routine.volatility == RoutineVolatility::kImmutable) text += " IMMUTABLE";
  if (routine.volatility == RoutineVolatility::kStable) text += " STABLE";
  if (routine.parallel_safety != "unsafe")
    text += " PARALLEL " + absl::AsciiStrToUpper(routine.parallel_safety);
  if (routine.is_strict) text += " STRICT";
  if (routine.is_security_definer) text += " SECURITY DEFINER";
  if (routine.is_leakproof) text += " LEAKPROOF";
  if (routine.cost != 0) text += fmt::format(" COST {}", routine.cost);
  if (routine.row_count != 0) text += fmt::format(" ROWS {}", routine.row_count);
  return text;
}

std::string format_events(const TableSchema& table, const TriggerSchema& trigger) {
  std::vector<std::string> events;
  for (const TriggerEvent event : trigger.events) {
    std::string& text = events.emplace_back(get_event_name(event));
    if (event != TriggerEvent::kUpdate) continue;
    const char* separator = " OF ";
    for (const std::uint16_t id : trigger.column_ids) {
      text += std::exchange(separator, ", ") +
              quote_identifier(std::ranges::find(table.columns, id, &ColumnSchema::id)->name);
    }
  }
  return fmt::to_string(fmt::join(events, " OR "));
}

}  // namespace

std::string RoutineFormatter::format_type_name(Type type) const {
  if (type.id == TypeId::kBpchar && !type.is_domain()) return "character";
  return is_qualified_ ? format_type(*context_.catalog, type, /*is_qualified=*/true)
                       : format_visible_type(context_, type);
}

std::string RoutineFormatter::format_stored_sql(const std::string& sql) const {
  return is_qualified_ ? sql : format_visible_expression(context_, sql).value_or(sql);
}

std::string RoutineFormatter::format_parameters(const RoutineSchema& routine,
                                                bool has_defaults) const {
  std::vector<std::string> parameters;
  bool follows_default = false;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (parameter.mode == ParameterMode::kTable) continue;
    std::string& text = parameters.emplace_back(get_mode_prefix(routine, parameter.mode));
    if (!parameter.name.empty()) text += quote_identifier(parameter.name) + " ";
    text += format_type_name(parameter.type);
    if (!has_defaults) continue;
    if (!parameter.default_sql.empty()) {
      text += " DEFAULT " + format_stored_sql(parameter.default_sql);
      follows_default = true;
    } else if (follows_default && parameter.is_input() &&
               !is_overloaded(*context_.catalog, routine)) {
      // Release 0.4.0 discarded this default. PostgreSQL requires it, but it could make the calls
      // of an overload ambiguous.
      text += " DEFAULT NULL";
    }
  }
  return fmt::to_string(fmt::join(parameters, ", "));
}

std::string RoutineFormatter::format_result(const RoutineSchema& routine) const {
  if (routine.kind == RoutineKind::kTriggerFunction) return "trigger";
  std::vector<std::string> columns;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (parameter.mode == ParameterMode::kTable)
      columns.push_back(quote_identifier(parameter.name) + " " + format_type_name(parameter.type));
  }
  if (!columns.empty()) return fmt::format("TABLE({})", fmt::join(columns, ", "));
  return (routine.returns_set ? "SETOF " : "") + format_type_name(routine.result_type);
}

std::string RoutineFormatter::format_signature(const RoutineSchema& routine,
                                               bool has_defaults) const {
  return fmt::format(
      "{} {}({})", routine.kind == RoutineKind::kProcedure ? "PROCEDURE" : "FUNCTION",
      format_qualified_name(context_.catalog->get_namespace_of(routine.id), routine.name),
      format_parameters(routine, has_defaults));
}

std::string RoutineFormatter::format_routine(const RoutineSchema& routine) const {
  std::string sql =
      fmt::format("CREATE OR REPLACE {}\n", format_signature(routine, /*has_defaults=*/true));
  if (routine.kind != RoutineKind::kProcedure)
    sql += fmt::format(" RETURNS {}\n", format_result(routine));
  sql += routine.language == RoutineLanguage::kSql ? " LANGUAGE sql\n" : " LANGUAGE plpgsql\n";
  if (const std::string options = format_options(routine); !options.empty()) sql += options + "\n";
  for (const auto& [name, value] : routine.settings) {
    sql += fmt::format(" {}\n", format_set_clause(name, value));
  }
  std::string tag = fmt::format("${}", routine.get_kind_name());
  while (absl::StrContains(routine.source, tag)) {
    tag += 'x';
  }
  return fmt::format("{0}AS {1}${2}{1}$\n", sql, tag, routine.source);
}

std::string RoutineFormatter::format_routine_name(const RoutineSchema& routine) const {
  const bool is_qualified = is_qualified_ || !is_routine_visible(context_, routine);
  return format_qualified_name(is_qualified ? context_.catalog->get_namespace_of(routine.id) : "",
                               routine.name);
}

std::string RoutineFormatter::format_input_types(const RoutineSchema& routine) const {
  std::vector<std::string> names;
  for (const Type type : routine.list_input_types()) {
    names.push_back(format_type_name(type));
  }
  return fmt::format("({})", fmt::join(names, ","));
}

std::string RoutineFormatter::format_trigger(const TableSchema& table, const TriggerSchema& trigger,
                                             bool is_pretty) const {
  const Catalog& catalog = *context_.catalog;
  const std::optional<RelationEntry> entry = find_relation_entry(catalog, table.id);
  std::string sql =
      fmt::format("CREATE {}TRIGGER {} {} {} ON {} ", trigger.is_constraint ? "CONSTRAINT " : "",
                  quote_identifier(trigger.name), trigger.is_before ? "BEFORE" : "AFTER",
                  format_events(table, trigger),
                  is_pretty && entry ? format_visible_relation(context_, *entry)
                                     : format_qualified_name(catalog, &table));
  if (trigger.is_constraint) {
    sql += fmt::format(
        "{}DEFERRABLE INITIALLY {} ",
        trigger.timing == ConstraintTiming::kNotDeferrable ? "NOT " : "",
        trigger.timing == ConstraintTiming::kInitiallyDeferred ? "DEFERRED" : "IMMEDIATE");
  }
  if (trigger.has_transition_table()) sql += "REFERENCING ";
  if (!trigger.old_table_name.empty())
    sql += fmt::format("OLD TABLE AS {} ", quote_identifier(trigger.old_table_name));
  if (!trigger.new_table_name.empty())
    sql += fmt::format("NEW TABLE AS {} ", quote_identifier(trigger.new_table_name));
  sql += trigger.is_for_each_row ? "FOR EACH ROW " : "FOR EACH STATEMENT ";
  if (!trigger.condition_sql.empty())
    sql += fmt::format("WHEN ({}) ", format_stored_sql(trigger.condition_sql));
  std::vector<std::string> arguments;
  std::ranges::transform(trigger.arguments, std::back_inserter(arguments), quote_literal);
  return fmt::format("{}EXECUTE FUNCTION {}({})", sql,
                     format_routine_name(*catalog.find_object<RoutineSchema>(trigger.routine_id)),
                     fmt::join(arguments, ", "));
}

bool is_routine_visible(const StatementContext& context, const RoutineSchema& routine) {
  return std::ranges::count(
             context.catalog->list_routines("", routine.name, context.get_search_path()),
             routine.id, &RoutineSchema::id) > 0;
}

std::string format_set_clause(const std::string& name, const std::string& value) {
  std::vector<std::string> parts = {name};
  // The length of an identifier is limited.
  if (name.size() > kMaxNameBytes) parts = absl::StrSplit(name, '.');
  std::ranges::transform(parts, parts.begin(), quote_identifier);
  // SET takes each element of search_path as a literal of its own.
  std::vector<std::string> elements = {value};
  if (name == "search_path") elements = split_identifiers(value, ',').value_or(elements);
  std::ranges::transform(elements, elements.begin(), quote_literal);
  return fmt::format("SET {} TO {}", fmt::join(parts, "."), fmt::join(elements, ", "));
}

}  // namespace quorate
