#include "types/cast.h"

#include <algorithm>

#include "types/array.h"
#include "types/conversion.h"
#include "types/datetime/calendar.h"
#include "types/typmod.h"
#include "types/user_type.h"

namespace quorate {
namespace {

std::optional<Conversion> find_conversion(TypeId source, TypeId target);

Function make_step(TypeId source, Type target, FunctionPointer implementation,
                   Volatility volatility) {
  return {{.argument_types = {source}, .result_type = target}, implementation, true, volatility};
}

Result<Value> convert_elements(const Call& call) {
  const std::optional<Cast> cast = find_cast(
      {get_element_type(call.signature.argument_types.front())},
      {get_element_type(call.signature.result_type.id), call.signature.result_type.typmod},
      CastContext::kExplicit);
  if (!cast) return make_error(ErrorCode::kInternalError, "array elements have no cast");
  // The type modifier is enforced by the next step of the array's cast, which knows its context.
  return transform_array(call.arguments.front(), [&](const Value& element) {
    return cast->steps.front().evaluate({&element, 1}, call.context);
  });
}

// Fails only when it runs, because psql plans such a cast over a catalog table that is empty.
Result<Value> reject_vector_cast(const Call& call) {
  return make_error(ErrorCode::kFeatureNotSupported,
                    "a cast from {} to an array is not supported: the array would start at index 0",
                    format_type({call.signature.argument_types.front()}));
}

Result<Value> widen_compared_time(const Call& call) {
  const TypeId source = call.signature.argument_types.front();
  const bool is_date = get_scalar_type(source) == TypeId::kDate;
  const bool has_zone = get_scalar_type(call.signature.result_type.id) == TypeId::kTimestampTz;
  const auto widen_time = [&](const Value& value) -> Result<Value> {
    std::int64_t timestamp =
        is_date ? saturate_date_to_timestamp(value.get_integer()) : value.get_integer();
    if (has_zone && is_finite_timestamp(timestamp)) {
      timestamp -= call.context.time_zone.get_offset_at_local(timestamp) * kMicrosecondsPerSecond;
    }
    return Value::from_integer(timestamp);
  };
  return is_array_type(source) ? transform_array(call.arguments.front(), widen_time)
                               : widen_time(call.arguments.front());
}

template <LengthOverflow kOverflow>
Result<Value> coerce_to_typmod(const Call& call) {
  return apply_typmod(call.signature.result_type, call.arguments.front(), kOverflow);
}

std::optional<Conversion> find_conversion(TypeId source, TypeId target) {
  const TypeInfo& source_info = get_type_info(source);
  const TypeInfo& target_info = get_type_info(target);
  if (source == target || (target == TypeId::kRecord && is_composite_type(source)))
    return Conversion{CastContext::kImplicit};
  if (source == TypeId::kUnknown) {
    if (target == TypeId::kText || target == TypeId::kVarchar) {
      return Conversion{CastContext::kImplicit};
    }
    return make_text_conversion(source, target, CastContext::kImplicit);
  }
  if (const auto conversion = find_dedicated_conversion(source, target)) return conversion;

  if (source_info.element_type && target_info.element_type && !is_vector_type(target)) {
    auto conversion = find_conversion(*source_info.element_type, *target_info.element_type);
    if (conversion && conversion->implementation != nullptr) {
      conversion->implementation = convert_elements;
    }
    return conversion;
  }
  if (target_info.category == TypeCategory::kString) {
    return make_text_conversion(source, target, CastContext::kAssignment);
  }
  if (source_info.category == TypeCategory::kString) {
    return make_text_conversion(source, target, CastContext::kExplicit);
  }
  return std::nullopt;
}

// Returns the candidate that PostgreSQL prefers once it has seen next.
Result<TypeId> merge_candidate(TypeId candidate, TypeId next, std::string_view construct) {
  if (candidate == TypeId::kUnknown) return next;
  if (next == TypeId::kUnknown || next == candidate) return candidate;
  const TypeInfo& info = get_type_info(candidate);
  if (info.category != get_type_info(next).category) {
    return make_error(ErrorCode::kDatatypeMismatch, "{} types {} and {} cannot be matched",
                      construct, info.sql_name, get_type_info(next).sql_name);
  }
  const bool is_next_wider = can_cast(candidate, next, CastContext::kImplicit) &&
                             !can_cast(next, candidate, CastContext::kImplicit);
  return is_next_wider && !info.is_preferred ? next : candidate;
}

}  // namespace

Result<Value> Cast::apply(Value value, EvaluationContext& context) const {
  for (const Function& step : steps) {
    value = TRY(step.evaluate({&value, 1}, context));
  }
  return value;
}

Volatility Cast::get_volatility() const {
  Volatility volatility = Volatility::kImmutable;
  for (const Function& step : steps) {
    volatility = std::max(volatility, step.volatility);
  }
  return volatility;
}

std::optional<Cast> find_cast(Type source, Type target, CastContext context) {
  const std::optional<Conversion> conversion = find_conversion(source.id, target.id);
  if (!conversion || conversion->context > context) return std::nullopt;
  Cast cast;
  if (context == CastContext::kExplicit && is_vector_type(source.id) && source.id != target.id &&
      is_array_type(target.id)) {
    cast.steps.push_back(make_step(source.id, target, reject_vector_cast, Volatility::kImmutable));
  } else if (conversion->implementation != nullptr) {
    cast.steps.push_back(
        make_step(source.id, target, conversion->implementation, conversion->volatility));
  }
  if (target.typmod != kNoTypmod && target != source) {
    cast.steps.push_back(make_step(target.id, target,
                                   context == CastContext::kExplicit
                                       ? coerce_to_typmod<LengthOverflow::kTruncate>
                                       : coerce_to_typmod<LengthOverflow::kFail>,
                                   Volatility::kImmutable));
  }
  return cast;
}

std::optional<Cast> find_rebasing_cast(const Function& step) {
  if (step.implementation != reject_vector_cast) return std::nullopt;
  const TypeId source = step.argument_types.front();
  return find_cast({*find_array_type(get_element_type(source))}, {step.result_type.id},
                   CastContext::kExplicit);
}

bool can_cast(TypeId source, TypeId target, CastContext context) {
  const std::optional<Conversion> conversion = find_conversion(source, target);
  return conversion && conversion->context <= context;
}

std::optional<Function> find_comparison_conversion(TypeId source, TypeId target) {
  if (source == target) return std::nullopt;
  const TypeId scalar_source = get_scalar_type(source);
  const TypeId scalar_target = get_scalar_type(target);
  if ((scalar_source != TypeId::kDate && scalar_source != TypeId::kTimestamp) ||
      (scalar_target != TypeId::kTimestamp && scalar_target != TypeId::kTimestampTz)) {
    return std::nullopt;
  }
  return make_step(
      source, {target}, widen_compared_time,
      scalar_target == TypeId::kTimestampTz ? Volatility::kStable : Volatility::kImmutable);
}

Result<Type> select_common_type(std::span<const Type> types, std::string_view construct) {
  TypeId common = TypeId::kUnknown;
  for (const Type type : types) {
    common = TRY(merge_candidate(common, type.id, construct));
  }
  if (common == TypeId::kUnknown) return Type{TypeId::kText};
  for (const Type type : types) {
    if (!can_cast(type.id, common, CastContext::kImplicit)) {
      return make_error(ErrorCode::kCannotCoerce, "{} could not convert type {} to {}", construct,
                        format_type({type.id}), format_type({common}));
    }
  }
  const bool are_identical = std::ranges::count(types, types.front()) == std::ssize(types);
  return are_identical ? types.front() : Type{common};
}

}  // namespace quorate
