#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "types/function.h"

namespace quorate {

// Each context allows the casts of those before it.
enum class CastContext : std::uint8_t { kImplicit, kAssignment, kExplicit };

// A conversion between types followed by typmod coercion.
struct Cast {
  // Strict functions of one argument, applied in order. Empty if the value is unchanged, as from
  // integer to bigint or from varchar to text.
  std::vector<Function> steps;

  // Passes NULL through.
  Result<Value> apply(Value value, EvaluationContext& context) const;

  [[nodiscard]] Volatility get_volatility() const;
};

// Returns nothing if the context allows no such cast. A value of type unknown is a string, which
// converts to any type; a cast to a date or time type is then kStable, because of 'now' and the
// time zone.
[[nodiscard]] std::optional<Cast> find_cast(Type source, Type target, CastContext context);

// A cast from int2vector or oidvector to an array has a step that fails, because the array would
// start at index 0. For that step, returns a cast whose array starts at 1.
[[nodiscard]] std::optional<Cast> find_rebasing_cast(const Function& step);

[[nodiscard]] bool can_cast(TypeId source, TypeId target, CastContext context);

// PostgreSQL compares a date, timestamp and timestamptz without a cast. Returns the conversion that
// has the same effect for such types, or arrays of them: unlike the implicit cast, it gives a value
// beyond the range of target a position next to that range.
[[nodiscard]] std::optional<Function> find_comparison_conversion(TypeId source, TypeId target);

// Returns the type to which all of types convert implicitly; text if all are unknown. The typmod
// is kept only if all types agree on it. construct ("CASE", "UNION") appears in the error.
Result<Type> select_common_type(std::span<const Type> types, std::string_view construct);

}  // namespace quorate
