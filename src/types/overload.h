#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "types/function.h"

namespace quorate {

// A declared signature, which can contain pseudo-types.
struct Overload {
  std::vector<TypeId> parameter_types;
  TypeId result_type;
  // The last parameter stands for one or more arguments.
  bool is_variadic = false;
};

enum class CallSyntax : std::uint8_t { kFunction, kOperator };

struct SelectedOverload {
  std::size_t index;
  Signature signature;  // Without pseudo-types.
};

// Chooses among overloads by the rules of PostgreSQL's "Type Conversion" chapter. Public so that
// higher layers can resolve functions of their own. name appears only in errors.
Result<SelectedOverload> select_overload(std::string_view name, CallSyntax syntax,
                                         std::span<const Overload> overloads,
                                         std::span<const TypeId> argument_types);

// Returns "function lower(text)" or "operator integer + text", for messages.
[[nodiscard]] std::string describe_call(std::string_view name, CallSyntax syntax,
                                        std::span<const TypeId> argument_types);

}  // namespace quorate
