#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "sql/catalog/statement_context.h"
#include "sql/evaluator/domain_checker.h"
#include "types/evaluation_context.h"

namespace quorate {

// Converts object names and the values of user types with the current catalog of a context.
class CatalogNameResolver final : public ObjectNameResolver {
 public:
  explicit CatalogNameResolver(StatementContext& context) : context_(context) {}

  Result<std::uint32_t> resolve_oid(TypeId type, std::string_view name) override;
  std::optional<std::string> find_name(TypeId type, std::uint32_t oid) override;
  std::optional<std::string> find_stored_signature(std::uint32_t oid) override;
  std::string format_stored_signature(std::string_view signature) override;
  std::span<const std::string> list_enum_values(TypeId type) override;
  Result<std::vector<RecordField>> list_fields(TypeId type) override;
  Result<void> check_domain(TypeId domain, const Value& value) override {
    return domain_checker_.check_value(context_, domain, value);
  }

 private:
  StatementContext& context_;
  DomainChecker domain_checker_;
};

}  // namespace quorate
