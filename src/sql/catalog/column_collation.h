#pragma once

// A column with COLLATE "C" has an option in its relation. Any other has the database's collation.

#include <fmt/format.h>

#include <string>

#include "sql/catalog/catalog.h"

namespace quorate {

[[nodiscard]] inline std::string get_collation_option_name(const ColumnSchema& column) {
  return fmt::format("collation.{}", column.id);
}

[[nodiscard]] inline bool has_c_collation(const Catalog& catalog, ObjectId table_id,
                                          const ColumnSchema& column) {
  return !catalog.list_options({table_id}).empty() &&
         catalog.find_option({table_id}, get_collation_option_name(column)) != nullptr;
}

}  // namespace quorate
