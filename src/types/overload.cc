#include "types/overload.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <string>

#include "types/array.h"
#include "types/cast.h"
#include "types/enum_type.h"

namespace quorate {
namespace {

using enum TypeId;
using TypeList = std::span<const TypeId>;

struct Candidate {
  std::size_t index;
  std::vector<TypeId> parameter_types;  // One for each argument.
};

using Candidates = std::vector<Candidate>;

// What the polymorphic types of one call stand for. kUnknown if no argument determines it.
struct PolymorphicBinding {
  TypeId element = kUnknown;
  TypeId array = kUnknown;
  TypeId compatible = kUnknown;
};

bool bind_type(TypeId& bound, TypeId type) {
  if (bound == kUnknown) bound = type;
  return bound == type;
}

// Returns nothing if an argument does not convert implicitly to its parameter.
std::optional<PolymorphicBinding> match_arguments(TypeList parameters, TypeList arguments) {
  PolymorphicBinding binding;
  std::vector<Type> compatible_types;
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    const TypeId parameter = parameters[index];
    const TypeId argument = arguments[index];
    if (argument == kUnknown || parameter == kAny) continue;
    const bool is_array = is_array_type(argument);
    bool is_match = true;
    if (parameter == kAnyElement || parameter == kAnyNonArray) {
      is_match = bind_type(binding.element, argument) && (parameter == kAnyElement || !is_array);
    } else if (parameter == kAnyEnum) {
      is_match = is_enum_type(argument) && bind_type(binding.element, argument);
    } else if (parameter == kAnyArray) {
      is_match = is_array && bind_type(binding.array, argument) &&
                 bind_type(binding.element, get_element_type(argument));
    } else if (parameter == kAnyCompatible) {
      compatible_types.push_back({argument});
    } else if (parameter == kAnyCompatibleArray) {
      is_match = is_array;
      if (is_array) compatible_types.push_back({get_element_type(argument)});
    } else {
      is_match = can_cast(argument, parameter, CastContext::kImplicit);
    }
    if (!is_match) return std::nullopt;
  }
  const Result<Type> compatible = select_common_type(compatible_types, "argument");
  if (!compatible) return std::nullopt;
  binding.compatible = compatible->id;
  return binding;
}

Result<TypeId> instantiate_type(TypeId declared, const PolymorphicBinding& binding) {
  if (!is_polymorphic_type(declared)) return declared;
  if (declared == kAnyCompatible) return binding.compatible;
  if (declared == kAnyCompatibleArray) return find_array_type(binding.compatible);
  if (binding.element == kUnknown) {
    return make_error(ErrorCode::kDatatypeMismatch,
                      "could not determine polymorphic type because input has type unknown");
  }
  if (declared != kAnyArray) return binding.element;
  return binding.array != kUnknown ? binding.array : find_array_type(binding.element);
}

Result<Signature> instantiate_signature(TypeList parameters, TypeId result, TypeList arguments) {
  const auto binding = match_arguments(parameters, arguments).value_or(PolymorphicBinding());
  Signature signature;
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    const TypeId any_type = arguments[index] == kUnknown ? kText : arguments[index];
    const bool keeps_type =
        parameters[index] == kAny || (parameters[index] == kRecord && is_composite_type(any_type));
    signature.argument_types.push_back(
        keeps_type ? any_type : TRY(instantiate_type(parameters[index], binding)));
  }
  signature.result_type.id = TRY(instantiate_type(result, binding));
  return signature;
}

Candidates collect_candidates(std::span<const Overload> overloads, TypeList arguments) {
  // An exact match wins in any case, and is the common case.
  for (std::size_t index = 0; index < overloads.size(); ++index) {
    const std::vector<TypeId>& parameters = overloads[index].parameter_types;
    if (std::ranges::equal(parameters, arguments)) return {{index, parameters}};
  }
  Candidates candidates;
  for (std::size_t index = 0; index < overloads.size(); ++index) {
    std::vector<TypeId> parameters = overloads[index].parameter_types;
    if (overloads[index].is_variadic && arguments.size() > parameters.size()) {
      parameters.resize(arguments.size(), TypeId{parameters.back()});
    }
    if (parameters.size() == arguments.size() && match_arguments(parameters, arguments)) {
      candidates.push_back({.index = index, .parameter_types = std::move(parameters)});
    }
  }
  return candidates;
}

// Keeps the candidates with the highest score, and so never removes all.
template <typename Score>
void keep_best(Candidates& candidates, Score get_score) {
  const auto best = get_score(*std::ranges::max_element(candidates, {}, get_score));
  std::erase_if(candidates,
                [&](const Candidate& candidate) { return get_score(candidate) < best; });
}

