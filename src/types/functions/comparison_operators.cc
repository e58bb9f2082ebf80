#include <algorithm>
#include <compare>

#include "types/comparison.h"
#include "types/functions/registry.h"
#include "types/representation.h"

namespace quorate {
namespace {

using enum TypeId;

std::weak_ordering compare_integers(const Call& call) {
  return call.arguments[0].get_integer() <=> call.arguments[1].get_integer();
}

std::weak_ordering compare_by_type(const Call& call) {
  return compare_values(call.signature.argument_types[0], call.arguments[0], call.arguments[1]);
}

template <auto kCompare>
void add_equalities(Registry& registry, TypeId left, TypeId right) {
  registry.add_operator("=", {left, right}, kBool,
                        adapt([](const Call& call) { return kCompare(call) == 0; }));
  registry.add_operator("<>", {left, right}, kBool,
                        adapt([](const Call& call) { return kCompare(call) != 0; }));
}

template <auto kCompare>
void add_comparisons(Registry& registry, TypeId left, TypeId right) {
  add_equalities<kCompare>(registry, left, right);
  const auto add_operator = [&](std::string_view name, FunctionPointer implementation) {
    registry.add_operator(name, {left, right}, kBool, implementation);
  };
  add_operator("<", adapt([](const Call& call) { return kCompare(call) < 0; }));
  add_operator("<=", adapt([](const Call& call) { return kCompare(call) <= 0; }));
  add_operator(">", adapt([](const Call& call) { return kCompare(call) > 0; }));
  add_operator(">=", adapt([](const Call& call) { return kCompare(call) >= 0; }));
}

// The types of one family share a representation, so any two compare without a cast.
void add_family(Registry& registry, TypeIds family) {
  for (const TypeId left : family) {
    for (const TypeId right : family) {
      if (get_representation(left) == Representation::kInteger) {
        add_comparisons<compare_integers>(registry, left, right);
      } else {
        add_comparisons<compare_by_type>(registry, left, right);
      }
    }
  }
}

std::int64_t count_nulls(const Call& call) {
  return std::ranges::count_if(call.arguments, &Value::is_null);
}

}  // namespace

void register_comparison_operators(Registry& registry) {
  add_family(registry, {kInt2, kInt4, kInt8});
  add_family(registry, {kFloat4, kFloat8});
  add_family(registry, {kText, kName});
  for (const TypeId type :
       {kBool,  kNumeric,  kBpchar,  kChar,   kBytea,     kUuid,        kOid,
        kXid8,  kLsn,      kDate,    kTime,   kTimestamp, kTimestampTz, kInterval,
        kJsonb, kAnyArray, kAnyEnum, kRecord, kInet,      kBit,         kVarbit}) {
    add_family(registry, {type});
  }
  // These hold names, so the other comparisons convert them to OIDs.
  for (const TypeId type : {kRegproc, kRegprocedure}) {
    add_equalities<compare_by_type>(registry, type, type);
  }

  constexpr FunctionOptions kVariadic = {.is_strict = false, .is_variadic = true};
  registry.add_function("num_nulls", {kAny}, kInt4, adapt<count_nulls>(), kVariadic);
  registry.add_function("num_nonnulls", {kAny}, kInt4, adapt([](const Call& call) {
                          return std::ssize(call.arguments) - count_nulls(call);
                        }),
                        kVariadic);
  registry.add_function("pg_typeof", {kAny}, kRegtype, adapt([](const Call& call) {
                          return get_oid(call.signature.argument_types[0]);
                        }),
                        kNonStrict);
}

}  // namespace quorate
