#pragma once

#include "sql/catalog/catalog.h"
#include "types/user_type.h"
#include "types/value.h"

namespace quorate {

[[nodiscard]] inline bool may_contain_rows(TypeId type) {
  return is_record_type(get_scalar_type(type));
}

// Returns value, in which each row of a composite type of old_catalog has the columns that its type
// has in catalog. A field stays with its column, and that of a new column has the value of
// older stored rows. Fails with kDatatypeMismatch if that value is unknown, or if the type of a
// field that is not NULL has changed.
Result<Value> convert_outdated_rows(TypeId type, const Value& value, const Catalog& old_catalog,
                                    const Catalog& catalog);

// Returns whether the catalogs can interpret a value of value_type differently. Skips and extends
// visited_types.
bool may_type_differ(Type value_type, const Catalog& old_catalog, const Catalog& catalog,
                     std::vector<TypeId>& visited_types);

}  // namespace quorate
