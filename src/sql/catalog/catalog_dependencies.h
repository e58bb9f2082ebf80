#pragma once

#include <absl/container/flat_hash_set.h>

#include "sql/catalog/schema.h"

namespace quorate {

// What a computation has read of a Catalog, besides its roles, TypeSchemas and options.
struct CatalogDependencies {
  absl::flat_hash_set<ObjectId> object_ids;
  // Any object can affect the result, as it does a listing.
  bool includes_all_objects = false;
};

}  // namespace quorate
