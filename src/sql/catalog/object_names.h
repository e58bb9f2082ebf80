#pragma once

#include <string_view>

#include "sql/catalog/catalog.h"

namespace quorate {

// Resolves text as a relation name in SQL: possibly qualified, and case-folded unless quoted.
// A name with three parts must start with database_name, unless that is empty.
Result<Relation> resolve_relation_text(const Catalog& catalog, std::string_view text,
                                       std::string_view database_name = {});

// Resolves the text form of a regtype that is not built in.
Result<TypeId> resolve_enum_text(const Catalog& catalog, std::string_view text);

}  // namespace quorate
