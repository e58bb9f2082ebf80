#pragma once

#include "sql/catalog/catalog_store.h"
#include "sql/catalog/system_trees.h"

namespace quorate {

// Stores a definition without the checks of a DDL statement.
inline Result<void> store_unchecked_object(Transaction& transaction, const CatalogObject& object) {
  CatalogHeader header = TRY(read_catalog_header(transaction));
  ++header.change_count;
  transaction.mark_schema_change(kCatalogTree);
  TRY(write_catalog_header(transaction, header));
  return write_catalog_object(transaction, get_object_id(object), &object);
}

}  // namespace quorate
