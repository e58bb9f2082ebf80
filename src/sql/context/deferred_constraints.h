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
  [[nodiscard]] bool is_deferred(const ForeignKey& foreign_key) const;
  Result<void> set_modes(const StatementContext& context, const ast::SetConstraints& statement);

 private:
  std::optional<bool> are_all_deferred_;
  // By constraint id. Overrides are_all_deferred_.
  std::map<ObjectId, bool> is_deferred_;
};

}  // namespace quorate
