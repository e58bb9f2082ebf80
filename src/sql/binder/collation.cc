#include "sql/binder/collation.h"

#include <algorithm>

namespace quorate::binder {

using plan::Collation;

namespace {

bool is_c_collation(Collation collation) {
  return collation == Collation::kC || collation == Collation::kExplicitC;
}

}  // namespace

Collation derive_collation(std::span<const plan::Expression> expressions) {
  Collation collation = Collation::kDefault;
  for (const plan::Expression& expression : expressions) {
    collation = std::max(collation, derive_collation(expression));
  }
  return collation;
}

Collation derive_collation(const plan::Expression& expression) {
  const TypeId type = get_scalar_type(expression.type.id);
  if (type != TypeId::kUnknown && get_type_info(type).category != TypeCategory::kString) {
    return Collation::kDefault;
  }
  if (expression.collation != Collation::kDefault) return expression.collation;
  if (type == TypeId::kName) return Collation::kC;
  return expression.get_if<plan::Construct>() == nullptr ? Collation::kDefault
                                                         : derive_collation(expression.operands);
}

Collation derive_column_collation(const plan::Expression& expression) {
  return is_c_collation(derive_collation(expression)) ? Collation::kC : Collation::kDefault;
}

void apply_collation(Collation collation, Signature& signature) {
  signature.has_c_collation = is_c_collation(collation);
}

void apply_collation(Collation collation, plan::Predicate& predicate) {
  auto* call = std::get_if<plan::FunctionCall>(&predicate);
  if (call == nullptr) return;
  Function function = *call->function;
  apply_collation(collation, function);
  call->function = std::make_shared<const Function>(std::move(function));
}

}  // namespace quorate::binder
