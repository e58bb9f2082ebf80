#include "sql/catalog/routine.h"

#include <algorithm>

namespace quorate {

bool RoutineSchema::has_output_record() const {
  return std::ranges::count_if(parameters, &RoutineParameter::is_output) >
         (kind == RoutineKind::kProcedure ? 0 : 1);
}

std::vector<Type> RoutineSchema::list_input_types() const {
  std::vector<Type> types;
  for (const RoutineParameter& parameter : parameters) {
    if (parameter.is_input()) types.push_back(parameter.type);
  }
  return types;
}

bool RoutineSchema::accepts_argument_count(std::size_t count) const {
  std::size_t position = 0;
  for (const RoutineParameter& parameter : parameters) {
    if (!takes_argument(parameter)) continue;
    if (++position > count) return !parameter.default_sql.empty();
    if (parameter.mode == ParameterMode::kVariadic) return true;
  }
  return position == count;
}

}  // namespace quorate
