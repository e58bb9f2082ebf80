#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "types/function.h"
#include "types/functions/adapter.h"
#include "types/overload.h"

namespace quorate {

using TypeIds = std::initializer_list<TypeId>;

struct FunctionOptions {
  bool is_strict = true;
  Volatility volatility = Volatility::kImmutable;
  bool is_variadic = false;
};

inline constexpr FunctionOptions kNonStrict = {.is_strict = false};
inline constexpr FunctionOptions kStableFunction = {.volatility = Volatility::kStable};
inline constexpr FunctionOptions kVolatileFunction = {.volatility = Volatility::kVolatile};

// The overloads of each name. Routine is Function, Aggregate or SetFunction.
template <typename Routine>
class OverloadTable {
 public:
  // The Signature of routine is filled in on resolution.
  void add_overload(std::string_view name, Overload overload, std::optional<Routine> routine) {
    Entry& entry = entries_[std::string(name)];
    entry.overloads.push_back(std::move(overload));
    entry.routines.push_back(std::move(routine));
  }

  void add_unsupported_overload(std::string_view name, TypeIds parameters) {
    add_overload(name, {parameters, TypeId::kVoid}, std::nullopt);
  }

  // Matches every call.
  void add_unsupported_name(std::string_view name) {
    add_unsupported_overload(name, {});
    add_overload(name, {{TypeId::kAny}, TypeId::kVoid, /*is_variadic=*/true}, std::nullopt);
  }

  [[nodiscard]] bool has_name(std::string_view name) const {
    return entries_.contains(std::string(name));
  }

  Result<Routine> resolve_call(std::string_view name, CallSyntax syntax,
                               std::span<const TypeId> argument_types) const {
    static const Entry kNoOverloads;
    const auto found = entries_.find(std::string(name));
    const Entry& entry = found != entries_.end() ? found->second : kNoOverloads;
    SelectedOverload selected = TRY(select_overload(name, syntax, entry.overloads, argument_types));
    std::optional<Routine> routine = entry.routines[selected.index];
    if (!routine) {
      return make_error(ErrorCode::kFeatureNotSupported, "{} is not supported",
                        describe_call(name, syntax, selected.signature.argument_types));
    }
    static_cast<Signature&>(*routine) = std::move(selected.signature);
    return *std::move(routine);
  }

  // Calls visit(name, overload, is_supported), in no particular order.
  template <typename Visitor>
  void visit_overloads(Visitor visit) const {
    for (const auto& [name, entry] : entries_) {
      for (std::size_t index = 0; index < entry.overloads.size(); ++index) {
        visit(name, entry.overloads[index], entry.routines[index].has_value());
      }
    }
  }

 private:
  // Parallel vectors, because select_overload takes a span.
  struct Entry {
    std::vector<Overload> overloads;
    std::vector<std::optional<Routine>> routines;  // Empty if unsupported.
  };

  absl::flat_hash_map<std::string, Entry> entries_;
};

struct Registry {
  OverloadTable<Function> functions;
  OverloadTable<Function> operators;
  OverloadTable<Aggregate> aggregates;
  OverloadTable<SetFunction> set_functions;

  void add_function(std::string_view name, TypeIds parameters, TypeId result,
                    FunctionPointer implementation, FunctionOptions options = {});
  void add_operator(std::string_view name, TypeIds parameters, TypeId result,
                    FunctionPointer implementation, FunctionOptions options = {});
  void add_aggregate(std::string_view name, TypeIds parameters, TypeId result,
                     decltype(Aggregate::create_accumulator) create_accumulator);
  void add_set_function(std::string_view name, TypeIds parameters,
                        std::vector<SetFunctionColumn> columns,
                        decltype(SetFunction::create_generator) create_generator);
};

// Returns all built-in routines.
[[nodiscard]] const Registry& get_registry();

// For a name that the registry lacks, returns whether PostgreSQL may have such a function.
[[nodiscard]] bool is_postgres_function_name(std::string_view name);
// Includes those that are not implemented.
[[nodiscard]] bool is_built_in_function_name(std::string_view name);

// Each is defined in the file of the same name.
void register_aggregates(Registry& registry);
void register_array_functions(Registry& registry);
void register_bit_functions(Registry& registry);
void register_comparison_operators(Registry& registry);
void register_crypto_functions(Registry& registry);
void register_datetime_arithmetic(Registry& registry);
void register_datetime_fields(Registry& registry);
void register_datetime_functions(Registry& registry);
void register_encoding_functions(Registry& registry);
void register_float_functions(Registry& registry);
void register_integer_functions(Registry& registry);
void register_json_functions(Registry& registry);
void register_jsonb_functions(Registry& registry);
void register_like_operators(Registry& registry);
void register_template_functions(Registry& registry);
void register_lsn_functions(Registry& registry);
void register_network_functions(Registry& registry);
void register_numeric_functions(Registry& registry);
void register_ordered_set_aggregates(Registry& registry);
void register_regex_functions(Registry& registry);
void register_set_functions(Registry& registry);
void register_statistical_aggregates(Registry& registry);
void register_string_formatting(Registry& registry);
void register_string_functions(Registry& registry);
void register_unsupported_functions(Registry& registry);
void register_uuid_functions(Registry& registry);

}  // namespace quorate
