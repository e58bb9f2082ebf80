#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "sql/catalog/catalog.h"
#include "sql/catalog/statement_context.h"
#include "sql/parser/utility_ast.h"

namespace quorate {

// What SET CONSTRAINTS has chosen in the current transaction.
class ConstraintModes {
 public:
  // Takes a ForeignKey or a TriggerSchema.
  [[nodiscard]] bool is_deferred(const auto& constraint) const {
    return is_deferred(constraint.id, constraint.timing);
  }
  Result<void> set_modes(const StatementContext& context, const ast::SetConstraints& statement);

 private:
  [[nodiscard]] bool is_deferred(ObjectId id, ConstraintTiming timing) const;

  std::optional<bool> are_all_deferred_;
  // By constraint id. Overrides are_all_deferred_.
  std::map<ObjectId, bool> is_deferred_;
};

}  // namespace quorate
