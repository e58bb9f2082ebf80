#include "types/function.h"

#include <algorithm>
#include <array>

#include "types/array.h"
#include "types/comparison.h"
#include "types/functions/registry.h"

namespace quorate {
namespace {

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
  Routine routine = TRY(table.resolve_call(name, syntax, argument_types));
  TRY(check_element_comparison(name, routine));
  routine.has_c_collation = std::ranges::count(argument_types, TypeId::kName) > 0;
  return routine;
}

}  // namespace

Result<Function> resolve_function(std::string_view name, std::span<const TypeId> argument_types) {
  if (!get_registry().functions.has_name(name) && is_postgres_function_name(name)) {
    return make_error(ErrorCode::kFeatureNotSupported, "function {} is not supported", name);
  }
  return resolve_routine(get_registry().functions, name, CallSyntax::kFunction, argument_types);
}

Result<Function> resolve_operator(std::string_view name, std::span<const TypeId> argument_types) {
  return resolve_routine(get_registry().operators, name, CallSyntax::kOperator, argument_types);
}

bool is_built_in_function_name(std::string_view name) {
  return get_registry().functions.has_name(name) || is_postgres_function_name(name) ||
         is_aggregate_name(name) || is_set_function_name(name);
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
