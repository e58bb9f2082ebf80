#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "sql/catalog/statement_context.h"
#include "types/evaluation_context.h"

namespace quorate {

struct Namespace {
  ObjectId id;
  std::string_view name;
};

inline constexpr std::array<Namespace, 3> kNamespaces = {
    {{11, kSystemNamespace}, {2200, kUserNamespace}, {13000, "information_schema"}}};

// Resolves text as a relation name in SQL: possibly qualified, and case-folded unless quoted.
Result<Relation> resolve_relation_text(const Catalog& catalog, std::string_view text);

// Converts regclass and regnamespace values with the current catalog of a context.
class CatalogNameResolver final : public ObjectNameResolver {
 public:
  explicit CatalogNameResolver(const StatementContext& context) : context_(&context) {}

  Result<std::uint32_t> resolve_oid(TypeId type, std::string_view name) override;
  std::optional<std::string> find_name(TypeId type, std::uint32_t oid) override;

 private:
  const StatementContext* context_;
};

}  // namespace quorate
