#include "sql/evaluator/domain_checker.h"

#include <absl/cleanup/cleanup.h>

#include "runtime/time_slice.h"
#include "sql/evaluator/row_expression.h"
#include "types/array.h"

namespace quorate {
namespace {

// Each level can take the stack of a whole expression.
constexpr int kMaxDepth = 4;

}  // namespace

Result<void> DomainChecker::check_value(StatementContext& context, TypeId type,
                                        const Value& value) {
  // A stored composite value has an unchecked NULL in each field that a routine has not assigned.
  // The result of a user's routine can depend on the check.
  if (value.is_null() && context.is_restoring() && context.statement->caller == nullptr) return {};
  if (is_array_type(type)) {
    for (const Value& element : value.is_null() ? std::span<const Value>() : value.get_array()) {
      yield_if_slice_expired();
      TRY(check_value(context, get_element_type(type), element));
    }
    return {};
  }
  const TypeSchema* domain = context.catalog->find_type_schema(type);
  if (domain == nullptr) {
    return make_error(ErrorCode::kUndefinedObject, "the domain with OID {} does not exist",
                      get_oid(type));
  }
  if (domain->is_not_null && value.is_null()) {
    TRY(context.check_type_age(type));
    return make_error(ErrorCode::kNotNullViolation, "domain {} does not allow null values",
                      domain->name);
  }
  if (domain->base_type.is_domain()) TRY(check_value(context, domain->base_type.domain, value));
  const absl::Cleanup leave_level = [this] { --depth_; };
  if (++depth_ > kMaxDepth) {
    return make_error(ErrorCode::kStatementTooComplex,
                      "casts in the constraints of domains are nested more than {} deep",
                      kMaxDepth);
  }
  const Checks checks = TRY(get_checks(context, *domain));
  for (std::size_t index = 0; index < checks->size(); ++index) {
    const Value result = TRY((*checks)[index].evaluate(context, {&value, 1}));
    if (result.is_null() || result.get_bool()) continue;
    TRY(context.check_type_age(type));
    const std::string& name = domain->checks[index].name;
    return Failure(
        Error({.code = ErrorCode::kCheckViolation,
               .message = fmt::format(R"(value for domain {} violates check constraint "{}")",
                                      domain->name, name),
               .constraint_name = name}));
  }
  return {};
}

Result<DomainChecker::Checks> DomainChecker::get_checks(StatementContext& context,
                                                        const TypeSchema& domain) {
  if (!catalog_ ||
      !catalog_->shares_dependencies(*context.catalog, {.includes_all_objects = true})) {
    catalog_ = std::make_unique<const Catalog>(*context.catalog);
    checks_by_domain_id_.clear();
  }
  if (const auto entry = checks_by_domain_id_.find(domain.id); entry != checks_by_domain_id_.end())
    return entry->second;
  const TableSchema table = domain.make_value_table();
  std::vector<RowExpression> checks;
  checks.reserve(domain.checks.size());
  for (const CheckConstraint& check : domain.checks) {
    checks.push_back(TRY(RowExpression::create_from_stored_sql(
        check.sql, context, &table, {TypeId::kBool}, "check constraints")));
  }
  return checks_by_domain_id_[domain.id] =
             std::make_shared<const std::vector<RowExpression>>(std::move(checks));
}

}  // namespace quorate
