#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "sql/catalog/statement_context.h"
#include "types/evaluation_context.h"

namespace quorate {

// Converts object names and enum labels with the current catalog of a context.
class CatalogNameResolver final : public ObjectNameResolver {
 public:
  explicit CatalogNameResolver(const StatementContext& context) : context_(context) {}

  Result<std::uint32_t> resolve_oid(TypeId type, std::string_view name) override;
  std::optional<std::string> find_name(TypeId type, std::uint32_t oid) override;
  std::span<const std::string> list_enum_values(TypeId type) override;

 private:
  const StatementContext& context_;
};

}  // namespace quorate
