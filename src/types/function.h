#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "types/evaluation_context.h"
#include "types/type.h"
#include "types/value.h"

// Name and overload resolution of built-in operators, functions and aggregates.
//
// Pass TypeId::kUnknown for an untyped literal or parameter. The result has concrete types; the
// binder converts each argument to argument_types[i] with an implicit cast (types/cast.h).
// Resolution fails with kUndefinedFunction, kAmbiguousFunction or kDatatypeMismatch, or with
// kFeatureNotSupported for a known PostgreSQL function that is not implemented.

namespace quorate {

enum class Volatility : std::uint8_t {
  kImmutable,  // Can be folded at plan time.
  kStable,     // Constant within one execution of a statement.
  kVolatile,
};

struct Signature {
  std::vector<TypeId> argument_types;
  Type result_type;
  // An argument has the collation "C": by its type, which is name, or as the binder has found.
  bool has_c_collation = false;
};

struct Call {
  std::span<const Value> arguments;
  const Signature& signature;
  EvaluationContext& context;

  [[nodiscard]] CharacterType get_character_type() const {
    return signature.has_c_collation ? CharacterType::kAscii : context.character_type;
  }
};

using FunctionPointer = Result<Value> (*)(const Call& call);

struct Function : Signature {
  FunctionPointer implementation = nullptr;
  // A strict function returns NULL if any argument is NULL.
  bool is_strict = true;
  Volatility volatility = Volatility::kImmutable;

  // Handles strictness.
  Result<Value> evaluate(std::span<const Value> arguments, EvaluationContext& context) const {
    if (is_strict) {
      for (const Value& argument : arguments) {
        if (argument.is_null()) return Value();
      }
    }
    return implementation({.arguments = arguments, .signature = *this, .context = context});
  }
};

// SQL's special syntax resolves under the names that the parser gives it ("extract", "timezone",
// "btrim", "like_escape"). CURRENT_TIMESTAMP is "now", and CURRENT_DATE, LOCALTIMESTAMP and
// LOCALTIME are casts of it. The subscript a[i] is "array_subscript", and a[i:j] "array_slice".
// COALESCE, NULLIF, GREATEST, LEAST, ARRAY[...] and ANY/ALL are left to the executor.
Result<Function> resolve_function(std::string_view name, std::span<const TypeId> argument_types);

// Takes one argument type for a prefix operator, or two. LIKE is "~~", as the parser reports it.
// Comparisons among integer types, and among float types, need no conversion of either side.
Result<Function> resolve_operator(std::string_view name, std::span<const TypeId> argument_types);

// The state of one aggregate for one group.
class Accumulator {
 public:
  virtual ~Accumulator() = default;

  // Takes every input row: the aggregate skips NULLs itself. The executor applies DISTINCT, ORDER
  // BY and FILTER.
  virtual Result<void> add_row(const Call& call) = 0;

  // Does not change the state.
  [[nodiscard]] virtual Result<Value> compute_result() const = 0;
};

struct Aggregate : Signature {
  std::unique_ptr<Accumulator> (*create_accumulator)() = nullptr;
};

[[nodiscard]] bool is_aggregate_name(std::string_view name);

// count(*) is "count" without arguments.
Result<Aggregate> resolve_aggregate(std::string_view name, std::span<const TypeId> argument_types);

// The output of one call of a set-returning function.
class RowGenerator {
 public:
  virtual ~RowGenerator() = default;

  // Fills row, which has one element for each column. Returns false at the end.
  virtual Result<bool> generate_row(std::span<Value> row) = 0;
};

struct SetFunctionColumn {
  // Empty for a function's only column, if it takes the name of the function or its alias.
  std::string_view name;
  TypeId type;
};

// generate_series, unnest and the like. result_type is the type of the first column.
struct SetFunction : Signature {
  std::vector<SetFunctionColumn> columns;
  // Requires non-null arguments: a NULL argument means no rows. The generator keeps a reference
  // to call.context only.
  Result<std::unique_ptr<RowGenerator>> (*create_generator)(const Call& call) = nullptr;
};

[[nodiscard]] bool is_set_function_name(std::string_view name);

Result<SetFunction> resolve_set_function(std::string_view name,
                                         std::span<const TypeId> argument_types);

}  // namespace quorate
