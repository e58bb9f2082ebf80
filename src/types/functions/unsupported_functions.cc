#include <array>

#include "types/functions/registry.h"

// PostgreSQL routines that are not implemented. They are registered so that a call fails as
// unsupported, not as undefined, and is not resolved to another overload through a cast.

namespace quorate {
namespace {

using enum TypeId;

constexpr auto kFunctionNames = std::to_array<std::string_view>({"acosd",
                                                                 "acosh",
                                                                 "array_dims",
                                                                 "array_fill",
                                                                 "array_positions",
                                                                 "asind",
                                                                 "asinh",
                                                                 "atan2d",
                                                                 "atand",
                                                                 "atanh",
                                                                 "bit_count",
                                                                 "convert",
                                                                 "corr",
                                                                 "cosd",
                                                                 "cot",
                                                                 "cotd",
                                                                 "covar_pop",
                                                                 "covar_samp",
                                                                 "factorial",
                                                                 "get_bit",
                                                                 "hashtext",
                                                                 "is_normalized",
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
                                                                 "jsonb_set_lax",
                                                                 "jsonb_to_record",
                                                                 "jsonb_to_recordset",
                                                                 "mode",
                                                                 "normalize",
                                                                 "overlaps",
                                                                 "parse_ident",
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
                                                                 "trim_array",
                                                                 "unistr",
                                                                 "width_bucket",
                                                                 "make_interval"});

void add_function_overloads(OverloadTable<Function>& functions) {
  for (const std::string_view name : {"btrim", "ltrim", "rtrim", "like_escape"}) {
    functions.add_unsupported_overload(name, {kBytea, kBytea});
  }
  functions.add_unsupported_overload("array_position",
                                     {kAnyCompatibleArray, kAnyCompatible, kInt4});
  functions.add_unsupported_overload("array_to_json", {kAnyArray, kBool});
  functions.add_unsupported_overload("gcd", {kNumeric, kNumeric});
  functions.add_unsupported_overload("lcm", {kNumeric, kNumeric});
  functions.add_unsupported_overload("length", {kBytea, kName});
  functions.add_unsupported_overload("make_timestamptz",
                                     {kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8, kText});
  functions.add_unsupported_overload("pg_size_pretty", {kNumeric});
  functions.add_unsupported_overload("regexp_replace", {kText, kText, kText, kInt4});
  functions.add_unsupported_overload("regexp_replace", {kText, kText, kText, kInt4, kInt4});
  functions.add_unsupported_overload("regexp_replace", {kText, kText, kText, kInt4, kInt4, kText});
  functions.add_unsupported_overload("substring", {kText, kText, kText});
  functions.add_unsupported_overload("timezone", {kText, kTime});
  functions.add_unsupported_overload("timezone", {kInterval, kTime});
}

}  // namespace

void register_unsupported_functions(Registry& registry) {
  for (const std::string_view name : kFunctionNames) {
    registry.functions.add_unsupported_name(name);
  }
  add_function_overloads(registry.functions);
  registry.operators.add_unsupported_name("@@");
  registry.operators.add_unsupported_name("@?");
  registry.operators.add_unsupported_overload("~~", {kBytea, kBytea});
  registry.operators.add_unsupported_overload("!~~", {kBytea, kBytea});
  registry.aggregates.add_unsupported_overload("array_agg", {kAnyArray});
  registry.set_functions.add_unsupported_overload("generate_subscripts", {kAnyArray, kInt4, kBool});
}

}  // namespace quorate