// Counts the typed arguments whose parameter satisfies is_match.
template <typename Predicate>
void keep_most_matches(Candidates& candidates, TypeList arguments, Predicate is_match) {
  keep_best(candidates, [&](const Candidate& candidate) {
    int match_count = 0;
    for (std::size_t index = 0; index < arguments.size(); ++index) {
      if (arguments[index] != kUnknown && is_match(get_type_info(candidate.parameter_types[index]),
                                                   get_type_info(arguments[index]))) {
        ++match_count;
      }
    }
    return match_count;
  });
}

// Returns a parameter type of the category that the unknown argument at index takes: string if
// possible, and otherwise the only category. The type is the preferred one, if that is offered.
std::optional<TypeInfo> infer_unknown_argument(const Candidates& candidates, std::size_t index) {
  const auto get_parameter = [index](const Candidate& candidate) {
    return get_type_info(candidate.parameter_types[index]);
  };
  const TypeInfo& best =
      get_parameter(*std::ranges::max_element(candidates, {}, [&](const Candidate& candidate) {
        const TypeInfo& parameter = get_parameter(candidate);
        return std::pair(parameter.category == TypeCategory::kString, parameter.is_preferred);
      }));
  const bool is_only_category = std::ranges::all_of(candidates, [&](const Candidate& candidate) {
    return get_parameter(candidate).category == best.category;
  });
  if (best.category != TypeCategory::kString && !is_only_category) return std::nullopt;
  return best;
}

void keep_inferred_categories(Candidates& candidates, TypeList arguments) {
  std::vector<std::pair<std::size_t, TypeInfo>> inferences;
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    if (arguments[index] != kUnknown) continue;
    const std::optional<TypeInfo> inferred = infer_unknown_argument(candidates, index);
    if (!inferred) return;
    inferences.emplace_back(index, *inferred);
  }
  keep_best(candidates, [&](const Candidate& candidate) {
    return std::ranges::all_of(inferences, [&](const auto& inference) {
      const TypeInfo& parameter = get_type_info(candidate.parameter_types[inference.first]);
      return parameter.category == inference.second.category &&
             parameter.is_preferred == inference.second.is_preferred;
    });
  });
}

// If all typed arguments have one type, returns the arguments with the unknown ones of it too.
std::vector<TypeId> assume_uniform_type(TypeList arguments) {
  TypeId known = kUnknown;
  for (const TypeId argument : arguments) {
    if (argument != kUnknown && !bind_type(known, argument)) {
      return {arguments.begin(), arguments.end()};
    }
  }
  return std::vector(arguments.size(), known);
}

void narrow_candidates(Candidates& candidates, CallSyntax syntax, TypeList arguments) {
  const std::vector<TypeId> uniform = assume_uniform_type(arguments);
  keep_best(candidates, [&](const Candidate& candidate) {
    return std::ranges::equal(candidate.parameter_types,
                              syntax == CallSyntax::kOperator ? uniform : arguments);
  });
  keep_most_matches(candidates, arguments, [](const TypeInfo& parameter, const TypeInfo& argument) {
    return parameter.id == argument.id;
  });
  keep_most_matches(candidates, arguments, [](const TypeInfo& parameter, const TypeInfo& argument) {
    return parameter.id == argument.id ||
           (parameter.is_preferred && parameter.category == argument.category);
  });
  keep_inferred_categories(candidates, arguments);
  keep_best(candidates, [&](const Candidate& candidate) {
    return match_arguments(candidate.parameter_types, uniform).has_value();
  });
}

}  // namespace

std::string describe_call(std::string_view name, CallSyntax syntax,
                          std::span<const TypeId> argument_types) {
  std::vector<std::string_view> words;
  for (const TypeId type : argument_types) {
    words.push_back(get_type_info(type).sql_name);
  }
  if (syntax == CallSyntax::kFunction) {
    return fmt::format("function {}({})", name, fmt::join(words, ", "));
  }
  words.insert(words.begin() + (words.size() == 2 ? 1 : 0), name);
  return fmt::format("operator {}", fmt::join(words, " "));
}

Result<SelectedOverload> select_overload(std::string_view name, CallSyntax syntax,
                                         std::span<const Overload> overloads,
                                         std::span<const TypeId> argument_types) {
  Candidates candidates = collect_candidates(overloads, argument_types);
  if (candidates.size() > 1) narrow_candidates(candidates, syntax, argument_types);
  if (candidates.size() != 1) {
    Failure failure = make_error(
        candidates.empty() ? ErrorCode::kUndefinedFunction : ErrorCode::kAmbiguousFunction, "{} {}",
        describe_call(name, syntax, argument_types),
        candidates.empty() ? "does not exist" : "is not unique");
    failure.value()->hint = "Check the name, or cast the arguments explicitly.";
    return failure;
  }
  const auto& [index, parameter_types] = candidates.front();
  return SelectedOverload{.index = index,
                          .signature = TRY(instantiate_signature(
                              parameter_types, overloads[index].result_type, argument_types))};
}

}  // namespace quorate
