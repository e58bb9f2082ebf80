#pragma once

#include <map>
#include <memory>
#include <vector>

#include "sql/catalog/statement_context.h"

namespace quorate {

class RowExpression;

// Checks values against the domains of context.catalog, whose constraints it binds once.
class DomainChecker {
 public:
  // Implements ObjectNameResolver::check_domain.
  Result<void> check_value(StatementContext& context, TypeId type, const Value& value);

 private:
  using Checks = std::shared_ptr<const std::vector<RowExpression>>;

  Result<Checks> get_checks(StatementContext& context, const TypeSchema& domain);

  // The version for which checks_by_domain_id_ is valid.
  std::unique_ptr<const Catalog> catalog_;
  std::map<ObjectId, Checks> checks_by_domain_id_;
  // A constraint can cast to a domain, even to its own.
  int depth_ = 0;
};

}  // namespace quorate
