#include "types/function.h"

#include <algorithm>
#include <array>

#include "types/array.h"
#include "types/comparison.h"
#include "types/functions/registry.h"

namespace quorate {
namespace {

// The PostgreSQL functions that an application is likely to call and that are not implemented.
constexpr auto kUnsupportedFunctions = std::to_array<std::string_view>({"acosd",
                                                                        "array_dims",
                                                                        "array_fill",
                                                                        "array_positions",
                                                                        "asind",
                                                                        "atand",
                                                                        "convert",
                                                                        "corr",
                                                                        "cosd",
                                                                        "covar_pop",
                                                                        "covar_samp",
                                                                        "factorial",
                                                                        "get_bit",
                                                                        "json_object",
                                                                        "json_populate_record",
                                                                        "json_strip_nulls",
                                                                        "json_to_record",
                                                                        "json_to_recordset",
                                                                        "jsonb_insert",
                                                                        "jsonb_object",
                                                                        "jsonb_path_exists",
                                                                        "jsonb_path_match",
                                                                        "jsonb_path_query",
                                                                        "jsonb_path_query_array",
                                                                        "jsonb_path_query_first",
                                                                        "jsonb_populate_record",
                                                                        "jsonb_to_record",
                                                                        "jsonb_to_recordset",
                                                                        "make_interval",
                                                                        "mode",
                                                                        "normalize",
                                                                        "overlaps",
                                                                        "percentile_cont",
                                                                        "percentile_disc",
                                                                        "plainto_tsquery",
                                                                        "regexp_count",
                                                                        "regexp_instr",
                                                                        "regexp_matches",
                                                                        "regexp_split_to_table",
                                                                        "regexp_substr",
                                                                        "regr_intercept",
                                                                        "regr_slope",
                                                                        "row_to_json",
                                                                        "set_bit",
                                                                        "set_byte",
                                                                        "setseed",
                                                                        "sind",
                                                                        "string_to_table",
                                                                        "tand",
                                                                        "timeofday",
                                                                        "to_ascii",
                                                                        "to_number",
                                                                        "to_tsquery",
                                                                        "to_tsvector",
                                                                        "width_bucket"});

constexpr auto kUnsupportedOperators = std::to_array<std::string_view>({"@@", "@?"});

// Polymorphic routines whose implementation compares array elements.
constexpr auto kElementComparisons =
    std::to_array<std::string_view>({"=", "<>", "<", "<=", ">", ">=", "@>", "<@", "&&", "min",
                                     "max", "array_position", "array_remove", "array_replace"});

Result<void> check_element_comparison(std::string_view name, const Signature& signature) {
  if (std::ranges::count(kElementComparisons, name) == 0) return {};
  const TypeId type = signature.argument_types.front();
  if (is_comparable(type)) return {};
  return make_error(ErrorCode::kUndefinedFunction,
                    "could not identify a comparison function for type {}",
                    format_type({get_element_type(type)}));
}

template <typename Routine>
Result<Routine> resolve_routine(const OverloadTable<Routine>& table, std::string_view name,
                                CallSyntax syntax, std::span<const TypeId> argument_types) {
  if (std::ranges::count(kUnsupportedFunctions, name) != 0 ||
      std::ranges::count(kUnsupportedOperators, name) != 0) {
    return make_error(ErrorCode::kFeatureNotSupported, "{} {} is not supported",
                      syntax == CallSyntax::kOperator ? "operator" : "function", name);
  }
  Routine routine = TRY(table.resolve_call(name, syntax, argument_types));
  TRY(check_element_comparison(name, routine));
  return routine;
}

}  // namespace

Result<Function> resolve_function(std::string_view name, std::span<const TypeId> argument_types) {
  return resolve_routine(get_registry().functions, name, CallSyntax::kFunction, argument_types);
}

Result<Function> resolve_operator(std::string_view name, std::span<const TypeId> argument_types) {
  return resolve_routine(get_registry().operators, name, CallSyntax::kOperator, argument_types);
}

bool is_aggregate_name(std::string_view name) {
  return get_registry().aggregates.has_name(name);
}

Result<Aggregate> resolve_aggregate(std::string_view name, std::span<const TypeId> argument_types) {
  return resolve_routine(get_registry().aggregates, name, CallSyntax::kFunction, argument_types);
}

bool is_set_function_name(std::string_view name) {
  return get_registry().set_functions.has_name(name);
}

Result<SetFunction> resolve_set_function(std::string_view name,
                                         std::span<const TypeId> argument_types) {
  SetFunction function = TRY(
      resolve_routine(get_registry().set_functions, name, CallSyntax::kFunction, argument_types));
  function.columns.front().type = function.result_type.id;
  return function;
}

}  // namespace quorate
