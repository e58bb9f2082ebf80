#include <absl/strings/str_split.h>

#include <algorithm>

#include "types/functions/registry.h"

// PostgreSQL routines that are not implemented. They are listed so that a call fails as
// unsupported, not as undefined, and is not resolved to another overload through a cast.

namespace quorate {
namespace {

using enum TypeId;

// Separated by spaces.
constexpr const char* kFunctionNames =
    "armor dearmor decrypt decrypt_iv encrypt encrypt_iv "
    "abbrev aclexplode acosd acosh area array_dims array_fill array_positions "
    "array_to_tsvector asind asinh atan2d atand atanh bound_box box "
    "cash_words center circle convert corr cosd cot cotd covar_pop covar_samp cume_dist "
    "current_query datemultirange daterange diagonal diameter factorial "
    "get_current_ts_config getdatabaseencoding getpgusername hashtextextended height "
    "int4multirange int4range int8multirange int8range is_normalized isclosed "
    "isempty isopen json_object json_strip_nulls jsonb_insert jsonb_object jsonb_set_lax line "
    "lower_inc lower_inf lseg makeaclitem mode multirange normalize "
    "npoints nummultirange numnode numrange oidvectortypes  parse_ident path pclose "
    "percent_rank percentile_cont percentile_disc phraseto_tsquery plainto_tsquery point polygon "
    "popen querytree radius regexp_count regexp_instr  "
    "regexp_substr row_security_active set_byte setseed setweight "
    "sind slope string_to_table strip tand timeofday to_ascii to_number "
    "to_tsquery to_tsvector trim_array tsmultirange tsquery_phrase tsrange tstzmultirange "
    "tstzrange tsvector_to_array unistr upper_inc upper_inf websearch_to_tsquery width "
    "width_bucket xpath xpath_exists";

// The families of functions that share a prefix, separated by spaces.
constexpr const char* kFunctionPrefixes =
    "brin_ cursor_to_xml database_to_xml enum_ gin_ has_ inet_ json_populate_ json_to_ "
    "jsonb_path_ jsonb_populate_ jsonb_to_ lo_ pg_ pgp_ query_to_xml range_ regr_ schema_to_xml "
    "table_to_xml to_reg ts_ txid_ xml";

void add_function_overloads(OverloadTable<Function>& functions) {
  for (const std::string_view name : {"btrim", "ltrim", "rtrim", "like_escape"}) {
    functions.add_unsupported_overload(name, {kBytea, kBytea});
  }
  functions.add_unsupported_overload("array_position",
                                     {kAnyCompatibleArray, kAnyCompatible, kInt4});
  functions.add_unsupported_overload("enum_range", {kAnyEnum, kAnyEnum});
  for (const TypeId type : {kTime, kTimestamp, kTimestampTz}) {
    functions.add_unsupported_overload("overlaps", {type, kInterval, type, kInterval});
    functions.add_unsupported_overload("overlaps", {type, kInterval, type, type});
    functions.add_unsupported_overload("overlaps", {type, type, type, kInterval});
  }
  functions.add_unsupported_overload("gcd", {kNumeric, kNumeric});
  functions.add_unsupported_overload("lcm", {kNumeric, kNumeric});
  functions.add_unsupported_overload("length", {kBytea, kName});
  functions.add_unsupported_overload("make_timestamptz",
                                     {kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8, kText});
  functions.add_unsupported_overload("regexp_replace", {kText, kText, kText, kInt4});
  functions.add_unsupported_overload("regexp_replace", {kText, kText, kText, kInt4, kInt4});
  functions.add_unsupported_overload("regexp_replace", {kText, kText, kText, kInt4, kInt4, kText});
  functions.add_unsupported_overload("substring", {kText, kText, kText});
  functions.add_unsupported_overload("timezone", {kText, kTime});
  functions.add_unsupported_overload("timezone", {kInterval, kTime});
}

}  // namespace

bool is_postgres_function_name(std::string_view name) {
  const auto contains_word = [](const char* words, auto predicate) {
    return std::ranges::any_of(std::vector<std::string>(absl::StrSplit(words, ' ')), predicate);
  };
  return contains_word(kFunctionNames, [&](std::string_view word) { return name == word; }) ||
         contains_word(kFunctionPrefixes,
                       [&](std::string_view prefix) { return name.starts_with(prefix); });
}

void register_unsupported_functions(Registry& registry) {
  add_function_overloads(registry.functions);
  for (const std::string_view name : {"bit_and", "bit_or", "bit_xor"}) {
    registry.aggregates.add_unsupported_overload(name, {kBit});
  }
  registry.operators.add_unsupported_name("@@");
  registry.operators.add_unsupported_name("@?");
  registry.operators.add_unsupported_overload("~~", {kBytea, kBytea});
  registry.operators.add_unsupported_overload("!~~", {kBytea, kBytea});
  registry.aggregates.add_unsupported_overload("array_agg", {kAnyArray});
  registry.set_functions.add_unsupported_overload("generate_subscripts", {kAnyArray, kInt4, kBool});
}

}  // namespace quorate
