#pragma once

// The derivation of collations. All have byte order, but under "C" only ASCII characters have case
// and classes.

#include <span>

#include "sql/plan/expression.h"

namespace quorate::binder {

// Returns the strongest collation of the expressions that have text in their values.
[[nodiscard]] plan::Collation derive_collation(std::span<const plan::Expression> expressions);
[[nodiscard]] plan::Collation derive_collation(const plan::Expression& expression);

// Returns the collation of a subquery's column whose value is expression. It is never explicit.
[[nodiscard]] plan::Collation derive_column_collation(const plan::Expression& expression);

// Both make a routine follow the collation of its arguments.
void apply_collation(plan::Collation collation, Signature& signature);
void apply_collation(plan::Collation collation, plan::Predicate& predicate);

}  // namespace quorate::binder
