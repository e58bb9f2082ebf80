#include "types/functions/registry.h"

namespace quorate {
namespace {

void add_scalar(OverloadTable<Function>& table, std::string_view name, TypeIds parameters,
                TypeId result, FunctionPointer implementation, FunctionOptions options) {
  table.add_overload(name, {parameters, result, options.is_variadic},
                     Function{{}, implementation, options.is_strict, options.volatility});
}

Registry build_registry() {
  Registry registry;
  for (const auto register_routines : {
           register_aggregates,
           register_array_functions,
           register_bit_functions,
           register_comparison_operators,
           register_crypto_functions,
           register_datetime_arithmetic,
           register_datetime_fields,
           register_datetime_functions,
           register_encoding_functions,
           register_float_functions,
           register_integer_functions,
           register_json_functions,
           register_jsonb_functions,
           register_like_operators,
           register_lsn_functions,
           register_template_functions,
           register_network_functions,
           register_numeric_functions,
           register_ordered_set_aggregates,
           register_regex_functions,
           register_set_functions,
           register_statistical_aggregates,
           register_string_formatting,
           register_string_functions,
           register_unsupported_functions,
           register_uuid_functions,
       }) {
    register_routines(registry);
  }
  return registry;
}

}  // namespace

void Registry::add_function(std::string_view name, TypeIds parameters, TypeId result,
                            FunctionPointer implementation, FunctionOptions options) {
  add_scalar(functions, name, parameters, result, implementation, options);
}

void Registry::add_operator(std::string_view name, TypeIds parameters, TypeId result,
                            FunctionPointer implementation, FunctionOptions options) {
  add_scalar(operators, name, parameters, result, implementation, options);
}

void Registry::add_set_function(std::string_view name, TypeIds parameters,
                                std::vector<SetFunctionColumn> columns,
                                decltype(SetFunction::create_generator) create_generator) {
  Overload overload = {parameters, columns.front().type};
  set_functions.add_overload(name, std::move(overload),
                             SetFunction{{}, std::move(columns), create_generator});
}

void Registry::add_aggregate(std::string_view name, TypeIds parameters, TypeId result,
                             decltype(Aggregate::create_accumulator) create_accumulator) {
  aggregates.add_overload(name, {parameters, result}, Aggregate{{}, create_accumulator});
}

const Registry& get_registry() {
  static const Registry kRegistry = build_registry();
  return kRegistry;
}

}  // namespace quorate
