#pragma once

// The stored catalog. In kCatalogTree, the empty key holds the header, and each object is split
// into chunks whose keys are its id and a chunk number.

#include <cstdint>

#include "base/result.h"
#include "sql/catalog/catalog.h"
#include "txn/transaction.h"

namespace quorate {

// Covers the catalog, rows, index entries, sequence counters and transaction outcomes.
inline constexpr std::uint32_t kCatalogFormatVersion = 4;

// Every schema change writes the header, so concurrent ones conflict.
struct CatalogHeader {
  std::uint32_t format_version = kCatalogFormatVersion;
  // Equal for two committed catalogs only if they are equal.
  std::uint64_t change_count = 0;
  ObjectId next_object_id = kFirstUserObjectId;
};

Result<CatalogHeader> read_catalog_header(Transaction& transaction);
Result<void> write_catalog_header(Transaction& transaction, const CatalogHeader& header);

Result<Catalog::ObjectMap> read_catalog_objects(Transaction& transaction);

// Inserts or replaces the object. A null object erases it.
Result<void> write_catalog_object(Transaction& transaction, ObjectId id,
                                  const CatalogObject* object);

}  // namespace quorate
