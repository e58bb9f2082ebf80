#pragma once

#include <span>

#include "sql/plan/expression.h"

namespace quorate::plan {

// Returns true only if required holds whenever all of conjuncts do. Recognizes a repetition of
// required, and comparisons of one expression with constants.
[[nodiscard]] bool implies_condition(std::span<const Expression> conjuncts,
                                     const Expression& required);

}  // namespace quorate::plan
